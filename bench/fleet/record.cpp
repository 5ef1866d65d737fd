#include "bench/fleet/record.hpp"

#include <algorithm>
#include <bit>
#include <unordered_map>

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kMostLinesInAll = 500'000;

std::int64_t rounded_us(Time time) {
  constexpr int kSignificantBits = 6;
  const auto us = static_cast<std::uint64_t>(std::max<std::int64_t>(replay::to_us(time), 0));
  const std::uint64_t step = std::max<std::uint64_t>(std::bit_ceil(us + 1) >> kSignificantBits, 1);
  return static_cast<std::int64_t>((us + step - 1) / step * step);
}

Second& second_at(Record& record, Time time) {
  const std::size_t index = replay::second_of(time);
  if (index >= record.seconds.size()) record.seconds.resize(index + 1);
  return record.seconds[index];
}

void count_train(Record& record, const Departure& departure, bool is_over) {
  const replay::Train& train = departure.train;
  record.handoffs.due += train.blocks;
  second_at(record, train.due).due += train.blocks;
  if (!is_over && (!record.is_final || departure.is_lost)) {
    record.handoffs.skipped += train.blocks;
    return;
  }
  record.handoffs.done += departure.done;
  record.handoffs.failed += departure.failed;
  record.handoffs.unfinished += train.blocks - departure.done - departure.failed;
  if (departure.done > 0) {
    std::int64_t& last = record.last_served_ms[train.dst / record.ranks];
    last = std::max(last, to_ms(departure.issued));
  }
  if (departure.done < train.blocks) {
    record.failures.push_back({departure.row, train.src, train.dst, departure.done,
                               to_ms(departure.waiting_since), to_ms(departure.ended),
                               is_over ? departure.error : Errc::ok, departure.is_for_first_life});
  }
  if (!is_over) return;
  second_at(record, departure.ended).done += departure.done;
  second_at(record, departure.ended).failed += departure.failed;
  record.last_outcome_ms = std::max(record.last_outcome_ms, to_ms(departure.ended));
}

void time_train(Record& record, const Ledger& ledger, const replay::Train& train, Time end) {
  const auto hits = [&](const replay::ScheduledFault& fault) {
    return fault.hits_pair(train.src, train.dst) && fault.from <= end && fault.until >= train.due;
  };
  const std::int64_t us = end == replay::kNever ? kNeverUs : rounded_us(end - train.due);
  ++(std::ranges::any_of(ledger.faults, hits) ? record.affected_us : record.bystander_us)[us];
  ++second_at(record, train.due).train_us[us];
}

}  // namespace

Record Record::of(const Job& job, const Ledger& ledger, bool is_final) {
  Record record{.digest = ledger.digest,
                .host = job.host,
                .hosts = job.host_count(),
                .ranks = job.ranks,
                .written_ms = to_ms(ledger.now()),
                .restart_ms = job.restart ? to_ms(job.restart->at) : kNeverMs,
                .is_final = is_final,
                .last_served_ms = std::vector<std::int64_t>(job.host_count(), -kNeverMs)};
  for (const RankEntry& rank : ledger.ranks) {
    const double rss_mib = static_cast<double>(rank.peak_rss_kib) / 1024;
    record.wrong += rank.wrong;
    record.counters += rank.counters;
    record.faults_applied += rank.faults_applied;
    record.peak_rss_mib += rss_mib;
    record.peak_node_rss_mib = std::max(record.peak_node_rss_mib, rss_mib);
  }

  // With one clock a train ends when its receiver sees that, and otherwise when its sender does.
  std::unordered_map<std::uint64_t, Time> seen;
  for (const Arrival& arrival : ledger.arrivals.first(is_final ? ledger.arrivals.size() : 0)) {
    if (arrival.announced < arrival.train.blocks) {
      // A sender that was killed has left no word of what it was told.
      const bool is_unknown =
          arrival.may_be_lost || (job.restarts(arrival.train.src) &&
                                  arrival.train.due < job.restart->at + job.restart->down_for);
      if (!is_unknown)
        record.shortfalls.push_back({arrival.row, arrival.train.src, arrival.announced});
    } else if (record.hosts == 1) {
      seen[arrival.row] = arrival.seen;
    }
  }
  for (const Departure& departure : ledger.departures) {
    const bool is_over = departure.is_over;
    count_train(record, departure, is_over);
    if (!is_over && (!is_final || departure.is_lost)) continue;
    const Time end = seen.contains(departure.row) ? seen[departure.row] : departure.ended;
    const bool is_done = departure.done == departure.train.blocks;
    time_train(record, ledger, departure.train, is_done ? end : replay::kNever);
  }
  return record;
}

void Record::abridge() {
  const auto cut = [this](auto& lines, std::size_t most) {
    if (lines.size() <= most) return;
    left_out += lines.size() - most;
    lines.resize(most);
  };
  // The first failures say most about a collapse, and the longest silences.
  std::ranges::sort(failures, {}, [](const Failure& failure) {
    return failure.error == Errc::ok ? kNeverMs : failure.at_ms;
  });
  std::ranges::sort(silences, {}, [](const Silence& each) { return each.from_ms - each.until_ms; });
  cut(failures, kMostLinesInAll / hosts);
  cut(shortfalls, kMostLinesInAll / hosts);
  silences.resize(std::min(silences.size(), kMostLinesInAll / hosts));  // That excuses nothing.
}

}  // namespace stile::bench::fleet
