// Calls, notifications and soft refusals, between an origin and a target.
#include <bit>

#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;

constexpr RegionKey kNoSuchKey{8};

struct Calling : testing::Test {
  explicit Calling(Refusals refusals = Refusals::stick) : pair(small_pieces(), refusals) {}

  Request request(Opcode opcode, std::uint64_t tag, char fill, std::size_t length) {
    return {.opcode = opcode,
            .release = wire::is_call(opcode),
            .tagged = true,
            .tag = tag,
            .at = {.key = static_cast<RegionKey>(kEcho)},
            .length = length,
            .local = from.buffers.emplace_back(filled(length, fill)).data()};
  }
  CallResult& call(std::uint64_t tag, char fill = 'c', std::size_t length = 8) {
    Request made = request(Opcode::call, tag, fill, length);
    made.operand = std::bit_cast<std::uint64_t>(&results.emplace_back());
    from.origin.issue(made);
    return results.back();
  }
  void notify(std::uint64_t tag, char fill = 'n', std::size_t length = 8) {
    from.origin.issue(request(Opcode::notify, tag, fill, length));
  }
  /// With no tag, it is part of a batch.
  void move(Opcode opcode, RegionKey key, unsigned at_slot, std::uint64_t tag = 0) {
    Request made = request(opcode, tag, 'p', kPieceBytes);
    made.at = {key, slot(at_slot)};
    made.tagged = tag != 0;
    made.batch_continues = tag == 0;
    from.origin.issue(made);
  }
  [[nodiscard]] Errc value_of(std::size_t index) {
    return static_cast<Errc>(from.origin.completions().at(index).value);
  }

  std::deque<CallResult> results;
  PairRig pair;
  OriginRig& from = pair.from;
  TargetRig& to = pair.to;
};

TEST_F(Calling, ACallIsHandledOnceHoweverManyCopiesArrive) {
  for (unsigned lane = 0; lane < 3; ++lane) pair.stall(lane);
  const CallResult& result = call(1, 'x', kMaxCallBytes);
  pair.send();
  pair.advance(1s);
  pair.resume_all();
  pair.advance(10ms);
  EXPECT_GT(from.origin.counters().reissued_operations, 0U);
  EXPECT_THAT(to.calls.handled, ElementsAre(filled(kMaxCallBytes, 'x')));
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_TRUE(std::ranges::equal(result.bytes(), filled(kMaxResultBytes, 'x')));
}

TEST_F(Calling, ACallWaitsForTheBlockBeforeItAndRunsWithNoRegionPinned) {
  to.calls.on_call = [&] {
    for (unsigned at = 0; at < 3; ++at) EXPECT_TRUE(to.holds(at, 'a'));
    EXPECT_EQ(to.pins, 0);
  };
  pair.stall(0);
  from.put_block(0, 'a');
  call(1);
  pair.send();
  pair.advance(1s);
  EXPECT_THAT(to.calls.handled, SizeIs(1));
}

TEST_F(Calling, AnAckAloneDoesNotCompleteACall) {
  call(1);
  from.send();
  from.tell(0, forge::ack(2_s));
  EXPECT_THAT(from.outcomes(), IsEmpty());
}

TEST_F(Calling, ManyOfTheLongestCallsAreCutIntoValidBundles) {
  for (std::uint64_t tag = 1; tag <= 100; ++tag) call(tag, 'x', kMaxCallBytes - tag % 3 * 40);
  pair.send();
  EXPECT_THAT(from.succeeded(), SizeIs(100));
  EXPECT_EQ(to.target.counters().connections_refused, 0U);
}

TEST_F(Calling, ResultsAreForgottenOnceConfirmed) {
  for (std::uint64_t tag = 1; tag <= 3; ++tag) {
    call(tag);
    pair.send();
    EXPECT_EQ(to.state().kept_results, 1U);
  }
}

TEST_F(Calling, ANotificationNeedsNoTimerToGetItsFirstCredit) {
  notify(1);
  pair.send();
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_EQ(from.origin.counters().holds, 0U);
}

TEST_F(Calling, ANotificationThatExpiresOnItsWayToTheQueueIsHeldUntilTheLeaseIsRenewed) {
  to.calls.on_notify = [this, waking = to.now + 3s] { to.now = std::max(to.now, waking); };
  notify(1);
  pair.send();
  pair.advance(1500ms);
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
  EXPECT_THAT(to.calls.notifications, SizeIs(1));
}

TEST_F(Calling, AcksBringCreditForFarMoreThanOneWindow) {
  for (std::uint64_t tag = 0; tag < 100; ++tag)
    notify(tag, static_cast<char>(tag), kMaxNotificationBytes);
  pair.send();
  ASSERT_THAT(to.calls.notifications, SizeIs(100));
  for (char at = 0; at < 100; ++at)
    EXPECT_EQ(to.calls.notifications.at(at), filled(kMaxNotificationBytes, at));
}

