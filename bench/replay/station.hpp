// What every part of a node's process needs to know.
#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "bench/replay/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"
#include "stile/node.hpp"

namespace stile::bench::replay {

inline constexpr std::chrono::minutes kSetUpTimeout{5};

/// A process's part in the run, whatever carries its blocks.
struct Role {
  const Plan& plan;
  const Placement& placement;
  Ledger& ledger;
  ProcessId process;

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

  void reach(Stage stage) const;
  void await(Phase phase) const { ledger.signals->await(phase); }
  /// Across machines, where no parent can: once the nodes have met.
  void start_clock() const;

  /// Any thread may meet something that voids the run. If `work` throws, the
  /// process leaves the reason in its entry and exits with 1.
  void or_give_up(const std::function<void()>& work) const;
  [[nodiscard]] std::thread spawn(const std::function<void()>& work) const;
};

struct Station : Role {
  Node& node;
};

/// When one end of a pair wants its thread's attention. A node has hundreds of
/// pairs, mostly idle, and looking at them all whenever one has news is costly.
struct Attention {
  Time watch_from = Time::min();  ///< From then on, whenever the thread wakes.
  Time alarm = kNever;            ///< And then in any case. Never before `watch_from`.
};

}  // namespace stile::bench::replay
