#include "address_vector.hpp"

#include <algorithm>
#include <string>

#include "info.hpp"
#include "rdm_endpoint.hpp"

namespace stile::fabric {
namespace {

const char* to_text(fid_av* /*vector*/, const void* name, char* into, std::size_t* room) noexcept {
  std::string text;  // Empty if there is no memory for it.
  guard([&] {
    const std::optional<Spelling> spelling = from_name(name);
    text = spelling ? spelling->address.to_string() : "not a Stile address";
    return 0;
  });
  const std::size_t end = std::min(*room, text.size() + 1);
  copy_out(text.c_str(), text.size() + 1, into, room);
  if (end > 0) into[end - 1] = '\0';
  return into;
}

}  // namespace

int AddressVector::open(Domain& domain, fi_av_attr& attr, fid_av** out, void* context) {
  if (attr.name != nullptr || attr.rx_ctx_bits != 0 || !within(attr.flags, FI_SYMMETRIC)) {
    return -FI_ENOSYS;
  }
  if (attr.type == FI_AV_UNSPEC) attr.type = FI_AV_TABLE;
  return create(out, context, domain);
}

AddressVector::AddressVector(Domain& domain) : domain_(domain) {
  static fi_ops_av table{.size = sizeof table,
                         .insert = kCall<&AddressVector::insert>,
                         .insertsvc = kCall<&AddressVector::insert_text>,
                         .insertsym = kUnsupported,
                         .remove = kCall<&AddressVector::remove>,
                         .lookup = kCall<&AddressVector::look_up>,
                         .straddr = to_text,
                         .av_set = kUnsupported};
  ops = &table;
}

const Spelling* AddressVector::find(fi_addr_t index) const {
  return index < addresses_.size() && addresses_[index] ? &*addresses_[index] : nullptr;
}

int AddressVector::insert(const void* names, std::size_t count, fi_addr_t* indices,
                          std::uint64_t flags, void* errors) {
  return insert_names(names, count, indices, flags, errors, false);
}

int AddressVector::insert_names(const void* names, std::size_t count, fi_addr_t* indices,
                                std::uint64_t flags, void* errors, bool by_hand) {
  if (!within(flags, FI_MORE | FI_SYNC_ERR)) return -FI_EOPNOTSUPP;
  const auto held = domain_->progress().lock();
  int inserted = 0;
  for (std::size_t i = 0; i < count; ++i) {
    fi_addr_t index = FI_ADDR_NOTAVAIL;
    const int status = guard([&] {
      std::optional<Spelling> spelling = from_name(static_cast<const Name*>(names) + i);
      if (!spelling) return -FI_EINVAL;
      spelling->by_hand |= by_hand;
      index = add(std::move(*spelling));
      return 0;
    });
    if ((flags & FI_SYNC_ERR) != 0) static_cast<int*>(errors)[i] = -status;
    inserted += status == 0 ? 1 : 0;
    if (indices != nullptr) indices[i] = index;
  }
  return inserted;
}

// The node is an address as Stile prints it, ports and all, so there is no service.
int AddressVector::insert_text(const char* text, const char* service, fi_addr_t* index,
                               std::uint64_t flags, void* error) {
  if (text == nullptr || service != nullptr) return -FI_EINVAL;
  const Result<Address> address = Address::parse(text);
  if (!address) warn(address.error().message());
  const Name name = address ? to_name({*address}).value_or(Name{}) : Name{};
  return insert_names(&name, 1, index, flags, error, true);
}

fi_addr_t AddressVector::add(Spelling spelling) {
  if (vacant_.empty()) {
    addresses_.emplace_back(std::move(spelling));
    return addresses_.size() - 1;
  }
  const fi_addr_t index = vacant_.extract(vacant_.begin()).value();
  addresses_[index] = std::move(spelling);
  return index;
}

int AddressVector::remove(fi_addr_t* indices, std::size_t count, std::uint64_t flags) {
  if (flags != 0) return -FI_EOPNOTSUPP;
  const auto held = domain_->progress().lock();
  for (const fi_addr_t index : std::span(indices, count)) {
    if (find(index) == nullptr) return -FI_EINVAL;
    for (RdmEndpoint* endpoint : endpoints_) endpoint->forget(index);
    vacant_.insert(index);
    addresses_[index].reset();
  }
  return FI_SUCCESS;
}

int AddressVector::look_up(fi_addr_t index, void* name, std::size_t* room) {
  const auto held = domain_->progress().lock();
  const Spelling* spelling = find(index);
  if (spelling == nullptr) return -FI_EINVAL;
  const Name found = to_name(*spelling).value_or(Name{});
  copy_out(&found, sizeof found, name, room);  // Here, a name that is cut short is no error.
  return FI_SUCCESS;
}

}  // namespace stile::fabric
