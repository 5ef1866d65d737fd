// One pair in a closed loop, with a link for each lane, of which one is impaired but not dead.
#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "bench/or_throw.hpp"
#include "bench/quantiles.hpp"
#include "bench/relay/relay.hpp"
#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kReceiver = 1;
constexpr unsigned kLane = 1;
constexpr unsigned kFallback = replay::kLanes - 1;
constexpr std::uint64_t kDepth = 8;
// A mended lane is in full use once, for a window, it carries this much of what another does.
constexpr Duration kWindow = 100ms;
constexpr double kFullUse = 0.8;

struct Condition {
  std::string name;
  std::vector<Link> links = std::vector<Link>(replay::kLanes);
  std::chrono::microseconds delay{0};
  std::optional<unsigned> dead_lane{};
  bool mendable = false;
};

std::vector<Condition> conditions_of(Impairments asked) {
  if (asked == Impairments()) asked = {{1, 10, 100, 1000, 2500}, {1, 10}, {20}, {1000, 2500, 5000}};
  std::vector<Condition> all = {{.name = "sound"},
                                {.name = "dead", .dead_lane = kLane, .mendable = true}};
  for (const double mbit : asked.mbit) {
    all.push_back({.name = fmt::format("{:g}_mbit", mbit), .mendable = true});
    all.back().links[kLane].mbit = mbit;
  }
  for (const double percent : asked.loss_percent) {
    all.push_back({.name = fmt::format("{:g}_percent_loss", percent), .mendable = true});
    all.back().links[kLane].loss_percent = percent;
  }
  for (const unsigned ms : asked.delay_ms) {
    all.push_back({.name = fmt::format("{}_ms_longer", ms), .delay = ms * 1ms});
  }
  if (!asked.unequal_mbit.empty()) {
    // The fallback's link would add to what the three are to be held against.
    all.push_back({.name = "unequal", .dead_lane = kFallback});
    for (std::size_t lane = 0; lane < asked.unequal_mbit.size(); ++lane) {
      all.back().links[lane].mbit = asked.unequal_mbit[lane];
    }
  }
  return all;
}

class Hub {
 public:
  Hub(Member& member, const Shape& shape) : member_(member), outbox_(member) {
    outbox_.open(kReceiver, shape);
  }

  /// Keeps kDepth handoffs outstanding, and returns how many completed in a second.
  double hand_off_for(Duration time) {
    const Clock::time_point end = Clock::now() + time;
    std::uint64_t done = 0;
    outbox_.on_done = [&](auto, auto due, auto now) {
      times_ns_.add((now - due).count());
      if (now <= end) ++done;
    };
    while (Clock::now() < end) {
      outbox_.top_up(0, kDepth);
      outbox_.collect(end);
    }
    outbox_.on_done = {};
    return static_cast<double>(done) / in_s(time);
  }

  void measure(Duration time, Tally& tally) {
    const std::vector<LaneTotals> before = lanes();
    times_ns_ = {};
    tally.note("steady_per_s", hand_off_for(time));
    const std::vector<double> shares = shares_since(before);
    tally.note("lane_share", shares.at(kLane));
    tally.note("fallback_share", shares.at(kFallback));
    tally.affected_ns += times_ns_;
    outbox_.audit(tally);
  }

  /// Findings go to `tally`, and the handoffs count nowhere.
  void settle(Tally& tally) {
    Tally aside;
    outbox_.audit(aside);
    tally.totals.wrong += aside.totals.wrong;
  }

  /// To the end of the first window in which the lane is in full use, or of `timeout`.
  double recovery_us(Duration timeout) {
    for (const Clock::time_point start = Clock::now();;) {
      const std::vector<LaneTotals> before = lanes();
      hand_off_for(kWindow);
      const double share = shares_since(before).at(kLane);
      const Duration waited = Clock::now() - start;
      if (share >= kFullUse * (1 - share) / 2 || waited >= timeout) return in_us(waited);
    }
  }

 private:
  [[nodiscard]] std::vector<LaneTotals> lanes() const { return member_.node().snapshot().lanes; }

