// The life of one node's process, from fork() to exit.
#pragma once

#include "bench/replay/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"

namespace stile::bench::replay {

/// Follows the ledger's phases, and exits with 0 once the run is over. If it
/// cannot go on, it leaves the reason in its entry and exits with 1.
[[noreturn]] void run_node_process(const Plan& plan, const Placement& placement, Ledger& ledger,
                                   ProcessId process);

}  // namespace stile::bench::replay
