// Hearing of each change in a node's lanes. lane_log.hpp turns them into log lines.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/process_local.hpp"

namespace stile {

namespace node {
class LaneSubscription;
}

/// A lane that keeps failing is `down` once, however often it is redialled.
enum class LaneEvent : std::uint8_t {
  connected,  ///< Routine: there was work for it.
  closed,     ///< Routine: it is no longer needed.
  silent,     ///< Still connected, but its work has moved to other lanes.
  down,       ///< Its connection was lost, or cannot be made.
  recovered,  ///< It works again, having been silent or down.
  replaced,   ///< A new connection took over from one that had not been seen to fail.
  refused,    ///< Something connected to our lane, and did not get through the handshake.
  damaged,    ///< Bytes changed on their way here. The connection is replaced, and they are sent
              ///< again.

  // These are about the lane's port on this machine, and so about every peer.
  port_down,    ///< It has no carrier or no address. Nothing is sent or dialled on it.
  port_up,      ///< It has both again, or has another address.
  port_shared,  ///< Its bytes may take the same card as another lane's.
};
inline constexpr std::size_t kLaneEvents = static_cast<std::size_t>(LaneEvent::port_shared) + 1;

[[nodiscard]] std::string_view name(LaneEvent event);

[[nodiscard]] constexpr bool is_routine(LaneEvent event) {
  return event == LaneEvent::connected || event == LaneEvent::closed;
}

[[nodiscard]] constexpr bool is_about_a_port(LaneEvent event) {
  return event >= LaneEvent::port_down && event <= LaneEvent::port_shared;
}

struct LaneChange {
  LaneEvent event{};
  unsigned lane = 0;     ///< As this node numbers its own.
  bool inbound = false;  ///< The peer dialled it.
  /// The first lane of the peer's address. For `refused`, where the connection came from,
  /// or all zeros if it has been reset since. For a port, all zeros.
  SocketAddress peer;
  std::uint32_t generation = 0;
  std::string reason;  ///< For `down`, `refused`, `damaged` and a port.
  std::chrono::system_clock::time_point at;
};

/// A bounded queue of changes, from Node::watch_lanes(). The node never waits for
/// its reader. Copies share the queue, any thread may use it, and it may outlive the node:
/// only close() ends a wait early. In a forked child an inherited watch is closed.
class LaneWatch {
 public:
  static constexpr std::size_t kCapacity = 4096;

  struct Batch {
    std::vector<LaneChange> changes;  ///< Oldest first.
    std::uint64_t missed = 0;         ///< Came after those, and found the queue full.
  };

  explicit LaneWatch(std::shared_ptr<node::LaneSubscription> subscription);

  /// Takes all that is there, and sleeps while there is nothing. An empty batch
  /// means that the time ran out, or that the watch is closed.
  [[nodiscard]] Batch wait(std::chrono::nanoseconds timeout) const;

  /// Nothing more is queued, and wait() no longer sleeps.
  void close() const;

 private:
  detail::ProcessLocal<node::LaneSubscription> subscription_;
};

}  // namespace stile
