// When work that a living connection holds is sent again, and what that may cost.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

class Budget : public testing::Test {
 protected:
  static constexpr std::size_t kHedgeBytes = 1 << 20;

  /// How many hedges it pays for, up to a thousand.
  int spend_all() {
    int count = 0;
    while (count < 1000 && budget.spend(kHedgeBytes)) ++count;
    return count;
  }

  HedgeBudget budget;
};

TEST_F(Budget, EachHedgeIsPaidForByBytesThatWereDelivered) {
  budget.earn(kHedgeBytes * kBytesPerHedgedByte - 1);
  EXPECT_EQ(spend_all(), 0);
  budget.earn(kBytesPerHedgedByte);
  EXPECT_EQ(spend_all(), 1);
}

TEST_F(Budget, OnlySoMuchCanBeSaved) {
  for (int round = 0; round < 500; ++round) budget.earn(kHedgeBytes * kBytesPerHedgedByte);
  EXPECT_EQ(spend_all(), kMostSavedBytes / kHedgeBytes);
}

TEST(Hedge, OnAPathWithRoomAStallCostsAFewRoundTrips) {
  NetworkRig network(1ms);
  network.set_rates(kFastestLane);
  for (int block = 0; block < 40; ++block) {
    network.hand_off();
    network.drain();
  }
  network.links[2].stalled = true;
  const Instant began = network.from.now;
  const std::uint64_t before = network.sent_bytes(2);
  network.hand_off();
  while (network.lane(2).state == LaneState::up && network.from.now - began < 1s) {
    network.advance(kStep);
  }
  // Five to ask about it, and a round trip for the answer.
  EXPECT_LT(network.from.now - began, 5ms + 2ms);
  network.drain();
  EXPECT_EQ(network.counters().hedges, 1U);
  EXPECT_EQ(network.counters().reissued_bytes, network.sent_bytes(2) - before);
}

TEST(Hedge, ALaneThatCrawlsLosesItsWorkThoughItIsNeverQuiet) {
  NetworkRig network;
  network.links[2].rate = NetworkRig::kUsualRate / 400;
  network.hand_off();
  EXPECT_LT(network.drain(), 10ms);
  EXPECT_EQ(network.counters().hedges, 1U);
}

// Its pieces keep arriving, so the timer sends no probe that could show the other lanes to be
// clear.
TEST(Hedge, SoItDoesOnANodeThatBelievesInCongestionAndHasSavedNothing) {
  NetworkRig network;
  network.from.hedges.note_congestion(network.from.now);
  network.links[2].rate = NetworkRig::kUsualRate / 20;
  network.hand_off();
  EXPECT_LT(network.drain(), 10ms);
  EXPECT_EQ(network.counters().hedges, 1U);
}

/// Every lane is full, and a block takes several milliseconds.
class Congestion : public testing::Test, public NetworkRig {
 protected:
  static constexpr Rate kRate = kUsualRate / 8;

  Congestion() {
    set_rates(kRate);
    stream(500ms);
  }

  /// Other senders' bytes keep even a probe waiting.
  void share_queues() {
    for (Link& link : links) link.delay = 1ms;
  }
  void stall_for(unsigned index, Duration time) {
    links.at(index).stalled = true;
    stream(time);
    links.at(index).stalled = false;
  }
  [[nodiscard]] std::size_t fabric_dials() const {
    return from.dials(0) + from.dials(1) + from.dials(2);
  }
};

TEST_F(Congestion, ItIsNoticedAndNothingIsSentTwiceOrRedialled) {
  EXPECT_TRUE(from.hedges.is_congested(from.now));
  EXPECT_EQ(counters().reissued_operations, 0U);
  EXPECT_EQ(fabric_dials(), 3U);
}

TEST_F(Congestion, ALaneMayBeQuietForAsLongAsABlockTakes) {
  const Duration block_time = (kRate * 3).time_for(kBlockBytes);
  for (unsigned round = 0; round < 30; ++round) {
    stall_for(round % 3, block_time / 2);
    stream(20ms);
  }
  EXPECT_EQ(counters().reissued_operations, 0U);
}

TEST_F(Congestion, OneThatStaysQuietIsHedgedForNothing) {
  from.spend_budget();
  stall_for(1, 100ms);
  EXPECT_EQ(counters().hedges, 1U);
}

TEST_F(Congestion, SoItIsThoughItsSiblingsQueueButItKeepsItsConnectionWhileTcpMayYetRecover) {
  share_queues();
  from.spend_budget();
  stall_for(1, 100ms);
  EXPECT_EQ(counters().hedges, 1U);
  stall_for(1, kStoppedAfter / 2);
  drain();
  EXPECT_EQ(counters().hedges, 1U);
  EXPECT_EQ(fabric_dials(), 3U);
}

TEST_F(Congestion, OneThatOnlyCrawlsBesideBusySiblingsWaitsForTheBudget) {
  share_queues();
  from.spend_budget();
  links[1].rate = kRate / 10;
  stream(100ms);
  EXPECT_GT(counters().hedges_refused, 0U);
}

TEST_F(Congestion, WithSavingsItIsHedgedLongBeforeItCountsAsStopped) {
  share_queues();
  from.hedges.earn(kMostSavedBytes * kBytesPerHedgedByte);
  links[1].rate = kRate / 10;
  stream(100ms);
  EXPECT_GT(counters().hedges, 0U);
  EXPECT_EQ(counters().hedges_refused, 0U);
}

TEST_F(Congestion, WorkOnAConnectionThatHasEndedNeedsNoBudget) {
  from.spend_budget();
  from.kill(from.lane(1));
  EXPECT_LT(drain(), kStoppedAfter / 2);
  EXPECT_GT(counters().reissued_operations, 0U);
}

TEST_F(Congestion, LanesThatAllComeToACrawlAreNeitherHedgedMuchNorReplaced) {
  set_rates(kRate / 100);
  stream(5s);
  EXPECT_LE(counters().reissued_bytes, kBlockBytes);
  EXPECT_EQ(counters().lanes_replaced, 0U);
  EXPECT_FALSE(from.origin.failure());
}

TEST(Redial, AConnectionThatAdvancesIsKeptHoweverLongItsProbeWaits) {
  NetworkRig network;
  network.set_rates(kFastestLane);
  network.links[2].rate = Rate(10'000);
  network.links[2].mute = true;  // Only the other lanes bring word of it.
  for (int block = 0; block < 2000; ++block) {
    network.hand_off();
    network.advance(1ms);
  }
  EXPECT_EQ(network.from.dials(2), 1U);
}

}  // namespace
}  // namespace stile::protocol
