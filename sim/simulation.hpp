// One seed, from start to verdict.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/markers.hpp"
#include "sim/scoreboard.hpp"
#include "sim/world.hpp"
#include "stile/snapshot.hpp"

namespace stile::sim {

/// What the command line may decide in place of the seed.
struct Choices {
  std::optional<Weather> weather;
  std::size_t nodes = 0;  ///< If there are any, the run is that of Scenario::port_failure().
  bool trace = false;
  bool credits = false;         ///< In a weather with links, receivers give them as a node does.
  bool holds = false;           ///< As in Scenario.
  bool bars_datagrams = false;  ///< Likewise.
};

struct Outcome {
  Weather weather{};
  std::optional<Violation> violation;
  std::uint64_t steps = 0;
  Duration simulated{};
  Counters counters;  ///< Of the origins.
  /// Nothing but its threads could have caused a retransmission.
  bool slow_but_sound = false;
  std::vector<Duration> train_times;  ///< Of one origin after another.
  Score score{};
  Duration time_with_lane_dead{};  ///< Of the one train, if lanes are uneven.
  RareBranches reached{};
};

/// The same seed always gives the same run.
[[nodiscard]] Outcome simulate(std::uint64_t seed, const Choices& choices);

}  // namespace stile::sim
