// What an endpoint gains by the answers that others of its node have had by TCP, where no datagram
// passes.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;
constexpr Duration kPromised = 2250ms;

/// It has an add for the process kIncarnation, and its dials get nowhere.
class AnEndpointWithSiblings : public testing::Test, public OriginRig {
 protected:
  AnEndpointWithSiblings() {
    sibling.turn_to(watch, 0, {});
    challenged = dials_every_lane = false;
    origin.expect(kIncarnation);
    add(1);
    send();
  }

  void wait_while_others_are_answered(Duration time, Incarnation by = kIncarnation,
                                      unsigned on_lane = 2) {
    for (const Instant until = now + time; now < until && !origin.failure(); advance(1ms))
      sibling.note_proof(LaneId{static_cast<std::uint8_t>(on_lane)}, by, now);
  }
  Duration fails_after() {
    const Instant from = now;
    while (!origin.failure()) advance(kStep);
    return now - from;
  }

  Watch::Member sibling;
  const Instant began = now;
};

TEST_F(AnEndpointWithSiblings, FailsTwoSecondsAfterThePeerLastAnsweredAnybody) {
  wait_while_others_are_answered(5s);
  ASSERT_FALSE(origin.failure());
  const Duration took = fails_after();
  EXPECT_GE(took, kPeerDeadline);
  EXPECT_LE(took, kPromised);
}

TEST_F(AnEndpointWithSiblings, OutlastsItsOwnTwoSecondsAndGetsThroughLater) {
  advance(1500ms);
  wait_while_others_are_answered(5s);
  ASSERT_FALSE(origin.failure());
  OriginEnd& end = ends.back();
  end.challenged = true;
  run(&end);
  tell(end, forge::welcome());
  tell(end, forge::ack(2_s));
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

// See journal/bugs/x19-lagging-endpoint-fails-after-30-s.md.
TEST_F(AnEndpointWithSiblings, KnownIssueIfItAloneNeverGetsThroughItFailsOnlyAfterThirtySeconds) {
  wait_while_others_are_answered(40s);
  EXPECT_GE(now - began, kProgressDeadline);
  EXPECT_LE(now - began, kProgressDeadline + kSlowestTick);
}

TEST_F(AnEndpointWithSiblings, TakesNoOtherProcessForItsOwn) {
  wait_while_others_are_answered(5s, Incarnation{raw(kIncarnation) + 1});
  EXPECT_LE(now - began, kPeerDeadline + kLastAnswer + kSlowestTick);
}

TEST_F(AnEndpointWithSiblings, NorALaneThatItDoesNotHave) {
  wait_while_others_are_answered(5s, kIncarnation, kFallback + 1);
  EXPECT_LE(now - began, kPeerDeadline + kLastAnswer + kSlowestTick);
}

TEST_F(AnEndpointWithSiblings, FailsOnTimeWhateverTheyHearIfItsKeyIsDenied) {
  wait_while_others_are_answered(200ms);
  origin.set_awaited(kIncarnation, Watch::Lanes().set());
  wait_while_others_are_answered(5s);
  EXPECT_LE(now - began, kPeerDeadline + kLastAnswer + kSlowestTick);
}

TEST_F(AnEndpointWithSiblings, DoesNotHoldItsOwnPauseAgainstThePeerAfterSuchAWait) {
  wait_while_others_are_answered(5s);
  now += 3s;
  advance(1500ms);
  EXPECT_FALSE(origin.failure());
}

TEST_F(AnEndpointWithSiblings, FollowsThemToTheFallbackAtOnce) {
  wait_while_others_are_answered(2 * kSlowestTick, kIncarnation, kFallback);
  EXPECT_GE(dials(kFallback), 1U);
}

TEST_F(AnEndpointWithSiblings, FollowsThemToALaneThatPassesNoDatagramsThoughOthersOnceDid) {
  answer_datagrams(1U << kFallback);
  advance(5ms);
  answer_datagrams({});
  wait_while_others_are_answered(1s, kIncarnation, 2);
  EXPECT_GE(dials(2), 1U);
}

TEST_F(AnEndpointWithSiblings, DialsAtOnceWhenALaneHasComeBackForThem) {
  advance(1100ms);
  const std::size_t before = dials(1);
  wait_while_others_are_answered(kSlowestTick, kIncarnation, 1);
  EXPECT_GT(dials(1), before);
}

TEST(AnEndpointThatLeavesTheLastCallToASibling, WaitsForItsHandshake) {
  constexpr Duration kRoundTrip = 60ms;
  OriginRig caller;
  OriginRig other(small_pieces(), &caller.watch);
  const auto advance = [&](Duration time) {
    for (Duration passed{}; passed < time; passed += kStep) {
      caller.advance(kStep);
      other.advance(kStep);
    }
  };
  for (OriginRig* rig : {&caller, &other}) {
    rig->challenged = rig->dials_every_lane = false;
    rig->add(1);
    rig->send();
  }
  advance(kPeerDeadline - kLapse + kStep);
  OriginEnd& call = caller.ends.back();
  advance(kRoundTrip);
  caller.origin.handle_connected(*call.channel, caller.now);
  advance(kRoundTrip);
  call.challenged = true;
  caller.run(&call);
  advance(kRoundTrip);
  caller.tell(call, forge::welcome());
  advance(kRoundTrip);
  caller.tell(call, forge::ack(2_s));
  advance(kLapse);
  EXPECT_THAT(caller.succeeded(), ElementsAre(1));
  EXPECT_FALSE(other.origin.failure());
}

TEST(AnEndpointThatIsAnsweredLate, TellsOthersWhenItAskedAndNotWhenTheAnswerCame) {
  OriginRig asker;
  asker.connect();
  OriginRig waiter(small_pieces(), &asker.watch);
  waiter.challenged = false;
  const Instant began = asker.now;
  for (OriginRig* rig : {&asker, &waiter}) {
    rig->add(1);
    rig->send();
  }
  waiter.advance(1500ms);
  asker.now = waiter.now;
  asker.tell(0, forge::ack(2_s));
  ASSERT_THAT(asker.succeeded(), ElementsAre(1));
  while (!waiter.origin.failure()) waiter.advance(kStep);
  EXPECT_LE(waiter.now - began, kPromised);
}

}  // namespace
}  // namespace stile::protocol
