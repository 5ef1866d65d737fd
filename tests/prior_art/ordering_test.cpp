// Ways in which other transports' fences and flushes have gone wrong with no lane
// failing. A bare number is an issue or pull request of github.com/openucx/ucx.
#include <algorithm>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using Ordering = PairTest;

// #9443: operations of different sizes took different lanes, and the fence did nothing.
TEST_F(Ordering, ATinyPutFencedBehindALargeOneOverwritesIt) {
  const ConstBytes large = block(kBlockBytes, 1);
  const ConstBytes tiny = block(8, 2);
  use_lanes();
  for (std::size_t piece = 0; piece < 32; ++piece) {
    const std::size_t end = kSlot + (piece + 1) * kPieceBytes;
    must(origin.inject({.lane = piece % kFabricLanes, .duration = 2ms}));
    must(endpoint.put(large, target.at(kSlot)));
    endpoint.fence();
    must(endpoint.put(tiny, target.at(end - 8)));
    ASSERT_EQ(flush(), Errc::ok);
    ASSERT_TRUE(target.holds(end - 8, tiny)) << "piece " << piece;
  }
}

// #9664: a fence returned before every endpoint had been flushed.
TEST_F(Ordering, AnIdlePeersFenceSaysNothingAboutABusyPeer) {
  const PeerProcess idle;
  const CompletionQueue queue;
  Endpoint to_idle = origin.connect(idle.address(), queue);
  Fault stall = stall_in_mid_piece(FaultDirection::sent);
  stall.peer = target.address();
  must(origin.inject(stall));
  const ConstBytes data = block(kPieceBytes, 1);
  hand_off(data, kSlot, Tag{});
  await_half_written(target.bytes(kSlot, kPieceBytes));

  to_idle.fence();
  must(to_idle.add(idle.at(kCounter), 1, Tag{}));
  EXPECT_EQ(next_completion(queue).code, Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 0U);

  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
}

// #9502: a flush vouched for writes that had been received but not yet applied.
TEST_F(Ordering, BytesThatOnlyTheTargetsKernelHasDoNotCompleteAnything) {
  const ConstBytes data = block(64, 1);
  use_lanes();
  target.stop();
  must(endpoint.put(data, target.at(kSlot), Tag{}));
  await("the put is sent", [&] { return state().unacknowledged_operations == 1; });
  EXPECT_FALSE(origin.completions().wait(100ms));

  target.resume();
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
}

// #9632, #9653: a notification on a fast transport overtook the data on a slow one.
// #10003 is the same without a fence; see NegativeControl in tests/faults.
TEST_F(Ordering, TheSignalDoesNotTakeAFastLanePastDataOnSlowOnes) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  for (unsigned round = 0; round < 12; ++round) {
    for (unsigned slow = 0; slow < kFabricLanes; ++slow) {
      if (slow != round % kFabricLanes) must(origin.inject({.lane = slow, .duration = 10ms}));
    }
    handoffs.send();
    ASSERT_EQ(handoffs.finish(), 0U);
  }
}

// #10602, #10612, #10581: fences with no work before them, or no connection, crashed.
TEST_F(Ordering, AFenceMayComeFirstTwiceOrAfterAFlush) {
  endpoint.fence();
  endpoint.fence();
  must(endpoint.swap(target.at(kCounter), 1, Tag{}));
  endpoint.fence();
  endpoint.fence();
  must(endpoint.swap(target.at(kCounter), 2, Tag{}));
  EXPECT_EQ(next().value, 0U);
  EXPECT_EQ(next().value, 1U);
  ASSERT_EQ(flush(), Errc::ok);
  endpoint.fence();
  ASSERT_EQ(flush(), Errc::ok);
  endpoint.fence();
  must(endpoint.swap(target.at(kCounter), 3, Tag{}));
  EXPECT_EQ(next().value, 2U);
  EXPECT_EQ(counters().fences, 2U) << "empty epochs do not count";
}

