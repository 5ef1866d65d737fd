// Delay earns no dials and no probes, and hides no lane (journal/one-dial-schedule.md).
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr std::array<Duration, 4> kDelays{20ms, 100ms, 200ms, 400ms};

class BehindAQueue : public OriginRig {
 public:
  explicit BehindAQueue(Duration delay, bool is_fresh = true) : delay_(delay) {
    dials_every_lane = challenged = false;
    for (std::uint8_t lane = 0; lane < 4; ++lane)
      origin.set_queue(LaneId{lane}, {.delay = delay, .is_fresh = is_fresh});
  }

  void shake_hands() {
    OriginEnd& end = ends.front();
    advance(delay_);
    origin.handle_connected(*end.channel, now);
    advance(delay_);
    end.challenged = true;
    run(&end);
    advance(delay_);
    tell(end, forge::welcome());
  }
  void answer(Sequence floor) {
    advance(delay_);
    tell(ends.front(), forge::ack(floor));
  }
  void wait_for_failure() {
    while (!origin.failure()) advance(kStep);
  }

 private:
  const Duration delay_;
};

TEST(OneSchedule, AFirstContactCostsOneDialWhateverTheDelay) {
  for (const Duration delay : kDelays) {
    BehindAQueue rig(delay);
    rig.add(1);
    rig.send();
    rig.shake_hands();
    rig.answer(2_s);
    EXPECT_THAT(rig.succeeded(), ElementsAre(1));
    EXPECT_THAT(rig.ends, SizeIs(1));
  }
}

TEST(OneSchedule, SoDoesAResetWithWorkBehindIt) {
  for (const Duration delay : kDelays) {
    BehindAQueue rig(delay);
    rig.origin.reset({});
    rig.add(1);
    rig.send();
    rig.shake_hands();
    rig.answer(2_s);
    EXPECT_THAT(rig.succeeded(), ElementsAre(1));
    EXPECT_THAT(rig.ends, SizeIs(1));
  }
}

TEST(OneSchedule, BulkGetsItsOtherLanesOnceTheFirstAnswers) {
  for (const Duration delay : kDelays) {
    BehindAQueue rig(delay);
    rig.add(1);
    rig.add(2);
    rig.origin.widen();
    rig.send();
    rig.shake_hands();
    EXPECT_THAT(rig.ends, SizeIs(1));
    rig.answer(2_s);
    rig.advance(2 * kSlowestTick);
    EXPECT_THAT(rig.ends, SizeIs(3));
  }
}

TEST(OneSchedule, ALongerQueueNeverMeansMoreDialsToADarkPeer) {
  std::size_t most = SIZE_MAX;
  for (const Duration delay : {0ms, 20ms, 100ms, 200ms, 400ms, 600ms}) {
    BehindAQueue rig(delay);
    rig.add(1);
    rig.send();
    rig.wait_for_failure();
    EXPECT_LE(rig.ends.size(), std::exchange(most, rig.ends.size())) << delay / 1ms;
  }
  EXPECT_LE(most, 5U);
}

TEST(OneSchedule, EveryLaneIsDialledInTimeToGetThroughTheQueue) {
  for (const Duration delay : kDelays) {
    BehindAQueue rig(delay);
    rig.add(1);
    rig.send();
    rig.advance(kPeerDeadline - 2 * delay);
    for (unsigned lane = 0; lane < 4; ++lane)
      EXPECT_GT(rig.lane(lane).channel->dial.began_at(), rig.now - delay - 2 * kSlowestTick);
  }
}

TEST(OneSchedule, AndAtTheLastMomentIfTheQueueMayHaveGone) {
  BehindAQueue rig(400ms, /*is_fresh=*/false);
  rig.add(1);
  rig.send();
  rig.advance(kPeerDeadline - 1ms);
  for (unsigned lane = 0; lane < 4; ++lane)
    EXPECT_GT(rig.lane(lane).channel->dial.began_at(), rig.now - 10ms);
}

TEST(OneSchedule, NoLaneGoesUntriedHoweverLongTheQueueSeems) {
  for (const Duration delay : {700ms, 1000ms, 2000ms}) {
    BehindAQueue rig(delay);
    rig.add(1);
    rig.send();
    rig.advance(kPeerDeadline - 1ms);
    for (unsigned lane = 0; lane < 4; ++lane) EXPECT_GE(rig.dials(lane), 1U) << delay / 1ms;
  }
}

class OneSlowLane : public testing::TestWithParam<std::uint8_t> {
 protected:
  OneSlowLane() {
    for (BehindAQueue* rig : {&slowed, &control}) {
      rig->add(1);
      rig->send();
      rig->advance(10ms);
    }
    slowed.origin.set_queue(LaneId{GetParam()}, {.delay = 600ms, .is_fresh = true});
  }
  void expect_the_others_to_keep_up(Duration until) {
    for (Duration time{}; time < until; time += 100ms) {
      for (BehindAQueue* rig : {&slowed, &control}) rig->advance(100ms);
      for (unsigned lane = 0; lane < 4; ++lane) {
        if (lane == GetParam()) continue;
        ASSERT_GE(slowed.dials(lane), 1U);
        ASSERT_GE(slowed.dials(lane) + 1, control.dials(lane)) << time / 1ms << " ms";
      }
    }
  }

