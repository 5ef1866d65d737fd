// How the origin shares work among its lanes, and what it does when they fail.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::FrameType;

constexpr unsigned kFallback = 3;
constexpr std::uint32_t kLongQuietUs = 1'000'000;

class Lanes : public testing::Test, public OriginRig {
 protected:
  Lanes() { connect(); }

  [[nodiscard]] LaneState state_of(unsigned index) const { return state().lanes.at(index).state; }
};

using Shares = Lanes;

TEST_F(Shares, EachLaneGetsAnEqualShareOfEachBlockInOneBundle) {
  for (const char fill : {'a', 'b'}) {
    put(0, fill, 9 * kPieceBytes);
    origin.fence();
  }
  send();
  for (const unsigned index : {0, 1, 2}) {
    const Transcript sent = lane(index).take();
    ASSERT_THAT(sent.bundles, SizeIs(2));
    EXPECT_EQ(sent.bundles[0].payload, filled(3 * kPieceBytes, 'a'));
    EXPECT_EQ(sent.bundles[1].payload, filled(3 * kPieceBytes, 'b'));
  }
}

TEST_F(Shares, TheAddBehindABlockRidesWithItsLastShare) {
  put_block(0, 'a');
  origin.fence();
  add(1);
  send();
  EXPECT_EQ(lane(2).take().bundles.at(0).range, (Range{3_s, 5_s}));
}

TEST_F(Shares, SmallOperationsStayTogetherOnOneLane) {
  for (std::uint64_t tag = 0; tag < 100; ++tag) {
    put(0, 'a', 8);
    origin.fence();
    add(tag);
  }
  send();
  EXPECT_EQ(lane(0).take().bundles.at(0).range.size(), 200U);
}

TEST_F(Shares, ALaneWhoseSocketIsFullLeavesTheRestToItsSiblings) {
  lane(0).room_bytes = 0;
  for (const char fill : {'a', 'b', 'c'}) {
    put_block(0, fill);
    origin.fence();
  }
  send();
  EXPECT_THAT(take_sent(), ElementsAre(2, 3, 4, 5, 6, 7, 8, 9));
}

TEST_F(Lanes, AnIdleEndpointHasNoTimerAndLeavesItsFallbackAndItsLostLanesUndialled) {
  add(1);
  send();
  tell(0, forge::ack(2_s));
  take_sent();
  kill(lane(0));
  EXPECT_EQ(origin.deadline(), kNever);
  advance(1s);
  EXPECT_THAT(ends, SizeIs(3));
  for (OriginEnd& end : ends) EXPECT_THAT(end.take().types, IsEmpty());
}

TEST_F(Lanes, AnyConnectionThatHasSaidHelloMayTakeAnAcknowledgementDownWithIt) {
  kill(lane(2));
  add(1);
  send();
  ASSERT_THAT(lane(2).take().hellos, SizeIs(1));
  ASSERT_THAT(lane(1).take().types, IsEmpty());
  kill(lane(2));
  EXPECT_THAT(lane(1).take().types, ElementsAre(FrameType::probe));
}

TEST_F(Lanes, OrphansLeaveBeforeNewWork) {
  kill(lane(2));
  add(1);
  send();
  add(2);
  kill(lane(0));
  EXPECT_THAT(lane(1).take().sequences(), ElementsAre(1, 2));
}

TEST_F(Lanes, ALostLaneIsRedialledAtOnceWithItsNextGenerationAndThenAfterABackOff) {
  add(1);
  send();
  advance(Tuning{}.probe_after);
  tell(0, forge::report(1_s, {0, 0, 0}));
  kill(lane(2));
  EXPECT_EQ(lane(2).take().hellos.at(0).generation, Generation{2});
  kill(lane(2));
  EXPECT_EQ(dials(2), 2U);
  advance(2 * kShortestBackoff);
  EXPECT_EQ(lane(2).take().hellos.at(0).generation, Generation{3});
}

TEST_F(Lanes, TheFallbackCarriesWorkOnlyWhileNoFabricLaneDoes) {
  add(1);
  send();
  for (const unsigned index : {0, 1, 2}) kill(lane(index));
  answer_datagrams(1U << kFallback);
  advance(5ms);
  tell(kFallback, forge::welcome());
  EXPECT_THAT(lane(kFallback).take().sequences(), ElementsAre(1));
  tell(1, forge::welcome());
  put_block(0, 'a');
  send();
  EXPECT_THAT(lane(1).take().sequences(), ElementsAre(2, 3, 4));
}

