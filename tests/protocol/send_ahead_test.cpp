// Operations that leave before their barrier is met, and how the target keeps them waiting.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

class SendAhead : public testing::Test, public OriginRig {
 protected:
  SendAhead() { connect(); }
};

TEST_F(SendAhead, FencedWorkLeavesAtOnceWithItsBarrier) {
  put_block(0, 'a');
  origin.fence();
  put_block(3, 'b');
  send();
  for (const unsigned index : {0, 1, 2}) {
    const Transcript sent = lane(index).take();
    ASSERT_THAT(sent.bundles, SizeIs(2));
    EXPECT_THAT(sent.bundles[0].barriers, ElementsAre(1_s));
    EXPECT_THAT(sent.bundles[1].barriers, ElementsAre(4_s));
  }
}

TEST_F(SendAhead, AGetNeverLeavesBeforeItsOwnFlushIsOver) {
  add(1);
  origin.fence();
  get(0, 8, 2);
  send();
  EXPECT_THAT(take_sent(), ElementsAre(1));
  tell(0, forge::ack(2_s));
  EXPECT_THAT(take_sent(), ElementsAre(2));
}

TEST_F(SendAhead, NothingFencedBehindAGetLeavesBeforeItsReply) {
  get(0, 8, 1);
  add(2);
  origin.fence();
  add(3);
  send();
  tell(0, forge::ack(3_s));
  EXPECT_THAT(take_sent(), ElementsAre(1, 2));
  tell(0, forge::reply(1_s, filled(8, 'a')));
  EXPECT_THAT(take_sent(), ElementsAre(3));
}

TEST(SendAheadWithBytesToSpare, StopsAtTheWindowOfOperations) {
  OriginRig rig({.opening_bytes = Tuning{}.window_bytes});
  rig.connect();
  for (std::uint64_t tag = 0; tag <= wire::kWindowOperations; ++tag) rig.add(tag);
  rig.send();
  EXPECT_THAT(rig.take_sent(), SizeIs(wire::kWindowOperations));
  rig.tell(0, forge::ack(2_s));
  EXPECT_THAT(rig.take_sent(), ElementsAre(wire::kWindowOperations + 1));
}

class ABlockThatFillsTheWindow : public testing::Test, public OriginRig {
 protected:
  static Tuning one_block() {
    Tuning tuning = small_pieces();
    tuning.opening_bytes = 3 * kPieceBytes;
    return tuning;
  }
  ABlockThatFillsTheWindow() : OriginRig(one_block()) {
    connect();
    put_block(0, 'a');
    send();
    EXPECT_THAT(take_sent(), ElementsAre(1, 2, 3));
  }
};

TEST_F(ABlockThatFillsTheWindow, IsFollowedByItsAddAtOnce) {
  origin.fence();
  add(1);
  send();
  EXPECT_THAT(take_sent(), ElementsAre(4));
}

TEST_F(ABlockThatFillsTheWindow, IsFollowedByNothingMoreUntilThereIsRoom) {
  add(1);
  add(2);
  put(3, 'b');
  send();
  EXPECT_THAT(take_sent(), ElementsAre(4));
  tell(0, forge::ack(5_s));
  EXPECT_THAT(take_sent(), ElementsAre(5, 6));
}

TEST_F(ABlockThatFillsTheWindow, KeepsAGetWaiting) {
  get(0, kPieceBytes, 1);
  send();
  EXPECT_THAT(take_sent(), IsEmpty());
}

class Early : public testing::Test, public TargetRig {
 protected:
  explicit Early(const Tuning& tuning = small_pieces()) : TargetRig(tuning) {}

  void expect_both_applied_in_order() {
    EXPECT_TRUE(holds(0, 'b'));
    EXPECT_EQ(target.counters().applied_operations, 2U);
    EXPECT_EQ(borrowed_bytes, 0U);
  }

