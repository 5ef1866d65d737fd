// A libfabric endpoint reaches every address in its vector, so it is many of Stile's.
#pragma once

#include <rdma/fi_endpoint.h>

#include <utility>

#include "address_vector.hpp"
#include "info.hpp"
#include "peer_table.hpp"

namespace stile::fabric {

struct Request {
  fi_addr_t peer = 0;
  void* context = nullptr;
  std::uint64_t kind = 0;   ///< As Outcome::flags.
  std::uint64_t flags = 0;  ///< The call's.
};

/// For the fi_inject calls, whose success makes no entry however the queue was bound.
/// It is a bit that libfabric leaves to providers.
inline constexpr std::uint64_t kSilent = std::uint64_t{1} << 63U;

class RdmEndpoint final : public Object<RdmEndpoint, fid_ep, FI_CLASS_EP> {
 public:
  static int open(Domain& domain, const fi_info& info, fid_ep** out, void* context);
  RdmEndpoint(Domain& domain, const fi_info& info);

  /// For the calls that take no flags.
  [[nodiscard]] std::uint64_t default_flags() const { return default_flags_; }
  [[nodiscard]] std::uint64_t inject_flags() const {
    return (default_flags_ & FI_FENCE) | FI_INJECT | kSilent;
  }

  /// Accepts one operation whole or not at all. `add_parts` is given it to fill in.
  template <typename AddParts>
  ssize_t post(const Request& request, AddParts add_parts) noexcept {
    return guard([&]() -> ssize_t {
      const auto held = domain_->progress().lock();
      const tl::expected<Peer*, int> peer = admit(request);
      if (!peer) return peer.error();
      Operation operation = operation_for(request);
      operation.relay = peers_.relay_of(request.peer);
      add_parts(operation);
      (*peer)->accept(std::move(operation));
      return FI_SUCCESS;
    });
  }

  /// The vector is about to lose this address. Needs the domain's lock.
  void forget(fi_addr_t index) { peers_.forget(index); }

  int bind(fid_t other, std::uint64_t flags);
  int control(int command, void* argument);
  void wind_up();

 private:
  int bind_vector(AddressVector& vector);
  int bind_queue(Cq& queue, std::uint64_t flags);
  int bind_counter(Counter& counter, std::uint64_t flags);
  int enable();
  int get_name(void* into, std::size_t* room);
  tl::expected<Peer*, int> admit(const Request& request);
  [[nodiscard]] Operation operation_for(const Request& request) const;

  Use<Domain> domain_;
  Use<AddressVector> vector_;
  Use<Cq> receive_queue_;  // Bound by habit. It never gets an entry.
  Audience audience_;
  std::uint64_t default_flags_;
  bool initiates_;
  bool selective_ = false;
  bool enabled_ = false;
  PeerTable peers_{*domain_, audience_};
};

}  // namespace stile::fabric