TEST_F(Lanes, AFrameWhoseOperationHasSettledIsFinishedWithZeros) {
  lane(0).room_bytes = kPieceBytes / 2;
  put(0, 'a');
  send();
  tell(1, forge::ack(2_s));
  EXPECT_TRUE(origin.idle());
  lane(0).room_bytes = SIZE_MAX;
  run(&lane(0));
  Buffer payload = lane(0).take().bundles.at(0).payload;
  EXPECT_EQ(cut_off(payload, kPieceBytes / 2), filled(kPieceBytes / 2, 0));
}

TEST_F(Lanes, ACompletionWaitsForAWriteThatIsReadingItsBuffer) {
  put(0, 'a');
  origin.flush(Tag{1});
  origin.handle_issued(now);
  OriginChannel& writer = *origin.poll_wakeup();
  ASSERT_THAT(origin.begin_write(writer, now), SizeIs(2));
  tell(1, forge::ack(2_s));
  EXPECT_THAT(outcomes(), IsEmpty());
  origin.end_write(writer, 0, now);
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

/// A piece on each lane, of which the last has yet to be applied, and probes on all.
class Stuck : public Lanes {
 protected:
  Stuck() {
    put_block(0, 'a');
    origin.flush(Tag{1});
    send();
    take_sent();
    advance(Tuning{}.probe_after);
  }

  bool report_last_lane_until(std::uint32_t quiet_us, const std::function<bool()>& done) {
    return answer_probes(witness, forge::report(3_s, {0, 0, quiet_us}), done);
  }
  bool silence_last_lane(std::uint32_t quiet_us = kLongQuietUs) {
    return report_last_lane_until(quiet_us, [&] { return state_of(2) == LaneState::silent; });
  }
  OriginEnd& await_replacement(unsigned index = 2, Duration within = 200ms) {
    answer_datagrams(1U << index);
    for (int step = 0; step < within / 1ms && dials(index) == 1; ++step) advance(1ms);
    answer_datagrams({});
    return lane(index);
  }

  OriginEnd& witness = lane(0);
  OriginEnd& suspect = lane(2);
};

TEST_F(Stuck, EveryLaneIsProbedOnceUntilItAnswers) {
  advance(10ms);
  for (const unsigned index : {0, 1, 2}) {
    EXPECT_THAT(lane(index).take().types, ElementsAre(FrameType::probe));
  }
}

TEST_F(Stuck, ALaneThatTheTargetCallsQuietLosesItsWorkUntilItAnswersAProbe) {
  ASSERT_TRUE(silence_last_lane());
  put_block(0, 'b');
  send();
  EXPECT_THAT(suspect.take().sequences(), IsEmpty());
  EXPECT_THAT(take_sent(), ElementsAre(3, 4, 5, 6));

  tell(suspect, forge::report(7_s, {0, 0, 0}));
  EXPECT_EQ(state_of(2), LaneState::up);
}

TEST_F(Stuck, HavingAnsweredItGetsThatWorkBackLast) {
  ASSERT_TRUE(silence_last_lane());
  tell(suspect, forge::report(3_s, {0, 0, 0}));
  ASSERT_EQ(state_of(2), LaneState::up);
  ASSERT_THAT(lane(0).take().sequences(), ElementsAre(3));
  kill(lane(0));
  tell(0, forge::welcome());
  ASSERT_THAT(lane(1).take().sequences(), ElementsAre(3));
  kill(lane(1));
  EXPECT_THAT(lane(0).take().sequences(), ElementsAre(3));
  EXPECT_THAT(suspect.take().sequences(), IsEmpty());
}

TEST_F(Stuck, HavingAnsweredItHasItsWholeShareAgainAfterARest) {
  ASSERT_TRUE(silence_last_lane());
  tell(suspect, forge::report(4_s, {0, 0, 0}));
  advance(kLongestRest);
  Sequence floor = 4_s;
  for (int block = 0; block < 8; ++block) {
    take_sent();
    put_block(0, 'b');
    send();
    floor = floor + 3;
    tell(0, forge::ack(floor));
    // Its first answer was late, so it is asked whether its path has become longer.
    if (suspect.channel->probe.composed_at() != kNever)
      tell(suspect, forge::report(floor, {0, 0, 0}));
    advance(kQueueTime);
  }
  EXPECT_THAT(suspect.take().sequences(), SizeIs(1));
}

TEST_F(Stuck, ALaneThatTheTargetHasHeardFromKeepsIt) {
  EXPECT_FALSE(silence_last_lane(0));
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(Stuck, SoDoesOneWhoseAnswerIsWaitingInOurOwnSocket) {
  suspect.unread = forge::ack(3_s);
  ASSERT_TRUE(report_last_lane_until(kLongQuietUs, [&] { return suspect.unread.empty(); }));
  EXPECT_EQ(state_of(2), LaneState::up);
}

TEST_F(Stuck, AndOneThatBringsPartOfAChunk) {
  suspect.trickled = true;
  ASSERT_TRUE(report_last_lane_until(kLongQuietUs, [&] { return !suspect.trickled; }));
  EXPECT_EQ(state_of(2), LaneState::up);
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(Stuck, AMuteConnectionGetsARivalWhichReplacesItByAnsweringFirst) {
  OriginEnd& rival = await_replacement();
  EXPECT_EQ(rival.take().hellos.at(0).keep, Generation{1});
  EXPECT_FALSE(suspect.is_closed());
  tell(rival, forge::welcome());
  EXPECT_TRUE(suspect.is_closed());
  EXPECT_EQ(origin.counters().lanes_replaced, 1U);
}

TEST_F(Stuck, TheRivalGoesIfTheOldConnectionAnswersFirst) {
  const OriginEnd& rival = await_replacement();
  tell(suspect, forge::report(1_s, {0, 0, 0}));
  EXPECT_TRUE(rival.is_closed());
  EXPECT_FALSE(suspect.is_closed());
}

TEST_F(Stuck, TheRivalGoesIfTheOldConnectionIsMerelyBusy) {
  OriginEnd& rival = await_replacement();
  tell(rival, forge::welcome(wire::Verdict::welcome_but_busy));
  EXPECT_TRUE(rival.is_closed());
  EXPECT_FALSE(suspect.is_closed());
}

TEST_F(Stuck, ARivalThatHasMetAQueueIsTooEarly) {
  ASSERT_TRUE(silence_last_lane());
  OriginEnd& rival = await_replacement();
  advance(10ms);
  tell(rival, forge::welcome());
  EXPECT_TRUE(rival.is_closed());
  EXPECT_FALSE(suspect.is_closed());
}

TEST_F(Stuck, UnlessTheOldConnectionHasEndedAtTheTarget) {
  ASSERT_TRUE(silence_last_lane());
  OriginEnd& rival = await_replacement();
  advance(10ms);
  tell(rival, forge::welcome(wire::Verdict::welcome_alone));
  EXPECT_FALSE(rival.is_closed());
  EXPECT_TRUE(suspect.is_closed());
}

TEST_F(Stuck, TheEndpointFailsWhenNothingHasAnsweredForTwoSeconds) {
  advance(1s);
  tell(witness, forge::report(3_s, {0, 0, 0}));
  advance(2s + kLastAnswer - 100us);
  EXPECT_THAT(outcomes(), IsEmpty());
  advance(100us);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(Stuck, AnAnswerThatWaitsInOurOwnSocketIsAnAnswer) {
  challenged = false;
  advance(2s - 2ms);
  now = origin.deadline() + 2ms;
  origin.handle_timeout(now, {},
                        [](const OriginChannel& channel) { return raw(channel.lane) == 2; });
  tell(suspect, forge::report(3_s, {0, 0, 0}));
  advance(1s);
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(Stuck, TheBytesOfAHandshakeAreNot) {
  advance(2s + kLastAnswer - 2ms);
  now += 2ms;
  std::ignore = watch.poll(now);
  origin.heed_watch(now, [](const OriginChannel& channel) { return !channel.is_up(); });
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(Stuck, PartsOfAChunkThatKeepComingAreAnAnswer) {
  advance(1s - 2 * kLapse);
  for (int part = 0; part < 2; ++part) {
    advance(kLapse);
    suspect.trickled = true;
    run(&suspect);
  }
  advance(2s + kLastAnswer - 100us);
  EXPECT_THAT(outcomes(), IsEmpty());
  advance(100us);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(Stuck, PartOfAChunkAheadOfTheWelcomeIsNot) {
  advance(1s);
  OriginEnd& rival = ends.back();
  ASSERT_EQ(rival.channel->state, OriginChannel::State::greeting);
  rival.trickled = true;
  run(&rival);
  advance(1s + kLastAnswer);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(Stuck, ARivalThatWinsLateSendsAProbeAheadOfItsWork) {
  advance(1s);
  OriginEnd& rival = await_replacement(0, 750ms);  // The lanes are asked in turn by then.
  rival.take();
  tell(rival, forge::welcome());
  EXPECT_THAT(rival.take().types, ElementsAre(wire::FrameType::probe));
  tell(rival, forge::report(1_s, {0, 0, 0}));
  EXPECT_THAT(rival.take().types, ElementsAre(wire::FrameType::bundle));
}

TEST(LongPath, ARivalIsGivenTheRoundTripsThatAHandshakeTakes) {
  constexpr Duration kRoundTrip = 90ms;
  OriginRig rig;
  rig.put(0, 'a');
  rig.send();
  rig.advance(kRoundTrip);
  rig.tell(0, forge::welcome());

  rig.challenged = false;
  while (rig.dials(0) == 1) rig.advance(kStep);
  const OriginEnd& rival = rig.lane(0);
  rig.advance(3 * kRoundTrip);
  EXPECT_FALSE(rival.is_closed());
  rig.advance(2 * kRoundTrip);
  EXPECT_TRUE(rival.is_closed()) << "its first packet may have been lost";
}

TEST_F(Stuck, TimeForWhichOurOwnProcessWasStoppedDoesNotCount) {
  now += 10s;
  advance(1s);
  EXPECT_THAT(outcomes(), IsEmpty());
}

/// Its first dials have had no answer, and its timers run late.
class Overloaded : public testing::Test, public OriginRig {
 protected:
  Overloaded() {
    add(1);
    send();
  }

  void run_late_for(Duration time, Duration late) {
    for (const Instant until = now + time; now < until && origin.deadline() != kNever;) {
      now = origin.deadline() + late;
      keep_watch();
      origin.handle_timeout(now);
      run();
    }
  }
};

TEST_F(Overloaded, ANodeThatIsBehindDialsNoRivalsAndTheFallbackOnlyAfterTheLongestDoubt) {
  const Instant began = now;
  run_late_for(kLapse / 2, 15ms);
  EXPECT_FALSE(origin.is_overdue(now));
  EXPECT_EQ(dials(kFallback), 0U);
  run_late_for(kLapse, 15ms);
  EXPECT_TRUE(origin.is_overdue(now));
  ASSERT_LT(now - began, kLongestDoubt);
  EXPECT_EQ(dials(kFallback), 0U);
  run_late_for(began + 400ms - now, 15ms);
  EXPECT_EQ(dials(0), 1U);
  EXPECT_EQ(dials(kFallback), 1U);
}

TEST_F(Overloaded, AnEndpointThatIsStillDiallingIsInDoubtFromTheStart) {
  EXPECT_TRUE(origin.is_in_doubt(now));
}

TEST_F(Overloaded, ALongStopIsExcused) {
  run_late_for(1500ms, 15ms);
  run_late_for(1ms, 10s);
  run_late_for(300ms, 0ms);
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(Overloaded, TimeThatWentOnItsOwnWorkDoesCount) {
  const Instant began = now;
  challenged = false;
  for (; origin.deadline() != kNever; run()) {
    now += 1ms;
    keep_watch();
    if (now - 150ms >= origin.deadline()) origin.handle_timeout(now, 145ms);
  }
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
  EXPECT_LE(now - began, kPeerDeadline + kLastAnswer + 150ms);
}

class EarlyReissue : public testing::Test, public PairRig {
 protected:
  void hand_off() {
    from.put_block(0, 'a');
    from.origin.fence();
    from.add(1);
    from.send();
  }
};

TEST_F(EarlyReissue, AStalledLaneCostsAHandoffAboutAMillisecondAndOnlyItsOwnShare) {
  stall(1);
  hand_off();
  carry();
  advance(900us);
  EXPECT_EQ(to.counter(), 0U);
  advance(300us);
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_EQ(from.origin.counters().reissued_bytes, kPieceBytes);
  EXPECT_EQ(from.dials(1), 1U);
}

TEST_F(EarlyReissue, ATargetThatGetsNoTimeAtAllCausesNone) {
  to.asleep = true;
  hand_off();
  advance(100ms);
  to.asleep = false;
  for (TargetEnd& end : to.ends) {
    to.run(&end);
    carry();
  }
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_EQ(from.origin.counters().reissued_operations, 0U);
}

TEST_F(EarlyReissue, NorDoesOneThatAnswersOnTwoLanesAndHasYetToReadTheThird) {
  stall(1);
  hand_off();
  TargetEnd& neglected = to.ends.at(1);
  neglected.unread = std::exchange(from.lane(1).written, {});
  advance(100ms);
  EXPECT_EQ(to.counter(), 0U);
  to.run(&neglected);
  carry();
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_EQ(from.origin.counters().reissued_operations, 0U);
}

TEST_F(EarlyReissue, AFetchWhoseAnswerIsLostIsAnsweredOnAnotherLaneAndAppliedOnce) {
  from.fetch_add(1);
  from.send();
  to.tell(to.ends.at(0), std::exchange(from.lane(0).written, {}));
  to.ends.at(0).written.clear();
  kill(0);
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_EQ(from.origin.completions().at(0).value, 0U);
  EXPECT_EQ(to.counter(), 1U);
}

}  // namespace
}  // namespace stile::protocol
