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

bool AddressVector::is_contested(const Address& address, std::uint64_t since) const {
  return since != edition_ && std::ranges::any_of(address.lanes, [&](const LaneAddress& lane) {
           return sockets_.at({lane.socket.ip, lane.socket.port}).contested_in > since;
         });
}

int AddressVector::insert_each(std::size_t count, fi_addr_t* indices, std::uint64_t flags,
                               void* errors, const auto& spell) {
  if (!within(flags, FI_MORE | FI_SYNC_ERR)) return -FI_EOPNOTSUPP;
  const auto held = domain_->progress().lock();
  int inserted = 0;
  for (std::size_t i = 0; i < count; ++i) {
    fi_addr_t index = FI_ADDR_NOTAVAIL;
    const int status = guard([&] {
      std::optional<Spelling> spelling = spell(i);
      if (!spelling) return -FI_EINVAL;
      index = add(std::move(*spelling));
      return 0;
    });
    if ((flags & FI_SYNC_ERR) != 0) static_cast<int*>(errors)[i] = -status;
    inserted += status == 0 ? 1 : 0;
    if (indices != nullptr) indices[i] = index;
  }
  return inserted;
}

int AddressVector::insert(const void* names, std::size_t count, fi_addr_t* indices,
                          std::uint64_t flags, void* errors) {
  return insert_each(count, indices, flags, errors, [names](std::size_t at) {
    return from_name(static_cast<const Name*>(names) + at);
  });
}

// The node is an address as Stile prints it, ports and all, so there is no service.
int AddressVector::insert_text(const char* text, const char* service, fi_addr_t* index,
                               std::uint64_t flags, void* error) {
  if (text == nullptr || service != nullptr) return -FI_EINVAL;
  return insert_each(1, index, flags, error, [text](std::size_t) -> std::optional<Spelling> {
    Result<Address> address = Address::parse(text);
    if (address) return Spelling{.address = std::move(*address), .is_printed = true};
    warn(address.error().message());
    return std::nullopt;
  });
}

fi_addr_t AddressVector::add(Spelling spelling) {
  // All that can throw comes first.
  const Address& address = spelling.address;
  note_peer(*domain_, address);
  for (const auto& [socket, fallback] : address.lanes)
    sockets_.try_emplace({socket.ip, socket.port});
  if (vacant_.empty()) addresses_.emplace_back();
  const fi_addr_t index =
      vacant_.empty() ? addresses_.size() - 1 : vacant_.extract(vacant_.begin()).value();

  ++edition_;
  for (const auto& [socket, fallback] : address.lanes) {
    SocketUse& use = sockets_.at({socket.ip, socket.port});
    const std::uint64_t last = std::exchange(use.process, address.incarnation);
    if (use.addresses++ > 0 && (last == 0 || last != use.process))
      last_contest_ = use.contested_in = edition_;
  }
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
    for (const auto& [socket, fallback] : addresses_[index]->address.lanes) {
      const auto use = sockets_.find({socket.ip, socket.port});
      if (--use->second.addresses == 0) sockets_.erase(use);
    }
    addresses_[index].reset();
  }
  return FI_SUCCESS;
}

int AddressVector::look_up(fi_addr_t index, void* name, std::size_t* room) {
  const auto held = domain_->progress().lock();
  const Spelling* spelling = find(index);
  if (spelling == nullptr) return -FI_EINVAL;
  const Name found = to_name(*spelling);
  copy_out(&found, sizeof found, name, room);  // Here, a name that is cut short is no error.
  return FI_SUCCESS;
}

}  // namespace stile::fabric
