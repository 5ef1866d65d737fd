// Runs one host: a process for each rank, from their start to the last check.
#pragma once

#include <functional>

#include "bench/fleet/record.hpp"

namespace stile::bench::fleet {

/// Forks, so call it before starting any thread. The faults must be of lanes.
/// `on_progress`, if given, has the record before the start and then every second, so that a host
/// that loses power leaves one behind.
[[nodiscard]] Record run_host(const Job& job, replay::Workload workload,
                              const std::function<void(const Record&)>& on_progress = {});

/// The same, for a caller that reads the ledger itself. `on_tick` is called every 10 ms or so while
/// the clock runs, and may act on the job's network.
[[nodiscard]] Record run_host(const Job& job, const Ledger& ledger,
                              const std::function<void(Time)>& on_tick);

}  // namespace stile::bench::fleet
