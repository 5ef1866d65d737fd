// Scenes in which more is asked of a link, or of the cores, than it can give.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "bench/congestion/rig.hpp"

namespace stile::bench::congestion {

/// Each has `wrong`, and `seconds` if it has a timeline.
using Figures = nlohmann::ordered_json;

/// Each rank hands single blocks, at random times, to random ranks of the other machine.
struct Traffic {
  std::uint64_t seed = 1;
  NodeId ranks = 0;  ///< On each machine.
  Link link;
  bool has_rails = false;  ///< Each lane has such a link to itself. Only in a mix.
  std::uint64_t block_bytes = 0;
  bool warm = false;  ///< Otherwise each handoff has a new endpoint.
  double load = 0;    ///< As a share of the capacity,
  /// which is in handoffs a second for both machines. Zero: it is measured first.
  double capacity = 0;
  double seconds = 0;
  Config settings;
};

/// The machines are cut off from each other for so long, early in the run.
[[nodiscard]] Figures run_partition(const Traffic& traffic, double split_s);
/// The load begins after so long at 30%. Goodput is that of its second half.
[[nodiscard]] Figures run_overload(const Traffic& traffic, double lead_in_s);
/// Every fourth rank is killed early in the run, and started again so much later.
[[nodiscard]] Figures run_restart(const Traffic& traffic, double down_s);
/// The `ranks` send trains of eight blocks to one receiver, each as soon as its last has ended. Two
/// more nodes send it 32 KiB and 2 MiB, by new endpoints.
[[nodiscard]] Figures run_mix(const Traffic& traffic);

}  // namespace stile::bench::congestion
