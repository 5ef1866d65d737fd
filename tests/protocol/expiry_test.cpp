// Leases and debts: how writes in doubt end when another process answers the reset.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr Incarnation kSuccessor{12};

Buffer welcome_from(Incarnation process) {
  return forge::frame(wire::FrameType::welcome, bytes_of(wire::Welcome{process, kSession}));
}

class Expiry : public testing::Test, public TargetRig {
 protected:
  [[nodiscard]] Duration in(Duration time) const { return now.time_since_epoch() + time; }
  TargetEnd& connect_until(unsigned lane, Duration deadline) {
    wire::Hello greeting = hello(lane);
    greeting.deadline = deadline;
    return greet(greeting);
  }
  void extend(TargetEnd& end) {
    tell(end, forge::frame(wire::FrameType::probe, bytes_of(wire::Probe{1_s, in(2s)})));
  }
};

TEST_F(Expiry, WritesThatComeTooLateWaitForADeadlineThatIsBehindThem) {
  TargetEnd& end = connect_until(0, in(0s));
  tell(end, forge::bundle(1_s, {forge::put(slot(0), 'a'), forge::add()}, {.deadline = in(0s)}));
  EXPECT_TRUE(untouched(0));
  EXPECT_EQ(counter(), 0U);

  extend(end);
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 1U);
  EXPECT_EQ(end.take().acks.back().floor, 3_s);
}

TEST_F(Expiry, APutThatExpiresHalfWayStopsThereAndLaterGoesOn) {
  TargetEnd& end = connect_until(0, in(0s));
  Buffer start = forge::bundle(1_s, {forge::put(slot(0), 'a')}, {.deadline = in(2s)});
  const Buffer rest = cut_off(start, 100);
  tell(end, start);
  now += 2s;
  tell(end, rest);
  EXPECT_EQ(contents(0), filled(kPieceBytes - 100, 'a') + filled(100, 0));

  extend(end);
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(Expiry, WhatWasHeldInTimeIsNotAppliedByACopyThatEndsTooLate) {
  TargetEnd& slow = connect_until(0, in(2s));
  TargetEnd& other = connect_until(1, in(2s));
  Buffer start = forge::bundle(1_s, {forge::put(slot(0), 'a')}, {.deadline = in(2s)});
  const Buffer rest = cut_off(start, 100);
  tell(slow, start);
  tell(other, forge::bundle(2_s, {forge::add().fenced_at(2_s)}, {.deadline = in(2s)}));
  slow.unread = rest;
  const auto slices = begin_read(slow);
  now += 2s;
  end_read(slow, slices);
  run();
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 0U);
}

