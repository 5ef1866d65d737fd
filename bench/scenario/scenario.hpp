// A scenario makes a workload from a seed. To add one, write its function in a
// file of its own and give it a row in scenarios().
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "bench/replay/workload.hpp"

namespace stile::bench::scenario {

/// How large to make it.
struct Size {
  replay::NodeId nodes = 2;
  unsigned seconds = 1;
  double scale = 1;  ///< Multiplies the load, which at 1 suits a machine with 32 cores.
  std::uint64_t block_bytes = 2 << 20;
  bool long_tailed = false;    ///< For the scenarios whose trains are otherwise all alike.
  bool hot_receivers = false;  ///< For those whose receivers are otherwise chosen evenly.
};

/// One replay of a scenario. `name` is its key in the JSON.
struct Variant {
  std::string_view name;
  std::string_view description;
  replay::Workload workload;
};

/// No transport can do better than to make a silent lane cost what a dead one does.
[[nodiscard]] inline Variant with_lanes_absent(replay::Workload run) {
  for (replay::ScheduledFault& fault : run.faults) fault.action = replay::Action::kill;
  return {"absent", "each faulted lane cleanly absent for the same time", run};
}

struct Scenario {
  std::string_view name;
  std::string_view description;
  Size default_size;
  /// First "run", then "control", then any others to compare with.
  std::vector<Variant> (*generate)(std::uint64_t seed, const Size& size);
  /// At scale 1, if every node sends as much as any other.
  double handoffs_per_node_second = 0;
};

/// A node's share of 40,000 handoffs a second among 512.
inline constexpr double kFleetHandoffs = 40'000.0 / 512;

[[nodiscard]] std::vector<Variant> generate_trains(std::uint64_t seed, const Size& size);
[[nodiscard]] std::vector<Variant> generate_fleet(std::uint64_t seed, const Size& size);
/// Its "run" alone, for fleets whose trace is too large to have four times.
[[nodiscard]] replay::Workload fleet_with_faults(std::uint64_t seed, const Size& size);
[[nodiscard]] std::vector<Variant> generate_surge(std::uint64_t seed, const Size& size);

[[nodiscard]] inline std::span<const Scenario> scenarios() {
  static constexpr Scenario kScenarios[] = {
      {"trains",
       "Uneven trains, while every second a lane or a port stalls, goes silent or dies",
       {.nodes = 32, .seconds = 30},
       generate_trains},
      {"fleet",
       "For separate machines: 78 handoffs/s from every node, while ports and nodes fail",
       {.nodes = 16, .seconds = 20},
       generate_fleet,
       kFleetHandoffs},
      {"surge",
       "The trains of `fleet`, and four times as many in the second eighth of the run",
       {.nodes = 16, .seconds = 40},
       generate_surge,
       kFleetHandoffs},
  };
  return kScenarios;
}

}  // namespace stile::bench::scenario