  BehindAQueue slowed{0ms};
  BehindAQueue control{0ms};
};

TEST_P(OneSlowLane, HoldsNoOtherLanesDialsBack) {
  expect_the_others_to_keep_up(kPeerDeadline - 100ms);
}

TEST_P(OneSlowLane, NorDoesItOnceItsHandshakeIsUnderWay) {
  expect_the_others_to_keep_up(600ms);
  slowed.origin.handle_connected(*slowed.lane(GetParam()).channel, slowed.now);
  expect_the_others_to_keep_up(kPeerDeadline - 700ms);
}

INSTANTIATE_TEST_SUITE_P(OfFour, OneSlowLane, testing::Values(0, 1, 2, 3));

TEST(ALateConnect, ShowsAQueueOnAFabricThatIsUnknownButNotOnItsFallback) {
  const OriginRig rig;
  EXPECT_FALSE(rig.origin.may_only_be_longer(LaneId{0}, 200ms));
  EXPECT_TRUE(rig.origin.may_only_be_longer(LaneId{3}, 200ms));
  EXPECT_FALSE(rig.origin.may_only_be_longer(LaneId{3}, 1ms));
}

TEST(ALateConnect, BesideANearLaneShowsOneOnlyOnThatLane) {
  BehindAQueue rig(1ms);
  rig.add(1);
  rig.send();
  rig.shake_hands();
  const unsigned near = rig.ends.front().lane;
  for (std::uint8_t lane = 0; lane < 4; ++lane)
    EXPECT_EQ(rig.origin.may_only_be_longer(LaneId{lane}, 200ms), lane != near);
}

TEST(AnEndpointThatIsDenied, FailsOnTimeWhateverItsSiblingsHear) {
  BehindAQueue rig(0ms);
  rig.add(1);
  rig.send();
  const Instant began = rig.now;
  for (; rig.now - began < kPeerDeadline + 50ms; rig.advance(10ms)) {
    rig.origin.handle_siblings_proof(rig.now);
    if (rig.now - began == 200ms) rig.origin.set_denied(true);
    if (rig.now - began > 200ms) rig.origin.set_saturation({.answered_at = rig.now});
  }
  EXPECT_TRUE(rig.origin.failure());
}

constexpr QueueGauge::Port kFar{QueueGauge::Machine{1}};
constexpr QueueGauge::Port kNear{QueueGauge::Machine{2}};

class AGaugeThatWasPrompt : public testing::Test {
 protected:
  AGaugeThatWasPrompt() { gauge.observe(kNear, 100us, now - 1s); }
  void reach_late(std::initializer_list<std::uint64_t> machines) {
    for (const std::uint64_t each : machines)
      gauge.observe({QueueGauge::Machine{each}}, 400ms, now);
  }

  const Instant now = Instant{} + 1h;
  QueueGauge gauge;
};

TEST_F(AGaugeThatWasPrompt, DoesNotTakeAFarPeerForAQueueOnTheWayToOthers) {
  reach_late({7, 7, 8, 7, 8});
  EXPECT_EQ(gauge.read(kNear, now).delay, 0ms);
}

TEST_F(AGaugeThatWasPrompt, BelievesSeveralButLeavesOthersTheirLastMoment) {
  reach_late({7, 8, 9});
  EXPECT_EQ(gauge.read(kNear, now).delay, 400ms);
  EXPECT_FALSE(gauge.read(kNear, now).is_fresh);
}

TEST_F(AGaugeThatWasPrompt, ForgetsAWaitThatTheNextRoundTripDoesNotHave) {
  gauge.observe(kFar, 1s, now);
  gauge.observe_at_most(kFar, 200us, now);
  EXPECT_EQ(gauge.read(kFar, now).delay, 0ms);
}

TEST_F(AGaugeThatWasPrompt, KeepsOneLanesQueueToThatLane) {
  const QueueGauge::Port fallback{kNear.machine, 3};
  gauge.observe(fallback, 600ms, now);
  EXPECT_EQ(gauge.read(kNear, now).delay, 0ms);
  gauge.observe(kNear, 100us, now);
  EXPECT_EQ(gauge.read(fallback, now).delay, 600ms);
}

TEST_F(AGaugeThatWasPrompt, ButForgetsAQueueOnAllLanesOnceItHasGoneFromOne) {
  const QueueGauge::Port fallback{kNear.machine, 3};
  gauge.observe(fallback, 600ms, now);
  gauge.observe(kNear, 400ms, now);
  gauge.observe_at_most(kNear, 100us, now);
  EXPECT_FALSE(gauge.is_queued(now));
}

