// The same trace with no Stile: what these machines carry with the least that could work.
#pragma once

#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// In place of a node's process, and through the same phases. A pair has a blocking connection on
/// each fabric link, made before the clock starts. Nothing survives a fault, so the plan has none.
[[noreturn]] void run_over_plain_sockets(const Role& role);

}  // namespace stile::bench::replay
