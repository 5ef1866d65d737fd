#include "bench/replay/report.hpp"

#include <algorithm>

namespace stile::bench::replay {
namespace {

// A process may outlive its scheduled crash by a moment, and receive in it.
constexpr Time kCrashSlack = std::chrono::seconds(1);

double to_seconds(Time time) {
  return std::chrono::duration<double>(time).count();
}

// Both ends' accounts of one train, set side by side.
struct Account {
  Account(const Plan& plan, const Ledger& ledger, std::size_t row)
      : train(plan.workload.trains[row]),
        sent(ledger.sent[row]),
        received(ledger.received[row]),
        sender(plan.process_at(train.src, train.due)),
        sender_known(sender && ledger.processes[*sender].stage != Stage::absent),
        receiver_saw_all(std::ranges::all_of(plan.nodes[train.dst].processes, [&](ProcessId id) {
          const Life& life = plan.lives[id];
          const bool mattered = life.until > train.due - kCrashSlack && life.from <= sent.ended;
          return !mattered || ledger.processes[id].stage == Stage::audited;
        })) {}

  // A counter shows every add that completed, and none that was not issued.
  [[nodiscard]] bool counter_is_wrong() const {
    if ((sender_known || !sender) && received.announced > sent.issued) return true;
    return receiver_saw_all && received.announced < sent.done;
  }

  // Adds that may have been applied without their sender learning the result.
  [[nodiscard]] std::uint64_t doubtful_adds() const {
    if (!sender) return 0;
    return sender_known ? sent.issued - sent.done : train.blocks;
  }