TEST_F(AGaugeThatWasPrompt, DoesNotForgetAQueueForAnAnswerThatNeverMetIt) {
  gauge.observe(kFar, 400ms, now);
  gauge.observe_at_most(kNear, 100us, now);
  EXPECT_EQ(gauge.read(kFar, now).delay, 400ms);
}

// See journal/bugs/far-peer-shortens-near-peers-deadline.md.
TEST_F(AGaugeThatWasPrompt, KnownIssueThreeFarMachinesSlowAFailoverToANearOne) {
  reach_late({7, 8, 9});
  BehindAQueue rig(gauge.read(kNear, now).delay, /*is_fresh=*/false);
  rig.add(1);
  rig.send();
  rig.advance(1s);
  EXPECT_THAT(rig.ends, SizeIs(1));
}

TEST(TheQueueGauge, ShowsLateConnectsUntilOneIsPromptOrTheyAreOld) {
  QueueGauge gauge;
  const Instant now = Instant{} + 1h;
  gauge.observe(kFar, 100us, now);
  gauge.observe(kFar, 300ms, now + 1s);
  EXPECT_EQ(gauge.read(kFar, now + 2s).delay, 300ms);
  EXPECT_TRUE(gauge.read(kFar, now + 2s).is_fresh);
  EXPECT_FALSE(gauge.read(kFar, now + 4s).is_fresh);
  EXPECT_EQ(gauge.read(kFar, now + 10s).delay, 0ms);
  gauge.observe(kFar, 1ms, now + 1001ms);
  EXPECT_EQ(gauge.read(kFar, now + 2s).delay, 0ms);
}

TEST(TheQueueGauge, ShowsNoneOnAPathThatHasAlwaysBeenLong) {
  QueueGauge gauge;
  const Instant now = Instant{} + 1h;
  gauge.observe(kFar, 90ms, now);
  gauge.observe(kFar, 110ms, now + 1s);
  EXPECT_EQ(gauge.read(kFar, now + 1s).delay, 0ms);
}

class ATargetThatLags : public testing::Test, public OriginRig {
 protected:
  void learn_of(Duration lag) {
    connect();
    challenged = false;
    add(1);
    send();
    const wire::Ack ack{
        .floor = 2_s, .rejected = Sequence::none, .spare_threads = TargetLag::encode(4, lag)};
    tell(lane(0), forge::frame(wire::FrameType::ack, bytes_of(ack)));
    for (OriginEnd& end : ends) static_cast<void>(end.take());
  }
  std::size_t probes_within(Duration time) {
    add(2);
    send();
    advance(time);
    std::size_t probes = 0;
    for (unsigned index = 0; index < 3; ++index)
      probes += std::ranges::count(ends.at(index).take().types, wire::FrameType::probe);
    return probes;
  }
};

TEST_F(ATargetThatLags, IsNeitherProbedNorDialledWhileItsAnswerIsNotOverdue) {
  learn_of(500ms);
  EXPECT_EQ(probes_within(900ms), 0U);
  EXPECT_THAT(ends, SizeIs(3));
}

TEST_F(ATargetThatLags, IsAskedOnEveryLaneBeforeItIsFailed) {
  learn_of(10s);
  EXPECT_EQ(probes_within(kPeerDeadline - 1ms), 3U);
  EXPECT_GT(dials(3), 0U);
  advance(1ms);
  EXPECT_TRUE(origin.failure());
}

// See journal/bugs/stale-lag-delays-failover.md.
TEST_F(ATargetThatLags, KnownIssueAFailoverTakesOverASecond) {
  learn_of(400ms);
  probes_within(1s);
  EXPECT_EQ(dials(3), 0U);
}

TEST_F(ATargetThatLags, IsGivenNoMoreTimeForThatToTakeAConnection) {
  learn_of(192ms);
  advance(1ms);
  probes_within(560ms);
  EXPECT_THAT(ends, SizeIs(3));
  advance(240ms);
  EXPECT_THAT(ends, SizeIs(3 + 4));
}

TEST_F(ATargetThatLags, IsGivenNoTimeForThatOnceItHasAnsweredASiblingThatAskedLater) {
  learn_of(400ms);
  const Instant began = now;
  probes_within(300ms);
  origin.handle_siblings_proof(began + 150ms);
  advance(kSlowestTick);
  EXPECT_EQ(dials(3), 0U);
  origin.handle_siblings_proof(began + 250ms);
  advance(kSlowestTick);
  EXPECT_EQ(dials(3), 1U);
}

TEST_F(ATargetThatLags, IsTakenForPromptAgainAfterAPause) {
  learn_of(500ms);
  advance(5s);
  EXPECT_EQ(probes_within(10ms), 3U);
}

}  // namespace
}  // namespace stile::protocol
