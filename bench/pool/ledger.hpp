// What the nodes write down for their parent, in memory that they share with it.
// No node reads what another has written.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <new>
#include <span>

#include "bench/pool/job.hpp"
#include "bench/quantiles.hpp"
#include "bench/replay/ledger.hpp"

namespace stile::bench::pool {

/// Starts as all zeros, and is shared with processes forked afterwards.
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(std::size_t count) : std::span<T>(map(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes() + 1); }

 private:
  static T* map(std::size_t count) {
    void* memory = mmap(nullptr, count * sizeof(T) + 1, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    return static_cast<T*>(memory);
  }
};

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
