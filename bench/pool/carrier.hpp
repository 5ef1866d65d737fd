// What takes one node's requests, grants and blocks to the others: Stile, or
// plain sockets. The code on top is the same for both.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "bench/pool/job.hpp"
#include "bench/replay/placement.hpp"
#include "stile/region.hpp"
#include "stile/snapshot.hpp"

namespace stile::bench::pool {

struct Event {
  enum class Kind : std::uint8_t {
    asked,      ///< The peer wants `value` more slots.
    granted,    ///< The peer has given us slot `value`.
    landed,     ///< The peer's counter says that `value` of its blocks are here.
    confirmed,  ///< Our oldest handoff to the peer is over, and was its number `value`.
    failed,     ///< The same, with an error.
  };
  Kind kind;
  NodeId peer;
  std::uint64_t value;
};

/// What a node must know of another, besides its address.
struct Keys {
  RegionKey mailbox{};
  RegionKey pool{};
};

/// For one thread. Only poll() waits.
class Carrier {
 public:
  virtual ~Carrier() = default;

  [[nodiscard]] virtual Keys keys() const { return {}; }
  virtual void meet(const std::vector<Keys>& /*by_node*/) {}

  virtual void ask(NodeId dst, std::uint64_t slots) = 0;
  virtual void grant(NodeId src, std::span<const std::uint32_t> slots) = 0;
  virtual void hand_off(NodeId dst, std::span<const std::byte> block, std::uint32_t slot) = 0;
  /// Appends what has happened, and may sleep if nothing has.
  virtual void poll(std::vector<Event>& events, Time timeout) = 0;

  virtual void inject(const replay::ScheduledFault& fault) = 0;
  [[nodiscard]] virtual Snapshot snapshot() const { return {}; }
};

struct Site {
  const Job& job;
  const replay::Placement& placement;
  NodeId node;
  std::span<std::byte> pool;
};

[[nodiscard]] std::unique_ptr<Carrier> carry_by_stile(const Site& site);
[[nodiscard]] std::unique_ptr<Carrier> carry_by_sockets(const Site& site);

}  // namespace stile::bench::pool
