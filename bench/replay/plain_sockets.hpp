// The same trace with no Stile: what these machines carry with the least that could work.
#pragma once

#include "bench/replay/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"

namespace stile::bench::replay {

/// Runs this machine's node, in this process. A pair has one blocking connection,
/// made before the clock starts, and a thread at each end. Blocks are filled and
/// checked as in any replay. Nothing survives a fault, so the plan must have none.
void replay_over_plain_sockets(const Plan& plan, const Placement& placement, Ledger& ledger);

}  // namespace stile::bench::replay
