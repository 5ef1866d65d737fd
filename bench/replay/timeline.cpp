#include "bench/replay/timeline.hpp"

#include <algorithm>
#include <map>

#include "bench/replay/report.hpp"

namespace stile::bench::replay {
namespace {

// One sender's bytes in one second.
struct Flow {
  std::uint64_t due = 0;
  std::uint64_t delivered = 0;
  std::uint64_t failed = 0;
};

void add_sender(std::span<const Flow> flows, std::vector<Second>& timeline) {
  std::uint64_t backlog = 0;
  for (std::size_t at = 0; at < timeline.size(); ++at) {
    const auto [due, delivered, failed] = flows[at];
    Second& second = timeline[at];
    if (backlog > delivered + failed) {
      second.least_served_bytes =
          std::min(second.least_served_bytes.value_or(delivered), delivered);
    }
    backlog = backlog + due - std::min(backlog + due, delivered + failed);
    second.due_bytes += due;
    second.delivered_bytes += delivered;
    second.backlog_bytes += backlog;
  }
}

}  // namespace

std::vector<Second> timeline_of(const Plan& plan, const Ledger& ledger,
                                std::span<const TrainReport> trains) {
  std::map<NodeId, std::array<Flow, kTimelineSeconds>> senders;
  std::vector<std::vector<double>> times;
  for (const TrainReport& report : trains) {
    const Train& train = plan.workload.trains[report.row];
    const Sent& sent = ledger.sent[report.row];
    const std::size_t due = second_of(train.due);
    if (report.outcome == Outcome::skipped || due >= kTimelineSeconds) continue;
    const std::size_t ended = std::clamp(second_of(sent.ended), due, kTimelineSeconds - 1);
    times.resize(std::max(times.size(), ended + 1));
    times[due].push_back(report.sample_us());
    senders[train.src][due].due += train.blocks * train.block_bytes;
    if (report.outcome != Outcome::failed) continue;
    senders[train.src][ended].failed += (train.blocks - sent.done) * train.block_bytes;
  }

  std::vector<Second> timeline;
  timeline.reserve(times.size());
  for (std::vector<double>& samples : times) {
    timeline.push_back({.train_us = Quantiles::of(std::move(samples))});
  }
  for (auto& [node, flows] : senders) {
    for (const ProcessId process : plan.nodes[node].processes) {
      for (std::size_t at = 0; at < timeline.size(); ++at) {
        flows[at].delivered += ledger.processes[process].delivered_bytes[at];
      }
    }
    add_sender(flows, timeline);
  }
  return timeline;
}

}  // namespace stile::bench::replay
