// One seed, from start to verdict.
#pragma once

#include <cstdint>
#include <optional>

#include "sim/markers.hpp"
#include "sim/world.hpp"
#include "stile/snapshot.hpp"

namespace stile::sim {

struct Outcome {
  Weather weather{};
  std::optional<Violation> violation;
  std::uint64_t steps = 0;
  Duration simulated{};
  Counters counters;  ///< Of the origins.
  /// Nothing but its threads could have caused a reissue.
  bool slow_but_sound = false;
  RareBranches reached{};
};

/// The same seed always gives the same run. `trace` prints it. With a number of `nodes`,
/// it is that of Scenario::port_failure().
[[nodiscard]] Outcome simulate(std::uint64_t seed, std::size_t nodes, bool trace);

}  // namespace stile::sim
