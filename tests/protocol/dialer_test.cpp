// How long a mute connection is waited for before it gets a rival.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

class Rival : public testing::Test, public NetworkRig {
 protected:
  void fill_queues() {
    set_rates(kUsualRate / 100);
    stream(2s);
  }
  /// Stops the present connections of these lanes, and returns when one of them has a rival.
  Duration wait_after_stalling(std::initializer_list<unsigned> lanes) {
    const Instant began = from.now;
    for (const unsigned index : lanes) from.lane(index).stalled = true;
    const auto has_replacement = [&](unsigned index) { return from.dials(index) > 1; };
    while (std::ranges::none_of(lanes, has_replacement) && from.now - began < kPeerDeadline)
      stream(kStep);
    return from.now - began;
  }
};

TEST_F(Rival, OnAPathWithRoomItComesSoonAndTakesTheLane) {
  set_rates(kFastestLane);
  stream(100ms);
  EXPECT_LT(wait_after_stalling({2}), kAskAgain / 2);
  stream(400ms);
  EXPECT_EQ(counters().lanes_replaced, 1U);
  EXPECT_EQ(lane(2).state, LaneState::up);
}

TEST_F(Rival, BehindQueuesItWaitsUntilTcpHasHadTimeToRetransmit) {
  fill_queues();
  const Duration wait = wait_after_stalling({2});
  EXPECT_GE(wait, 2 * kTcpRecovery);
  EXPECT_LT(wait, kPeerDeadline);
  EXPECT_EQ(counters().hedges, 1U) << "but the work does not wait";
}

TEST_F(Rival, ButNotIfThePeerIsUnheardAndTheDeadlineHangsOnIt) {
  fill_queues();
  links[3].stalled = true;
  EXPECT_LT(wait_after_stalling({0, 1, 2}), kTcpRecovery / 2 + kAskAgain);
  stream(kPeerDeadline);
  EXPECT_FALSE(from.origin.failure());
}

TEST_F(Rival, BehindQueuesItHasTimeForAHandshakeThatIsSlowerThanTheFirstWere) {
  fill_queues();
  links[2].delay = 50ms;
  wait_after_stalling({2});
  stream(2 * kAskAgain);
  EXPECT_EQ(counters().lanes_replaced, 1U);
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

// A busy node's timer and handshakes go ahead of the connections that have work.
class OwnSlowness : public testing::Test, public OriginRig {
 protected:
  OwnSlowness() {
    connect();
    add(1);
    send();
  }
  void run_only_the_timer(Duration time, bool (*has_unread_bytes)(const OriginChannel&)) {
    for (const Instant until = now + time; now < until;) {
      now = origin.deadline();
      origin.handle_timeout(now, {}, has_unread_bytes);
    }
    run();
  }
};

TEST_F(OwnSlowness, AConnectionWhoseProbeWeHaveNotWrittenGetsNoRival) {
  run_only_the_timer(kTcpRecovery, nullptr);
  EXPECT_EQ(dials(0), 1U);
  EXPECT_EQ(ends.size(), 3U);
  run_only_the_timer(kTcpRecovery, nullptr);
  EXPECT_GT(ends.size(), 3U) << "but now it has been written";
}

TEST_F(OwnSlowness, NorDoesOneWhoseAnswerWeHaveNotRead) {
  advance(10ms);
  run_only_the_timer(kPeerDeadline, [](const OriginChannel&) { return true; });
  EXPECT_EQ(dials(0) + dials(1) + dials(2), 3U);
}

TEST(HandshakesAlone, DoNotPutOffTheDeadlineHoweverSlowTheyAre) {
  OriginRig rig;
  rig.connect();
  const Instant began = rig.now;
  rig.add(1);
  rig.send();
  while (!rig.origin.failure() && rig.now - began < 2 * kPeerDeadline) {
    rig.advance(1ms);
    OriginEnd& newest = rig.lane(0);
    if (newest.is_closed() || newest.channel->is_up()) continue;
    if (rig.now - newest.channel->dial.began_at() >= 50ms) rig.tell(newest, forge::welcome());
  }
  EXPECT_EQ(rig.now - began, kPeerDeadline + kLastAnswer);
}

}  // namespace
}  // namespace stile::protocol
