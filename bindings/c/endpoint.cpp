#include <vector>

#include "boundary.hpp"
#include "objects.hpp"
#include "priority.hpp"

using namespace stile;
using namespace stile::c;

static_assert(same(STILE_ATOMIC_ADD, AtomicOp::add) && same(STILE_ATOMIC_SWAP, AtomicOp::swap) &&
              same(STILE_ATOMIC_COMPARE_SWAP, AtomicOp::compare_swap) &&
              same(STILE_ATOMIC_AND, AtomicOp::bit_and) &&
              same(STILE_ATOMIC_OR, AtomicOp::bit_or) && same(STILE_ATOMIC_XOR, AtomicOp::bit_xor));

namespace {

constexpr unsigned kAtomicFlags = STILE_32_BITS | STILE_FETCH | STILE_RELEASE;

OptionalTag optional_tag(uint64_t tag) {
  return tag == STILE_NO_TAG ? OptionalTag() : Tag{tag};
}

bool is_missing(const void* buffer, size_t size_bytes) {
  return buffer == nullptr && size_bytes != 0;
}

tl::unexpected<Error> missing_buffer() {
  return fail(Errc::invalid_argument, "a buffer is NULL, but its size is not 0");
}

Put transfer(const stile_piece& piece) {
  return {{static_cast<const std::byte*>(piece.from), piece.size_bytes}, remote(piece.to)};
}

Get transfer(const stile_get_piece& piece) {
  return {{static_cast<std::byte*>(piece.into), piece.size_bytes}, remote(piece.from)};
}

template <typename Transfer, typename Piece>
Result<std::vector<Transfer>> batch(const Piece* pieces, size_t count) {
  if (is_missing(pieces, count)) return missing_buffer();
  std::vector<Transfer> transfers;
  transfers.reserve(count);
  for (const Piece& piece : std::span(pieces, count)) {
    const auto& [buffer, size_bytes, at] = piece;
    if (is_missing(buffer, size_bytes)) return missing_buffer();
    transfers.push_back(transfer(piece));
  }
  return transfers;
}

}  // namespace

stile_status stile_put(stile_endpoint* endpoint, const void* from, size_t size_bytes,
                       stile_remote to, uint64_t tag) {
  return guard({endpoint}, [&]() -> Status {
    if (is_missing(from, size_bytes)) return missing_buffer();
    return endpoint->endpoint.put({static_cast<const std::byte*>(from), size_bytes}, remote(to),
                                  optional_tag(tag));
  });
}

stile_status stile_put_batch(stile_endpoint* endpoint, const stile_piece* pieces, size_t count,
                             uint64_t tag) {
  return guard({endpoint}, [&] {
    return batch<Put>(pieces, count).and_then([&](const std::vector<Put>& puts) {
      return endpoint->endpoint.put(puts, optional_tag(tag));
    });
  });
}

stile_status stile_notify(stile_endpoint* endpoint, const void* data, size_t size_bytes,
                          uint64_t tag) {
  return guard({endpoint}, [&]() -> Status {
    if (is_missing(data, size_bytes)) return missing_buffer();
    return endpoint->endpoint.notify({static_cast<const std::byte*>(data), size_bytes},
                                     optional_tag(tag));
  });
}

stile_status stile_get(stile_endpoint* endpoint, void* into, size_t size_bytes, stile_remote from,
                       uint64_t tag) {
  return guard({endpoint}, [&]() -> Status {
    if (is_missing(into, size_bytes)) return missing_buffer();
    return endpoint->endpoint.get({static_cast<std::byte*>(into), size_bytes}, remote(from),
                                  optional_tag(tag));
  });
}

stile_status stile_get_batch(stile_endpoint* endpoint, const stile_get_piece* pieces, size_t count,
                             uint64_t tag) {
  return guard({endpoint}, [&] {
    return batch<Get>(pieces, count).and_then([&](const std::vector<Get>& gets) {
      return endpoint->endpoint.get(gets, optional_tag(tag));
    });
  });
}

