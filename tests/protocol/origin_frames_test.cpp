// Each frame that an origin can be sent: old, current, duplicate, future and malformed.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::FrameType;
using wire::Verdict;

class OriginWelcome : public testing::Test, public OriginRig {
 protected:
  OriginWelcome() {
    add(1);
    send();
  }
};

TEST_F(OriginWelcome, NoOperationIsSentBeforeIt) {
  EXPECT_THAT(lane(0).take().types, ElementsAre(FrameType::hello));
  tell(0, forge::welcome());
  EXPECT_THAT(lane(0).take().sequences(), ElementsAre(1));
}

TEST_F(OriginWelcome, NothingElseMayComeFirst) {
  OriginEnd& end = lane(0);
  tell(end, forge::ack(1_s));
  EXPECT_TRUE(end.is_closed());
}

TEST_F(OriginWelcome, ASecondOneClosesThatConnectionAndFailsNothing) {
  OriginEnd& end = lane(0);
  tell(end, forge::welcome() + forge::welcome());
  EXPECT_TRUE(end.is_closed());
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(OriginWelcome, LaterHellosNameTheIncarnationAndSessionThatItGave) {
  EXPECT_EQ(lane(1).take().hellos.at(0).incarnation, Incarnation::unknown);
  tell(0, forge::welcome());
  kill(lane(1));
  const wire::Hello hello = lane(1).take().hellos.at(0);
  EXPECT_EQ(hello.incarnation, kIncarnation);
  EXPECT_EQ(hello.session, kSession);
}

TEST_F(OriginWelcome, AStrangerFailsWithPeerRestarted) {
  tell(0, forge::welcome(Verdict::stranger));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted));
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(OriginWelcome, SoDoLanesThatAreWelcomedByDifferentProcesses) {
  tell(0, forge::welcome());
  tell(1, forge::frame(FrameType::welcome, bytes_of(wire::Welcome{Incarnation{99}, kSession})));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted));
}

TEST_F(OriginWelcome, ItAcknowledgesAResetWhoseHelloBeginsANewEra) {
  const Era before = lane(0).take().hellos.at(0).era;
  origin.reset(Tag{2});
  send();
  const wire::Hello hello = lane(0).take().hellos.at(0);
  EXPECT_GT(hello.era, before);
  EXPECT_EQ(hello.start, 2_s);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::cancelled));
  tell(0, forge::welcome());
  EXPECT_THAT(succeeded(), ElementsAre(2));
}

TEST_F(OriginWelcome, AResetThatGetsNoneDoesNotReportAnEarlierRestartAgain) {
  origin.set_successor_answered(true);
  advance(2s + kLastAnswer);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted));
  origin.reset(Tag{2});
  send();
  advance(2s + kLastAnswer);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted, Errc::peer_failed));
}

TEST_F(OriginWelcome, ItIsNotAnAnswerThatPutsOffTheDeadline) {
  advance(1s);
  tell(0, forge::welcome());
  advance(1s + kLastAnswer);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(OriginWelcome, ButTheOneThatCompletesAResetIsProgress) {
  origin.reset(Tag{2});
  add(3);
  send();
  advance(1500ms);
  tell(0, forge::welcome());
  advance(1s);
  tell(1, forge::welcome());
  advance(990ms);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::cancelled, Errc::ok));
  advance(260ms);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::cancelled, Errc::ok, Errc::peer_failed));
}

TEST_F(OriginWelcome, AnEndpointThatLostItsLanesWhileIdleBeginsANewEraAndNamesNoSession) {
  tell(0, forge::welcome());
  tell(0, forge::ack(2_s));
  for (const unsigned index : {0, 1, 2}) kill(lane(index));
  add(2);
  send();
  const wire::Hello hello = lane(0).take().hellos.at(0);
  EXPECT_EQ(hello.start, 2_s);
  EXPECT_EQ(hello.session, SessionId::unknown);
  EXPECT_EQ(hello.incarnation, kIncarnation);
}

// The target may have hung up on every lane, unheard, and forgotten the session since.
class LongIdle : public testing::Test, public OriginRig {
 protected:
  LongIdle() {
    connect();
    add(1);
    send();
    take_sent();
  }
  void issue_more() {
    add(2);
    send();
  }
};

TEST_F(LongIdle, WorkWaitsForAProbeAndThenTakesTheOldConnections) {
  tell(0, forge::ack(2_s));
  now += 35s;
  issue_more();
  EXPECT_THAT(take_sent(), IsEmpty());
  tell(1, forge::report(2_s, {0, 0, 0}));
  EXPECT_THAT(take_sent(), ElementsAre(2));
  EXPECT_THAT(ends, SizeIs(3));
}

