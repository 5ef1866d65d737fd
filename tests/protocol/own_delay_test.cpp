// A node that is behind does not blame its peer for that, whether or not datagrams pass.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;
constexpr Duration kVerdict = kPeerDeadline + kLastAnswer;

/// Its timer and its watch run on time, but its connections wait for their thread. The peer
/// answers no datagram.
class OwnDelay : public testing::Test, public OriginRig {
 protected:
  OwnDelay() {
    connect();
    challenged = false;
    now += 1ms;
  }
  /// Returns how long after the first write the endpoint fails.
  Duration fails_after_waiting_to_write(Duration wait) {
    origin.handle_issued(now);
    for (const Instant until = now + wait; now < until && !origin.failure();) {
      now += kStep;
      keep_watch();
      origin.handle_timeout(now);
    }
    const Instant asked = now;
    run();
    while (!origin.failure()) advance(kStep);
    return now - asked;
  }
};

TEST_F(OwnDelay, InAskingIsNotHeldAgainstThePeer) {
  add(1);
  EXPECT_GE(fails_after_waiting_to_write(2500ms), 2s - kLapse);
}

TEST_F(OwnDelay, NorIsItAfterProgress) {
  add(1);
  send();
  add(2);
  origin.handle_issued(now);
  const Buffer ack = forge::ack(2_s);
  std::ranges::copy(ack, origin.begin_read(*lane(0).channel).begin());
  origin.end_read(*lane(0).channel, ack.size(), now);
  EXPECT_GE(fails_after_waiting_to_write(700ms), 2s - kLapse);
}

TEST_F(OwnDelay, IsNoExcuseWhileAnEarlierQuestionIsUnanswered) {
  add(1);
  send();
  add(2);
  EXPECT_EQ(fails_after_waiting_to_write(700ms), kVerdict - 700ms);
}

TEST(OwnDelayInDialling, IsNotHeldAgainstThePeerEither) {
  OriginRig rig;
  rig.challenged = rig.dials_every_lane = false;
  rig.add(1);
  rig.send();
  OriginChannel& first = *rig.ends.front().channel;
  first.dial.await_thread();
  rig.advance(700ms);
  EXPECT_THAT(rig.ends, SizeIs(1)) << "no dial is added to one that has yet to leave";
  rig.origin.handle_claim(first, /*granted=*/true, rig.now);
  const Instant dialled = rig.now;
  while (!rig.origin.failure()) rig.advance(kStep);
  EXPECT_GE(rig.now - dialled, 2s - kLapse);
  EXPECT_LE(rig.now - dialled, kVerdict);
}

TEST(AStopOfOurOwnProcess, IsExcusedForHeldWorkThoughTheWatchHadYetToRun) {
  OriginRig rig;
  rig.challenged = false;
  rig.add(1);
  rig.origin.hold();
  rig.send();
  rig.now += 3s;
  rig.answer_datagrams({});
  for (const Instant until = rig.now + kPeerDeadline - kLapse; rig.now < until;
       rig.advance(kStep)) {
    if (rig.origin.must_dial() && rig.origin.release()) rig.send();
  }
  EXPECT_FALSE(rig.origin.failure());
}

TEST(AStopOfOurOwnProcess, IsCountedFromASignThatCameJustBeforeIt) {
  OriginRig rig;
  rig.challenged = rig.dials_every_lane = false;
  rig.add(1);
  rig.send();
  rig.advance(1s);
  rig.answer_datagrams(Watch::Lanes().set());
  for (const std::size_t before = rig.questions; rig.questions == before;) rig.advance(kStep);
  rig.answer_datagrams({});
  rig.advance(kStep);
  rig.now += 3s;
  rig.advance(kPeerDeadline - kLapse);
  EXPECT_FALSE(rig.origin.failure());
}

/// A first contact on a node whose threads all run late.
class AStarvedNode : public testing::Test, public OriginRig {
 protected:
  AStarvedNode() { challenged = dials_every_lane = false; }

  void issue() {
    add(1);
    send();
  }
  void run_late_for(Duration time, Duration late) {
    for (const Instant until = now + time; now < until && !origin.failure(); run()) {
      now = std::max(now, std::min(origin.deadline(), watch.deadline())) + late;
      keep_watch();
      origin.handle_timeout(now);
    }
  }

  const Instant began = now;
};

TEST_F(AStarvedNode, HasMoreTimeToAskAndStillReportsADeadPeer) {
  issue();
  run_late_for(kPeerDeadline + 500ms, 50ms);
  EXPECT_THAT(outcomes(), IsEmpty());
  run_late_for(1200ms, 50ms);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AStarvedNode, IsStillExcusedALongStopAfterThat) {
  issue();
  run_late_for(kPeerDeadline + kLapse, 50ms);
  run_late_for(1ms, 10s);
  run_late_for(300ms, 0ms);
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(AStarvedNode, KeepsItsDialsPlaceInThePeersBacklog) {
  issue();
  const OriginEnd& first = ends.front();
  origin.handle_connected(*first.channel, now);
  run_late_for(kPeerDeadline, 50ms);
  EXPECT_FALSE(first.is_closed());
}

TEST_F(AStarvedNode, LeavesADarkFabricAsSoonAsDatagramsShowIt) {
  answer_datagrams(1U << kFallback);
  issue();
  while (dials(kFallback) == 0 && now - began < kPeerDeadline) run_late_for(1ms, 15ms);
  EXPECT_LE(now - began, kLongestDoubt + kSlowestTick);
}

}  // namespace
}  // namespace stile::protocol