// #11636, #11673, #11699: what one fence left behind slowed all later puts.
TEST_F(Ordering, AfterAFenceUnfencedOperationsDoNotWaitForEachOther) {
  use_lanes();
  hand_off(block(kBlockBytes, 1), kSlot);
  ASSERT_EQ(flush(), Errc::ok);

  must(origin.inject(kStallReplies));
  for (std::uint64_t sent = 1; sent <= 20; ++sent) {
    must(endpoint.add(target.at(kOtherCounter), 1));
    await("it lands with its predecessors unacknowledged",
          [&] { return target.counter(kOtherCounter) == sent; });
  }
}

// #7140: a flush ended early, and a sender that then exited lost its last messages.
// Mooncake #2086 and vLLM #44238 also report completion before the data had landed.
TEST(Flush, ASenderMayVanishTheMomentThatItCompletes) {
  PeerProcess sender;
  const PeerProcess receiver;
  const Bytes data = sender.bytes(0, 8 * kMiB);
  for (std::uint64_t round = 1; round <= 5; ++round) {
    fill_pattern(data, round);
    sender.hand_off(receiver.address(), data.size(), receiver.at(kSlot), receiver.at(kCounter));
    ASSERT_EQ(sender.finish_handoff_and_die(), Errc::ok);
    EXPECT_EQ(receiver.counter(kCounter), round);
    EXPECT_TRUE(receiver.holds(kSlot, data));
    sender.restart();
  }
}

// #4318: one acknowledgement for several puts confused the flush's count.
TEST_F(Ordering, PutsThatAreAcknowledgedTogetherEachCompleteOnce) {
  constexpr std::uint64_t kPuts = 500;
  const ConstBytes data = block(kPuts * 16, 1);
  use_lanes();
  target.stop();  // It will find them all waiting, and answer them at once.
  for (std::uint64_t i = 0; i < kPuts; ++i) {
    must(endpoint.put(data.subspan(i * 16, 16), target.at(kSlot + i * 16), Tag{2 * i}));
    must(endpoint.flush(Tag{2 * i + 1}));
  }
  await("they are all sent", [&] { return state().unacknowledged_operations == kPuts; });
  target.resume();

  for (std::uint64_t tag = 0; tag < 2 * kPuts; ++tag) ASSERT_EQ(next().tag, tag);
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
}

// #11925: a fence during connection set-up blocked. #11926: lanes that were not up
// yet counted as flushed.
TEST_F(Ordering, FencesIssuedWhileLanesAreConnectingNeitherBlockNorLeak) {
  must(origin.inject(kStallEverything));
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  handoffs.send(4);
  await("a lane is connecting", [&] { return lane(0).state == LaneState::connecting; });
  EXPECT_TRUE(nothing_completed());
  origin.clear_faults();
  EXPECT_EQ(handoffs.finish(), 0U);
}

// #11926: a fence's flush could wait for the very request that had started it.
TEST_F(Ordering, FlushesBetweenQueuedFencesAllFinish) {
  must(origin.inject(kStallEverything));
  for (std::uint64_t i = 0; i < 200; ++i) {
    must(endpoint.swap(target.at(kCounter), i + 1, Tag{}));
    must(endpoint.flush(Tag{}));
    endpoint.fence();
    must(endpoint.flush(Tag{}));
  }
  origin.clear_faults();
  for (std::uint64_t i = 0; i < 200; ++i) {
    ASSERT_EQ(next().value, i);
    ASSERT_EQ(next().code, Errc::ok);
    ASSERT_EQ(next().code, Errc::ok);
  }
}

// #11927: parts of an operation that were to start later escaped the fence.
TEST_F(Ordering, AFenceCoversThePiecesOfALargePutThatHaveNotBeenSentYet) {
  const ConstBytes data = block(60 * kMiB, 1);
  must(endpoint.put(data, target.at(kSlot)));
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1));
  ASSERT_TRUE(target.doorbell().wait_until(target.word(kCounter), 1, kPatience));
  target.stop();
  EXPECT_TRUE(target.holds(kSlot, data));
}

}  // namespace
}  // namespace stile::test