TEST_F(LongIdle, AnOriginThatHasBeenForgottenBeginsANewEraAndFailsNothing) {
  tell(0, forge::ack(2_s));
  now += 1min;
  issue_more();
  kill(lane(0));
  tell(0, forge::welcome(Verdict::stranger));
  const wire::Hello hello = lane(0).take().hellos.at(0);
  EXPECT_EQ(hello.start, 2_s);
  EXPECT_EQ(hello.session, SessionId::unknown);
  EXPECT_EQ(hello.incarnation, kIncarnation);
  tell(0, forge::welcome());
  tell(0, forge::ack(3_s));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::ok));
}

TEST_F(LongIdle, AnotherProcessIsStillARestart) {
  tell(0, forge::ack(2_s));
  now += 1min;
  issue_more();
  kill(lane(0));
  const wire::Welcome other{.incarnation = Incarnation{99}, .verdict = Verdict::stranger};
  tell(0, forge::frame(wire::FrameType::welcome, bytes_of(other)));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::peer_restarted));
}

TEST_F(LongIdle, AnAcknowledgementThatWaitedOutOurPauseDoesNotShowThatWeAreStillKnown) {
  now += 1min;
  tell(0, forge::ack(2_s));
  issue_more();
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(OriginWelcome, AnEndpointThatIsUsedNowAndThenKeepsItsEra) {
  const Era era = lane(0).take().hellos.at(0).era;
  tell(0, forge::welcome());
  for (std::uint64_t next = 2; next < 10; ++next) {
    tell(ends.front(), forge::ack(Sequence{next}));
    now += 20s;
    add(next);
    send();
  }
  for (OriginEnd& end : ends) {
    for (const wire::Hello& hello : end.take().hellos) EXPECT_EQ(hello.era, era);
  }
}

class Connected : public testing::Test, public OriginRig {
 protected:
  Connected() { connect(); }

  /// Whether these bytes make the origin hang up on a lane that carries nothing.
  bool refuses(const Buffer& bytes, unsigned on_lane = 2) {
    OriginEnd& end = lane(on_lane);
    tell(end, bytes);
    return end.is_closed();
  }
};

class OriginAck : public Connected {
 protected:
  OriginAck() {
    for (const std::uint64_t tag : {1, 2, 3}) add(tag);
    send();
  }
};

TEST_F(OriginAck, ACurrentOneCompletesWhatIsBelowItsFloorWhicheverLaneBringsIt) {
  EXPECT_FALSE(refuses(forge::ack(3_s)));
  EXPECT_THAT(succeeded(), ElementsAre(1, 2));
}

TEST_F(OriginAck, AFloodThatNothingAskedForEndsItsConnectionWhateverItsFrames) {
  unsigned on_lane = 0;
  for (const Buffer& frame :
       {forge::ack(1_s), forge::frame(FrameType::results, {}), forge::reply(1_s, {})}) {
    const OriginEnd& end = lane(on_lane);
    for (int count = 0; count < 1000 && !end.is_closed(); ++count) tell(lane(on_lane), frame);
    EXPECT_TRUE(end.is_closed()) << on_lane;
    ++on_lane;
  }
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(OriginAck, OneForEveryOperationMayComeAtOnceByALaneThatCarriedNone) {
  Buffer acks;
  for (std::uint64_t tag = 4; tag < 5000; ++tag) {
    add(tag);
    send();
    acks = std::move(acks) + forge::ack(Sequence{tag});
  }
  tell(0, forge::ack(5000_s));
  EXPECT_FALSE(refuses(acks));
}

TEST_F(OriginAck, ADuplicateOrAnOldOneChangesNothing) {
  EXPECT_FALSE(refuses(forge::ack(3_s) + forge::ack(3_s) + forge::ack(2_s)));
  EXPECT_THAT(succeeded(), ElementsAre(1, 2));
  EXPECT_EQ(state().unacknowledged_operations, 1U);
}

TEST_F(OriginAck, OneForWhatWasNeverSentClosesItsConnectionAndCompletesNothing) {
  EXPECT_TRUE(refuses(forge::ack(5_s), 1));
  EXPECT_TRUE(refuses(forge::ack(1_s, {{1_s, 5_s}}), 2));
  EXPECT_THAT(outcomes(), IsEmpty());
  EXPECT_FALSE(lane(0).is_closed());
}

TEST_F(OriginAck, ItsRangesCompleteNothingButAreNotReissued) {
  tell(0, forge::ack(1_s, {{2_s, 3_s}}));
  EXPECT_THAT(outcomes(), IsEmpty());
  take_sent();
  kill(lane(0));
  EXPECT_THAT(take_sent(), ElementsAre(1, 3));
}

TEST_F(OriginAck, ItMayArriveAByteAtATime) {
  for (const std::byte byte : forge::ack(4_s)) {
    EXPECT_THAT(outcomes(), IsEmpty());
    tell(0, {byte});
  }
  EXPECT_THAT(succeeded(), ElementsAre(1, 2, 3));
}

TEST_F(OriginAck, AReportThatNobodyAskedForIsMalformed) {
  EXPECT_TRUE(refuses(forge::report(1_s, {0, 0, 0})));
}

TEST_F(OriginAck, OneThatDoesNotClaimToAnswerAProbeIsWelcome) {
  const std::array<wire::LaneReport, 1> lanes{};
  EXPECT_FALSE(refuses(forge::ack_with(2_s, {.lanes = lanes})));
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

TEST_F(OriginAck, AReportOfNoLanesOrTooManyOrFromBeforeTimeBeganIsMalformed) {
  const std::array<wire::LaneReport, wire::kMaxLaneReports + 1> lanes{};
  EXPECT_TRUE(refuses(forge::ack_with(1_s, {}), 0));
  EXPECT_TRUE(refuses(forge::ack_with(1_s, {.lanes = lanes}), 1));
  EXPECT_TRUE(
      refuses(forge::ack_with(1_s, {.clock = -1ns, .lanes = std::span(lanes).first(1)}), 2));
}

TEST_F(OriginAck, ARejectionLetsEarlierWorkFinishThenFailsTheRestAndHangsUp) {
  tell(0, forge::rejection(1_s, 2_s, Errc::bad_key));
  EXPECT_THAT(outcomes(), IsEmpty());
  tell(0, forge::rejection(2_s, 2_s, Errc::bad_key));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::bad_key, Errc::cancelled));
  for (const OriginEnd& end : ends) EXPECT_TRUE(end.is_closed());
}

TEST_F(OriginAck, TheLowestRejectionCountsInWhateverOrderTheyCome) {
  tell(0, forge::rejection(1_s, 2_s, Errc::misaligned));
  tell(1, forge::rejection(1_s, 3_s, Errc::bad_key) + forge::ack(2_s));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::misaligned, Errc::cancelled));
}

