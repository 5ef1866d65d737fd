#include "bench/congestion/rig.hpp"

#include <algorithm>

#include "bench/fleet/host.hpp"
#include "bench/fleet/judge.hpp"

namespace stile::bench::congestion {
namespace {

using namespace std::chrono_literals;

// The endpoints get warm over the same link, which is given time for all their packets.
Time time_to_warm_up(const Rig& rig) {
  constexpr double kPacketsPerContact = 24;
  if (rig.habits.front().endpoints != Habit::Endpoints::warm) return {};
  if (rig.link.packets_per_s == 0) return 2s;
  const double each_side = static_cast<double>(rig.machines.size()) / 2;
  return 2s + from_seconds(each_side * each_side * kPacketsPerContact / rig.link.packets_per_s);
}

}  // namespace

double Fate::took_ms() const {
  return succeeded() ? to_seconds(ended - train.due) * 1000 : kInfinitelyLate;
}

std::uint64_t Outcome::count(const std::function<bool(const Fate&)>& test) const {
  return std::ranges::count_if(fates, test);
}

double Outcome::goodput(Time from, Time until) const {
  const std::uint64_t done = count([&](const Fate& each) {
    return each.succeeded() && each.ended >= from && each.ended < until;
  });
  return static_cast<double>(done) / to_seconds(until - from);
}

Outcome play(const Rig& rig, std::vector<Train> trains, Time until, std::optional<Split> split) {
  std::ranges::stable_sort(trains, {}, &Train::due);
  const std::size_t cards = rig.has_rails ? replay::kLanes : 1;
  const fleet::Job job{.ranks = static_cast<NodeId>(rig.machines.size()),
                       .settings = rig.settings,
                       .restart = rig.restart,
                       .network = std::make_shared<Network>(2, std::vector(cards, rig.link)),
                       .machines = rig.machines,
                       .habits = rig.habits,
                       .until = until,
                       .lead = time_to_warm_up(rig)};
  const fleet::Ledger ledger(job, {std::move(trains), {}});

  Outcome outcome;
  std::optional<Network::Meters> before;
  bool is_split = false;
  const fleet::Record record = run_host(job, ledger, [&](Time now) {
    if (!before) before = job.network->meters();
    if (!split || is_split == (now >= split->from && now < split->until)) return;
    is_split = !is_split;
    job.network->set_reachable(1, !is_split);
    (is_split ? outcome.split.from : outcome.split.until) = ledger.now();
  });
  const Network::Meters after = job.network->meters();
  const Network::Meters start = before.value_or(after);
  outcome.used = {after.packets - start.packets, after.bytes - start.bytes,
                  after.dials - start.dials};
  outcome.wrong = fleet::judge({&record, 1}).report.wrong.total();
  outcome.cpu_s = record.cpu_s;
  outcome.fates.resize(ledger.departures.size());
  for (const fleet::Departure& each : ledger.departures) {
    outcome.fates[each.row] = {each.train,
                               each.done,
                               each.failed > 0,
                               each.issued,
                               each.is_over ? each.ended : replay::kNever,
                               each.is_for_first_life,
                               each.is_lost};
  }
  return outcome;
}

}  // namespace stile::bench::congestion
