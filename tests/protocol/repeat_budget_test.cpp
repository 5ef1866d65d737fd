// What a node may send twice while its work crawls.
#include "protocol/multipath/repeat_budget.hpp"

#include "network_rig.hpp"
#include "protocol/multipath/congestion.hpp"

namespace stile::protocol {
namespace {

class ABudgetForRepeats : public testing::Test {
 protected:
  ABudgetForRepeats() { congestion.puts_are_quick = true; }

  void crawl(Instant at) { budget.observe_delivery(at - 2s, at); }
  void overspend() { budget.spend(100 * kFree); }

  static constexpr std::size_t kFree = RepeatBudget::kFreeBytes;
  Congestion congestion;
  RepeatBudget& budget = congestion.repeats;
  const Instant now = Instant{} + 1h;
};

TEST_F(ABudgetForRepeats, RefusesNothingWhileWorkIsQuick) {
  overspend();
  budget.observe_delivery(now - 1s, now);
  EXPECT_TRUE(budget.allows_a_repeat(now, now));
}

TEST_F(ABudgetForRepeats, AllowsOneByteForSixteenThatArriveInACrawl) {
  crawl(now);
  std::size_t repeated = 0;
  for (int arrived = 0; arrived < 1600; ++arrived) {
    budget.earn(kFree / 16);
    for (; budget.allows_a_repeat(now, now); repeated += 4) budget.spend(kFree / 4);
  }
  EXPECT_GE(repeated, 100U);
  EXPECT_LE(repeated, 100U + 20);
}

TEST_F(ABudgetForRepeats, SavesNothingUpWhileNothingIsRepeated) {
  budget.earn(1000 * kFree);
  budget.spend(kFree);
  crawl(now);
  EXPECT_FALSE(budget.allows_a_repeat(now, now));
}

TEST_F(ABudgetForRepeats, StopsRefusingSoonAfterTheCrawl) {
  overspend();
  crawl(now);
  EXPECT_FALSE(budget.allows_a_repeat(now + 3s, now + 3s));
  EXPECT_TRUE(budget.allows_a_repeat(now + 4s, now + 4s));
}

/// Other endpoints of the node crawl all the time, and have spent its budget.
class ASpentBudget : public ABudgetForRepeats {
 protected:
  /// No lane is found late so soon that it is exempt for that.
  static Tuning patient() {
    Tuning tuning = miniature();
    tuning.retransmit_after = 200ms;
    return tuning;
  }

  /// The endpoint sees its paths empty, and then they take far longer.
  static void fill_a_queue(NetworkRig& network) {
    network.hand_off();
    network.drain();
    for (NetworkRig::Link& link : network.links) link.delay = 30ms;
  }

  /// Stalls a lane under a block, and returns how long that then takes.
  Duration stall_a_block(NetworkRig& network) {
    network.from.origin.share(congestion);
    network.links[2].stalled = true;
    const Instant began = network.from.now;
    network.hand_off();
    while (!network.from.origin.idle() && network.from.now - began < 12s) {
      overspend();
      crawl(network.from.now);
      network.advance(1ms);
    }
    EXPECT_THAT(network.from.outcomes(), testing::Each(Errc::ok));
    return network.from.now - began;
  }
};

TEST_F(ASpentBudget, DelaysNoHedgeOnAPathWithoutAQueue) {
  NetworkRig network(1ms);
  EXPECT_LT(stall_a_block(network), 20ms);
  EXPECT_EQ(network.counters().hedges, 1U);
}

TEST_F(ASpentBudget, NorForLongWhereTheLaneIsWaitedFor) {
  NetworkRig network({}, patient());
  EXPECT_LT(stall_a_block(network), 1s);
  EXPECT_EQ(network.counters().hedges, 1U);
}

TEST_F(ASpentBudget, NorOnALongPathWithoutAQueue) {
  for (const Duration delay : {10ms, 30ms, 45ms}) {
    NetworkRig network(delay);
    EXPECT_LT(stall_a_block(network), 20 * delay);
    EXPECT_EQ(network.counters().hedges, 1U);
  }
}

TEST_F(ASpentBudget, NorWhenTheWholeFabricStalls) {
  NetworkRig network(30ms);
  network.hand_off();
  network.drain();
  network.links[0].stalled = network.links[1].stalled = true;
  EXPECT_LT(stall_a_block(network), 1500ms);
}

TEST_F(ASpentBudget, LeavesALateLaneItsWorkBehindAQueueButNotForEver) {
  NetworkRig network(1ms, patient());
  fill_a_queue(network);
  const Duration took = stall_a_block(network);
  EXPECT_GT(took, 8s);
  EXPECT_LT(took, 10s);
}

TEST_F(ASpentBudget, HasIdleLanesProbedTwiceASecond) {
  NetworkRig network(1ms, patient());
  fill_a_queue(network);
  const std::uint64_t before = network.counters().control_frames;
  const Duration took = stall_a_block(network);
  EXPECT_LT(network.counters().control_frames - before,
            static_cast<std::uint64_t>(4 * 3 * (took / 1s)));
}

TEST_F(ABudgetForRepeats, PaysForWorkThatIsLostWithItsConnection) {
  OriginRig rig;
  rig.origin.share(congestion);
  rig.connect();
  crawl(rig.now);
  budget.spend(kFree - kPieceBytes);
  rig.put_block(0, 'a');
  rig.send();
  EXPECT_TRUE(budget.allows_a_repeat(rig.now, rig.now));
  rig.kill(rig.lane(1));
  EXPECT_FALSE(budget.allows_a_repeat(rig.now, rig.now));
}

TEST_F(ABudgetForRepeats, LearnsOfACrawlFromItsEndpoints) {
  NetworkRig network({}, Tuning{});  // A piece takes four seconds.
  network.from.origin.share(congestion);
  network.set_rates(Rate(4 * kPieceBytes));
  network.hand_off();
  network.advance(1s);
  overspend();
  EXPECT_TRUE(budget.allows_a_repeat(network.from.now, network.from.now));
  network.advance(1s);
  EXPECT_FALSE(budget.allows_a_repeat(network.from.now, network.from.now));
}

}  // namespace
}  // namespace stile::protocol