  const Train& train;
  const Sent& sent;
  const Received& received;
  std::optional<ProcessId> sender;  ///< Empty if the train was skipped.
  bool sender_known;                ///< Its entry is in the ledger.
  bool receiver_saw_all;            ///< No process that might have received it was lost.
};

bool had_fault(const Plan& plan, const Train& train, Time end) {
  const auto hit = [&](std::size_t index) {
    const ScheduledFault& fault = plan.workload.faults[index];
    return fault.hits_pair(train.src, train.dst) && fault.from <= end && fault.until >= train.due;
  };
  return std::ranges::any_of(plan.nodes[train.src].faults, hit) ||
         std::ranges::any_of(plan.nodes[train.dst].faults, hit);
}

TrainReport judge(const Plan& plan, const Account& account, bool one_clock, Handoffs& handoffs) {
  const Train& train = account.train;
  handoffs.due += train.blocks;
  if (!account.sender) {
    handoffs.skipped += train.blocks;
    return {.outcome = Outcome::skipped};
  }

  std::uint64_t done = account.sent.done;
  std::uint64_t open = train.blocks - done - account.sent.failed;
  Time end = open > 0 ? plan.lives[*account.sender].until : account.sent.ended;
  if (end != kNever && account.sender_known) open = 0;  // They failed when their sender crashed.
  // The receiver crashed between applying the last add and reading it.
  if (one_clock && done == train.blocks && account.received.seen == Time::zero()) --done;
  handoffs.done += done;
  handoffs.unfinished += open;
  handoffs.failed += train.blocks - done - open;

  TrainReport report{.outcome = open > 0              ? Outcome::unfinished
                                : done < train.blocks ? Outcome::failed
                                                      : Outcome::ok};
  if (report.outcome == Outcome::ok) {
    report.confirmed_us = to_us(end - train.due);
    if (one_clock) {
      end = account.received.seen;
      report.seen_us = to_us(end - train.due);
    }
  }
  report.affected = had_fault(plan, train, end);
  return report;
}

void add_percentiles(Report& report) {
  std::vector<double> all;
  std::vector<double> affected;
  std::vector<double> bystanders;
  for (const TrainReport& train : report.trains) {
    if (train.outcome == Outcome::skipped) continue;
    all.push_back(train.sample_us());
    (train.affected ? affected : bystanders).push_back(all.back());
  }
  report.all_us = Quantiles::of(std::move(all));
  report.affected_us = Quantiles::of(std::move(affected));
  report.bystander_us = Quantiles::of(std::move(bystanders));
}

// The values fetched from a shared counter are distinct, and leave no more gaps
// than there were adds whose result was lost.
void check_shared_counters(const Plan& plan, const Ledger& ledger,
                           const std::vector<std::uint64_t>& doubtful_adds, Wrong& wrong) {
  std::vector<std::uint64_t> values(ledger.shared_fetches.begin(), ledger.shared_fetches.end());
  std::erase(values, 0);
  std::ranges::sort(values);
  const std::size_t fetched = values.size();
  values.erase(std::unique(values.begin(), values.end()), values.end());
  wrong.fetches += fetched - values.size();

  for (NodeId node = 0; node < plan.nodes.size(); ++node) {
    std::uint64_t gaps = 0;
    for (const ProcessId process : plan.nodes[node].processes) {
      const std::uint64_t base = shared_counter_base(process);
      const auto first = std::ranges::lower_bound(values, base);
      const auto end = std::ranges::lower_bound(values, shared_counter_base(process + 1));
      std::uint64_t reached = first == end ? base : *std::prev(end) + 1;
      if (const ProcessEntry& entry = ledger.processes[process]; entry.stage == Stage::audited) {
        if (entry.shared_counter < reached) ++wrong.counters;
        reached = std::max(reached, entry.shared_counter);
      }
      gaps += reached - base - (end - first);
    }
    wrong.fetches += gaps - std::min(gaps, doubtful_adds[node]);
  }
}

void add_processes(const Plan& plan, const Ledger& ledger, Report& report) {
  Histogram call_ns;
  for (const NodePlan& node : plan.nodes) {
    double rss_mib = 0;
    for (const ProcessId process : node.processes) {
      const ProcessEntry& entry = ledger.processes[process];
      if (entry.stage == Stage::absent) continue;
      report.wrong += entry.wrong;
      report.counters += entry.counters;
      report.rdma_bytes.resize(std::max(report.rdma_bytes.size(), entry.rdma_lanes));
      for (std::size_t at = 0; at < entry.rdma_lanes; ++at)
        report.rdma_bytes[at] += entry.rdma_bytes[at];
      report.cpu_s += to_seconds(entry.cpu);
      call_ns += entry.call_ns;
      rss_mib = std::max(rss_mib, static_cast<double>(entry.peak_rss_kib) / 1024);
    }
    report.peak_rss_mib += rss_mib;
    report.peak_node_rss_mib = std::max(report.peak_node_rss_mib, rss_mib);
  }
  report.call_us = call_ns.quantiles().scaled(1e-3);
}

// Over the whole run. One pair, or a short trace, may well leave a sound lane out.
std::optional<std::size_t> idle_rdma_lane(const Report& report) {
  constexpr std::uint64_t kMuchBytes = 32 << 20;
  const std::uint64_t payload_bytes = report.counters.payload_bytes;
  for (std::size_t at = 0; at < report.rdma_bytes.size() && payload_bytes >= kMuchBytes; ++at) {
    if (report.rdma_bytes[at] < payload_bytes / 100) return at;
  }
  return std::nullopt;
}

}  // namespace

Report summarise(const Plan& plan, const Ledger& ledger, const View& view) {
  Report report;
  std::vector<std::uint64_t> doubtful_adds(plan.nodes.size());
  Time last_outcome{};
  for (std::size_t row = 0; row < plan.workload.trains.size(); ++row) {
    const Account account(plan, ledger, row);
    if (account.counter_is_wrong()) ++report.wrong.counters;
    doubtful_adds[account.train.dst] += account.doubtful_adds();
    if (view.only_sender.value_or(account.train.src) != account.train.src) continue;
    report.trains.push_back(judge(plan, account, view.one_clock, report.handoffs));
    report.trains.back().row = row;
    last_outcome = std::max(last_outcome, account.sent.ended);
  }
  add_percentiles(report);
  report.timeline = timeline_of(plan, ledger, report.trains);
  if (plan.options.shared_counter) check_shared_counters(plan, ledger, doubtful_adds, report.wrong);
  add_processes(plan, ledger, report);
  if (!view.only_sender) report.idle_rdma_lane = idle_rdma_lane(report);

  report.faults_applied = std::ranges::count(ledger.faults_applied, 1);
  const double seconds = to_seconds(last_outcome - plan.workload.trains.front().due);
  if (seconds > 0) report.per_s = static_cast<double>(report.handoffs.done) / seconds;
  return report;
}

}  // namespace stile::bench::replay
