// What an origin can make the target hold, for how long, and what it costs to be rid of it.
#include <ctime>

#include "rigs.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

class Holding : public testing::Test, public TargetRig {
 protected:
  /// Until the put has come in full, and the lane has given up waiting with it.
  void stage(TargetEnd& end, const Buffer& bytes) {
    tell(end, bytes);
    advance(Tuning{}.park_for);
  }
  static Buffer second_put(char fill) {
    return bundle(2_s, {forge::put(slot(0), fill).fenced_at(2_s)});
  }

  const Buffer first = bundle(1_s, {forge::put(slot(1), 'a')});
  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
  TargetEnd& c = connect(2);
};

TEST_F(Holding, ANumberIsHeldOnceWhateverItsOtherCopiesSay) {
  tell(b, bundle(3_s, {forge::add(1).fenced_at(2_s)}));
  const std::size_t borrowed_for_one = borrowed_bytes;
  for (int copy = 0; copy < 100; ++copy) {
    tell(c, bundle(3_s, {forge::add(10).fenced_at(Sequence::first + copy % 3)}));
  }
  EXPECT_EQ(state().held_operations, 1U);
  EXPECT_EQ(borrowed_bytes, borrowed_for_one);
  EXPECT_EQ(target.counters().duplicates_dropped, 100U);
  EXPECT_EQ(counter(), 0U);

  tell(a, first);
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Holding, TheTwinOfAHeldPutIsNeitherParkedNorStaged) {
  stage(b, second_put('b'));
  tell(c, second_put('x') + first);
  EXPECT_TRUE(holds(0, 'b'));
  EXPECT_EQ(target.counters().staged_bytes, kPieceBytes);
}

TEST_F(Holding, OfTwoCopiesThatAreStagedSideBySideTheFirstToEndIsKept) {
  Buffer start = second_put('x');
  const Buffer rest = cut_off(start, 100);
  stage(c, start);
  stage(b, second_put('b'));
  tell(c, rest);
  EXPECT_EQ(state().held_operations, 1U);
  tell(a, first);
  EXPECT_TRUE(holds(0, 'b'));
  EXPECT_EQ(borrowed_bytes, 0U);
}

TEST_F(Holding, APutThatIsHeldWhileItsTwinsLastReadIsUnderWayIsAppliedOnce) {
  Buffer start = second_put('b');
  const Buffer payload = cut_off(start, kPieceBytes);
  stage(b, start);
  tell(a, first + start);
  a.unread = payload;
  const auto slices = begin_read(a);
  tell(b, payload);
  EXPECT_EQ(state().held_operations, 1U);
  end_read(a, slices);
  EXPECT_TRUE(holds(0, 'b'));
  EXPECT_EQ(target.counters().applied_operations, 2U);
  EXPECT_EQ(borrowed_bytes, 0U);
}

TEST_F(Holding, AHeldReleaseKeepsNothingBehindItWaiting) {
  tell(b, bundle(3_s, {forge::add(1).fenced_at(3_s), forge::add(10).fenced_at(2_s)}));
  tell(a, first);
  EXPECT_EQ(counter(), 10U);
}

TEST_F(Holding, WhatIsHeldGoesWithTheLastConnectionAndNoSooner) {
  stage(b, second_put('b') + bundle(3_s, {forge::add().fenced_at(3_s)}));
  kill(b);
  kill(a);
  EXPECT_EQ(state().held_operations, 2U);
  kill(c);
  EXPECT_EQ(state().held_operations, 0U);
  EXPECT_EQ(borrowed_bytes, 0U);
}

