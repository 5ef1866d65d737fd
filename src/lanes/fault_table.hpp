// The faults that have been injected into a node.
#pragma once

#include <atomic>
#include <cstdint>
#include <forward_list>
#include <mutex>
#include <optional>
#include <vector>

#include "stile/fault.hpp"
#include "values/time.hpp"

namespace stile::lanes {

/// What a fault is matched against.
struct Path {
  unsigned lane = 0;
  std::optional<SocketAddress> peer;  ///< Its name, which an acceptor learns in the handshake.
};

class FaultTable {
 public:
  struct Effect {
    std::uint64_t fault = 0;  ///< Which one.
    std::uint64_t after_bytes = 0;
    FaultAction action{};
    bool both_ways = false;
  };
  struct Effects {
    bool killed = false;
    // Every stall and drop: which comes first depends on what each has let pass.
    std::forward_list<Effect> sent;
    std::forward_list<Effect> received;
    Instant changes_at = kNever;
  };

  void add(const Fault& fault, Instant now);
  void clear();

  /// Changes with the table. Looking at it is all that faults cost when there are none.
  [[nodiscard]] std::uint64_t version() const { return version_.load(std::memory_order_acquire); }

  /// For a connection that last looked at version `seen`.
  [[nodiscard]] Effects effects(const Path& path, std::uint64_t seen, Instant now) const;
  /// Whether a datagram that goes that way is lost. It takes no memory.
  [[nodiscard]] bool loses(const Path& path, FaultDirection direction, Instant now) const;

 private:
  struct Entry {
    Fault fault;
    std::uint64_t number = 0;  // The version that added it.
    Instant until;
  };

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  std::atomic<std::uint64_t> version_{0};
};

}  // namespace stile::lanes
