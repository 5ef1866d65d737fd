#include "bench/fleet/record.hpp"

#include <algorithm>
#include <bit>
#include <memory>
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

bool met_a_fault(const Ledger& ledger, const replay::Train& train, Time end) {
  return std::ranges::any_of(ledger.faults, [&](const replay::ScheduledFault& fault) {
    return fault.hits_pair(train.src, train.dst) && fault.from <= end && fault.until >= train.due;
  });
}

void time_train(Record& record, const Ledger& ledger, const replay::Train& train, Time end) {
  const std::int64_t us = end == replay::kNever ? kNeverUs : rounded_us(end - train.due);
  ++(met_a_fault(ledger, train, end) ? record.affected_us : record.bystander_us)[us];
  ++second_at(record, train.due).train_us[us];
}

// One with no outcome counts until now.
void note_waits(Record& record, const Ledger& ledger, const Departure& departure) {
  const auto ms = [](Time time) { return std::chrono::duration<double, std::milli>(time).count(); };
  const replay::Train& train = departure.train;
  const Time ended = departure.is_over ? departure.ended : ledger.now();
  const Time issued = departure.issued >= train.due ? departure.issued : ended;
  const Time connected = departure.is_over ? departure.connected : ended;
  const Time held = std::min(departure.held, connected - issued);
  record.waits[rounded_us(ended - train.due)] +=
      {.trains = 1,
       .cold = departure.was_cold ? 1.0 : 0.0,
       .faulted = met_a_fault(ledger, train, ended) ? 1.0 : 0.0,
       .failed = departure.done < train.blocks ? 1.0 : 0.0,
       .harness_ms = ms(issued - train.due),
       .held_ms = ms(held),
       .connect_ms = ms(connected - issued - held),
       .transfer_ms = ms(ended - connected)};
  const HostId host = train.dst / record.ranks;
  record.traffic[host] += {1, ms(ended - train.due)};
  record.last_issue_ms = std::max(record.last_issue_ms, to_ms(issued));
  Straggler& last = record.stragglers[to_ms(train.due) / kStragglerMs];
  if (to_ms(ended) > last.ended_ms) last = {to_ms(ended), host};
}

}  // namespace

void count_in(Latencies& latencies, Time time) {
  ++latencies[rounded_us(time)];
}

Quantiles quantiles_of(const Latencies& latencies) {
  const auto histogram = std::make_unique<Histogram>();
  for (const auto& [us, trains] : latencies) {
    us == kNeverUs ? histogram->add_infinitely_late(trains) : histogram->add(us, trains);
  }
  return histogram->quantiles();
}

Waits& Waits::operator+=(const Waits& other) {
  for (const auto member :
       {&Waits::trains, &Waits::cold, &Waits::faulted, &Waits::failed, &Waits::harness_ms,
        &Waits::held_ms, &Waits::connect_ms, &Waits::transfer_ms}) {
    this->*member += other.*member;
  }
  return *this;
}

Traffic& Traffic::operator+=(const Traffic& other) {
  trains += other.trains;
  total_ms += other.total_ms;
  return *this;
}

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
  if (!is_final || !job.notes_waits) return record;
  record.last_due_ms = to_ms(ledger.last_due);
  record.traffic.resize(record.hosts);
  record.stragglers.resize(record.last_due_ms / kStragglerMs + 1);
  for (const Departure& departure : ledger.departures) {
    if (departure.is_over || !departure.is_lost) note_waits(record, ledger, departure);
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
