// A libfabric endpoint reaches every address in its vector, so it is many of Stile's.
#pragma once

#include <rdma/fi_endpoint.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "address_vector.hpp"
#include "info.hpp"
#include "peer.hpp"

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
  ~RdmEndpoint();

  /// For the calls that take no flags.
  [[nodiscard]] std::uint64_t default_flags() const { return default_flags_; }
  [[nodiscard]] std::uint64_t inject_flags() const {
    return (default_flags_ & FI_FENCE) | FI_INJECT | kSilent;
  }

  /// Accepts one operation whole or not at all. `issue_parts` is given its Peer.
  template <typename IssueParts>
  ssize_t post(const Request& request, IssueParts issue_parts) {
    const auto held = domain_->progress().lock();
    const tl::expected<Peer*, int> peer = begin(request);
    if (!peer) return peer.error();
    issue_parts(**peer);
    (*peer)->end();
    return FI_SUCCESS;
  }

  /// The vector is about to lose this address. Needs the domain's lock.
  void forget(fi_addr_t index);

  int bind(fid_t other, std::uint64_t flags);
  int control(int command, void* argument);

 private:
  int bind_vector(AddressVector& vector);
  int bind_queue(Cq& queue, std::uint64_t flags);
  int bind_counter(Counter& counter, std::uint64_t flags);
  int enable();
  int recover();
  int get_name(void* into, std::size_t* room);
  tl::expected<Peer*, int> begin(const Request& request);
  Peer* find(fi_addr_t index);

  Use<Domain> domain_;
  Use<AddressVector> vector_;
  Use<Cq> receive_queue_;  // Bound by habit. It never gets an entry.
  Audience audience_;
  std::uint64_t default_flags_;
  bool initiates_;
  bool selective_ = false;
  bool enabled_ = false;

  // Two indices may hold one address, and a fence must order what went through either.
  std::vector<std::shared_ptr<Peer>> by_index_;
  std::map<std::string, std::weak_ptr<Peer>> by_address_;
};

}  // namespace stile::fabric
