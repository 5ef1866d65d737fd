#include "bench/congestion/scenes.hpp"

#include <algorithm>
#include <random>
#include <stdexcept>

#include "bench/quantiles.hpp"

namespace stile::bench::congestion {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPieceBytes = 64 << 10;

Rig rig_for(const Traffic& traffic) {
  Rig rig{.link = traffic.link, .machines = {}, .habits = {}, .settings = traffic.settings};
  for (NodeId node = 0; node < 2 * traffic.ranks; ++node) {
    rig.machines.push_back(node / traffic.ranks);
    rig.habits.push_back({traffic.warm ? Habit::Endpoints::warm : Habit::Endpoints::fresh});
  }
  return rig;
}

std::vector<Train> draw_trains(const Traffic& traffic, double per_s, double seconds) {
  std::mt19937_64 random(traffic.seed);
  std::exponential_distribution gap(per_s);
  std::uniform_int_distribution<NodeId> rank(0, traffic.ranks - 1);
  std::vector<Train> trains;
  for (Time at{}; at < from_seconds(seconds); at += from_seconds(gap(random))) {
    const NodeId side = random() % 2;
    const NodeId src = side * traffic.ranks + rank(random);
    const NodeId dst = (1 - side) * traffic.ranks + rank(random);
    trains.push_back({at, src, dst, 1, traffic.block_bytes, kPieceBytes});
  }
  return trains;
}

double share(std::uint64_t count, std::uint64_t of) {
  return static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(of, 1));
}

// A link's is what it would carry if each handoff cost no more than on an idle one. The cores' is
// what they do when each rank's program keeps to one handoff at a time.
double capacity_of(const Traffic& traffic) {
  if (traffic.capacity > 0) return traffic.capacity;
  const Link& link = traffic.link;
  if (link.mbit > 0) return 2 * link.mbit * 1e6 / 8 / static_cast<double>(traffic.block_bytes);
  Rig rig = rig_for(traffic);
  if (link.packets_per_s == 0) {
    for (Habit& habit : rig.habits) habit.most_trains = 1;
    std::vector<Train> trains = draw_trains(traffic, 30'000, 1);
    for (Train& train : trains) train.due = {};
    const Outcome outcome = play(rig, std::move(trains), 2500ms);
    if (outcome.goodput(2400ms, 2500ms) == 0)
      throw std::runtime_error("the cores are too fast to be measured; give --capacity");
    return outcome.goodput(500ms, 2500ms);
  }
  rig.link = {};
  const Outcome outcome = play(rig, draw_trains(traffic, 100, 2), 3s);
  return 2 * link.packets_per_s / share(outcome.used.packets, outcome.fates.size());
}

Quantiles times_ms(const Outcome& outcome, const std::function<bool(const Train&)>& test) {
  std::vector<double> samples;
  for (const Fate& fate : outcome.fates) {
    if (test(fate.train)) samples.push_back(fate.took_ms());
  }
  return Quantiles::of(std::move(samples));
}

Quantiles times_ms(const Outcome& outcome, Time from, Time until) {
  return times_ms(outcome, [&](const Train& each) { return each.due >= from && each.due < until; });
}

void add_totals(Figures& figures, const Outcome& outcome, Time length) {
  const std::uint64_t ended = outcome.count([](const Fate& each) { return each.ended < 1h; });
  figures["due"] = outcome.fates.size();
  figures["failed"] = outcome.count(&Fate::failed);
  figures["unfinished"] = outcome.fates.size() - ended - outcome.count(&Fate::is_lost);
  figures["dials_per_handoff"] = share(outcome.used.dials, ended);
  figures["packets_per_handoff"] = share(outcome.used.packets, ended);
  figures["cpu_s"] = outcome.cpu_s;
  figures["wrong"] = outcome.wrong;
  for (Time at{}; at < length; at += 1s) {
    const std::uint64_t failed = outcome.count(
        [&](const Fate& each) { return each.failed && each.ended >= at && each.ended < at + 1s; });
    const Quantiles took = times_ms(outcome, at, at + 1s);
    figures["seconds"].push_back({{"due", took.n},
                                  {"done", outcome.goodput(at, at + 1s)},
                                  {"failed", failed},
                                  {"train_ms", took}});
  }
}

// The first moment after the heal at which nothing that is outstanding has waited for long.
double drained_after_s(const Outcome& outcome, Time longest, Time length) {
  for (Time at = outcome.split.until; at < length; at += 100ms) {
    const auto is_late = [&](const Fate& each) {
      return each.train.due < at - longest && each.ended > at;
    };
    if (outcome.count(is_late) == 0) return to_seconds(at - outcome.split.until);
  }
  return kInfinitelyLate;
}

}  // namespace

