// A host's share of the trace, and what became of it, in memory that the host shares with its
// ranks. No rank reads what another has written.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/fleet/job.hpp"
#include "bench/replay/ledger.hpp"
#include "bench/resources.hpp"
#include "bench/shared_array.hpp"
#include "stile/region.hpp"

namespace stile::bench::fleet {

/// A train, at its sender.
struct Departure {
  std::uint64_t row;  ///< In the trace.
  replay::Train train;
  std::uint64_t offset;  ///< In the receiver's region: its counter, and then its slots.

  std::uint64_t done;
  std::uint64_t failed;
  Time issued;
  Time ended;
  // These three only if the job notes waits.
  bool was_cold;
  Time connected;
  Time held;  ///< By admission, before that.
  /// If it failed: why, and when the oldest train that failed with it was issued.
  Errc error;
  Time waiting_since;
  bool is_for_first_life;     ///< It has the handle of a process that is to be killed, or has been.
  std::atomic<bool> is_over;  ///< All of the above is final.
  std::atomic<bool> is_lost;  ///< Its sender was killed first.

  /// Tells its receiver from all others. A successor is another, so that work for the dead fails
  /// none of its.
  [[nodiscard]] std::uint64_t peer() const {
    return std::uint64_t{train.dst} * 2 + (is_for_first_life ? 1 : 0);
  }
};

/// A train, at its receiver.
struct Arrival {
  std::uint64_t row;
  replay::Train train;
  std::uint64_t offset;

  std::uint64_t announced;  ///< Blocks that its counter has covered.
  Time seen;                ///< When it covered the last.
  bool may_be_lost;         ///< It may have gone to a process that was killed since.
};

struct RankEntry {
  std::span<Departure> departures;  ///< Both are in order of time.
  std::span<Arrival> arrivals;
  std::uint64_t region_bytes;

  RegionHandle handle;  ///< Once it is ready.
  std::atomic<replay::Stage> stage;
  std::atomic<bool> saw_every_block;
  Doorbell doorbell;  ///< Its thread sleeps on this.
  replay::Wrong wrong;
  std::uint64_t faults_applied;
  Counters counters;  ///< Once audited.
  std::uint64_t peak_rss_kib;
  // Since the start, in all its lives, if the job notes waits.
  std::atomic<Time> harness_cpu;
  std::atomic<Time> node_cpu;
  // What its first process had used, if that was killed. The time is set last.
  std::atomic<Time> killed_cpu;
  ProcessEvents killed_events;
};

/// The process that has taken a killed one's place.
struct Successor {
  RegionHandle handle;
  std::atomic<bool> is_known;  ///< On this host. The handle is final from then on.
};

/// Slots have a guard on either side, and the first guard follows the counter.
inline constexpr std::size_t kGuardBytes = 64;
[[nodiscard]] inline std::uint64_t slot_offset(const replay::Train& train, std::uint64_t block) {
  const std::uint64_t lines = (train.block_bytes + kGuardBytes - 1) / kGuardBytes;
  return (2 + block * (lines + 1)) * kGuardBytes;
}

struct Ledger {
  Ledger(const Job& job, const replay::Workload& workload);

  [[nodiscard]] replay::Signals& signals() const { return shared_signals[0]; }
  /// Negative until the clock starts.
  [[nodiscard]] Time now() const { return std::chrono::steady_clock::now() - signals().start; }

  SharedArray<replay::Signals> shared_signals{1};
  SharedArray<RankEntry> ranks;
  SharedArray<Departure> departures;
  SharedArray<Arrival> arrivals;
  SharedArray<RegionHandle> directory;  ///< By node. The host fills it in before the start.
  SharedArray<Successor> successors;    ///< By node.

  std::vector<replay::ScheduledFault> faults;
  Time last_due;
  Time until;            ///< What has no outcome by then is left unfinished, on every host.
  std::uint64_t digest;  ///< Equal on two hosts if they were given the same job.
};

}  // namespace stile::bench::fleet