  const Duration park_for = Tuning{}.park_for;
  const Buffer earlier = bundle(1_s, {forge::put(slot(0), 'a')});
  const Buffer later = bundle(2_s, {forge::put(slot(0), 'b').fenced_at(2_s)});
  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(Early, SmallOperationsAreHeldAndThenAppliedOnceInTheOrderOfTheirBarriers) {
  const Buffer third = bundle(3_s, {forge::fetch_add(1).fenced_at(3_s)});
  tell(b, third + bundle(2_s, {forge::add(10).fenced_at(2_s)}) + third);
  EXPECT_EQ(counter(), 0U);
  tell(a, earlier);
  EXPECT_EQ(counter(), 11U);
  EXPECT_EQ(a.take().results.at(0).value, 10U);
  EXPECT_EQ(state().held_operations, 0U);
}

TEST_F(Early, ABulkPutIsParkedInItsSocketAndCostsNoCopyIfItsTurnComesSoon) {
  tell(b, later);
  advance(park_for / 2);
  EXPECT_FALSE(b.unread.empty());
  EXPECT_TRUE(untouched(0));
  tell(a, earlier);
  expect_both_applied_in_order();
  EXPECT_EQ(target.counters().staged_bytes, 0U);
}

TEST_F(Early, ItStaysParkedForAsLongAsAnotherLaneIsAtWork) {
  a.unread = earlier;
  tell(b, later);
  advance(10 * park_for);
  EXPECT_EQ(target.counters().staged_bytes, 0U);
  run(&a);
  expect_both_applied_in_order();
}

TEST_F(Early, OtherwiseItIsStagedAndSoUncoversAReissueBehindIt) {
  tell(b, later + earlier);
  EXPECT_TRUE(untouched(0));
  advance(park_for);
  expect_both_applied_in_order();
  EXPECT_EQ(target.counters().staged_bytes, kPieceBytes);
}

TEST_F(Early, ALaneThatCrawlsThroughItsBundleDoesNotKeepItParked) {
  Buffer start = earlier;
  Buffer more = cut_off(start, 200);
  std::ignore = cut_off(more, 100);
  tell(b, later);
  tell(a, start);
  advance(park_for / 2);
  tell(a, more);
  advance(park_for / 2);
  EXPECT_EQ(target.counters().staged_bytes, kPieceBytes);
}

TEST_F(Early, NorDoProbesOnAnotherLane) {
  tell(b, later);
  advance(park_for / 2);
  tell(a, forge::probe());
  advance(park_for / 2);
  EXPECT_EQ(target.counters().staged_bytes, kPieceBytes);
}

TEST_F(Early, HavingGivenUpALaneStagesAtOnceUntilTheOriginHasHeardThatTheBarrierWasMet) {
  tell(b, later);
  advance(park_for);
  tell(b, bundle(3_s, {forge::put(slot(1), 'c').fenced_at(3_s)}));
  EXPECT_EQ(state().held_operations, 2U);
  tell(a, earlier);
  tell(b, bundle(5_s, {forge::put(slot(2), 'e').fenced_at(5_s)}, {.confirmed = 4_s}));
  EXPECT_EQ(state().held_operations, 0U);
  EXPECT_FALSE(b.unread.empty());
}

TEST_F(Early, AStagedCopyDoesNotOverwriteWhatCameAfterItsTwin) {
  Buffer start = later;
  const Buffer rest = cut_off(start, 100);
  tell(b, start);
  advance(park_for);
  tell(a, earlier + later + bundle(3_s, {forge::put(slot(0), 'c').fenced_at(3_s)}));
  tell(b, rest);
  EXPECT_TRUE(holds(0, 'c'));
  EXPECT_EQ(borrowed_bytes, 0U);
}

TEST_F(Early, AStagedCopyWaitsWhileItsTwinIsInsideARead) {
  Buffer start = later;
  const Buffer rest = cut_off(start, kPieceBytes);
  tell(b, start);
  advance(park_for);
  tell(a, earlier + start);
  const auto slices = begin_read(a);
  tell(b, rest);
  EXPECT_TRUE(holds(0, 'a'));
  end_read(a, slices);
  expect_both_applied_in_order();
}

TEST_F(Early, WhatIsHeldBehindARejectedOperationIsDropped) {
  tell(b, later + bundle(3_s, {forge::add().fenced_at(3_s)}));
  advance(park_for);
  tell(a, bundle(1_s, {forge::add().with_key(RegionKey{1})}));
  EXPECT_TRUE(untouched(0));
  EXPECT_EQ(counter(), 0U);
  EXPECT_EQ(borrowed_bytes, 0U);
}

TEST_F(Early, WithoutRoomInTheNodeTheConnectionIsNotReadUntilTheBarrierIsMet) {
  node_budget_bytes = 0;
  tell(b, later);
  advance(10 * park_for);
  EXPECT_FALSE(b.unread.empty());
  tell(a, earlier);
  expect_both_applied_in_order();
}

class EarlyWithRoomForOne : public Early {
 protected:
  EarlyWithRoomForOne() : Early({.held_bytes = kPieceBytes * 3 / 2}) {}
};

TEST_F(EarlyWithRoomForOne, TheLaneThatHasRunOutIsReportedQuietThoughItHasUnreadBytes) {
  tell(b, later + bundle(3_s, {forge::put(slot(1), 'c').fenced_at(2_s)}));
  advance(5 * park_for);
  EXPECT_EQ(state().held_operations, 1U);
  EXPECT_FALSE(b.unread.empty());
  tell(a, forge::probe());
  EXPECT_GT(a.take().acks.at(0).quiet_us.at(1), 0U);
}

void hand_off_blocks(PairRig& rig, unsigned first, unsigned end) {
  for (unsigned block = first; block < end; ++block) {
    rig.from.put_block(0, static_cast<char>('a' + block));
    rig.from.origin.fence();
    rig.from.add(block);
    rig.from.origin.fence();
  }
  rig.send();
}

TEST(SendAheadUnderFaults, AStalledLanesWorkPassesWhatWasSentAheadOnTheOthers) {
  PairRig rig;
  rig.stall(0);
  hand_off_blocks(rig, 0, 4);
  EXPECT_EQ(rig.to.counter(), 0U);
  rig.advance(5ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(0, 1, 2, 3));
  EXPECT_GT(rig.to.target.counters().staged_bytes, 0U);
  rig.resume_all();
  EXPECT_EQ(rig.to.counter(), 4U);
  for (const unsigned piece : {0, 1, 2}) EXPECT_TRUE(rig.to.holds(piece, 'd'));
}

TEST(SendAheadUnderFaults, WithNoRoomAtTheTargetTheFlushFinishesTheWorkAndThenGivesWayAgain) {
  PairRig rig;
  rig.to.node_budget_bytes = 0;
  rig.stall(0);
  hand_off_blocks(rig, 0, 4);
  rig.advance(500ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(rig.to.counter(), 4U);
  for (const unsigned piece : {0, 1, 2}) EXPECT_TRUE(rig.to.holds(piece, 'd'));

  rig.to.asleep = true;
  hand_off_blocks(rig, 4, 6);
  EXPECT_EQ(rig.from.state().queued_operations, 0U);
}

TEST_F(SendAhead, AConnectionThatReplacesAMuteOneCarriesNothingAheadOfItsFlush) {
  put_block(0, 'a');
  origin.fence();
  put_block(3, 'b');
  send();
  answer_datagrams(1U << 0U);
  for (int step = 0; step < 200 && dials(0) == 1; ++step) advance(1ms);
  ASSERT_EQ(dials(0), 2U);
  take_sent();
  tell(0, forge::welcome());
  EXPECT_THAT(take_sent(), ElementsAre(1));
  tell(0, forge::ack(4_s));
  EXPECT_THAT(take_sent(), ElementsAre(4));
}

class Release : public testing::Test, public PairRig {};

TEST_F(Release, WaitsForAllEarlierWorkAndHoldsBackNothingAfterIt) {
  stall(0);
  from.put_block(0, 'a');
  from.release_add(1);
  from.put_block(3, 'b');
  send();
  EXPECT_EQ(to.counter(), 0U);
  EXPECT_TRUE(to.holds(4, 'b') && to.holds(5, 'b'));
  resume_all();
  EXPECT_EQ(to.counter(), 1U);
  EXPECT_EQ(to.target.counters().staged_bytes, 0U);
}

TEST_F(Release, WhereAFenceWouldHaveHeldBackTheNextBlock) {
  stall(0);
  from.put_block(0, 'a');
  from.origin.fence();
  from.add(1);
  from.put_block(3, 'b');
  send();
  EXPECT_TRUE(to.untouched(4) && to.untouched(5));
}

TEST_F(Release, IsNeverAppliedIfEarlierWorkIsRejected) {
  stall(0);
  from.put(kSlots, 'a');
  from.put_block(0, 'a');
  from.release_add(1);
  send();
  EXPECT_EQ(to.state().held_operations, 1U);
  resume_all();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::cancelled));
  EXPECT_EQ(to.counter(), 0U);
}

TEST_F(Release, IsNeverAppliedIfAnEarlierGetFails) {
  from.get(kSlots, 8, 1);
  from.release_add(2);
  send();
  EXPECT_THAT(from.outcomes(), ElementsAre(Errc::out_of_bounds, Errc::cancelled));
  EXPECT_EQ(to.counter(), 0U);
}

}  // namespace
}  // namespace stile::protocol