TEST(HeldTwin, ThatIsHalfDiscardedDoesNotLandOnceItsBarrierIsMet) {
  TargetRig rig({.release_bytes = 1});  // One a call, so the put is still held when it is ready.
  TargetEnd& a = rig.connect(0);
  TargetEnd& b = rig.connect(1);
  const Buffer put = bundle(12_s, {forge::put(slot(0), 'b').fenced_at(2_s)});
  rig.tell(a, bundle(2_s, std::vector(10, forge::add().fenced_at(2_s))) + put);
  rig.advance(Tuning{}.park_for);
  Buffer start = put;
  const Buffer rest = cut_off(start, 100);
  rig.tell(b, start);

  a.unread = bundle(1_s, {forge::add()});
  rig.end_read(a, rig.begin_read(a));
  b.unread = b.unread + rest;
  rig.end_read(b, rig.begin_read(b));
  rig.run(&b);
  EXPECT_TRUE(rig.holds(0, 'b'));
}

TEST(HeldAndDropped, TheOriginSendsItAllAgain) {
  PairRig rig;
  rig.stall(0);
  rig.from.put_block(0, 'a');
  rig.from.origin.fence();
  rig.from.add(1);
  rig.send();
  ASSERT_EQ(rig.to.state().held_operations, 1U);

  // It takes the target two looks to know that the origin is stuck.
  rig.to.target.evict_if_stuck();
  rig.to.run();
  EXPECT_EQ(rig.to.state().connections, 3U);
  rig.to.target.evict_if_stuck();
  rig.to.run();
  EXPECT_EQ(rig.to.state().connections, 0U);
  EXPECT_EQ(rig.to.borrowed_bytes, 0U);

  rig.advance(50ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
  EXPECT_EQ(rig.to.counter(), 1U);
  EXPECT_TRUE(rig.to.holds(0, 'a'));
}

TEST_F(Holding, AnOriginThatHoldsNothingOrIsGettingOnIsNotEvicted) {
  target.evict_if_stuck();
  target.evict_if_stuck();
  tell(b, bundle(9_s, {forge::add().fenced_at(9_s)}));
  target.evict_if_stuck();
  tell(a, first);
  target.evict_if_stuck();
  run();
  EXPECT_EQ(state().connections, 3U);
}

/// The CPU time of 2,000 rejections, each below the last and above all that is held.
std::clock_t cost_of_rejections(std::uint64_t held) {
  TargetRig rig;
  TargetEnd& end = rig.connect(0);
  for (std::uint64_t at = 0; at < held; ++at) {
    rig.tell(end, bundle(2_s + at, {forge::add().fenced_at(2_s)}));
  }
  const std::clock_t before = std::clock();
  for (std::uint64_t number = 60'000; number > 58'000; --number) {
    rig.tell(end, bundle(Sequence{number}, {forge::add().with_key(RegionKey{1})}));
  }
  const std::clock_t cost = std::clock() - before;
  EXPECT_EQ(end.take().acks.back().rejected, 58'001_s);
  EXPECT_EQ(rig.state().held_operations, held);
  return cost;
}

// If each looked at all that is held, the factor would be over a thousand.
TEST(Rejection, CostsNothingForWhatItDoesNotDiscard) {
  EXPECT_LT(cost_of_rejections(50'000), 30 * cost_of_rejections(1));
}

TEST(HeldPuts, TakeNoMoreMemoryThanTheLimitWhateverTheirSize) {
  struct Slots final : StagingBudget {
    bool borrow(std::size_t /*bytes*/) override { return true; }
    void repay(std::size_t /*bytes*/) override {}
    std::byte* take_slot() override { return &any; }
    std::byte any{};
  } slots;
  constexpr std::size_t kLimitBytes = 4 << 20;
  for (const std::uint32_t kibibytes : {4, 16, 33, 57, 63, 64}) {
    HeldOperations held(slots, kLimitBytes);
    const wire::Arrival put{.descriptor = {.length = kibibytes << 10U}};
    std::size_t taken_bytes = 0;
    while (const auto room = held.reserve(put)) {
      taken_bytes += room->payload.get() == &slots.any ? wire::kMaxPieceBytes : kibibytes << 10U;
    }
    EXPECT_LE(taken_bytes, kLimitBytes) << kibibytes;
    EXPECT_GE(taken_bytes, kLimitBytes / 10 * 8) << kibibytes;
  }
}

}  // namespace
}  // namespace stile::protocol
