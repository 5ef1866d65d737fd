// What one bad card costs: the pause when it dies under a stream, and short trains while it is bad.
#include <fmt/core.h>

#include <array>
#include <future>
#include <thread>

#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kCard = 1;

Shape shape_of(const Size& size, std::uint64_t slots) {
  return {.name = "blocks", .block_bytes = size.block_bytes, .slots = slots, .check = size.check};
}

Duration round_time(const Size& size) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(size.seconds));
}

void receive(Member& member, const Shape& shape, const std::string& variant) {
  Inbox inbox(member, shape);
  member.meet();
  Tally& tally = member.measure(variant);
  member.meet();
  inbox.audit(tally);
}

// `cut`.

constexpr std::uint64_t kDepth = 32;
constexpr Duration kWatched = 100ms;

/// A closed loop of fenced blocks.
class Flow {
 public:
  Flow(Member& member, const Shape& shape) : outbox_(member) { outbox_.open(kHub + 1, shape); }

  struct Spell {
    Duration longest_gap{};
    std::uint64_t blocks = 0;
  };
  /// For `time`, counted from when `change` has been made, which another thread does meanwhile.
  Spell run(
      Duration time, const std::function<void()>& change = [] {}) {
    Spell spell;
    outbox_.on_done = [&](auto, auto, auto now) {
      spell.longest_gap = std::max<Duration>(spell.longest_gap, now - std::exchange(done_at_, now));
      ++spell.blocks;
    };
    std::future<void> over = std::async(std::launch::async, [&] {
      change();
      std::this_thread::sleep_for(time);
    });
    while (over.wait_for(0s) != std::future_status::ready) {
      outbox_.top_up(0, kDepth);
      outbox_.collect(Clock::now() + 1ms);
    }
    outbox_.on_done = {};
    over.get();
    return spell;
  }
  void audit(Tally& tally) { outbox_.audit(tally); }

 private:
  Outbox outbox_;
  Clock::time_point done_at_ = Clock::now();
};

double connections(Member& member) {
  double count = 0;
  for (const EndpointSnapshot& endpoint : member.node().snapshot().endpoints) {
    for (const LaneSnapshot& lane : endpoint.lanes) count += lane.streams;
  }
  return count;
}

void cut_under_a_stream(Member& member, const Network& network, const Size& size) {
  member.meet();
  Flow flow(member, shape_of(size, 4 * kDepth));
  member.measure("cut", [&](Tally& tally) {
    flow.run(round_time(size) / 2);
    const std::uint64_t resent_bytes = member.node().snapshot().counters.reissued_bytes;
    const Flow::Spell steady = flow.run(round_time(size) / 2);
    tally.note("steady_per_s", static_cast<double>(steady.blocks) / in_s(round_time(size) / 2));
    tally.note(
        "steady_resent_bytes",
        static_cast<double>(member.node().snapshot().counters.reissued_bytes - resent_bytes));
    tally.note("connections", connections(member));
    // The control starts the same program, and changes nothing.
    const auto watch = [&](bool connected) {
      return in_us(flow.run(kWatched, [&] { network.plug(kHub, kCard, connected); }).longest_gap);
    };
    tally.note("control_us", watch(true));
    tally.note("pause_us", watch(false));
    ++tally.totals.faults;
    flow.audit(tally);
  });
  member.meet();
}

// `card`.

enum class Trouble : std::uint8_t { sound, dead, slow, lossy, flapping };
constexpr std::array<const char*, 5> kTroubles = {"sound", "dead", "slow", "lossy", "flapping"};
constexpr Duration kFlapDown = 100ms;
constexpr Duration kFlapUp = 200ms;
/// Of what the two sound links carry.
constexpr double kLoad = 0.4;

/// Trains to each peer in turn, at a steady pace.
class Trains {
 public:
  Trains(Member& member, const Size& size) : size_(size), outbox_(member) {
    for (NodeId peer = 1; peer <= size.peers; ++peer) outbox_.open(peer, shape(size));
    outbox_.warm_up();
    const auto bits = static_cast<double>(8 * size.operations * size.block_bytes);
    const std::chrono::duration<double> apart(bits / (kLoad * 2 * size.link.mbit * 1e6));
    apart_ = std::max<Duration>(std::chrono::ceil<Duration>(apart), 2ms);
  }
  static Shape shape(const Size& size) { return shape_of(size, 4 * size.operations); }

  /// One that is late puts the next off, so that each is timed by itself.
  void run(Duration time, Tally& tally, Histogram& times_ns) {
    const Clock::time_point end = Clock::now() + time;
    for (std::size_t train = 0; Clock::now() < end; ++train) {
      const Clock::time_point due = Clock::now() + apart_;
      const Duration took = send(train % outbox_.streams());
      times_ns.add(took.count());
      if (train > 0 && train < outbox_.streams()) tally.note("other_peers_first_us", in_us(took));
      std::this_thread::sleep_until(due);
    }
  }
  void audit(Tally& tally) { outbox_.audit(tally); }