TEST_F(Calling, ATargetWithNoRoomHoldsTheEndpointForAnyTimeAndQuietly) {
  to.calls.has_room = false;
  notify(1);
  from.add(2);
  pair.send();
  const std::uint64_t frames = from.origin.counters().control_frames;
  pair.advance(kProgressDeadline + 5s);
  EXPECT_THAT(from.outcomes(), IsEmpty());
  EXPECT_EQ(from.state().held, Held::by_target);
  EXPECT_TRUE(to.state().held);
  EXPECT_EQ(from.origin.counters().holds, 1U);
  EXPECT_THAT(from.ends, SizeIs(3));
  EXPECT_LE(from.origin.counters().control_frames - frames, 3 * (35s / kLapse));

  to.calls.has_room = true;
  pair.advance(kLapse + 1ms);
  EXPECT_THAT(from.succeeded(), ElementsAre(1, 2));
  EXPECT_EQ(from.state().held, Held::no);
}

TEST_F(Calling, AHeldEndpointFailsTwoSecondsAfterItsTargetLastAnswered) {
  to.calls.has_room = false;
  notify(1);
  pair.send();
  pair.advance(3s);
  from.advance(kPeerDeadline - kLapse - 1ms);
  EXPECT_THAT(from.outcomes(), IsEmpty());
  from.advance(kLapse + kUsualOvertime + 2ms);
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(Calling, AHeldEndpointOutlivesAllItsConnections) {
  to.calls.has_room = false;
  notify(1);
  pair.send();
  for (unsigned lane = 0; lane < 3; ++lane) pair.stall(lane);
  pair.advance(5s);
  to.calls.has_room = true;
  pair.advance(1s);
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
}

TEST_F(Calling, AResetCancelsAHeldNotificationAndGivesUpTheCredit) {
  notify(1);
  pair.send();
  to.calls.has_room = false;
  from.origin.reset(Tag{2});
  notify(3);
  pair.send();
  pair.advance(10ms);
  from.origin.reset(Tag{4});
  to.calls.has_room = true;
  pair.send();
  pair.advance(1s);
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::ok, Errc::ok, Errc::cancelled, Errc::ok));
  EXPECT_THAT(to.calls.notifications, SizeIs(1));
}

TEST_F(Calling, NoNotificationFollowsARejectedPut) {
  move(Opcode::put, kNoSuchKey, 0, 1);
  notify(2);
  pair.send();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::bad_key, Errc::cancelled));
  EXPECT_THAT(to.calls.notifications, IsEmpty());
}

TEST(ForgedNotification, IsRejectedForWantOfCredit) {
  TargetRig to;
  TargetEnd& lane = to.connect(0);
  to.tell(lane, forge::bundle(1_s, {{.descriptor = {.opcode = Opcode::notify}}}));
  EXPECT_EQ(lane.take().acks.at(0).reason, Errc::access_denied);
  EXPECT_THAT(to.calls.notifications, IsEmpty());
}

struct SoftRefusal : Calling {
  SoftRefusal() : Calling(Refusals::soft) {}
};

TEST_F(SoftRefusal, IsTheOutcomeOfThatOperationAlone) {
  move(Opcode::put, kNoSuchKey, 0, 1);
  move(Opcode::get, kKey, kSlots, 2);
  move(Opcode::put, kKey, 1, 3);
  call(4);
  pair.send();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::bad_key, Errc::out_of_bounds, Errc::ok, Errc::ok));
  EXPECT_EQ(value_of(0), Errc::bad_key);
  EXPECT_FALSE(from.origin.failure());
  EXPECT_TRUE(to.holds(1, 'p'));
  EXPECT_EQ(to.target.counters().duplicates_dropped, 0U);
}

TEST_F(SoftRefusal, OfAnyPartOfABatchRefusesItsCallButNotTheNextBatchs) {
  for (const Opcode opcode : {Opcode::put, Opcode::get}) {
    from.origin.completions().clear();
    to.calls.handled.clear();
    move(opcode, kNoSuchKey, 0);
    move(opcode, kKey, 1);
    call(1, 'x');
    move(opcode, kKey, 2);
    call(2, 'y');
    pair.send();
    EXPECT_THAT(from.outcomes(), ElementsAre(Errc::cancelled, Errc::ok));
    EXPECT_EQ(value_of(0), Errc::bad_key);
    EXPECT_THAT(to.calls.handled, ElementsAre(filled(8, 'y')));
  }
}

TEST_F(SoftRefusal, StillRefusesItsBatchsCallAfterItHasBeenConfirmed) {
  move(Opcode::put, kNoSuchKey, 0);
  pair.send();
  move(Opcode::put, kNoSuchKey, 1);
  pair.send();
  call(1);
  pair.send();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::bad_key));
  EXPECT_THAT(to.calls.handled, IsEmpty());
}

TEST_F(SoftRefusal, InMidPutDoesNotSayThatNothingWasWritten) {
  for (TargetEnd& end : to.ends) end.readable_bytes = kPieceBytes / 2;
  move(Opcode::put, kKey, 0, 1);
  pair.send();
  ASSERT_FALSE(to.untouched(0));
  to.region.key = kNoSuchKey;
  for (TargetEnd& end : to.ends) {
    end.readable_bytes = SIZE_MAX;
    to.run(&end);
  }
  pair.carry();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::cancelled));
  EXPECT_EQ(value_of(0), Errc::bad_key);
}

TEST_F(SoftRefusal, DoesNotHideThatTheRestOfItsBatchIsInDoubt) {
  move(Opcode::put, kNoSuchKey, 0);
  pair.send();
  move(Opcode::put, kKey, 1, 1);
  from.send();
  from.advance(3s);
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::peer_failed));
  EXPECT_EQ(value_of(0), Errc::ok);
}

}  // namespace
}  // namespace stile::protocol
