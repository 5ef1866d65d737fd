// Many nodes' first contacts with one machine (docs/internals/simulator.md#the-fleet).
//
// Each contact has a real Origin and a real Target, and its node a real Admission and a Watch for
// each peer. Threads are never slow. A contact is one add, whose count is checked.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "values/time.hpp"

namespace stile::fleet {

struct Scene {
  std::uint64_t seed = 1;
  std::size_t nodes = 0;  ///< Zero gives each contact a node of its own.
  std::size_t peers = 16;
  /// Unless it is zero, half of the load is the peers' own contacts with so many other machines.
  /// The link then has a queue each way, and the nodes have other work, on clear ways.
  std::size_t machines = 0;
  bool peers_work = true;            ///< Otherwise they leave their half undone.
  double contacts_per_second = 625;  ///< That the link could carry, were no packet wasted.
  double load = 0.8;                 ///< What is offered, as a share of that.
  bool have_met = true;  ///< Each of those nodes has made one contact before, on a clear way.
  double queue_ms = 100;
  double round_trip_ms = 0.1;
  double fault_at = 2;  ///< In seconds, as are the rest.
  double cut_for = 0;
  double seconds = 20;
  std::size_t stopped_peers =
      0;                    ///< For good. Their packets cross the link, and their kernel answers.
  unsigned dead_lanes = 0;  ///< A bit for each. They lose everything, from the start.
  bool passes_datagrams = true;
  bool passes_tcp = true;
};

struct Record {
  Duration began_at{};  ///< From the start of the scene.
  Duration ended_at = Duration::max();
  unsigned dials = 0;
  bool is_a_peers = false;  ///< It began behind the link.
  bool has_failed = false;
  bool is_for_the_stopped = false;
  bool is_wrong = false;
};

struct Outcome {
  std::vector<Record> contacts;
  std::uint64_t questions = 0;           ///< That the link has passed,
  std::uint64_t packets = 0;             ///< and all that it has.
  std::array<std::uint64_t, 2> asked{};  ///< Questions that have left the nodes, and the peers.
};

/// It goes on for up to a minute after the load, until every contact has ended.
[[nodiscard]] Outcome run(const Scene& scene);

}  // namespace stile::fleet
