// A lane to a sound peer fails: first with no other traffic, then while a slow peer has a backlog.
#include <array>
#include <future>
#include <thread>

#include "bench/or_throw.hpp"
#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kSound = 1;
constexpr NodeId kSlow = 2;
constexpr unsigned kLane = 1;
constexpr std::uint64_t kTrainBlocks = 8;
constexpr std::uint64_t kBacklogBlocks = 32;
constexpr unsigned kWarmUpTrains = 3;
constexpr Duration kBetweenTrains = 20ms;
constexpr Duration kBacklogSettles = 1s;

struct Variant {
  const char* name;
  std::optional<FaultAction> fault{};
  std::chrono::milliseconds duration{};
};

constexpr std::array<Variant, 3> kVariants = {{
    {"control"},
    {"stall", FaultAction::stall, 50ms},
    {"drop", FaultAction::drop, 5s},
}};

Shape shape_of(NodeId peer, const Size& size) {
  return {.name = "blocks",
          .block_bytes = size.block_bytes,
          .slots = 4 * (peer == kSlow ? kBacklogBlocks : kTrainBlocks)};
}

/// Timed trains to the sound peer.
class Trains {
 public:
  Trains(Member& member, const Size& size) : member_(member), outbox_(member) {
    outbox_.open(kSound, shape_of(kSound, size));
  }

  void measure(const Variant& variant, Tally& tally) {
    outbox_.reconnect(0);  // Or the lane might still be out of use after the last fault.
    for (unsigned train = 0; train < kWarmUpTrains; ++train) {
      get_ready();
      send();
    }
    get_ready();
    if (variant.fault) {
      or_throw(member_.node().inject({.action = *variant.fault,
                                      .peer = member_.address_of(kSound),
                                      .lane = kLane,
                                      .duration = variant.duration}));
      ++tally.totals.faults;
    }
    (variant.fault ? tally.affected_ns : tally.bystander_ns).add(send().count());
    member_.node().clear_faults();
    outbox_.audit(tally);
  }

 private:
  void get_ready() {
    const auto start = Clock::now();
    outbox_.prepare(0, kTrainBlocks);
    outbox_.drain();
    std::this_thread::sleep_until(start + kBetweenTrains);
  }

  Duration send() {
    const auto start = Clock::now();
    for (std::uint64_t block = 0; block < kTrainBlocks; ++block) outbox_.hand_off(0, start);
    outbox_.drain();
    return Clock::now() - start;
  }

  Member& member_;
  Outbox outbox_;
};

/// Keeps the slow peer's link full while `work` runs.
void beside_backlog(Member& member, const Size& size, Tally& tally,
                    const std::function<void()>& work) {
  std::packaged_task<void(std::stop_token)> feed([&](const std::stop_token& stop) {
    Outbox outbox(member);
    outbox.open(kSlow, shape_of(kSlow, size));
    while (!stop.stop_requested()) {
      outbox.top_up(0, kBacklogBlocks);
      outbox.collect(Clock::now() + kBetweenTrains);
    }
    outbox.audit(tally);
  });
  std::future<void> fed = feed.get_future();
  std::jthread feeder(std::move(feed));
  std::this_thread::sleep_for(kBacklogSettles);
  work();
  feeder.request_stop();
  fed.get();
}

void run_hub(Member& member, const Size& size) {
  member.meet();
  Trains trains(member, size);
  const auto measure_variants = [&](const std::string& prefix) {
    for (const Variant& variant : kVariants) {
      member.measure(prefix + variant.name, [&](Tally& tally) {
        for (unsigned round = 0; round < size.rounds; ++round) trains.measure(variant, tally);
      });
    }
  };
  measure_variants("alone_");
  member.measure("backlog", [&](Tally& tally) {
    beside_backlog(member, size, tally, [&] { measure_variants("beside_"); });
  });
}

void run_peer(Member& member, const Size& size) {
  Inbox inbox(member, shape_of(member.id(), size));
  member.meet();
  const auto measure_variants = [&](const std::string& prefix) {
    for (const Variant& variant : kVariants) {
      Tally& tally = member.measure(prefix + variant.name);
      if (member.id() == kSound) inbox.audit(tally);  // The other's slots are still in use.
    }
  };
  measure_variants("alone_");
  inbox.audit(member.measure("backlog", [&](Tally&) { measure_variants("beside_"); }));
}

}  // namespace

Findings run_neighbour(const Size& size) {
  Link link = size.link;
  link.only_node = kSlow;
  const Tallies tallies =
      run_star(replay::on_shaped_links(3, size.settings, {link}), [&](Member& member) {
        member.id() == kHub ? run_hub(member, size) : run_peer(member, size);
      });

  const auto train_us = [&](const std::string& variant) {
    return tallies.at(variant).report().all_us.p50;
  };
  std::vector<Target> targets;
  for (const std::string prefix : {"alone_", "beside_"}) {
    for (const Variant& variant : kVariants) {
      targets.push_back({prefix + variant.name + "_us", train_us(prefix + variant.name)});
    }
  }
  using enum Target::Bound;
  targets.push_back(
      {"drop_beside_to_alone", train_us("beside_drop") / train_us("alone_drop"), at_most, 1.3});
  targets.push_back(
      {"stall_cost_us", train_us("alone_stall") - train_us("alone_control"), at_most, 10'000});
  return {tallies, targets};
}

}  // namespace stile::bench::star
