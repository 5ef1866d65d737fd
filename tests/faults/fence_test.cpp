// Fences while lanes stall, die and are replaced.
#include <algorithm>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Fence : public PairTest {
 protected:
  // An add that ignored the fence might merely queue behind the earlier work on its
  // lane. This is large enough to spread to the idle lanes, and shows even in part.
  void put_later_block() { must(endpoint.put(later_block_, target.at(kLaterSlot))); }
  [[nodiscard]] bool later_block_is_held() const {
    return untouched(target.bytes(kLaterSlot, later_block_.size()));
  }
  void expect_later_block_to_land() {
    EXPECT_EQ(flush(), Errc::ok);
    EXPECT_TRUE(target.holds(kLaterSlot, later_block_));
  }

 private:
  static constexpr std::size_t kLaterSlot = 32 * kMiB;
  ConstBytes later_block_ = block(2 * kBlockBytes, 9);
};

TEST_F(Fence, HoldsAndFinishesWhenALaneAndThenItsReplacementAreReplacedDuringTheFlush) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {.block_bytes = kPieceBytes});
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  handoffs.send();
  put_later_block();
  unsigned victim = 0;
  await("a lane carries earlier work",
        [&] { return lane(victim = busiest_lane()).unacknowledged_operations > 0; });

  for (int replacement = 0; replacement < 2; ++replacement) {
    const std::uint32_t generation = lane(victim).generation;
    must(origin.inject({.action = FaultAction::kill, .lane = victim, .duration = 0us}));
    await("the lane is replaced", [&] {
      const LaneSnapshot now = lane(victim);
      return now.generation > generation && (works(now.state) || now.state == LaneState::silent);
    });
    ASSERT_EQ(target.counter(kCounter), 0U);
    ASSERT_TRUE(later_block_is_held());
    ASSERT_TRUE(nothing_completed());
  }

  origin.clear_faults();
  EXPECT_EQ(handoffs.finish(), 0U);
  expect_later_block_to_land();
  EXPECT_GE(counters().lanes_replaced, 2U);
}

// With every lane gone the replacements must take the work, so each dies holding some.
TEST_F(Fence, HoldsAndFinishesWhenEveryLaneIsReplacedTwiceWhileCarryingItsEarlierWork) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  handoffs.send();

  std::vector<LaneSnapshot> killed(4);
  for (int kills = 0; kills < 3; ++kills) {
    await("a new connection carries earlier work", [&] {
      const unsigned busiest = busiest_lane();
      const LaneSnapshot now = lane(busiest);
      return now.generation > killed[busiest].generation && now.unacknowledged_operations > 0;
    });
    ASSERT_EQ(target.counter(kCounter), 0U);
    killed = state().lanes;
    must(origin.inject(kResetEveryLane));
  }

  origin.clear_faults();
  EXPECT_EQ(handoffs.finish(), 0U);
}

TEST_F(Fence, HoldsBackPutsAndGetsAsWellAsAtomics) {
  const ConstBytes earlier = block(kPieceBytes, 1);
  const Bytes read_back = buffer(8);
  use_lanes();
  const std::uint64_t reissued_bytes = counters().reissued_bytes;
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));

  must(endpoint.put(earlier, target.at(kSlot)));
  endpoint.fence();
  put_later_block();
  must(endpoint.get(read_back, target.at(kSlot + kPieceBytes - 8)));
  await_half_written(target.bytes(kSlot, kPieceBytes));
  await("the origin tries another lane",
        [&] { return counters().reissued_bytes > reissued_bytes; });
  EXPECT_TRUE(later_block_is_held());

  origin.clear_faults();
  expect_later_block_to_land();
  EXPECT_TRUE(same(read_back, earlier.last(8)));
}

