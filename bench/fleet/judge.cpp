#include "bench/fleet/judge.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <unordered_map>

namespace stile::bench::fleet {
namespace {

constexpr std::int64_t kPeerDeadlineMs = 2000;

// Null for a host that left none.
std::vector<const Record*> by_host(std::span<const Record> records) {
  const Record& first = records.front();
  std::vector<const Record*> hosts(first.hosts);
  for (const Record& record : records) {
    if (record.digest != first.digest || record.start_unix_ms != first.start_unix_ms ||
        record.hosts != first.hosts || record.ranks != first.ranks) {
      throw std::runtime_error(fmt::format("the records of hosts {} and {} are of different runs",
                                           first.host, record.host));
    }
    if (std::exchange(hosts[record.host], &record) != nullptr) {
      throw std::runtime_error(fmt::format("host {} has two records", record.host));
    }
  }
  return hosts;
}

void add(Latencies& sum, const Latencies& more) {
  for (const auto& [us, trains] : more) sum[us] += trains;
}

replay::Report add_up(std::span<const Record> records) {
  replay::Report report;
  Latencies affected;
  Latencies bystanders;
  std::int64_t last_outcome_ms = 1;
  for (const Record& record : records) {
    report.handoffs.due += record.handoffs.due;
    report.handoffs.done += record.handoffs.done;
    report.handoffs.failed += record.handoffs.failed;
    report.handoffs.skipped += record.handoffs.skipped;
    report.handoffs.unfinished += record.handoffs.unfinished;
    report.wrong += record.wrong;
    report.counters += record.counters;
    report.faults_applied += record.faults_applied;
    report.cpu_s += record.cpu_s;
    report.peak_rss_mib += record.peak_rss_mib;
    report.peak_node_rss_mib = std::max(report.peak_node_rss_mib, record.peak_node_rss_mib);
    last_outcome_ms = std::max(last_outcome_ms, record.last_outcome_ms);
    add(affected, record.affected_us);
    add(bystanders, record.bystander_us);
  }
  report.per_s =
      static_cast<double>(report.handoffs.done) * 1000 / static_cast<double>(last_outcome_ms);
  report.affected_us = quantiles_of(affected);
  report.bystander_us = quantiles_of(bystanders);
  add(bystanders, affected);
  report.all_us = quantiles_of(bystanders);
  return report;
}

Usage cost_of_a_train(std::span<const Record> records) {
  Usage cost;
  double trains = 0;
  for (const Record& record : records) {
    if (!record.is_final) continue;
    trains += static_cast<double>(quantiles_of(record.affected_us).n +
                                  quantiles_of(record.bystander_us).n);
    for (const auto& [name, count] : record.counts) cost[name] += count;
    cost["cpu_ms"] += 1000 * record.cpu_s;
    cost["control_frames"] += static_cast<double>(record.counters.control_frames);
  }
  for (auto& [name, sum] : cost) sum /= std::max(trains, 1.0);
  return cost;
}

std::vector<Verdict::OfSecond> timeline_of(std::span<const Record> records) {
  std::size_t count = 0;
  for (const Record& record : records) count = std::max(count, record.seconds.size());
  std::vector<Verdict::OfSecond> seconds(count);
  for (std::size_t at = 0; at < count; ++at) {
    Latencies latencies;
    std::vector<double> busy;
    for (const Record& record : records) {
      if (at < record.busy_percent.size()) busy.push_back(record.busy_percent[at]);
      if (at >= record.seconds.size()) continue;
      seconds[at].due += record.seconds[at].due;
      seconds[at].done += record.seconds[at].done;
      seconds[at].failed += record.seconds[at].failed;
      add(latencies, record.seconds[at].train_us);
    }
    seconds[at].train_us = quantiles_of(latencies);
    seconds[at].busy_percent = Quantiles::of(std::move(busy));
  }
  return seconds;
}

// A counter shows every add that completed.
std::uint64_t count_short_counters(const std::vector<const Record*>& hosts,
                                   std::span<const Record> records) {
  std::unordered_map<std::uint64_t, std::uint64_t> done_of_failed;
  for (const Record& record : records) {
    for (const Failure& failure : record.failures) done_of_failed[failure.row] = failure.done;
  }
  std::uint64_t count = 0;
  for (const Record& record : records) {
    count += std::ranges::count_if(record.shortfalls, [&](const Shortfall& shortfall) {
      const auto failed = done_of_failed.find(shortfall.row);
      if (failed != done_of_failed.end()) return shortfall.announced < failed->second;
      const Record* const sender = hosts[shortfall.src / record.ranks];
      return sender != nullptr && sender->is_final && sender->left_out == 0;
    });
  }
  return count;
}

Verdict::OfOutage describe(const Outage& outage, const Gaps& gaps) {
  std::vector<double> starts;
  std::vector<double> lengths;
  for (const auto& [pair, gap] : gaps) {
    starts.push_back(static_cast<double>(gap.from_ms));
    lengths.push_back(gap.until_ms == kNeverMs ? kInfinitelyLate
                                               : static_cast<double>(gap.until_ms - gap.from_ms));
  }
  return {outage.name, Quantiles::of(std::move(starts)), Quantiles::of(std::move(lengths))};
}

std::int64_t overlap_ms(const Gaps& gaps, HostId a, HostId b, const Interval& interval) {
  const auto gap = gaps.find(std::minmax(a, b));
  return gap == gaps.end() ? -kNeverMs : gap->second.overlap_ms(interval);
}

// A train may fail only with peer_failed, and only if one outage took two seconds of its wait.
// Or else it was for a process that had been killed.
void judge_failures(std::span<const Record> records, const std::vector<Gaps>& gaps,
                    std::int64_t slack_ms, Verdict& verdict) {
  std::vector<double> waits;
  std::vector<double> waits_for_the_dead;
  for (const Record& record : records) {
    for (const Failure& failure : record.failures) {
      if (failure.error == Errc::ok) continue;
      if (failure.is_for_the_dead && failure.at_ms >= record.restart_ms - slack_ms) {
        const std::int64_t since_ms = std::max(failure.waiting_since_ms, record.restart_ms);
        waits_for_the_dead.push_back(static_cast<double>(failure.at_ms - since_ms));
        continue;
      }
      waits.push_back(static_cast<double>(failure.at_ms - failure.waiting_since_ms));
      const auto cause = std::ranges::find_if(gaps, [&](const Gaps& each) {
        return overlap_ms(each, record.host, failure.dst / record.ranks,
                          {failure.waiting_since_ms, failure.at_ms}) >= kPeerDeadlineMs - slack_ms;
      });
      if (cause == gaps.end() || failure.error != Errc::peer_failed) {
        verdict.unexplained.push_back(failure);
      } else {
        ++verdict.outages[cause - gaps.begin()].failed_trains;
      }
    }
  }
  std::ranges::sort(verdict.unexplained, {}, &Failure::at_ms);
  verdict.failed_after_ms = Quantiles::of(std::move(waits));
  verdict.dead_failed_after_ms = Quantiles::of(std::move(waits_for_the_dead));
}

void note_other_silences(std::span<const Record> records, const std::vector<Gaps>& gaps,
                         Verdict& verdict) {
  std::map<std::pair<HostId, HostId>, std::vector<Interval>> by_pair;
  std::vector<double> lengths;
  for (const Record& record : records) {
    for (const Silence& silence : record.silences) {
      const auto covers = [&](const Gaps& each) {
        return overlap_ms(each, record.host, silence.host, {silence.from_ms, silence.until_ms}) ==
               silence.until_ms - silence.from_ms;
      };
      if (silence.until_ms == kNeverMs || std::ranges::any_of(gaps, covers)) continue;
      lengths.push_back(static_cast<double>(silence.until_ms - silence.from_ms));
      by_pair[std::minmax(record.host, silence.host)].push_back(
          {silence.from_ms, silence.until_ms});
    }
  }
  verdict.other_silences_ms = Quantiles::of(std::move(lengths));
  for (const Failure& failure : verdict.unexplained) {
    const HostId from = failure.src / records.front().ranks;
    const HostId to = failure.dst / records.front().ranks;
    const auto met = [&](const Interval& silence) {
      return silence.overlap_ms({failure.waiting_since_ms, failure.at_ms}) > 0;
    };
    if (std::ranges::any_of(by_pair[std::minmax(from, to)], met)) ++verdict.unexplained_in_silences;
  }
}

std::uint64_t count_served_after(const Outage& loss, const Gaps& gaps,
                                 std::span<const Record> records, std::int64_t slack_ms) {
  return std::ranges::count_if(records, [&](const Record& record) {
    return std::ranges::any_of(loss.side, [&](HostId lost) {
      const Interval served{-kNeverMs, record.last_served_ms[lost]};
      return overlap_ms(gaps, record.host, lost, served) > slack_ms;
    });
  });
}

// A split is taken to heal when it did for the median pair.
std::vector<Mark> marks_of(const Verdict& verdict, const Record& any) {
  std::vector<Mark> marks;
  for (const Verdict::OfOutage& outage : verdict.outages) {
    const double healed_ms = outage.from_ms.p50 + outage.length_ms.p50;
    if (healed_ms != kInfinitelyLate) marks.push_back({outage.name, std::llround(healed_ms)});
  }
  if (any.restart_ms != kNeverMs)
    marks.push_back({"the restart", any.restart_ms + to_ms(Restart{}.down_for)});
  return marks;
}

}  // namespace

bool Verdict::passed() const {
  const auto was_seen = [](const OfOutage& outage) { return outage.from_ms.n > 0; };
  return report.passed() && unexplained.empty() && missing.empty() && served_by_lost_hosts == 0 &&
         left_out == 0 && std::ranges::all_of(outages, was_seen);
}

Verdict judge(std::span<const Record> records, std::span<const Outage> outages,
              std::int64_t slack_ms) {
  const std::vector<const Record*> hosts = by_host(records);
  Verdict verdict;
  verdict.report = add_up(records);
  verdict.report.wrong.counters += count_short_counters(hosts, records);
  verdict.per_train = cost_of_a_train(records);
  verdict.seconds = timeline_of(records);
  verdict.start_unix_ms = records.front().start_unix_ms;
  for (const Record& record : records) {
    verdict.latest_ready_ms = std::max(verdict.latest_ready_ms, record.ready_ms);
    verdict.left_out += record.left_out;
  }

  std::vector<Gaps> gaps;
  std::set<HostId> lost;
  for (const Outage& outage : outages) {
    gaps.push_back(measure(outage, records));
    verdict.outages.push_back(describe(outage, gaps.back()));
    if (!outage.is_loss()) continue;
    lost.insert(outage.side.begin(), outage.side.end());
    verdict.served_by_lost_hosts += count_served_after(outage, gaps.back(), records, slack_ms);
  }
  for (HostId host = 0; host < hosts.size(); ++host) {
    const bool finished = hosts[host] != nullptr && hosts[host]->is_final;
    if (!finished && !lost.contains(host)) verdict.missing.push_back(host);
  }
  judge_failures(records, gaps, slack_ms, verdict);
  note_other_silences(records, gaps, verdict);
  verdict.timing = time_run(records, marks_of(verdict, records.front()));
  return verdict;
}

}  // namespace stile::bench::fleet