stile_status stile_atomic(stile_endpoint* endpoint, const stile_update* update, uint64_t tag) {
  return guard({endpoint, update}, [&]() -> Status {
    if (!is_up_to(AtomicOp::bit_xor, update->op) || (update->flags & ~kAtomicFlags) != 0) {
      return fail(Errc::invalid_argument, "there is no such atomic operation or flag");
    }
    const Atomic atomic{
        .op = static_cast<AtomicOp>(update->op),
        .at = remote(update->at),
        .operand = update->operand,
        .expected = update->expected,
        .width = (update->flags & STILE_32_BITS) != 0 ? Width::bits32 : Width::bits64,
        .fetch = (update->flags & STILE_FETCH) != 0,
        .release = (update->flags & STILE_RELEASE) != 0};
    return endpoint->endpoint.atomic(atomic, optional_tag(tag));
  });
}

stile_status stile_add(stile_endpoint* endpoint, stile_remote at, uint64_t addend, uint64_t tag) {
  const stile_update update{STILE_ATOMIC_ADD, 0, at, addend};
  return stile_atomic(endpoint, &update, tag);
}

stile_status stile_fetch_add(stile_endpoint* endpoint, stile_remote at, uint64_t addend,
                             uint64_t tag) {
  const stile_update update{STILE_ATOMIC_ADD, STILE_FETCH, at, addend};
  return stile_atomic(endpoint, &update, tag);
}

stile_status stile_swap(stile_endpoint* endpoint, stile_remote at, uint64_t value, uint64_t tag) {
  const stile_update update{STILE_ATOMIC_SWAP, STILE_FETCH, at, value};
  return stile_atomic(endpoint, &update, tag);
}

stile_status stile_compare_swap(stile_endpoint* endpoint, stile_remote at, uint64_t expected,
                                uint64_t desired, uint64_t tag) {
  const stile_update update{STILE_ATOMIC_COMPARE_SWAP, STILE_FETCH, at, desired, expected};
  return stile_atomic(endpoint, &update, tag);
}

void stile_fence(stile_endpoint* endpoint) {
  if (endpoint != nullptr) endpoint->endpoint.fence();
}

stile_status stile_flush(stile_endpoint* endpoint, uint64_t tag) {
  return guard({endpoint}, [&]() -> Status {
    if (tag == STILE_NO_TAG) return fail(Errc::invalid_argument, "a flush needs a tag");
    return endpoint->endpoint.flush(Tag{tag});
  });
}

stile_status stile_ping(stile_endpoint* endpoint, uint64_t tag) {
  return guard({endpoint}, [&]() -> Status {
    if (tag == STILE_NO_TAG) return fail(Errc::invalid_argument, "a ping needs a tag");
    return endpoint->endpoint.ping(Tag{tag});
  });
}

stile_status stile_endpoint_reset(stile_endpoint* endpoint, uint64_t tag) {
  return guard({endpoint}, [&] { return endpoint->endpoint.reset(optional_tag(tag)); });
}

stile_status stile_endpoint_set_priority(stile_endpoint* endpoint, stile_priority priority) {
  return guard({endpoint}, [&] { return endpoint->endpoint.set_priority(priority_of(priority)); });
}

stile_status stile_endpoint_error(const stile_endpoint* endpoint) {
  return guard({endpoint}, [&] {
    const auto error = endpoint->endpoint.error();
    return error ? report(*error) : STILE_OK;
  });
}

const char* stile_endpoint_peer(const stile_endpoint* endpoint) {
  return endpoint != nullptr ? endpoint->peer.c_str() : nullptr;
}

void stile_endpoint_close(stile_endpoint* endpoint) {
  // Without the memory to cancel, buffers may still be in use, and the caller would go on
  // to free them. So the process ends, as it does when that happens in the destructor.
  const auto close = [&]() noexcept { endpoint->endpoint.close(); };
  if (endpoint != nullptr) close();
}

void stile_endpoint_free(stile_endpoint* endpoint) {
  delete endpoint;
}
