// Bytes that were stalled in mid-frame, and arrive when their memory has another use.
#include <algorithm>

#include "support/pair.hpp"

namespace stile::test {
namespace {

class LateWrite : public PairTest {
 protected:
  static constexpr unsigned kStalledLane = 0;

  // Leaves the next operation only one lane to take, until these faults are cleared.
  template <typename Injector>
  static void kill_the_other_lanes(Injector&& inject) {
    for (unsigned other = 1; other <= kFallbackLane; ++other) {
      inject(Fault{.action = FaultAction::kill, .lane = other});
    }
  }

  // Stops the lane half-way through a piece, and later also keeps a replacement
  // from evicting the connection that holds the other half.
  static Fault half_a_piece(FaultDirection direction) {
    Fault fault = stall_in_mid_piece(direction);
    fault.lane = kStalledLane;
    return fault;
  }
  static Fault the_whole_lane() { return {.action = FaultAction::stall, .lane = kStalledLane}; }

  // The stalled put's twin completes on another lane, and then a newer block takes the slot.
  void reuse_the_slot() {
    ASSERT_EQ(next().code, Errc::ok);
    ASSERT_TRUE(target.holds(kSlot, old_block_));
    fill_pattern(old_block_, 3);
    must(endpoint.put(new_block_, target.at(kSlot)));
    ASSERT_EQ(flush(), Errc::ok);
  }

  Bytes old_block_ = block(kPieceBytes, 1);
  Bytes new_block_ = block(kPieceBytes, 2);
  Bytes slot_ = target.bytes(kSlot, kPieceBytes);
};

TEST_F(LateWrite, APutStalledAtTheTargetAndReleasedAfterItsSlotWasReusedChangesNothing) {
  use_lanes();
  kill_the_other_lanes([&](const Fault& fault) { must(origin.inject(fault)); });
  target.inject(half_a_piece(FaultDirection::received));
  must(endpoint.put(old_block_, target.at(kSlot), Tag{}));
  await_half_written(slot_);
  target.inject(the_whole_lane());

  origin.clear_faults();
  reuse_the_slot();
  target.clear_faults();
  use_lanes(kStalledLane);

  EXPECT_TRUE(same(slot_, new_block_));
}

TEST_F(LateWrite, APutStalledAtTheOriginAndReleasedAfterItsSlotWasReusedChangesNothing) {
  use_lanes();
  kill_the_other_lanes([&](const Fault& fault) { target.inject(fault); });
  must(origin.inject(half_a_piece(FaultDirection::sent)));
  must(endpoint.put(old_block_, target.at(kSlot), Tag{}));
  await_half_written(slot_);
  must(origin.inject(the_whole_lane()));

  target.clear_faults();
  reuse_the_slot();
  origin.clear_faults();
  use_lanes(kStalledLane);

  EXPECT_TRUE(same(slot_, new_block_));
}

TEST_F(LateWrite, APutStalledInMidFrameAndReleasedAfterItsKeyWasRevokedChangesNothing) {
  const RegionHandle region = target.register_region(kSlot, kPieceBytes);
  use_lanes();
  target.inject(stall_in_mid_piece(FaultDirection::received));
  must(endpoint.put(old_block_, region.at(0), Tag{}));
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  await_half_written(slot_);

  target.revoke(region.key);
  std::copy(new_block_.begin(), new_block_.end(), slot_.begin());
  target.clear_faults();

  EXPECT_EQ(next().code, Errc::cancelled) << "a rejection would say that none of it was written";
  EXPECT_EQ(endpoint.error().value().code(), Errc::bad_key);
  EXPECT_EQ(next().code, Errc::cancelled);
  must(endpoint.reset());
  use_lanes();
  EXPECT_TRUE(same(slot_, new_block_));
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(LateWrite, APutStalledInMidFrameAndReleasedAfterAResetChangesNothing) {
  use_lanes();
  kill_the_other_lanes([&](const Fault& fault) { must(origin.inject(fault)); });
  target.inject(half_a_piece(FaultDirection::received));
  hand_off(old_block_, kSlot, Tag{1});
  await_half_written(slot_);
  target.inject(the_whole_lane());

  must(endpoint.reset(Tag{2}));
  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::cancelled);
  ASSERT_EQ(next().code, Errc::ok);
  std::copy(new_block_.begin(), new_block_.end(), slot_.begin());
  target.clear_faults();
  use_lanes(kStalledLane);

  EXPECT_TRUE(same(slot_, new_block_));
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(LateWrite, AGetsReplyStalledInMidFrameLeavesTheBufferAloneOnceItsTwinHasCompleted) {
  std::copy(old_block_.begin(), old_block_.end(), slot_.begin());
  const Bytes into = buffer(kPieceBytes);
  use_lanes();
  kill_the_other_lanes([&](const Fault& fault) { target.inject(fault); });
  const std::uint64_t applied = target.counters().applied_operations;
  must(origin.inject(half_a_piece(FaultDirection::received)));
  must(endpoint.get(into, target.at(kSlot), Tag{}));
  await("the target answers", [&] { return target.counters().applied_operations > applied; });
  ASSERT_TRUE(nothing_completed());

  target.clear_faults();
  ASSERT_EQ(next().code, Errc::ok);
  ASSERT_TRUE(same(into, old_block_));
  std::copy(new_block_.begin(), new_block_.end(), into.begin());
  origin.clear_faults();
  use_lanes(kStalledLane);

  EXPECT_TRUE(same(into, new_block_));
}

TEST_F(LateWrite, AGetNeverReturnsWhatWasWrittenAfterItsKeyWasRevoked) {
  constexpr std::size_t kBytes = 32 * kMiB;  // Far more than the sockets hold.
  const RegionHandle region = target.register_region(kSlot, kBytes);
  const Bytes into = buffer(kBytes);
  const ConstBytes secret = block(kBytes, 4);
  use_lanes();
  const std::uint64_t applied = target.counters().applied_operations;
  must(origin.inject(kStallReplies));
  must(endpoint.get(into, region.at(0), Tag{}));
  await("the target starts to answer",
        [&] { return target.counters().applied_operations > applied; });

  target.revoke(region.key);
  std::copy(secret.begin(), secret.end(), target.bytes(kSlot, kBytes).begin());
  origin.clear_faults();

  const Errc outcome = next().code;
  const Errc cause = outcome == Errc::cancelled ? endpoint.error().value().code() : outcome;
  EXPECT_TRUE(cause == Errc::bad_key || cause == Errc::ok) << cause;
  EXPECT_TRUE(untouched(into));
}

}  // namespace
}  // namespace stile::test
