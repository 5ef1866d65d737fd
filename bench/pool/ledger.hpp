// What the nodes write down for their parent, in memory that they share with it.
// No node reads what another has written.
#pragma once

#include <atomic>
#include <cstdint>

#include "bench/pool/job.hpp"
#include "bench/quantiles.hpp"
#include "bench/replay/ledger.hpp"
#include "bench/shared_array.hpp"

namespace stile::bench::pool {

struct RowEntry {
  // The sender's.
  std::uint64_t done;
  std::uint64_t failed;
  Time confirmed;
  // The receiver's.
  std::uint64_t checked;
  std::uint64_t checked_under_load;  ///< Between the warm-up and the end of the duration.
  Time seen;
};

struct NodeEntry {
  // Read while it runs.
  std::atomic<bool> has_sent_all;
  std::atomic<std::uint64_t> done;
  std::atomic<std::uint64_t> checked;
  std::atomic<bool> must_stop;  ///< The parent's.

  replay::Wrong wrong;
  std::uint64_t faults_applied;
  std::uint64_t buffer_bytes;
  std::int64_t heap_growth_bytes;
  std::uint64_t lanes_up;
  std::uint64_t dials;
  Time own_thread_cpu;  ///< Filling, checking and issuing; with plain sockets, everything.
  Counters counters;
  Histogram call_ns;
};

struct Ledger {
  explicit Ledger(const Job& job) : rows(job.workload.trains.size()), nodes(job.nodes) {}

  SharedArray<RowEntry> rows;
  SharedArray<NodeEntry> nodes;
};

}  // namespace stile::bench::pool
