// A lane stalls under a deep backlog, while light traffic goes to other peers.
#include <array>
#include <random>

#include "bench/or_throw.hpp"
#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;
using Fence = Outbox::Fence;

constexpr auto kStall = 50ms;
// The light traffic lasts for the stall and as long again, when the held bytes land.
constexpr auto kLightInterval = 200us;
constexpr std::uint64_t kLightHandoffs = 2 * kStall / kLightInterval;
constexpr Shape kLight{
    .name = "light", .block_bytes = 1 << 10, .pieces = 1, .slots = 2 * kLightHandoffs};

struct Variant {
  const char* name;
  std::optional<FaultAction> fault;
  Fence fence = Fence::ordinary;
};

constexpr std::array<Variant, 5> kVariants = {{
    {"run", FaultAction::stall},
    {"control", std::nullopt},
    {"absent", FaultAction::kill},
    {"blocking", FaultAction::stall, Fence::blocking},
    {"blocking_control", std::nullopt, Fence::blocking},
}};

// The first backlog of a process also pages in its queues, whichever variant has it.
constexpr Variant kWarmUp{"warm_up", FaultAction::stall};

std::vector<Variant> schedule(const Size& size) {
  std::vector<Variant> rounds = {kWarmUp};
  for (unsigned round = 0; round < size.rounds; ++round) {
    rounds.insert(rounds.end(), kVariants.begin(), kVariants.end());
  }
  return rounds;
}

// A tenth more than is asked for, since some of it is done before the last is issued.
Shape backlog_shape(const Size& size) {
  const std::uint64_t operations = size.operations + size.operations / 10;
  return {.name = "backlog",
          .block_bytes = size.block_bytes,
          .pieces = kPieces,
          .slots = operations / (kPieces + 1) / size.peers + 1};
}

// Streams below `size.peers` have the backlog, and as many again the light traffic.
class Hub {
 public:
  Hub(Member& member, const Size& size)
      : member_(member), peers_(size.peers), backlog_(backlog_shape(size)), outbox_(member) {
    for (NodeId peer = 1; peer <= 2 * peers_; ++peer) {
      outbox_.open(peer, peer <= peers_ ? backlog_ : kLight);
    }
  }

  void prepare() {
    outbox_.warm_up();
    for (NodeId id = 0; id < 2 * peers_; ++id) {
      outbox_.prepare(id, id < peers_ ? backlog_.slots : kLightHandoffs);
    }
  }

  void run(const Variant& variant, unsigned lane, Tally& tally) {
    const auto start = Clock::now();
    auto backlog_end = start;
    outbox_.on_done = [&](Outbox::StreamId id, auto due, auto now) {
      if (id >= peers_) return tally.bystander_ns.add((now - due).count());
      if (outbox_.outstanding(id) > 1) return;
      tally.affected_ns.add((now - due).count());
      backlog_end = now;
    };
    for (std::uint64_t block = 0; block < backlog_.slots; ++block) {
      for (NodeId id = 0; id < peers_; ++id) outbox_.hand_off(id, start);
    }
    if (variant.fault) strike(*variant.fault, lane, tally);
    const auto struck_at = Clock::now();
    outbox_.collect(struck_at);
    tally.note("outstanding_operations", outstanding_operations());

    for (std::uint64_t count = 0; count < kLightHandoffs; ++count) {
      const Clock::time_point due = struck_at + count * kLightInterval;
      while (Clock::now() < due) outbox_.collect(due);
      outbox_.hand_off(peers_ + count % peers_, due, variant.fence);
    }
    outbox_.audit(tally);
    tally.note("backlog_us", in_us(backlog_end - start));
  }

 private:
  void strike(FaultAction action, unsigned lane, Tally& tally) {
    for (NodeId peer = 1; peer <= peers_; ++peer) {
      or_throw(member_.node().inject(
          {.action = action, .peer = member_.address_of(peer), .lane = lane, .duration = kStall}));
    }
    ++tally.totals.faults;
  }

  [[nodiscard]] double outstanding_operations() const {
    std::uint64_t handoffs = 0;
    for (NodeId id = 0; id < peers_; ++id) handoffs += outbox_.outstanding(id);
    return static_cast<double>(handoffs * (kPieces + 1));
  }

  Member& member_;
  const NodeId peers_;
  const Shape backlog_;
  Outbox outbox_;
};

void run_hub(Member& member, const Size& size) {
  member.meet();
  Hub hub(member, size);
  std::mt19937_64 random(size.seed);
  for (const Variant& variant : schedule(size)) {
    const auto lane = static_cast<unsigned>(random() % (replay::kLanes - 1));
    hub.prepare();
    member.measure(variant.name, [&](Tally& tally) { hub.run(variant, lane, tally); });
    member.meet();
  }
}

void run_peer(Member& member, const Size& size) {
  Inbox inbox(member, member.id() <= size.peers ? backlog_shape(size) : kLight);
  member.meet();
  for (const Variant& variant : schedule(size)) {
    inbox.audit(member.measure(variant.name));
    member.meet();
  }
}

}  // namespace

Findings run_stall(const Size& size) {
  const Tallies tallies = run_star(1 + 2 * size.peers, size.settings, [&](Member& member) {
    member.id() == kHub ? run_hub(member, size) : run_peer(member, size);
  });
  const auto others_p99_us = [&](const char* variant) {
    return tallies.at(variant).report().bystander_us.p99;
  };
  const auto backlog_us = [&](const char* variant) {
    return tallies.at(variant).quantiles("backlog_us").p50;
  };
  using enum Target::Bound;
  return {tallies,
          {{"outstanding_operations", tallies.at("run").least("outstanding_operations"), at_least,
            static_cast<double>(size.operations)},
           {"others_p99_us", others_p99_us("run"), at_most, 1.2 * others_p99_us("control") + 1000},
           {"first_time_others_p99_us", others_p99_us("warm_up")},
           {"control_others_p99_us", others_p99_us("control")},
           {"blocking_others_p99_us", others_p99_us("blocking")},
           {"blocking_control_others_p99_us", others_p99_us("blocking_control")},
           {"backlog_us", backlog_us("run"), at_most, backlog_us("absent") + 10'000},
           {"absent_backlog_us", backlog_us("absent")},
           {"control_backlog_us", backlog_us("control")}}};
}

}  // namespace stile::bench::star
