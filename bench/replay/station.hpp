// What every part of a node's process needs to know.
#pragma once

#include <chrono>

#include "bench/replay/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"
#include "stile/node.hpp"

namespace stile::bench::replay {

struct Station {
  const Plan& plan;
  const Placement& placement;
  Ledger& ledger;
  ProcessId process;
  Node& node;

  [[nodiscard]] const Life& life() const { return plan.lives[process]; }
  [[nodiscard]] const NodePlan& node_plan() const { return plan.nodes[life().node]; }
  [[nodiscard]] ProcessEntry& entry() const { return ledger.processes[process]; }

  /// Only once the clock runs. It is negative for a moment at first.
  [[nodiscard]] Time now() const {
    return std::chrono::steady_clock::now() - ledger.signals->start;
  }

  /// Sleeps until the doorbell rings, or `alarm` at the latest.
  void wait(Doorbell& doorbell, std::uint32_t rings, Time alarm) const {
    const Time from = now();
    if (alarm > from) doorbell.wait(rings, std::min(alarm, from + std::chrono::hours(1)) - from);
  }
};

/// When one end of a pair wants its thread's attention. A node has hundreds of
/// pairs, mostly idle, and looking at them all whenever one has news is costly.
struct Attention {
  Time watch_from = Time::min();  ///< From then on, whenever the thread wakes.
  Time alarm = kNever;            ///< And then in any case. Never before `watch_from`.
};

}  // namespace stile::bench::replay
