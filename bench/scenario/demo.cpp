#include "bench/scenario/demo.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "bench/replay/supervisor.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;
using namespace std::chrono_literals;

constexpr NodeId kNodes = 8;
constexpr unsigned kTrains = 200;
constexpr std::uint64_t kTrainBlocks = 8;
constexpr Time kTrainInterval = 50ms;

// The nodes take turns to send, to each of two neighbours. Every fifth train
// has a fabric lane fail under it.
Workload demo_workload() {
  constexpr std::array kActions = {Action::stall, Action::kill, Action::drop, Action::kill};
  Workload workload;
  for (unsigned i = 0; i < kTrains; ++i) {
    const NodeId src = i % kNodes;
    const NodeId dst = (src + 1 + i / kNodes % 2) % kNodes;
    const Time due = i * kTrainInterval;
    workload.trains.push_back({due, src, dst, kTrainBlocks, 2 << 20, 64 << 10});
    if (i % 5 != 4) continue;
    const Action action = kActions[workload.faults.size() % kActions.size()];
    const Time from = due + 1ms;
    const Time duration = action == Action::stall ? 50ms : 200ms;
    workload.faults.push_back({from, from + duration, action, src, dst, i % (kLanes - 1)});
  }
  return workload;
}

void print_progress(const Ledger& ledger, Time now) {
  std::uint64_t done = 0;
  std::uint64_t replaced = 0;
  std::uint64_t wrong = 0;
  for (const ProcessEntry& entry : ledger.processes) {
    done += entry.handoffs_done;
    replaced += entry.counters.lanes_replaced;
    wrong += entry.wrong.total();
  }
  fmt::print("{:>4} s {:>6} handoffs {:>4} faults {:>4} lanes replaced {:>3} wrong\n", now / 1s,
             done, std::ranges::count(ledger.faults_applied, 1), replaced, wrong);
  std::fflush(stdout);
}

void print_summary(const Report& report) {
  const auto line = [](std::string_view label, const auto& value) {
    fmt::print("{:<26}{}\n", label, value);
  };
  const auto times = [](const Quantiles& us) {
    const Quantiles ms = us.scaled(1e-3);
    return fmt::format("p50 {} ms, p99 {} ms", format_sample(ms.p50), format_sample(ms.p99));
  };
  const Wrong& wrong = report.wrong;
  fmt::print("\n");
  line("handoffs:", fmt::format("{} of {}", report.handoffs.done, report.handoffs.due));
  line(fmt::format("trains of {} blocks:", kTrainBlocks), times(report.all_us));
  line("  those that met a fault:", times(report.affected_us));
  line("faults:", report.faults_applied);
  line("lanes replaced:", report.counters.lanes_replaced);
  line("wrong counters:", wrong.counters + wrong.fetches);
  line("wrong blocks:", wrong.blocks + wrong.late_writes);
}

}  // namespace

Report run_demo(const Config& settings) {
  fmt::print(
      "{} processes hand off 2 MiB blocks: 32 puts over three lanes, a fence, an add.\n"
      "Four times a second a lane stalls, goes silent or is killed. Every byte is checked.\n\n",
      kNodes);
  std::fflush(stdout);
  const Plan plan(demo_workload(), {.ring_mib = 16});
  Ledger ledger(plan);
  supervise(plan, {.addresses = loopback_addresses(kNodes), .settings = settings}, ledger,
            [&](Time now) { print_progress(ledger, now); });
  Report report = summarise(plan, ledger);
  print_summary(report);
  return report;
}

}  // namespace stile::bench::scenario
