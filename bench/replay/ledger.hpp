// What the processes of a run write down, in memory that they share with their
// parent so that it survives their crashes. It holds measurements and the
// parent's signals. Nothing that one node tells another passes through it.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>

#include "bench/quantiles.hpp"
#include "bench/replay/plan.hpp"
#include "bench/shared_array.hpp"
#include "stile/doorbell.hpp"
#include "stile/snapshot.hpp"

namespace stile::bench::replay {

/// One train, as its sender saw it.
struct Sent {
  std::uint64_t issued;  ///< Handoffs whose add may have left.
  std::uint64_t done;
  std::uint64_t failed;
  Time ended;  ///< When the last handoff had its outcome.
};

/// One train, as its receiver saw it.
struct Received {
  std::uint64_t announced;  ///< Blocks that a counter has covered.
  Time seen;                ///< When a counter covered the last one; zero if none has.
};

struct Wrong {
  std::uint64_t blocks = 0;
  std::uint64_t late_writes = 0;
  std::uint64_t counters = 0;
  std::uint64_t fetches = 0;

  Wrong& operator+=(const Wrong& other);
  [[nodiscard]] std::uint64_t total() const { return blocks + late_writes + counters + fetches; }
};

/// How far a process has come.
enum class Stage : std::uint8_t {
  absent,  ///< Not started, or on another machine.
  starting,
  ready,    ///< It waits for the clock, or the clock runs.
  sent,     ///< Each of its rows has an outcome.
  audited,  ///< It has checked its rings a last time, and its entry is final.
};

/// A timeline covers no more of a run than this.
inline constexpr std::size_t kTimelineSeconds = 600;
[[nodiscard]] inline std::size_t second_of(Time time) {
  return time / std::chrono::seconds(1);
}

/// Each field has one writer. While the process runs, the parent relies on the
/// atomic ones alone, and reads others only to show progress.
struct ProcessEntry {
  std::atomic<Stage> stage;
  std::atomic<bool> saw_every_block;
  std::uint64_t handoffs_done;
  Wrong wrong;
  Counters counters;
  std::uint64_t shared_counter;  ///< Its last value, once audited.
  Time cpu;                      ///< Since the clock started.
  std::uint64_t peak_rss_kib;
  std::array<char, 512> error;  ///< Why it gave up.
  Histogram call_ns;
  std::array<std::uint64_t, kTimelineSeconds> delivered_bytes;  ///< By second_of().
  std::array<std::uint64_t, kMaxLanes> rdma_bytes;  ///< Received on each lane that has RDMA.
  std::size_t rdma_lanes;

  void add_rdma_lane(std::uint64_t bytes) { rdma_bytes.at(rdma_lanes++) = bytes; }

  void count_delivered(Time now, std::uint64_t bytes) {
    if (second_of(now) < kTimelineSeconds) delivered_bytes[second_of(now)] += bytes;
  }
};

enum class Phase : std::uint8_t { preparing, running, settling, auditing, over };

struct Signals {
  std::atomic<Phase> phase;
  std::chrono::steady_clock::time_point start;  ///< Set before `running`.
  bool progress_wanted;                         ///< Set before any process starts.
  Doorbell to_nodes;
  Doorbell to_parent;

  void enter(Phase next) {
    phase = next;
    to_nodes.ring();
    to_parent.ring();
  }
  void await(Phase wanted) {
    for (;;) {
      const std::uint32_t rings = to_nodes.rings();
      if (phase >= wanted) return;
      to_nodes.wait(rings, std::chrono::hours(1));
    }
  }
};

/// Everything in it starts as zeros.
struct Ledger {
  explicit Ledger(const Plan& plan);

  SharedArray<Signals> shared_signals{1};
  Signals* const signals = shared_signals.data();
  SharedArray<ProcessEntry> processes;
  SharedArray<Sent> sent;  ///< By row.
  SharedArray<Received> received;
  SharedArray<std::uint8_t> faults_applied;  ///< By fault: 0 or 1.
  /// By handoff, with --shared-counter: what it fetched, or 0.
  SharedArray<std::uint64_t> shared_fetches;
};

/// A process's shared counter starts here, so that a fetched value says which
/// process it came from.
inline constexpr unsigned kSharedCountBits = 40;
[[nodiscard]] inline std::uint64_t shared_counter_base(ProcessId process) {
  return (std::uint64_t{process} + 1) << kSharedCountBits;
}

}  // namespace stile::bench::replay