TEST_F(Fence, AReissuedGetDoesNotSeeWhatWasFencedBehindIt) {
  const ConstBytes old_block = block(kPieceBytes, 1);
  const ConstBytes new_bytes = block(8, 2);
  const Bytes read_back = buffer(kPieceBytes);
  std::copy(old_block.begin(), old_block.end(), target.bytes(kSlot, kPieceBytes).begin());
  use_lanes();
  const std::uint64_t applied = target.counters().applied_operations;
  must(origin.inject(kStallReplies));

  must(endpoint.get(read_back, target.at(kSlot)));
  endpoint.fence();
  must(endpoint.put(new_bytes, target.at(kSlot)));
  await("the target answers the get",
        [&] { return target.counters().applied_operations > applied; });
  must(origin.inject(kResetEveryLane));
  origin.clear_faults();

  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(same(read_back, old_block));
  EXPECT_TRUE(target.holds(kSlot, new_bytes));
}

// A block takes less than a stall, so the stalls pile up, and end under later blocks.
TEST_F(Fence, HoldsWhileStallsOverlap) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  for (unsigned block = 0; block < 60; ++block) {
    must(origin.inject(
        {.action = FaultAction::stall, .lane = block % kFabricLanes, .duration = 20ms}));
    handoffs.send();
    ASSERT_EQ(handoffs.finish(), 0U);
  }
}

TEST(SelectiveFlush, AStallOnALaneThatCarriedNoEarlierWorkDoesNotDelayAFence) {
  Pair pair({.lanes = 8});
  pair.use_lanes();
  const auto before = pair.state().lanes;
  // Keeps the earlier work unacknowledged until the fence and the stall are both in place.
  pair.target.inject({.action = FaultAction::stall, .direction = FaultDirection::sent});
  must(pair.endpoint.put(pair.block(8, 1), pair.target.at(kOtherCounter)));
  await("the earlier put lands", [&] { return pair.target.counter(kOtherCounter) != 0; });

  unsigned idle = 6;
  while (idle > 0 && pair.lane(idle).sent_bytes != before[idle].sent_bytes) --idle;
  must(pair.origin.inject({.action = FaultAction::stall, .lane = idle}));
  ASSERT_EQ(pair.lane(idle).sent_bytes, before[idle].sent_bytes);
  pair.endpoint.fence();
  must(pair.endpoint.put(pair.block(8, 2), pair.target.at(kCounter), Tag{}));
  ASSERT_TRUE(pair.nothing_completed());
  pair.target.clear_faults();

  EXPECT_EQ(pair.next().code, Errc::ok);
  // A flush that involved the stalled lane could only have ended by giving it up.
  // The later put may have been sent on it, which is no fault of the fence.
  const LaneSnapshot stalled = pair.lane(idle);
  if (stalled.sent_bytes == before[idle].sent_bytes) {
    EXPECT_EQ(stalled.generation, before[idle].generation);
    EXPECT_NE(stalled.state, LaneState::down);
  }
}

// One workload, with and without the fence: each block meets a stall on one lane.
std::uint64_t torn_blocks(bool fenced, unsigned most_blocks) {
  Pair pair;
  Handoffs handoffs(pair.endpoint, pair.origin.completions(), pair.target, {.fenced = fenced});
  std::uint64_t torn = 0;
  for (unsigned block = 0; block < most_blocks && torn == 0; ++block) {
    // Stalls that overlapped would leave only the fallback, on which nothing overtakes.
    pair.origin.clear_faults();
    pair.use_lanes();
    must(pair.origin.inject(
        {.action = FaultAction::stall, .lane = block % kFabricLanes, .duration = 20ms}));
    handoffs.send();
    torn = handoffs.finish();
  }
  return torn;
}

TEST(NegativeControl, WithoutTheFenceTheCheckerReportsTornBlocks) {
  EXPECT_GT(torn_blocks(/*fenced=*/false, 1000), 0U);
}

TEST(NegativeControl, WithTheFenceItReportsNone) {
  EXPECT_EQ(torn_blocks(/*fenced=*/true, 60), 0U);
}

}  // namespace
}  // namespace stile::test
