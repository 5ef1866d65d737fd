#include "bench/pool/judge.hpp"

#include <algorithm>

namespace stile::bench::pool {
namespace {

double to_seconds(Time time) {
  return std::chrono::duration<double>(time).count();
}

void count_handoffs(const Job& job, const Ledger& ledger, Outcome& outcome) {
  replay::Handoffs& handoffs = outcome.report.handoffs;
  outcome.loaded_by_sender.resize(job.nodes);
  Time last_outcome{};
  for (std::size_t index = 0; index < ledger.rows.size(); ++index) {
    const replay::Train& train = job.workload.trains[index];
    const RowEntry& row = ledger.rows[index];
    const bool sender_ended = ledger.nodes[train.src].has_sent_all;
    handoffs.due += train.blocks;
    handoffs.done += row.done;
    handoffs.failed += row.failed;
    (sender_ended ? handoffs.skipped : handoffs.unfinished) += train.blocks - row.done - row.failed;
    // A counter shows every add that completed, and none that was not issued.
    if (sender_ended && (row.checked < row.done || row.checked > row.done + row.failed)) {
      ++outcome.report.wrong.counters;
    }
    outcome.loaded_by_sender[train.src] += row.checked_under_load;
    outcome.loaded_per_s += static_cast<double>(row.checked_under_load);
    last_outcome = std::max({last_outcome, row.confirmed, row.seen});
  }
  outcome.loaded_per_s /= to_seconds(job.duration - job.warm_up());
  if (handoffs.done == 0) return;
  outcome.overrun = last_outcome - job.workload.trains.back().due;
  outcome.report.per_s = static_cast<double>(handoffs.done) /
                         to_seconds(last_outcome - job.workload.trains.front().due);
}

// A train that overload cut short is infinitely late, like one that failed.
void time_trains(const Job& job, const Ledger& ledger, replay::Report& report) {
  std::vector<double> all;
  std::vector<double> affected;
  std::vector<double> bystanders;
  for (std::size_t index = 0; index < ledger.rows.size(); ++index) {
    const replay::Train& train = job.workload.trains[index];
    const RowEntry& row = ledger.rows[index];
    const bool ok = row.done == train.blocks && row.checked == train.blocks;
    const auto hits = [&](const replay::ScheduledFault& fault) {
      return fault.hits_pair(train.src, train.dst) && fault.until >= train.due &&
             (!ok || fault.from <= row.seen);
    };
    all.push_back(ok ? static_cast<double>(replay::to_us(row.seen - train.due)) : kInfinitelyLate);
    (std::ranges::any_of(job.workload.faults, hits) ? affected : bystanders).push_back(all.back());
  }
  report.all_us = Quantiles::of(std::move(all));
  report.affected_us = Quantiles::of(std::move(affected));
  report.bystander_us = Quantiles::of(std::move(bystanders));
}

}  // namespace

void judge(const Job& job, const Ledger& ledger, Outcome& outcome) {
  replay::Report& report = outcome.report;
  count_handoffs(job, ledger, outcome);
  time_trains(job, ledger, report);

  Histogram call_ns;
  for (NodeId node = 0; node < job.nodes; ++node) {
    const NodeEntry& entry = ledger.nodes[node];
    report.wrong += entry.wrong;
    report.counters += entry.counters;
    report.faults_applied += entry.faults_applied;
    report.cpu_s += to_seconds(outcome.usage[node].cpu);
    call_ns += entry.call_ns;
    outcome.usage[node].own_thread_cpu = entry.own_thread_cpu;
    outcome.usage[node].heap_growth_kib = static_cast<double>(entry.heap_growth_bytes) / 1024;
    outcome.lanes_up += entry.lanes_up;
    outcome.dials += entry.dials;
  }
  report.call_us = call_ns.quantiles().scaled(1e-3);
}

}  // namespace stile::bench::pool
