// The main job in ten seconds, light enough for a laptop.
#pragma once

#include "bench/replay/report.hpp"

namespace stile::bench::scenario {

/// Prints its progress and a short table.
[[nodiscard]] replay::Report run_demo();

}  // namespace stile::bench::scenario
