// The parent of a run: starts the nodes' processes, stops and kills them on
// schedule, and decides when the run is over.
#pragma once

#include <functional>

#include "bench/replay/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"

namespace stile::bench::replay {

/// Called about once a second while the clock runs.
using OnProgress = std::function<void(Time now)>;

/// Returns with the ledger complete and no process left. Throws if one of them
/// could not start, or died when it was not meant to. The caller must have no
/// other threads and no other children.
void supervise(const Plan& plan, const Placement& placement, Ledger& ledger,
               const OnProgress& on_progress = {});

}  // namespace stile::bench::replay