Figures run_partition(const Traffic& traffic, double split_s) {
  constexpr Time kCutAt = 3s;
  const double capacity = capacity_of(traffic);
  const Split split{kCutAt, kCutAt + from_seconds(split_s)};
  const Time length = split.until + from_seconds(traffic.seconds);
  const Outcome outcome =
      play(rig_for(traffic), draw_trains(traffic, capacity * traffic.load, to_seconds(length)),
           length + 3s, split);

  const Time healed = outcome.split.until;
  Time last_failure = healed;
  std::vector<double> waits_ms;
  for (const Fate& fate : outcome.fates) {
    if (!fate.failed) continue;
    last_failure = std::max(last_failure, fate.ended);
    waits_ms.push_back(to_seconds(fate.ended - std::max(fate.issued, outcome.split.from)) * 1000);
  }
  const Quantiles waits = Quantiles::of(std::move(waits_ms));
  const Quantiles before = times_ms(outcome, 0s, kCutAt - 1s);
  const Time longest = from_seconds(std::clamp(2 * before.p99 / 1000, 0.25, 1.0));
  Figures figures{
      {"capacity_per_s", capacity},
      {"p99_before_ms", before.p99},
      {"split_at_s", to_seconds(outcome.split.from)},
      {"healed_at_s", to_seconds(healed)},
      {"drained_after_s", drained_after_s(outcome, longest, length)},
      {"failed_after_ms", waits},
      {"slowest_failure_s", waits.n > 0 ? waits.max / 1000 : 0},
      {"last_failure_after_s", to_seconds(last_failure - healed)},
      {"failed_5_s_after",
       outcome.count([&](const Fate& each) { return each.failed && each.ended > healed + 5s; })},
      {"failed_though_due_after",
       outcome.count([&](const Fate& each) { return each.failed && each.train.due > healed; })}};
  add_totals(figures, outcome, length);
  return figures;
}

Figures run_overload(const Traffic& traffic, double lead_in_s) {
  const double capacity = capacity_of(traffic);
  constexpr double kLightLoad = 0.3;
  const Time surge_at = from_seconds(lead_in_s);
  const Time length = surge_at + from_seconds(traffic.seconds);
  std::vector<Train> trains = draw_trains(traffic, capacity * kLightLoad, lead_in_s);
  for (Train train : draw_trains(traffic, capacity * traffic.load, traffic.seconds)) {
    train.due += surge_at;
    trains.push_back(train);
  }
  const Outcome outcome = play(rig_for(traffic), std::move(trains), length);
  Figures figures{{"capacity_per_s", capacity},
                  {"goodput_share", outcome.goodput((surge_at + length) / 2, length) / capacity},
                  {"goodput_share_from_start", outcome.goodput(surge_at, length) / capacity}};
  add_totals(figures, outcome, length);
  return figures;
}