 private:
  Duration send(Outbox::StreamId id) {
    outbox_.prepare(id, size_.operations);
    outbox_.drain();
    if (size_.cold) outbox_.reconnect(id);
    const Clock::time_point start = Clock::now();
    for (std::uint64_t block = 0; block < size_.operations; ++block) outbox_.hand_off(id, start);
    outbox_.drain();
    return Clock::now() - start;
  }

  const Size& size_;
  Outbox outbox_;
  Duration apart_{};
};

void flap(const Network& network, Duration time) {
  for (const Clock::time_point end = Clock::now() + time; Clock::now() < end;) {
    network.plug(kHub, kCard, false);
    std::this_thread::sleep_for(kFlapDown);
    network.plug(kHub, kCard, true);
    std::this_thread::sleep_for(kFlapUp);
  }
}

void send_past_a_card(Member& member, const Network& network, Trouble trouble, const Size& size) {
  member.meet();
  Trains trains(member, size);
  member.measure(kTroubles.at(static_cast<std::size_t>(trouble)), [&](Tally& tally) {
    std::future<void> flapping;
    if (trouble == Trouble::dead) network.plug(kHub, kCard, false);
    if (trouble == Trouble::flapping)
      flapping = std::async(std::launch::async, flap, std::cref(network), round_time(size));
    const bool sound = trouble == Trouble::sound;
    trains.run(round_time(size), tally, sound ? tally.bystander_ns : tally.affected_ns);
    if (flapping.valid()) flapping.get();
    tally.totals.faults += sound ? 0 : 1;
    trains.audit(tally);
  });
  member.meet();
}

Tally run_trouble(Trouble trouble, const Size& size) {
  std::vector<Link> links(replay::kLanes, size.link);
  if (trouble == Trouble::slow) links[kCard].mbit /= 10;
  if (trouble == Trouble::lossy) links[kCard].loss_percent = 2;
  const replay::Placement placement = replay::on_shaped_links(size.peers + 1, size.settings, links);
  const std::string name = kTroubles.at(static_cast<std::size_t>(trouble));
  const auto part = [&](Member& member) {
    member.id() == kHub ? send_past_a_card(member, *placement.network, trouble, size)
                        : receive(member, Trains::shape(size), name);
  };
  return run_star(placement, part).at(name);
}

}  // namespace

Findings run_cut(const Size& size) {
  Findings findings;
  Tally& tally = findings.tallies["cut"];
  for (unsigned round = 0; round < size.rounds; ++round) {
    const replay::Placement placement =
        replay::on_shaped_links(2, size.settings, std::vector<Link>(replay::kLanes));
    const auto part = [&](Member& member) {
      member.id() == kHub ? cut_under_a_stream(member, *placement.network, size)
                          : receive(member, shape_of(size, 4 * kDepth), "cut");
    };
    const auto take_cores = [&](NodeId id) {
      if (size.own_cores) keep_to_half_of_the_cores(id != kHub);
    };
    tally += run_star(placement, part, take_cores).at("cut");
  }
  using enum Target::Bound;
  findings.targets = {{"steady_per_s", tally.quantiles("steady_per_s").p50},
                      {"steady_resent_bytes", tally.sum("steady_resent_bytes")},
                      {"connections", tally.quantiles("connections").p50},
                      {"control_median_us", tally.quantiles("control_us").p50},
                      {"control_worst_us", tally.quantiles("control_us").max},
                      {"pause_median_us", tally.quantiles("pause_us").p50, at_most, 5'000},
                      {"pause_worst_us", tally.quantiles("pause_us").max, at_most, 10'000}};
  return findings;
}

Findings run_card(const Size& size) {
  Findings findings;
  for (unsigned round = 0; round < size.rounds; ++round) {
    for (std::size_t at = 0; at < kTroubles.size(); ++at)
      findings.tallies[kTroubles.at(at)] += run_trouble(static_cast<Trouble>(at), size);
  }
  const auto times_us = [&](const char* name) { return findings.tallies.at(name).report().all_us; };
  for (const char* name : kTroubles) {
    findings.targets.push_back({fmt::format("{}_p50_us", name), times_us(name).p50});
    findings.targets.push_back({fmt::format("{}_p99_us", name), times_us(name).p99});
  }
  using enum Target::Bound;
  for (const char* name : {"slow", "lossy", "flapping"}) {
    findings.targets.push_back({fmt::format("{}_p99_to_dead", name),
                                times_us(name).p99 / times_us("dead").p99, at_most, 1.1});
  }
  if (size.peers > 1) {
    // Any first train is a little slower than later ones.
    const auto first_to_later = [&](const char* name) {
      return findings.tallies.at(name).quantiles("other_peers_first_us").p50 / times_us(name).p50;
    };
    findings.targets.push_back({"sound_first_to_later", first_to_later("sound")});
    findings.targets.push_back({"dead_first_to_later", first_to_later("dead")});
  }
  return findings;
}

}  // namespace stile::bench::star