TEST_F(OriginAck, ARejectionOfWhatIsSettledOrUnsentOrForNoKnownReasonIsMalformed) {
  EXPECT_TRUE(refuses(forge::rejection(2_s, 1_s, Errc::bad_key), 0));
  EXPECT_TRUE(refuses(forge::rejection(2_s, 4_s, Errc::bad_key), 1));
  EXPECT_TRUE(refuses(forge::rejection(2_s, 2_s, Errc::try_again), 2));
  EXPECT_FALSE(origin.failure());
}

class OriginAnswer : public Connected {
 protected:
  OriginAnswer() { send(); }

  const Buffer& fetch_then_get() {
    fetch_add(1);
    return get(0, 8, 2);
  }

  const Buffer& got = fetch_then_get();
};

TEST_F(OriginAnswer, AnAckAloneCompletesNeitherAFetchNorAGet) {
  tell(0, forge::ack(3_s));
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(OriginAnswer, AResultCompletesItsFetchAndADuplicateIsIgnored) {
  EXPECT_FALSE(refuses(forge::result(1_s, 41) + forge::result(1_s, 42)));
  EXPECT_FALSE(refuses(forge::result(1_s, 43)));
  ASSERT_THAT(succeeded(), ElementsAre(1));
  EXPECT_EQ(origin.completions()[0].value, 41U);
}

TEST_F(OriginAnswer, AResultForAGetOrForWhatWasNeverSentIsMalformed) {
  EXPECT_TRUE(refuses(forge::result(2_s, 0), 1));
  EXPECT_TRUE(refuses(forge::result(3_s, 0), 2));
}

TEST_F(OriginAnswer, AReplyFillsTheBufferAndNoTwinTouchesItAgain) {
  EXPECT_FALSE(refuses(forge::reply(2_s, filled(8, 'a')) + forge::reply(2_s, filled(8, 'b'))));
  EXPECT_FALSE(refuses(forge::result(1_s, 0)));
  EXPECT_THAT(succeeded(), ElementsAre(1, 2));
  EXPECT_FALSE(refuses(forge::reply(2_s, filled(8, 'c'))));
  EXPECT_EQ(got, filled(8, 'a'));
}

TEST_F(OriginAnswer, HalfAReplyIsNotCopied) {
  Buffer reply = forge::reply(2_s, filled(8, 'a'));
  reply.pop_back();
  tell(0, reply);
  EXPECT_EQ(got, filled(8, 0));
}

TEST_F(OriginAnswer, AReplyOfTheWrongLengthForAFetchOrForWhatWasNeverSentIsMalformed) {
  EXPECT_TRUE(refuses(forge::reply(2_s, filled(9, 'a')), 2));
  EXPECT_TRUE(refuses(forge::reply(1_s, filled(8, 'a')), 1));
  EXPECT_TRUE(refuses(forge::reply(3_s, filled(8, 'a')), 0));
  EXPECT_EQ(got, filled(8, 0));
}

TEST_F(OriginAnswer, AReplyThatFailsRejectsItsGet) {
  tell(0, forge::reply(2_s, {}, Errc::access_denied) + forge::result(1_s, 0));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::access_denied));
}

}  // namespace
}  // namespace stile::protocol