TEST_F(Expiry, AHelloAloneFreesAConnectionThatHasNoRoomToReadOn) {
  node_budget_bytes = 0;
  TargetEnd& end = connect_until(0, in(0s));
  tell(end, forge::bundle(1_s, {forge::put(slot(0), 'a')}, {.deadline = in(0s)}));
  EXPECT_TRUE(untouched(0));

  wire::Hello renewal = hello(0);
  renewal.generation = Generation::none;
  renewal.deadline = in(2s);
  EXPECT_TRUE(greet(renewal).is_closed());
  EXPECT_FALSE(end.is_closed());
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(Expiry, ADebtIsPaidOnlyWhenTheCopyUnderWayIsOver) {
  TargetEnd& end = connect(0);
  Buffer start = forge::bundle(1_s, {forge::put(slot(0), 'a'), forge::add()});
  const Buffer rest = cut_off(start, 100);
  tell(end, start);
  end.unread = rest;
  const auto slices = begin_read(end);
  EXPECT_FALSE(target.shut_out(1));
  end_read(end, slices);
  EXPECT_TRUE(target.shut_out(1));
  run();
  EXPECT_TRUE(end.is_closed());
  EXPECT_EQ(counter(), 0U);
}

TEST_F(Expiry, ADebtSparesASessionThatHasSaidHelloSince) {
  wire::Hello greeting = hello(0);
  greeting.debts = 1;
  const TargetEnd& end = greet(greeting);
  EXPECT_TRUE(target.shut_out(1));
  run();
  EXPECT_FALSE(end.is_closed());
}

/// One connection of two has closed, and the other is about to bring a write from before that.
class HangUp : public Expiry {
 protected:
  HangUp() {
    grantor_.handle_clock(in(0s), now);
    const Duration deadline = grantor_.grant(now);
    survivor_ = &connect_until(0, deadline);
    write_ = forge::bundle(1_s, {forge::put(slot(0), 'a'), forge::add()}, {.deadline = deadline});
    kill(use_until(1, deadline));
  }

  TargetEnd& use_until(unsigned lane, Duration deadline) {
    TargetEnd& end = connect_until(lane, deadline);
    tell(end, forge::frame(wire::FrameType::probe, bytes_of(wire::Probe{1_s, deadline})));
    return end;
  }

  LeaseGrantor grantor_;
  TargetEnd* survivor_;
  Buffer write_;
};

TEST_F(Expiry, IsNotHastenedByTheEndOfAConnectionThatBroughtNothing) {
  const Duration deadline = in(1s);
  TargetEnd& survivor = connect_until(0, deadline);
  kill(connect_until(1, deadline));
  now += 900ms;
  tell(survivor, forge::bundle(1_s, {forge::put(slot(0), 'a')}, {.deadline = deadline}));
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(HangUp, HoldsUpNoWorkOfAFailover) {
  now += 199ms;
  tell(*survivor_, write_);
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(HangUp, SoonEndsTheLeaseUntilTheOriginShowsThatItHasLivedSince) {
  now += 200ms;
  tell(*survivor_, write_);
  EXPECT_TRUE(untouched(0));
  EXPECT_EQ(counter(), 0U);

  const wire::Probe probe{1_s, grantor_.grant(now)};
  tell(*survivor_, forge::frame(wire::FrameType::probe, bytes_of(probe)));
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(HangUp, OfAnotherConnectionDoesNotReviveIt) {
  TargetEnd& third = use_until(2, in(1s));
  now += 200ms;
  kill(third);
  tell(*survivor_, write_);
  EXPECT_TRUE(untouched(0));
}

TEST(Lease, IsRenewedInTimeThoughEveryConnectionIsSecondsDeepInPayload) {
  NetworkRig rig;
  rig.set_rates(Rate(10'000));
  rig.links[3].stalled = true;  // Its hello would do too.
  rig.socket_bytes = kPieceBytes;
  rig.hand_off();
  EXPECT_GT(rig.drain(), 4s);
  EXPECT_EQ(rig.to.counter(), 1U);
  EXPECT_EQ(rig.to.target.counters().staged_bytes, 0U);
}

TEST(Lease, IsNoLongerThanItsTermHoweverLongWorkHasBeenOnItsWay) {
  NetworkRig rig;
  rig.set_rates(Rate(10'000));
  rig.links[3].stalled = true;
  rig.socket_bytes = kPieceBytes;
  rig.hand_off();
  rig.advance(3s);
  rig.from.origin.cancel();
  EXPECT_GT(rig.from.origin.writes_expire_at(), rig.from.now);
  EXPECT_LE(rig.from.origin.writes_expire_at(), rig.from.now + kLeaseTerm + 100ms);
}

struct StoppedClock final : BootClock {
  Duration boot_time() override { return time; }
  Duration time = 1h;
};

// Passes only if it sees its bug: journal/bugs/dead-senders-write-lands-many-seconds-late.md.
TEST(Lease, KnownIssueNoWriteCrossesAQueueThatIsDeeperThanItsTerm) {
  for (const Duration queue : {1500ms, 1800ms}) {
    StoppedClock clock;
    LeaseGrantor grantor;
    grantor.handle_clock(clock.time, Instant());
    const Duration deadline = grantor.grant(Instant());
    clock.time += queue;
    Lease lease;
    lease.read(clock);
    lease.extend_to(deadline);
    EXPECT_EQ(lease.has_expired(), queue == 1800ms);
  }
}

class WriteInDoubt : public testing::Test, public OriginRig {
 protected:
  WriteInDoubt() {
    connect();
    add(1);
    send();
    origin.reset(Tag{2});
    add(3);
    send();
  }
  void answer_as(Incarnation process) {
    tell(0, welcome_from(process));
    EXPECT_THAT(lane(0).take().sequences(), ElementsAre(2));
    tell(0, forge::ack(3_s));
  }
};

TEST_F(WriteInDoubt, EndsAtOnceIfItsOwnProcessAnswersTheReset) {
  answer_as(kIncarnation);
  EXPECT_THAT(succeeded(), ElementsAre(2, 3));
  EXPECT_EQ(origin.completions().at(1).value, raw(kIncarnation));
  EXPECT_EQ(debts.count(), 0U);
}

TEST_F(WriteInDoubt, OtherwiseHoldsUpCompletionsButNoWorkUntilItHasExpired) {
  answer_as(kSuccessor);
  EXPECT_EQ(debts.statement(kIncarnation).cutoff, 1U);
  advance(2s);
  EXPECT_THAT(succeeded(), IsEmpty());
  advance(100ms);
  EXPECT_THAT(succeeded(), ElementsAre(2, 3));
  EXPECT_EQ(origin.completions().at(1).value, raw(kSuccessor));
  EXPECT_EQ(origin.deadline(), kNever);
}

TEST_F(WriteInDoubt, HoldsUpASecondResetToo) {
  answer_as(kSuccessor);
  origin.reset(Tag{4});
  send();
  tell(0, welcome_from(kSuccessor));
  advance(2s);
  EXPECT_THAT(succeeded(), IsEmpty());
  advance(100ms);
  EXPECT_THAT(succeeded(), ElementsAre(2, 3, 4));
}

/// Behind the held reset, a put of several pieces has failed before any was cut.
class FailureBehindIt : public WriteInDoubt {
 protected:
  FailureBehindIt() {
    answer_as(kSuccessor);
    origin.cancel();
    put_block(0, 'a');
    origin.reset(Tag{4});
    add(5);
    send();
    tell(0, welcome_from(kSuccessor));
  }
};

TEST_F(FailureBehindIt, HoldsUpNoLaterWork) {
  ASSERT_THAT(lane(0).take().sequences(), ElementsAre(6));
  tell(0, forge::ack(7_s));
  advance(2s);
  EXPECT_THAT(succeeded(), IsEmpty());
  advance(100ms);
  EXPECT_THAT(succeeded(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(origin.counters().errors, 2U);
  EXPECT_TRUE(origin.idle());
}

TEST_F(FailureBehindIt, LetsClosingReportNoSuccessEither) {
  tell(0, forge::ack(7_s));
  origin.close();
  EXPECT_THAT(outcomes(), testing::AllOf(SizeIs(5), testing::Each(Errc::cancelled)));
  EXPECT_TRUE(origin.idle());
}

TEST_F(WriteInDoubt, DoesNotHoldUpClosingWhichReportsNoSuccess) {
  answer_as(kSuccessor);
  origin.close();
  EXPECT_THAT(outcomes(), ElementsAre(Errc::cancelled, Errc::cancelled, Errc::cancelled));
  EXPECT_TRUE(origin.idle());
}

TEST(Debts, ASiblingSendsNothingMoreToThatProcessBeforeANewWelcome) {
  OriginRig rig;
  rig.connect();
  rig.debts.add(kSuccessor);
  rig.add(1);
  rig.send();
  EXPECT_THAT(rig.take_sent(), ElementsAre(1));

  rig.debts.add(kIncarnation);
  rig.add(2);
  rig.send();
  EXPECT_EQ(rig.lane(0).take().hellos.at(0).cutoff, 2U);
  EXPECT_THAT(rig.take_sent(), IsEmpty());
}

TEST(Debts, OneThatIsForgottenIsOwedToEverybody) {
  Debts debts;
  debts.add(kIncarnation);
  while (debts.count() < Debts::kRemembered) debts.add(Incarnation{100 + debts.count()});
  EXPECT_EQ(debts.statement(kIncarnation).cutoff, 1U);
  EXPECT_EQ(debts.statement(Incarnation{99}).cutoff, 0U);

  debts.add(kSuccessor);
  EXPECT_EQ(debts.statement(kIncarnation).cutoff, 1U);
  EXPECT_EQ(debts.statement(Incarnation{99}).cutoff, 1U);
}

TEST(Debts, ACrowdsToOneProcessAreOwedToNoOther) {
  Debts debts;
  while (debts.count() < 10'000) debts.add(kIncarnation);
  EXPECT_EQ(debts.statement(kIncarnation).cutoff, 10'000U);
  EXPECT_EQ(debts.statement(kSuccessor).cutoff, 0U);
}

TEST(Debts, AFirstHelloNamesNoneThatIsOwedToAnother) {
  OriginRig rig;
  rig.debts.add(kSuccessor);
  rig.add(1);
  rig.send();
  EXPECT_EQ(rig.lane(0).take().hellos.at(0).cutoff, 0U);
  rig.tell(rig.lane(0), forge::welcome());
  EXPECT_THAT(rig.take_sent(), ElementsAre(1));
}

TEST(Debts, IfTheProcessThatAnswersItIsOwedOneItGetsAnotherHelloFirst) {
  OriginRig rig;
  rig.debts.add(kIncarnation);
  rig.add(1);
  rig.send();
  for (const unsigned lane : {0, 1, 2}) rig.tell(rig.lane(lane), forge::welcome());
  EXPECT_EQ(rig.ends.back().take().hellos.at(0).cutoff, 1U);
  EXPECT_THAT(rig.take_sent(), IsEmpty());
}

class Owner : public testing::Test, public OriginRig {
 protected:
  void add_at(Incarnation owner, std::uint64_t tag) {
    origin.issue({.opcode = wire::Opcode::atomic,
                  .tagged = true,
                  .tag = tag,
                  .at = {kKey, kCounter, raw(owner)},
                  .length = 8});
    send();
  }
};

TEST_F(Owner, ALaterHandleOfAnotherProcessFailsUnsentAndInOrder) {
  connect();
  add_at(kIncarnation, 1);
  add_at(kSuccessor, 2);
  add_at(kIncarnation, 3);
  EXPECT_THAT(take_sent(), ElementsAre(1));
  EXPECT_THAT(outcomes(), IsEmpty());
  tell(0, forge::ack(2_s));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::bad_key, Errc::cancelled));
}

TEST_F(Owner, AnIdleEndpointFirstAsksWhetherItsProcessIsStillThere) {
  connect();
  add_at(kIncarnation, 1);
  tell(0, forge::ack(2_s));
  add_at(kSuccessor, 2);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok));
  tell(0, forge::report(2_s, {0}));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::ok, Errc::bad_key));
  EXPECT_THAT(take_sent(), ElementsAre(1));
}

TEST_F(Owner, WhoeverElseAnswersIsSentNothing) {
  add_at(kSuccessor, 1);
  EXPECT_EQ(origin.wanted(), kSuccessor);
  tell(0, welcome_from(kIncarnation));
  EXPECT_THAT(outcomes(), ElementsAre(Errc::bad_key));
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(Owner, OfTheFirstHandleIsSoughtThoughAnotherHasAnsweredTheReset) {
  connect();
  add_at(kSuccessor, 1);
  EXPECT_EQ(origin.wanted(), kSuccessor);
  EXPECT_THAT(take_sent(), IsEmpty());
  tell(0, welcome_from(kSuccessor));
  EXPECT_THAT(take_sent(), ElementsAre(1));
}

TEST_F(Owner, ThatIsLostHasRestartedIfItWasMetAndElseTheHandleIsBad) {
  connect();
  add_at(kIncarnation, 1);
  origin.handle_replaced();
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted));

  connect();
  add_at(kSuccessor, 2);
  origin.set_successor_answered(true);
  advance(2300ms);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_restarted, Errc::bad_key));
}

}  // namespace
}  // namespace stile::protocol
