// When the two seconds of promise 6 begin, and what puts them off.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

/// An add waits, every lane has been probed, and no new connection gets through.
class Silence : public testing::Test, public OriginRig {
 protected:
  Silence() {
    connect();
    challenged = false;
    add(1);
    send();
    advance(10ms);
  }

  /// The answer to a probe, written so long after the add was issued. It has nothing new.
  static Buffer answer(Duration written) {
    const wire::LaneReport busy{.generation = Generation{1}, .busy = true};
    return forge::ack_with(1_s,
                           {.clock = 1h + written, .lanes = {&busy, 1}, .answers_probe = true});
  }
  /// By the target's boot clock, it was written so long after the welcome.
  static Buffer unasked_report(Duration written) {
    const wire::LaneReport busy{.generation = Generation{1}, .busy = true};
    const wire::Ack ack{.floor = 1_s, .rejected = Sequence::none, .lanes = 1, .clock = written};
    return forge::frame(wire::FrameType::ack,
                        bytes_of(ack) + bytes_of(Duration(1h)) + bytes_of(busy));
  }
  void trickle(OriginEnd& end) {
    end.trickled = true;
    run(&end);
  }
  /// When the two seconds ended, counted from when the add was issued.
  Duration fails_after() {
    while (!origin.failure()) advance(kStep);
    return now - kLastAnswer - began;
  }

  const Instant began = now;
  OriginEnd& first() { return ends.at(0); }
  OriginEnd& second() { return ends.at(1); }
};

TEST_F(Silence, IsNotEndedByAnOldAcknowledgementThatTcpDeliversLate) {
  advance(1500ms);
  tell(second(), forge::ack(1_s));
  advance(1ms);
  tell(second(), forge::ack(1_s));
  EXPECT_LE(fails_after(), 2250ms);
}

TEST_F(Silence, NorByAProbesAnswerThatWasWrittenLongAgo) {
  tell(first(), answer(10ms));
  advance(1500ms);
  tell(second(), answer(10ms));
  EXPECT_LE(fails_after(), 2250ms);
}

TEST_F(Silence, NorByTheFirstAnswerOfAllIfItsProbeIsFromBeforeTheLastProgress) {
  add(2);
  send();
  advance(500ms);
  tell(first(), forge::ack(2_s));
  const Duration progress = now - began;
  advance(1500ms);
  tell(second(), answer(0ms));
  EXPECT_EQ(fails_after(), progress + 2s);
}

// The report from before the reset may be another machine's, by whose clock this one looks new.
TEST_F(Silence, NorByTheFirstAnswerSinceAResetIfItsProbeIsFromBeforeTheLastProgress) {
  tell(first(), answer(10ms));
  challenged = true;
  connect();
  challenged = false;
  add(2);
  add(3);
  send();
  OriginEnd& one = lane(0);
  OriginEnd& other = lane(1);
  advance(500ms);
  tell(one, forge::ack(3_s));
  const Duration progress = now - began;
  advance(1500ms);
  const wire::LaneReport busy{.generation = other.channel->generation, .busy = true};
  tell(other, forge::ack_with(3_s, {.clock = 2h, .lanes = {&busy, 1}, .answers_probe = true}));
  ASSERT_FALSE(other.is_closed());
  EXPECT_EQ(fails_after(), progress + 2s);
}

// It was written 1 s after the add, by a clock that is slewed to gain a fifth on ours.
TEST_F(Silence, NorByAnOldReportWhoseClockIsFast) {
  advance(1500ms);
  tell(second(), unasked_report(1200ms));
  const Duration took = fails_after();
  EXPECT_GE(took, 1s + 2s);
  EXPECT_LE(took, 1s + kLongestWayBack + 2s);
}

TEST_F(Silence, NorByPartOfAChunkOnEachLaneInTurn) {
  for (const unsigned index : {0, 1, 2}) {
    advance(600ms);
    trickle(ends.at(index));
  }
  EXPECT_LE(fails_after(), 2250ms);
}

TEST_F(Silence, IsEndedByProgressHoweverLateThatIs) {
  add(2);
  send();
  advance(1500ms);
  tell(second(), forge::ack(2_s));
  const Duration progress = now - began;
  EXPECT_EQ(fails_after(), progress + 2s);
}

TEST_F(Silence, AndByASlowTargetThatAnswersEachProbeInTime) {
  for (int probe = 0; probe < 5; ++probe) {
    advance(1900ms);
    ASSERT_FALSE(origin.failure());
    tell(first(), answer(now - began));
  }
  const Duration answered = now - began;
  EXPECT_EQ(fails_after(), answered + 2s);
}

TEST_F(Silence, AndByTheFirstAnswerOfAllThoughWeWereStoppedSinceItsProbe) {
  now += 1s;
  advance(1500ms);
  tell(first(), answer(2500ms));
  const Duration answered = now - began;
  EXPECT_GE(fails_after(), answered + 2s);
}

TEST_F(Silence, AndByTheFirstAnswerOfAllThoughOtherBytesCameJustAfterItsProbeLeft) {
  advance(150ms);
  tell(first(), forge::ack(1_s));
  advance(1500ms);
  tell(first(), answer(1660ms));
  const Duration answered = now - began;
  EXPECT_GE(fails_after(), answered + 2s);
}

