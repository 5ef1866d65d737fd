// What a node's movers have in common: their kinds, their counters, and which lanes keep to bytes.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <tuple>
#include <vector>

#include "movers/kind.hpp"
#include "protocol/pulls.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"
#include "stile/exposure.hpp"
#include "stile/snapshot.hpp"

namespace stile::node {

/// What each kind that needs pinned memory holds of one range.
struct Exposed {
  std::vector<std::shared_ptr<void>> parts;
};

/// Once it has its kinds, any thread may use it.
class Movers {
 public:
  /// The peer's name, as an IP address and a port, and our lane to it.
  using Route = std::tuple<decltype(SocketAddress::ip), std::uint16_t, unsigned>;

  /// With the kinds that the settings and the environment allow.
  void start(const Config& config);
  /// It goes ahead of those that there are.
  void add(std::unique_ptr<movers::Kind> kind) { kinds_.insert(kinds_.begin(), std::move(kind)); }
  /// Null if that connection is to carry all its payload.
  [[nodiscard]] const movers::Kind* kind_for(unsigned lane, bool may_share_host) const;
  /// Whether some lane's mover might take that place on a device.
  [[nodiscard]] bool may_reach(const Place& on_device) const;

  /// It is tried only where no other reaches.
  void add_last(std::unique_ptr<movers::Kind> kind) { kinds_.push_back(std::move(kind)); }
  /// To every kind, or to none.
  [[nodiscard]] Result<Exposure> expose(MutableBytes memory, bool readable) const;

  /// As the JoinBackoff's.
  [[nodiscard]] Instant may_join_at(const Route& route) const;
  void handle_lost(const Route& route, Instant joined_at, Instant now) noexcept;

  void count_referenced(std::size_t bytes) { referenced_bytes_ += bytes; }
  void count_pulled(std::size_t bytes) { pulled_bytes_ += bytes; }
  void describe(Counters& counters) const;

 private:
  std::vector<std::unique_ptr<movers::Kind>> kinds_;
  mutable std::mutex mutex_;
  std::map<Route, protocol::JoinBackoff> backoffs_;  // Only where a mover was lately lost.
  std::atomic<std::uint64_t> referenced_bytes_{0};
  std::atomic<std::uint64_t> pulled_bytes_{0};
};

}  // namespace stile::node