Figures run_restart(const Traffic& traffic, double down_s) {
  constexpr Time kKillAt = 3s;
  const double capacity = capacity_of(traffic);
  const Time length = kKillAt + from_seconds(down_s + traffic.seconds);
  Rig rig = rig_for(traffic);
  rig.restart = {kKillAt, from_seconds(down_s)};
  const Outcome outcome =
      play(rig, draw_trains(traffic, capacity * traffic.load, to_seconds(length)), length + 3s);

  std::vector<double> waits_ms;
  std::uint64_t failed_for_the_living = 0;
  for (const Fate& fate : outcome.fates) {
    if (fate.succeeded() || fate.is_lost) continue;
    if (fate.is_for_the_dead && fate.ended >= kKillAt) {
      const Time wait = fate.ended - std::max(fate.issued, kKillAt);
      waits_ms.push_back(fate.failed ? to_seconds(wait) * 1000 : kInfinitelyLate);
    } else if (fate.failed) {
      ++failed_for_the_living;
    }
  }
  const Quantiles waits = Quantiles::of(std::move(waits_ms));
  Figures figures{{"capacity_per_s", capacity},
                  {"goodput_share", outcome.goodput(kKillAt, length) / capacity},
                  {"failed_for_the_living", failed_for_the_living},
                  {"dead_failed_after_ms", waits},
                  {"slowest_failure_s", waits.max / 1000}};
  add_totals(figures, outcome, length);
  return figures;
}

Figures run_mix(const Traffic& traffic) {
  constexpr NodeId kShort = 1;
  constexpr NodeId kBlock = 2;
  constexpr NodeId kFirstBulk = 3;
  constexpr std::uint64_t kBlocks = 8;
  constexpr Time kWarmUp = 2s;
  const Time length = from_seconds(traffic.seconds);
  const unsigned links = traffic.has_rails ? replay::kLanes - 1 : 1;
  const double blocks = links * traffic.link.mbit * 1e6 / 8 * traffic.seconds / (2 << 20);

  Rig rig{.link = traffic.link,
          .machines = std::vector<unsigned>(kFirstBulk + traffic.ranks, 1),
          .habits = std::vector<Habit>(kFirstBulk + traffic.ranks, {.most_trains = 1}),
          .settings = traffic.settings,
          .has_rails = traffic.has_rails};
  rig.link.only_node = rig.machines[0] = 0;
  rig.habits[kShort] = rig.habits[kBlock] = {Habit::Endpoints::fresh};
  std::vector<Train> trains;
  for (Time at = kWarmUp; at < length - 2s; at += 20ms) {
    trains.push_back({at, kShort, 0, 1, 32 << 10, kPieceBytes});
    if (at % 200ms == 0ms) trains.push_back({at + 10ms, kBlock, 0, 1, 2 << 20, kPieceBytes});
  }
  // Each has enough for three times its share.
  const auto each = static_cast<std::size_t>(3 * blocks / kBlocks / traffic.ranks) + 1;
  for (NodeId node = kFirstBulk; node < rig.machines.size(); ++node)
    trains.insert(trains.end(), each, {Time{}, node, 0, kBlocks, 2 << 20, kPieceBytes});
  const Outcome outcome = play(rig, std::move(trains), length);

  std::vector<std::uint64_t> shares(traffic.ranks);
  std::uint64_t bytes = 0;
  for (const Fate& fate : outcome.fates) {
    bytes += fate.done * fate.train.block_bytes;
    if (fate.train.src >= kFirstBulk) shares[fate.train.src - kFirstBulk] += fate.done;
  }
  const auto [least, most] = std::ranges::minmax(shares);
  return {{"goodput_share", static_cast<double>(bytes) / (2 << 20) / blocks},
          {"most_to_least_share", share(most, least)},
          {"short_ms", times_ms(outcome, [](const Train& train) { return train.src == kShort; })},
          {"block_ms", times_ms(outcome, [](const Train& train) { return train.src == kBlock; })},
          {"failed", outcome.count(&Fate::failed)},
          {"cpu_s", outcome.cpu_s},
          {"wrong", outcome.wrong}};
}

}  // namespace stile::bench::congestion
