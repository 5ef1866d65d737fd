#include "stile/weights.hpp"

#include <vector>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_weights {
  Weights weights;
};

// Each is made before its work starts, so that nothing can fail after that.
struct stile_offer {
  std::optional<Offer> made;
};
struct stile_fetch {
  std::optional<Fetch> made;
};

namespace {

template <typename Tensor>
Result<std::vector<Tensor>> tensors_of(const stile_tensor* tensors, size_t count) {
  if (count > Weights::kMaxTensors || (tensors == nullptr && count > 0)) {
    return fail(Errc::invalid_argument, "a set of weights is an array of up to " +
                                            std::to_string(Weights::kMaxTensors) + " tensors");
  }
  std::vector<Tensor> result;
  for (const stile_tensor& tensor : std::span(tensors, count)) {
    if (tensor.name == nullptr) return fail(Errc::invalid_argument, "a tensor's name is NULL");
    result.push_back({tensor.name, {static_cast<std::byte*>(tensor.memory), tensor.size_bytes}});
  }
  return result;
}

Result<std::vector<TensorType>> types_of(const stile_tensor_type* types, size_t count) {
  std::vector<TensorType> result;
  for (const stile_tensor_type& type : std::span(types, types == nullptr ? 0 : count)) {
    if (type.shape == nullptr && type.rank > 0)
      return fail(Errc::invalid_argument, "a tensor's shape is NULL");
    result.push_back({type.element == nullptr ? "" : type.element, {type.shape, type.rank}});
  }
  return result;
}

Result<std::vector<Address>> seeds_of(const char* const* seeds, size_t count) {
  if (count > Weights::kMaxSeeds) {
    return fail(Errc::invalid_argument,
                "a fetch takes up to " + std::to_string(Weights::kMaxSeeds) + " seeds");
  }
  std::vector<Address> result;
  for (const char* const seed : std::span(seeds, count)) {
    if (seed == nullptr) return fail(Errc::invalid_argument, "a seed's address is NULL");
    Result<Address> address = Address::parse(seed);
    if (!address) return tl::unexpected(address.error());
    result.push_back(std::move(*address));
  }
  return result;
}

template <typename Object, typename Start>
Status start(Object** out, const Start& begin) {
  auto object = std::make_unique<Object>();
  return begin().map([&](auto handle) {
    object->made = std::move(handle);
    *out = object.release();
  });
}

Status start_offer(stile_weights* weights, const char* name, const stile_tensor* tensors,
                   const stile_tensor_type* types, size_t count, uint64_t version,
                   stile_offer** offer) {
  const auto offered = tensors_of<OfferedTensor>(tensors, count);
  if (!offered) return tl::unexpected(offered.error());
  const auto typed = types_of(types, count);
  if (!typed) return tl::unexpected(typed.error());
  return start(offer,
               [&] { return weights->weights.offer_typed(name, *offered, *typed, version); });
}

Status start_fetch(stile_weights* weights, const char* name, const char* const* seeds,
                   size_t seed_count, const stile_tensor* into, const stile_tensor_type* types,
                   size_t count, uint64_t version, int64_t timeout_ns, stile_fetch** fetch) {
  const auto addresses = seeds_of(seeds, seed_count);
  if (!addresses) return tl::unexpected(addresses.error());
  const auto tensors = tensors_of<FetchedTensor>(into, count);
  if (!tensors) return tl::unexpected(tensors.error());
  const auto typed = types_of(types, count);
  if (!typed) return tl::unexpected(typed.error());
  FetchOptions options;
  if (timeout_ns != 0) options.timeout = std::chrono::nanoseconds(timeout_ns);
  return start(fetch, [&] {
    return weights->weights.fetch_typed(name, *addresses, *tensors, *typed, version, options);
  });
}

}  // namespace

stile_status stile_weights_new(stile_node* node, stile_doorbell* doorbell,
                               stile_weights** weights) {
  return guard({node, cleared(weights)},
               [&] { return hand_out(Weights::open(node->node, from_c(doorbell)), weights); });
}

void stile_weights_free(stile_weights* weights) {
  delete weights;
}

stile_status stile_weights_offer(stile_weights* weights, const char* name,
                                 const stile_tensor* tensors, size_t count, uint64_t version,
                                 stile_offer** offer) {
  return guard({weights, name, cleared(offer)},
               [&] { return start_offer(weights, name, tensors, nullptr, count, version, offer); });
}

stile_status stile_weights_offer_typed(stile_weights* weights, const char* name,
                                       const stile_tensor* tensors, const stile_tensor_type* types,
                                       size_t count, uint64_t version, stile_offer** offer) {
  return guard({weights, name, cleared(offer)},
               [&] { return start_offer(weights, name, tensors, types, count, version, offer); });
}

stile_status stile_offer_close(stile_offer* offer) {
  return guard({offer}, [&] { return offer->made->close(); });
}

void stile_offer_free(stile_offer* offer) {
  delete offer;
}

stile_status stile_weights_fetch(stile_weights* weights, const char* name, const char* const* seeds,
                                 size_t seed_count, const stile_tensor* into, size_t count,
                                 uint64_t version, int64_t timeout_ns, stile_fetch** fetch) {
  return guard({weights, name, seeds, cleared(fetch)}, [&] {
    return start_fetch(weights, name, seeds, seed_count, into, nullptr, count, version, timeout_ns,
                       fetch);
  });
}

stile_status stile_weights_fetch_typed(stile_weights* weights, const char* name,
                                       const char* const* seeds, size_t seed_count,
                                       const stile_tensor* into, const stile_tensor_type* types,
                                       size_t count, uint64_t version, int64_t timeout_ns,
                                       stile_fetch** fetch) {
  return guard({weights, name, seeds, cleared(fetch)}, [&] {
    return start_fetch(weights, name, seeds, seed_count, into, types, count, version, timeout_ns,
                       fetch);
  });
}

stile_status stile_fetch_wait(const stile_fetch* fetch, int64_t timeout_ns) {
  return guard({fetch}, [&] {
    const Status outcome = fetch->made->wait(timeout(timeout_ns));
    const bool timed_out = !outcome && outcome.error().code() == Errc::try_again;
    return timed_out ? report_wait(false) : report(outcome);
  });
}

uint64_t stile_fetch_landed_bytes(const stile_fetch* fetch) {
  return fetch != nullptr ? fetch->made->landed_bytes() : 0;
}

uint64_t stile_fetch_total_bytes(const stile_fetch* fetch) {
  return fetch != nullptr ? fetch->made->total_bytes() : 0;
}

void stile_fetch_cancel(stile_fetch* fetch) {
  if (fetch != nullptr) fetch->made->cancel();
}

stile_status stile_fetch_close(stile_fetch* fetch) {
  return guard({fetch}, [&] { return fetch->made->close(); });
}

void stile_fetch_free(stile_fetch* fetch) {
  delete fetch;
}
