// Trains, and how either end's node holds one back.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using wire::FrameType;

constexpr unsigned kTrainBlocks = 16;
constexpr std::size_t kTrainBytes = kTrainBlocks * NetworkRig::kBlockBytes;

/// An origin on a congested network, of whose train the first window has left.
class OriginTrain : public testing::Test, public OriginRig {
 protected:
  OriginTrain() : OriginRig(miniature()) {
    connect();
    hedges.note_congestion(now);
    for (unsigned block = 0; block < kTrainBlocks; ++block) put(0, 'a', NetworkRig::kBlockBytes);
    send();
  }

  /// Acknowledges all that has left, until no more does.
  void acknowledge_with(std::uint32_t orders) {
    while (const std::size_t count = take_sent().size()) {
      floor = floor + count;
      tell(0, forge::orders(floor, orders));
    }
  }

  Sequence floor = Sequence::first;
};

TEST_F(OriginTrain, ItLeavesUnaskedBehindWordOfHowLongItIs) {
  const Transcript sent = lane(0).take();
  ASSERT_THAT(sent.types, testing::Contains(FrameType::bundle));
  EXPECT_EQ(sent.types.at(0), FrameType::train);
  EXPECT_EQ(sent.trains.at(0).unsent_bytes, kTrainBytes);
}

TEST_F(OriginTrain, ItsAgeIsThatOfItsOldestUnsentWork) {
  const std::size_t count = take_sent().size();
  now += 30ms;
  put(0, 'b', NetworkRig::kBlockBytes);
  send();
  tell(0, forge::ack(floor + count));
  EXPECT_EQ(lane(0).take().trains.at(0).age_ms, 30U);
}

TEST_F(OriginTrain, AHoldStopsItAndIsCountedOnce) {
  floor = floor + take_sent().size();
  for (const unsigned index : {0, 1}) tell(index, forge::orders(floor, 1));
  EXPECT_EQ(state().held, Held::by_target);
  EXPECT_LE(take_sent().size(), 1U);
  EXPECT_EQ(origin.counters().holds, 1U);
}

TEST_F(OriginTrain, WhatHasLeftWithoutAskingToBeAcknowledgedAsksBeforeItStops) {
  floor = floor + take_sent().size();
  for (OriginEnd& end : ends) end.room_bytes = 0;
  now += 1us;
  tell(0, forge::ack(floor));  // So quick that the window opens wide.
  tell(0, forge::orders(floor, 1));
  std::map<Sequence, bool> flushes;
  for (OriginEnd& end : ends) {
    end.room_bytes = SIZE_MAX;
    run(&end);
    for (const auto& bundle : end.take().bundles) flushes[bundle.range.begin] = bundle.flush;
  }
  ASSERT_THAT(flushes, testing::Not(IsEmpty()));
  EXPECT_FALSE(flushes.begin()->second);
  EXPECT_TRUE(flushes.rbegin()->second);
}

TEST_F(OriginTrain, AHoldThatWasOvertakenDoesNotUndoAGo) {
  tell(1, forge::orders(floor, 2));
  acknowledge_with(1);
  EXPECT_TRUE(origin.idle());
}

TEST_F(OriginTrain, NorAGoAHold) {
  tell(1, forge::orders(floor, 3));
  acknowledge_with(2);
  EXPECT_EQ(state().held, Held::by_target);
  EXPECT_GT(state().queued_operations, 0U);
}

TEST_F(OriginTrain, WhatALostLaneCarriedIsReissuedThoughItIsHeld) {
  tell(1, forge::orders(floor, 1));
  const std::vector<std::uint64_t> lost = lane(0).take().sequences();
  take_sent();
  kill(lane(0));
  ASSERT_THAT(lost, testing::Not(IsEmpty()));
  EXPECT_EQ(take_sent(), lost);
}

