#include "bench/fleet/timing.hpp"

#include <algorithm>
#include <functional>
#include <optional>

namespace stile::bench::fleet {
namespace {

using Records = std::vector<const Record*>;

struct Finish {
  std::int64_t at_ms = 0;
  std::optional<HostId> awaited{};
  HostId host = 0;
};

std::size_t rank_of(std::size_t percent, std::size_t count) {
  return (percent * count + 99) / 100 - 1;
}

Timing::Phase phase_of(std::string name, const Records& records,
                       const std::function<Finish(const Record&)>& finish_of) {
  std::vector<Finish> all;
  for (const Record* record : records) all.emplace_back(finish_of(*record)).host = record->host;
  std::ranges::stable_sort(all, {}, &Finish::at_ms);
  const std::size_t most = rank_of(90, all.size());
  Timing::Phase phase{std::move(name), all[rank_of(50, all.size())].at_ms, all[most].at_ms,
                      all.back().at_ms, all.back().host};
  std::map<HostId, std::size_t> votes;
  for (const Finish& late : std::span(all).subspan(most)) {
    if (!late.awaited || ++votes[*late.awaited] <= phase.awaited_by) continue;
    phase.awaited = *late.awaited;
    phase.awaited_by = votes[*late.awaited];
  }
  return phase;
}

// When all that was due by then had its outcome.
Finish caught_up(const Record& record, std::int64_t since_ms) {
  Finish finish;
  for (std::size_t at = 0; at < record.stragglers.size(); ++at) {
    if (static_cast<std::int64_t>(at) * kStragglerMs > since_ms) break;
    const Straggler& last = record.stragglers[at];
    if (last.ended_ms - since_ms > finish.at_ms) finish = {last.ended_ms - since_ms, last.host};
  }
  return finish;
}

std::vector<Timing::Phase> phases_of(const Records& records, std::span<const Mark> marks) {
  std::vector<Timing::Phase> phases = {
      phase_of("meeting", records,
               [](const Record& record) { return Finish{record.ready_ms - record.began_ms}; }),
      phase_of("load", records, [](const Record& record) { return Finish{record.last_issue_ms}; }),
      phase_of("drain", records,
               [](const Record& record) { return caught_up(record, record.last_due_ms); })};
  for (const Mark& mark : marks) {
    phases.push_back(phase_of("after " + mark.name, records,
                              [&](const Record& record) { return caught_up(record, mark.at_ms); }));
  }
  return phases;
}

// Whole buckets, so it may take in a few more.
Waits between(const WaitsByTime& by_time, double from, double until) {
  double all = 0;
  for (const auto& [us, waits] : by_time) all += waits.trains;
  Waits sum;
  double below = 0;
  for (const auto& [us, waits] : by_time) {
    if (below < until * all && below + waits.trains > from * all) sum += waits;
    below += waits.trains;
  }
  return sum;
}

std::vector<Timing::OfHost> hosts_of(const Records& records, std::size_t seconds) {
  std::vector<Timing::OfHost> hosts;
  for (const Record* record : records) {
    Traffic in;
    Traffic out;
    for (const Record* other : records) in += other->traffic[record->host];
    for (const Traffic& each : record->traffic) out += each;
    Usage usage = record->usage[std::min(seconds, record->usage.size() - 1)];
    for (const auto& [name, at_start] : record->usage.front()) usage[name] -= at_start;
    hosts.push_back({record->host, in.trains + out.trains, in.mean_ms(), out.mean_ms(),
                     quantiles_of(record->round_trip_us), std::move(usage)});
  }
  std::ranges::stable_sort(hosts, std::greater(), &Timing::OfHost::mean_in_ms);
  return hosts;
}

}  // namespace

Timing time_run(std::span<const Record> records, std::span<const Mark> marks) {
  Records finals;
  for (const Record& record : records) {
    if (record.is_final && !record.usage.empty()) finals.push_back(&record);
  }
  if (finals.empty()) return {};

  Timing timing;
  timing.phases = phases_of(finals, marks);
  const std::int64_t drained_ms = finals.front()->last_due_ms + timing.phases[2].most_ms;
  const auto seconds = static_cast<std::size_t>(std::max<std::int64_t>(drained_ms / 1000, 1));
  timing.hosts = hosts_of(finals, seconds);

  WaitsByTime waits;
  Latencies round_trips;
  for (const Record* record : finals) {
    for (const auto& [us, more] : record->waits) waits[us] += more;
    for (const auto& [us, count] : record->round_trip_us) round_trips[us] += count;
    for (std::size_t at = 0; at < std::min(seconds, record->seconds.size()); ++at) {
      for (const auto& [us, count] : record->seconds[at].train_us)
        timing.trains_in_usage += static_cast<double>(count);
    }
  }
  timing.trains = {{"typical", between(waits, 0.45, 0.55)},
                   {"slowest 1%", between(waits, 0.99, 1)},
                   {"all", between(waits, 0, 1)}};
  timing.round_trip_us = quantiles_of(round_trips);
  return timing;
}

}  // namespace stile::bench::fleet
