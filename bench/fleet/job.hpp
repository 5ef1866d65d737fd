// One host's part in a fleet of thousands of nodes.
//
// A replay gives every pair a ring, a lookup and two endpoints before its clock starts. Here most
// pairs meet once, so each train has slots and a counter of its own instead, at places that follow
// from the trace. Nothing is set up for a pair, and a node first hears of a peer by its first
// train.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "bench/network.hpp"
#include "bench/replay/plan.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"

namespace stile::bench::fleet {

using replay::NodeId;
using replay::Time;
using HostId = std::uint32_t;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Time>;

/// How a rank's program uses its endpoints.
struct Habit {
  enum class Endpoints : std::uint8_t {
    kept,   ///< One for each peer, from its first train on.
    warm,   ///< The same, but each has been used before the clock starts.
    fresh,  ///< One for each train, as if no two were for the same peer.
  };
  Endpoints endpoints = Endpoints::kept;
  std::size_t most_trains = SIZE_MAX;  ///< Under way at once. The rest wait, though they are due.
};

/// Every fourth rank is killed at once, and a new process soon has its ports.
struct Restart {
  Time at{};
  Time down_for = std::chrono::seconds(1);

  [[nodiscard]] static bool hits(NodeId node) { return node % 4 == 3; }
};

struct Job {
  /// Each with the first of its ports. Empty if this is the only one, and the lanes are on
  /// loopback.
  std::vector<SocketAddress> hosts{};
  HostId host = 0;
  NodeId ranks = 0;  ///< On each host. Nodes are numbered host by host.

  /// The clock starts at the latest time that any host asks for. Empty: soon after it is ready.
  std::optional<WallTime> start{};
  Time beacon_interval = std::chrono::milliseconds(25);

  replay::Options options{};  ///< Only `check` counts.
  Config settings{};
  bool via_sockets = false;  ///< The limit: bare TCP, which takes no faults and warms nothing up.
  std::optional<Restart> restart{};
  bool notes_waits = false;  ///< Whether to record where the time goes, which takes a little.

  /// If set, the ranks of the only host are on these machines, and not on loopback.
  std::shared_ptr<const Network> network{};
  std::vector<unsigned> machines{};  ///< By node.
  std::vector<Habit> habits{};       ///< By node, unless all have the usual ones.
  /// What has no outcome by then is left unfinished. Empty: ten seconds after the last train.
  std::optional<Time> until{};
  Time lead{};  ///< Before the clock starts, for endpoints to get warm.

  [[nodiscard]] Habit habit_of(NodeId node) const {
    return habits.empty() ? Habit{} : habits[node];
  }

  [[nodiscard]] HostId host_count() const {
    return hosts.empty() ? 1 : static_cast<HostId>(hosts.size());
  }
  [[nodiscard]] bool restarts(NodeId node) const { return restart && Restart::hits(node); }
  [[nodiscard]] NodeId nodes() const { return host_count() * ranks; }
  [[nodiscard]] NodeId first_node() const { return host * ranks; }
  [[nodiscard]] bool is_here(NodeId node) const { return node / ranks == host; }

  /// A host's first port is for its directory. Its ranks' lanes have the next ones.
  [[nodiscard]] SocketAddress lane_of(NodeId node, unsigned lane) const {
    SocketAddress socket = hosts[node / ranks];
    socket.port += static_cast<std::uint16_t>(1 + node % ranks * replay::kLanes + lane);
    return socket;
  }
};

[[nodiscard]] inline std::int64_t to_ms(Time time) {
  return std::chrono::floor<std::chrono::milliseconds>(time).count();
}

}  // namespace stile::bench::fleet