TEST(Backlog, WhereTheNetworkHasRoomItIsNoTrain) {
  NetworkRig network;
  network.set_rates(kFastestLane);
  network.hand_off(kTrainBlocks);
  EXPECT_FALSE(network.from.origin.poll_train());
  network.drain();
  EXPECT_FALSE(network.to.target.poll_train());
}

class TargetTrain : public testing::Test, public TargetRig {
 protected:
  TargetTrain() { tell(a, forge::train({.serial = 2, .unsent_bytes = 1000, .age_ms = 70})); }

  void set_held(bool held) {
    target.set_held(held, now);
    run();
  }

  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(TargetTrain, ItsNodeIsToldOfItOnceWithItsAgeByOurOwnClock) {
  const Train train = target.poll_train().value();
  EXPECT_EQ(train.unsent_bytes, 1000U);
  EXPECT_EQ(train.since, now - 70ms);
  EXPECT_FALSE(target.poll_train());
}

TEST_F(TargetTrain, WordThatWasOvertakenDoesNotBringItBack) {
  tell(b, forge::train({.serial = 4}));
  tell(a, forge::train({.serial = 3, .unsent_bytes = 500}));
  EXPECT_EQ(target.poll_train().value().unsent_bytes, 0U);
}

TEST_F(TargetTrain, ItsBundlesCountAsMovingButItsProbesDoNot) {
  std::ignore = target.poll_train();
  advance(kLapse);
  tell(a, forge::probe());
  EXPECT_FALSE(target.poll_train());
  tell(a, forge::bundle(1_s, {forge::put(slot(0), 'a')}));
  EXPECT_GT(target.poll_train().value().moved_bytes, 0U);
}

TEST_F(TargetTrain, AHoldTakesOnlyTheLaneThatDeliveredLast) {
  advance(1ms);
  tell(b, forge::train({.serial = 3, .unsent_bytes = 900}));
  set_held(true);
  EXPECT_THAT(a.take().acks, IsEmpty());
  EXPECT_EQ(b.take().acks.at(0).orders, 1U);
}

TEST_F(TargetTrain, AGoTakesEveryLane) {
  set_held(true);
  for (TargetEnd* end : {&a, &b}) end->take();
  set_held(false);
  for (TargetEnd* end : {&a, &b}) EXPECT_EQ(end->take().acks.at(0).orders, 2U);
}

TEST_F(TargetTrain, AndIsSentThoughTheTrainHasEnded) {
  set_held(true);
  tell(a, forge::train({.serial = 3}));
  a.take();
  set_held(false);
  EXPECT_EQ(a.take().acks.at(0).orders, 2U);
}

TEST_F(TargetTrain, ItEndsWithItsLastConnection) {
  kill(a);
  EXPECT_GT(target.poll_train().value().unsent_bytes, 0U);
  kill(b);
  EXPECT_EQ(target.poll_train().value().unsent_bytes, 0U);
}

TEST_F(TargetTrain, WordOfTheWrongSizeClosesItsConnection) {
  tell(a, forge::frame(FrameType::train, filled(sizeof(wire::Backlog) - 1, 0)));
  tell(b, forge::frame(FrameType::train, filled(sizeof(wire::Backlog) + 1, 0)));
  EXPECT_TRUE(a.is_closed() && b.is_closed());
}

/// A train that is under way, and the latest that each end has told its node.
class Hold : public testing::Test, public NetworkRig {
 protected:
  Hold() {
    begin_train();
    advance(1ms);
  }

  void begin_train() {
    from.hedges.note_congestion(from.now);
    hand_off(kTrainBlocks);
  }
  void hold_at_target(bool held = true) {
    to.target.set_held(held, to.now);
    to.run();
    advance(kQueueTime);
  }
  void hold_at_origin(bool held = true) {
    from.origin.set_held(held, from.now);
    from.run();
    advance(kQueueTime);
  }
  const Train& at_origin() { return origins_ = from.origin.poll_train().value_or(origins_); }
  const Train& at_target() { return targets_ = to.target.poll_train().value_or(targets_); }

