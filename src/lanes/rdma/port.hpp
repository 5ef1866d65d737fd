// A lane's RDMA connections, and the threads that make and destroy them. Each lane has its own, so
// a call that blocks on a dead port holds up no other.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "lanes/carrier.hpp"
#include "stile/snapshot.hpp"

namespace stile::lanes::rdma {

struct PortSettings {
  std::size_t most_connections = 0;  ///< Further carriers are declined.
  /// So are those from an address that has no device, if the lane listens on every address.
  bool on_wildcard = false;
  /// On one of the port's threads: a setup has failed, and not as the last one did.
  std::function<void(std::string_view why)> report = [](std::string_view /*why*/) {};
};

class Port : public CarrierPort {
 public:
  /// `device` is as in LaneConfig::rdma.
  [[nodiscard]] static Result<std::shared_ptr<Port>> start(std::string_view device,
                                                           PortSettings settings);

  [[nodiscard]] LinkKind kind() const final { return LinkKind::rdma; }

  /// Waits to see whether it has the device and the locked memory for a connection from this
  /// address. A port that is down may come up, so that is only noted as its fault.
  [[nodiscard]] virtual Status try_out(const SocketAddress& local) = 0;
  /// No Wake is called, and nothing reported, once this has returned.
  virtual void stop_waking() = 0;
  [[nodiscard]] virtual RdmaSnapshot snapshot() const = 0;
};

}  // namespace stile::lanes::rdma