  /// Of the bytes sent since `before`, each lane's share.
  [[nodiscard]] std::vector<double> shares_since(const std::vector<LaneTotals>& before) const {
    std::vector<double> shares;
    for (const LaneTotals& lane : lanes()) {
      shares.push_back(static_cast<double>(lane.sent_bytes - before.at(shares.size()).sent_bytes));
    }
    const double all = std::max(std::reduce(shares.begin(), shares.end()), 1.0);
    for (double& share : shares) share /= all;
    return shares;
  }

  Member& member_;
  Outbox outbox_;
  Histogram times_ns_;
};

void run_hub(Member& member, const Network& network, const Condition& condition, const Shape& shape,
             Duration time) {
  member.meet();
  if (condition.dead_lane) {
    or_throw(member.node().inject({.action = FaultAction::kill, .lane = condition.dead_lane}));
  }
  Hub hub(member, shape);
  Tally warm_up;
  hub.hand_off_for(time / 4);
  hub.settle(warm_up);
  Tally& tally = member.measure(condition.name, [&](Tally& round) { hub.measure(time, round); });
  tally.totals.wrong += warm_up.totals.wrong;
  if (condition.mendable) {
    hub.hand_off_for(kWindow);
    network.mend(kLane);
    member.node().clear_faults();
    tally.note("recovery_us", hub.recovery_us(5s));
    hub.settle(tally);
  }
  member.meet();
}

void run_receiver(Member& member, const Condition& condition, const Shape& shape) {
  Inbox inbox(member, shape);
  member.meet();
  Tally& tally = member.measure(condition.name);
  member.meet();
  inbox.audit(tally);
}

Tally run_condition(const Condition& condition, const Size& size) {
  replay::Placement placement = replay::on_shaped_links(
      2, size.settings, condition.links,
      size.loopback ? Network::Wiring::loopback : Network::Wiring::switches);
  std::optional<relay::Relay> relay;
  if (condition.delay.count() > 0) {
    // The relay is on the receiver's machine, and takes the lane's place in its address.
    SocketAddress& front = placement.addresses[kReceiver].lanes[kLane].socket;
    SocketAddress behind = front;
    behind.port += replay::kLanes;
    placement.moved_lane = {front, behind};
    relay.emplace(condition.delay, [&] { placement.enter(kReceiver); });
    relay->serve(front, behind);
  }
  const Shape shape{.name = "blocks",
                    .block_bytes = size.block_bytes,
                    .pieces = size.puts,
                    .slots = 128,
                    .check = size.check};
  const auto time = std::chrono::ceil<Duration>(std::chrono::duration<double>(size.seconds));
  const auto part = [&](Member& member) {
    member.id() == kHub ? run_hub(member, *placement.network, condition, shape, time)
                        : run_receiver(member, condition, shape);
  };
  return run_star(placement, part).at(condition.name);
}

}  // namespace

Findings run_lanes(const Size& size) {
  const std::vector<Condition> conditions = conditions_of(size.impairments);
  Findings findings;
  for (unsigned round = 0; round < size.rounds; ++round) {
    for (const Condition& each : conditions)
      findings.tallies[each.name] += run_condition(each, size);
  }

  using enum Target::Bound;
  const auto median = [&](const std::string& name, const char* figure) {
    return findings.tallies.at(name).quantiles(figure).p50;
  };
  const auto add = [&](const Target& target) { findings.targets.push_back(target); };
  for (const Condition& condition : conditions) {
    const std::string& name = condition.name;
    const double per_s = median(name, "steady_per_s");
    add({name + "_per_s", per_s});
    add({name + "_lane_share", median(name, "lane_share")});
    add({name + "_fallback_share", median(name, "fallback_share")});
    if (name == "unequal") {
      double sum = 0;
      for (const Link& link : condition.links) sum += link.mbit;
      const double mbit = per_s * static_cast<double>(size.block_bytes) * 8e-6;
      add({"unequal_to_sum", mbit / sum, at_least, 0.85});
    } else if (name != "sound" && name != "dead") {
      add({name + "_to_dead", per_s / median("dead", "steady_per_s"), at_least, 0.9});
    }
    if (condition.mendable) add({name + "_recovery_us", median(name, "recovery_us"), at_most, 1e6});
  }
  return findings;
}

}  // namespace stile::bench::star