  void expect_it_finishes_within(Duration time) {
    EXPECT_LE(drain(), time);
    EXPECT_THAT(from.succeeded(), SizeIs(handoffs));
    EXPECT_EQ(to.counter(), handoffs);
  }

  static constexpr Duration kWholeTrain = kUsualRate.time_for(kTrainBytes);  // By one lane.

 private:
  Train origins_;
  Train targets_;
};

TEST_F(Hold, ATrainEndsAtBothEndsWithItsLastBundle) {
  ASSERT_GT(at_origin().unsent_bytes, 0U);
  ASSERT_GT(at_target().unsent_bytes, 0U);
  drain();
  advance(1ms);
  EXPECT_EQ(at_origin().unsent_bytes, 0U);
  EXPECT_EQ(at_target().unsent_bytes, 0U);
}

TEST_F(Hold, ALoneBlockIsNoTrainAndPassesAHoldThatStillStands) {
  drain();
  hold_at_target();
  hand_off();
  EXPECT_EQ(at_origin().unsent_bytes, 0U);
  expect_it_finishes_within(kQueueTime);
}

TEST_F(Hold, NorDoSmallOperationsWaitHoweverManyThereAre) {
  drain();
  hold_at_target();
  hand_off(200, 1024);
  expect_it_finishes_within(kQueueTime);
}

// A node holds only endpoints that tell it of a train, so these pass their siblings' holds too.
TEST_F(Hold, RoundTripsJoinNoLineAndAreAsQuickWhileBothEndsHold) {
  const auto round_trip = [&] {
    from.hedges.note_congestion(from.now);
    from.fetch_add(++handoffs);
    EXPECT_EQ(at_origin().unsent_bytes, 0U);
    from.send();
    const Duration took = drain();
    EXPECT_EQ(at_target().unsent_bytes, 0U);
    return took;
  };
  drain();
  const Duration usual = round_trip();
  hold_at_origin();
  hold_at_target();
  for (int count = 0; count < 5; ++count) EXPECT_EQ(round_trip(), usual);
  EXPECT_EQ(to.counter(), handoffs);
}

TEST_F(Hold, OneThatEndsWithItsTrainDoesNotDelayTheNext) {
  while (at_origin().unsent_bytes > 0 && !from.origin.idle()) advance(kStep);
  to.target.set_held(true, to.now);
  drain();
  hold_at_target(false);
  begin_train();
  expect_it_finishes_within(kWholeTrain);
}

TEST_F(Hold, AllThatLeftBeforeItIsAcknowledgedAndNoMoreLeaves) {
  hold_at_target();
  EXPECT_EQ(from.state().unacknowledged_operations, 0U);
  EXPECT_TRUE(at_origin().held_elsewhere);
  const std::uint64_t sent = counters().payload_bytes;
  advance(1s);
  EXPECT_EQ(counters().payload_bytes, sent);
  EXPECT_LT(sent, kTrainBytes);
}

TEST_F(Hold, OneOfAMinuteFailsNothingDialsNothingAndCostsAFewProbesASecond) {
  hold_at_target();
  const Counters before = counters();
  const std::size_t dials = from.ends.size();
  advance(60s);
  EXPECT_EQ(from.state().held, Held::by_target);
  EXPECT_GE(from.state().held_for, 60s);
  EXPECT_LE(counters().control_frames - before.control_frames, 60s / kAskAgain + 1);
  EXPECT_EQ(from.ends.size(), dials);
  hold_at_target(false);
  expect_it_finishes_within(kWholeTrain);
  EXPECT_EQ(counters().reissued_operations, 0U);
}

TEST_F(Hold, NorDoesOneByItsOwnNodeOfWhichTheTargetIsTold) {
  hold_at_origin();
  EXPECT_TRUE(at_target().held_elsewhere);
  for (Link& link : links) link.delay = kSlowestTick;  // The timer looks before each answer.
  advance(60s);
  EXPECT_EQ(from.state().held, Held::by_own_node);
  for (Link& link : links) link.delay = {};
  advance(kAskAgain);
  hold_at_origin(false);
  EXPECT_FALSE(at_target().held_elsewhere);
  expect_it_finishes_within(kWholeTrain);
}

// Each answer then finds the next question overdue, so the origin never rests.
TEST_F(Hold, NorOneWhoseOnlyLaneTakesLongerToAnswerThanTheNextQuestionWaits) {
  hold_at_target();
  for (const unsigned index : {1, 2, 3}) links.at(index).stalled = links.at(index).mute = true;
  links[0].delay = kAskAgain * 2 / 3;
  advance(kProgressDeadline + kPeerDeadline);
  ASSERT_FALSE(from.origin.failure());
  EXPECT_EQ(from.state().held, Held::by_target);
}

TEST_F(Hold, ItGoesOnlyWhenBothEndsLetIt) {
  hold_at_origin();
  hold_at_target();
  advance(kAskAgain);
  const std::uint64_t sent = counters().payload_bytes;
  hold_at_origin(false);
  EXPECT_EQ(counters().payload_bytes, sent);
  hold_at_target(false);
  expect_it_finishes_within(kWholeTrain);
}

TEST_F(Hold, AGoThatIsLostOnEveryLaneIsMadeGoodByTheNextQuestion) {
  hold_at_target();
  to.target.set_held(false, to.now);
  to.run();
  for (TargetEnd& end : to.ends) end.written.clear();
  expect_it_finishes_within(kAskAgain + kWholeTrain);
}

TEST_F(Hold, ItOutlastsTheStallOfAllLanesButOne) {
  hold_at_target();
  for (const unsigned index : {0, 1, 3}) links.at(index).stalled = links.at(index).mute = true;
  advance(5s);
  hold_at_target(false);
  expect_it_finishes_within(kStoppedAfter + kWholeTrain);
}

TEST_F(Hold, AndTheLossOfEveryConnection) {
  hold_at_target();
  for (const unsigned index : {0, 1, 2}) from.kill(from.lane(index));
  advance(5s);
  hold_at_target(false);
  expect_it_finishes_within(kWholeTrain);
}

TEST_F(Hold, ATargetThatDiesMeanwhileFailsItOneQuestionLaterAtMost) {
  hold_at_target();
  advance(1s);
  for (Link& link : links) link.stalled = link.mute = true;
  const Duration took = drain();
  EXPECT_GE(took, kPeerDeadline);
  EXPECT_LE(took, kPeerDeadline + kAskAgain);
  EXPECT_EQ(from.outcomes().back(), Errc::peer_failed);
  EXPECT_EQ(at_origin().unsent_bytes, 0U);
}

TEST_F(Hold, AGoDoesNotPutOffTheFailureOfAnOriginThatCannotBeHeard) {
  hold_at_target();
  advance(1s);
  for (Link& link : links) link.stalled = true;
  const Instant cut_at = from.now;
  advance(1s);
  hold_at_target(false);
  drain();
  EXPECT_LE(from.now - cut_at, kPeerDeadline + 200ms);
  EXPECT_EQ(from.outcomes().back(), Errc::peer_failed);
}

TEST_F(Hold, AResetCancelsWhatIsHeldAndTheNewEraBeginsUnheld) {
  hold_at_target();
  from.origin.reset({});
  from.send();
  EXPECT_EQ(from.outcomes().back(), Errc::cancelled);
  drain();
  EXPECT_EQ(at_target().unsent_bytes, 0U);
  EXPECT_FALSE(to.state().held);

  const std::uint64_t before = to.counter();
  begin_train();
  EXPECT_LE(drain(), kWholeTrain);
  EXPECT_EQ(to.counter(), before + kTrainBlocks);
}

}  // namespace
}  // namespace stile::protocol