TEST_F(Silence, AndByTheFirstAnswerOfAllThoughAReportOfUncertainAgeCameAheadOfIt) {
  advance(1500ms);
  const Duration answered = now - began;
  tell(first(), unasked_report(1500ms) + answer(1500ms));
  EXPECT_EQ(fails_after(), answered + 2s);
}

TEST_F(Silence, AndByATargetThatPutsOffALanesOnlyConnection) {
  const wire::Welcome put_off{.incarnation = kIncarnation,
                              .session = kSession,
                              .verdict = wire::Verdict::welcome_but_busy,
                              .put_off = 1};
  for (const unsigned index : {0, 1, 2}) kill(ends.at(index));
  challenged = true;
  for (int round = 0; round < 4; ++round) {
    advance(900ms);
    ASSERT_FALSE(origin.failure());
    OriginEnd& end = lane(0);
    const std::size_t before = dials(0);
    tell(end, forge::frame(wire::FrameType::welcome, bytes_of(put_off)));
    EXPECT_TRUE(end.is_closed());
    EXPECT_EQ(dials(0), before);
  }
  challenged = false;
  const Duration answered = now - began;
  EXPECT_EQ(fails_after(), answered + 2s);
}

TEST_F(Silence, AndByOneThatPutsOffAResetWhichIsNotDoneAndFailsAfterThirtySeconds) {
  const wire::Welcome put_off{.incarnation = kIncarnation,
                              .session = kSession,
                              .verdict = wire::Verdict::welcome_but_busy,
                              .put_off = wire::kPutOffUnwelcomed};
  challenged = true;
  origin.reset({});
  send();
  const Instant reset_at = now;
  for (advance(900ms); !origin.failure() && now < reset_at + 40s; advance(900ms)) {
    OriginEnd& end = lane(0);
    tell(end, forge::frame(wire::FrameType::welcome, bytes_of(put_off)));
    EXPECT_TRUE(end.is_closed());
    ASSERT_FALSE(origin.is_bound());
  }
  EXPECT_GE(now - reset_at, kProgressDeadline);
  EXPECT_LT(now - reset_at, kProgressDeadline + 1s);
}

TEST_F(Silence, AndByBytesThatKeepComing) {
  for (const Duration gap : {20ms, 900ms}) {
    for (const Instant until = now + 5s; now < until;) {
      advance(gap);
      ASSERT_FALSE(origin.failure());
      trickle(first());
    }
  }
}

TEST_F(Silence, DoesNotEndInFailureWhileBytesWaitInOurOwnSocket) {
  advance(1980ms);
  for (const Instant until = now + 1s; now < until;) {
    now = origin.deadline();
    origin.handle_timeout(now, {}, [](const OriginChannel& each) { return raw(each.lane) == 2; });
    ASSERT_FALSE(origin.failure());
  }
  const Duration read = now - began;
  EXPECT_EQ(fails_after(), read + 2s);
}

TEST_F(Silence, IsEndedByAnAnswerThatIsOldOnlyBecauseWeWereSlowToReadIt) {
  tell(first(), answer(10ms));
  advance(1500ms);
  second().channel->own_wait = 1500ms;
  tell(second(), answer(10ms));
  const Duration read = now - began;
  EXPECT_EQ(fails_after(), read + 2s);
}

// The whole second in the buffer is found by a timer that has itself been kept waiting.
TEST(TimeInTheCallersBuffer, IsNotHeldAgainstThePeerThoughTheTimerIsLateToo) {
  OriginRig rig;
  rig.connect();
  rig.challenged = false;
  rig.put(0, 'a');
  rig.origin.handle_issued(rig.now);
  OriginChannel* const writing = rig.origin.poll_wakeup();
  ASSERT_GT(total_size(rig.origin.begin_write(*writing, rig.now)), kPieceBytes);
  const auto wait = [&](Duration time) {
    for (const Instant until = rig.now + time; rig.now < until;)
      rig.origin.handle_timeout(rig.now += kStep);
  };
  rig.origin.end_write(*writing, 1, rig.now);
  ASSERT_GT(total_size(rig.origin.begin_write(*writing, rig.now)), kPieceBytes);
  for (int second = 0; second < 5; ++second) {
    wait(900ms);
    rig.now += 2 * kLapse;
  }
  EXPECT_FALSE(rig.origin.failure());
}

TEST(TheWaitBeforeAProbe, IsOurOwnChoiceAndSoIsCounted) {
  Tuning tuning = small_pieces();
  tuning.probe_after = 190ms;
  OriginRig rig(tuning);
  rig.connect();
  rig.challenged = false;
  rig.add(1);
  rig.add(2);
  rig.send();
  rig.advance(1ms);
  // The first is applied and the second has arrived, so no lane owes anything.
  std::vector<wire::LaneReport> lanes;
  for (const OriginEnd& end : rig.ends) {
    lanes.push_back({.arrived_bytes = end.channel->progress.written_bytes(),
                     .generation = end.channel->generation,
                     .lane = end.channel->lane});
  }
  rig.tell(0, forge::ack_with(2_s, {.clock = 1h, .lanes = lanes}));
  const Instant progress = rig.now;
  while (!rig.origin.failure()) rig.advance(kStep);
  EXPECT_LE(rig.now - progress, 2s + kLastAnswer + kStep);
}

}  // namespace
}  // namespace stile::protocol
