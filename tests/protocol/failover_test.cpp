// Failover on a network that is so full that whole connections stop. The simulator found each case.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr std::uint32_t kLongQuietUs = 1'000'000;

class FullQueues : public testing::Test, public OriginRig {
 protected:
  FullQueues() { connect(); }

  void send_block() {
    put_block(0, 'a');
    origin.flush(Tag{1});
    send();
    advance(settings.probe_after);
  }
  void silence_last_lane() { tell(0, forge::report(3_s, {0, 0, kLongQuietUs})); }

  /// Only handshakes get through on lane 2, and each takes so long.
  void pass_handshakes(Duration handshake) {
    advance(1ms);
    OriginEnd& newest = lane(2);
    if (newest.is_closed() || newest.channel->is_up()) return;
    if (now - newest.channel->dialled_at >= handshake) tell(newest, forge::welcome());
  }
  [[nodiscard]] std::uint64_t replaced() const { return origin.counters().lanes_replaced; }
};

TEST_F(FullQueues, EveryConnectionGetsTimeToRetransmitThoughNoWordOfCongestionComesAnyMore) {
  hedges.note_congestion(now);
  send_block();
  for (const Instant end = now + 2 * kStoppedAfter; now < end;) pass_handshakes(1ms);
  EXPECT_EQ(replaced(), 1U);
}

TEST_F(FullQueues, RivalsThatComeTooEarlyPutOffTheDeadlineOnlyOnce) {
  hedges.note_congestion(now);
  const Instant began = now;
  send_block();
  while (!origin.failure() && now - began < kProgressDeadline) pass_handshakes(1ms);
  EXPECT_LE((now - began) / 1ms, (kPeerDeadline + kStoppedAfter) / 1ms);
}

TEST_F(FullQueues, ARivalHasTimeForAHandshakeThatIsSlowerThanTheFirstWere) {
  send_block();
  silence_last_lane();
  for (const Instant end = now + kStoppedAfter + 2 * kAskAgain; now < end;) {
    hedges.note_congestion(now);
    tell(0, forge::ack(3_s));
    pass_handshakes(100ms);
  }
  EXPECT_EQ(replaced(), 1U);
}

TEST_F(FullQueues, ASilentConnectionIsKeptIfTheCopyOfItsWorkHasStoppedToo) {
  send_block();
  silence_last_lane();
  for (const Instant end = now + kStoppedAfter / 2; now < end;) pass_handshakes(10ms);
  EXPECT_EQ(replaced(), 0U);
}

TEST_F(FullQueues, ButNotIfTheCopyHasArrived) {
  send_block();
  silence_last_lane();
  for (std::uint64_t added = 0; added < 40; ++added) {
    add(2 + added);
    send();
    tell(0, forge::ack(4_s + added));
    pass_handshakes(10ms);
  }
  EXPECT_EQ(replaced(), 1U);
}

TEST_F(FullQueues, ALaneThatStandsByTakesAReissueForWhichTheCarrierHasNoRoom) {
  for (OriginEnd& end : ends) end.channel->route = 1;
  add(1);
  send();
  lane(0).room_bytes = kPieceBytes / 2;
  put_block(0, 'a');
  send();
  advance(kStep);
  hedges.note_congestion(now);
  tell(1, forge::ack(2_s));
  lane(1).take();
  const std::vector<std::uint64_t> lost = lane(2).take().sequences();
  ASSERT_THAT(lost, SizeIs(1));

  challenged = false;
  kill(lane(2));
  EXPECT_EQ(lane(1).take().sequences(), lost);
}

TEST(SlowNetwork, LanesHoldNoMoreThanAReissueCanWaitBehind) {
  constexpr Rate kRate{30'000};
  NetworkRig network;
  network.set_rates(kRate);
  network.stream(4s);
  const std::size_t bytes = network.from.state().unacknowledged_operations * kPieceBytes;
  EXPECT_LT((kRate * 3).time_for(bytes), kStoppedAfter);
}

}  // namespace
}  // namespace stile::protocol
