// Runs a job, a process for each node, and says what came of it.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/pool/job.hpp"
#include "bench/replay/report.hpp"

namespace stile::bench::pool {

/// What a node's process has used, by the kernel's account. Memory leaves out the
/// pool and the sources.
struct Usage {
  Time cpu{};
  Time own_thread_cpu{};
  double peak_memory_mib = 0;
  double memory_growth_kib = 0;  ///< From before the first train to the end of the rest.
  double heap_growth_kib = 0;    ///< The part of that which is still allocated.
};

struct Outcome {
  replay::Report report;
  /// Blocks checked in a second, between the warm-up and the end of the duration.
  double loaded_per_s = 0;
  std::vector<std::uint64_t> loaded_by_sender;
  Time overrun{};  ///< From when the last train was due to the last outcome.

  std::vector<Usage> usage;  ///< By node.
  double peak_tcp_mib = 0;   ///< In every socket buffer of the machine.
  double resting_cores = 0;
  std::uint64_t lanes_up = 0;  ///< At the end.
  std::uint64_t dials = 0;

  /// No job's faults take all of a pair's lanes, so nothing may fail.
  [[nodiscard]] bool passed() const {
    return report.passed() && report.handoffs.failed == 0 && report.counters.peer_failures == 0;
  }
};

/// Forks, so call it before starting any thread.
[[nodiscard]] Outcome run(const Job& job);

}  // namespace stile::bench::pool
