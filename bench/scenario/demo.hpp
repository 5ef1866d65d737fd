// The main job in ten seconds, light enough for a laptop.
#pragma once

#include "bench/replay/report.hpp"
#include "stile/config.hpp"

namespace stile::bench::scenario {

/// Prints its progress and a short table.
[[nodiscard]] replay::Report run_demo(const Config& settings);

}  // namespace stile::bench::scenario
