// Ways in which other transports have gone wrong when a lane or a peer failed.
// A bare number is an issue or pull request of github.com/openucx/ucx.
#include <algorithm>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

Fault kill_lane(unsigned lane) {
  return {.action = FaultAction::kill, .lane = lane};
}

class Recovery : public PairTest {
 protected:
  // The target holds the flush open, so the origin's faults can come and go meanwhile.
  void hold_a_flush_open(std::uint64_t blocks = 1) {
    use_lanes();
    target.inject(stall_in_mid_piece(FaultDirection::received));
    handoffs_.send(blocks);
    await("the flush is under way", [&] { return state().unacknowledged_operations > 0; });
  }

  void kill_and_await(unsigned index) {
    must(origin.inject(kill_lane(index)));
    await("the origin sees the lane go", [&] {
      const LaneSnapshot now = lane(index);
      return now.state != LaneState::up && now.unacknowledged_operations == 0;
    });
  }

  void expect_the_flush_to_hold_and_then_finish() {
    EXPECT_EQ(target.counter(kCounter), 0U);
    EXPECT_TRUE(nothing_completed());
    target.clear_faults();
    EXPECT_EQ(handoffs_.finish(), 0U);
  }

  Handoffs handoffs_{endpoint, origin.completions(), target, {.slots = 16}};
};

// #5946: a lane that failed was never marked as done, and the flush hung.
TEST_F(Recovery, ALaneKilledJustAsAFlushStartsDoesNotHangIt) {
  for (unsigned round = 0; round < 30; ++round) {
    handoffs_.send();
    must(origin.inject(
        {.action = FaultAction::kill, .lane = round % kFabricLanes, .duration = 0us}));
    ASSERT_EQ(handoffs_.finish(), 0U);
  }
  EXPECT_GT(counters().lanes_replaced, 0U);
}

// #5952: a flush on a failed endpoint finished early, and with success.
TEST_F(Recovery, LosingEveryLaneInMidFlushIsAnErrorAndReleasesNothing) {
  hold_a_flush_open();
  must(origin.inject({.action = FaultAction::kill}));
  target.clear_faults();
  const Errc outcome = next().code;
  EXPECT_EQ(outcome, Errc::peer_failed);
  EXPECT_NE(flush(), Errc::ok);
  if (target.counter(kCounter) != 0) {
    EXPECT_TRUE(target.holds(kSlot, pattern(kBlockBytes, 0)));
  }
}

// #5127: other lanes still pointed at a flush that had been cancelled.
TEST_F(Recovery, RepliesThatArriveAfterACancellationCompleteNothingAndWriteNowhere) {
  fill_pattern(target.bytes(kSlot, kBlockBytes), 1);
  use_lanes();
  must(origin.inject(kStallReplies));
  must(endpoint.fetch_add(target.at(kOtherCounter), 1, Tag{}));
  const Bytes into = buffer(kBlockBytes);
  must(endpoint.get(into, target.at(kSlot), Tag{}));
  await("the target is replying", [&] { return target.counter(kOtherCounter) == 1; });
  must(endpoint.reset());
  EXPECT_EQ(next().code, Errc::cancelled);
  EXPECT_EQ(next().code, Errc::cancelled);

  must(endpoint.fetch_add(target.at(kOtherCounter), 1, Tag{}));
  origin.clear_faults();
  EXPECT_EQ(next().value, 1U) << "the old fetch's reply was taken for the new one's";
  use_lanes();
  EXPECT_TRUE(untouched(into));
}

// #5272, #11255, #11671: lanes that went away during a flush aborted or hung it.
// Commit e964df7ef9: with two changes in one flush, a lane was counted out twice.
TEST_F(Recovery, LanesMayLeaveReturnAndLeaveAgainDuringOneFlush) {
  hold_a_flush_open();
  kill_and_await(0);
  kill_and_await(1);
  const std::uint64_t replaced = counters().lanes_replaced;
  origin.clear_faults();
  await("a lane returns", [&] { return counters().lanes_replaced > replaced; });
  kill_and_await(0);
  kill_and_await(2);
  expect_the_flush_to_hold_and_then_finish();
}

// #7415: the same, while the endpoint was still connecting.
TEST_F(Recovery, LanesMayLeaveWhileTheyAreConnecting) {
  target.inject(kStallEverything);
  handoffs_.send();
  await("a lane is connecting", [&] { return lane(0).state == LaneState::connecting; });
  kill_and_await(0);
  kill_and_await(1);
  expect_the_flush_to_hold_and_then_finish();
}

// #6933: the request to discard a lane was queued on that very lane.
// #11923: a full lane failed and came back at the same index, and was skipped for ever.
TEST_F(Recovery, ALaneThatIsKilledWhileFullIsReplacedInPlaceAndUsedAgain) {
  hold_a_flush_open(16);
  const std::uint32_t generation = lane(0).generation;
  must(endpoint.put(block(16 * kMiB, 1), target.at(40 * kMiB)));
  await("the lane is loaded", [&] { return lane(0).unacknowledged_operations > 0; });
  kill_and_await(0);
  origin.clear_faults();
  expect_the_flush_to_hold_and_then_finish();
  use_lanes(0);
  EXPECT_GT(lane(0).generation, generation);
}

// #6458, #6515: an endpoint was closed while a flush was going through the list of them.
TEST_F(Recovery, EndpointsMayBeClosedByWhoeverHandlesTheirCompletionsWhileOthersFlush) {
  const ConstBytes data = block(4 * kPieceBytes, 1);
  std::vector<Endpoint> endpoints;
  for (std::uint64_t i = 0; i < 16; ++i) {
    Endpoint& each = endpoints.emplace_back(origin.connect(target.address()));
    must(each.put(data, target.at(kSlot + i * data.size())));
    must(each.flush(Tag{i}));
  }
  const std::jthread onlooker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = origin.snapshot();
  });

  std::vector<int> outcomes(endpoints.size());
  for (std::size_t i = 0; i < endpoints.size(); ++i) {
    const Completion completion = next();
    ++outcomes.at(completion.tag);
    EXPECT_TRUE(completion.ok() || (completion.tag % 2 == 1 && completion.code == Errc::cancelled));
    endpoints[completion.tag].close();
    endpoints[completion.tag | 1U].close();
  }
  EXPECT_EQ(outcomes, std::vector(endpoints.size(), 1));
}

// #2829: a flush hung after the peer had failed. vLLM #50754 and TensorRT-LLM #17665:
// nobody was told that the signal would never come.
TEST_F(Recovery, AFlushFailsWhenTheTargetIsKilledUnderIt) {
  hold_a_flush_open();
  must(endpoint.flush(Tag{}));
  target.kill();
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Recovery, AFlushFailsWhenTheTargetIsStoppedUnderIt) {
  hold_a_flush_open();
  must(endpoint.flush(Tag{}));
  target.stop();
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

// #11351: failover found no lane left to fall back on, and crashed.
// SGLang #13054, NIXL #1983 and LightLLM #1470: one outage ended a pair for good.
TEST_F(Recovery, LanesMayBeKilledOneByOneAndThePairStillHasAFuture) {
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    handoffs_.send(2);
    must(origin.inject(kill_lane(index)));
  }
  handoffs_.send(2);
  ASSERT_EQ(handoffs_.finish(), 0U);

  must(origin.inject(kill_lane(kFallbackLane)));
  must(endpoint.add(target.at(kOtherCounter), 1));
  EXPECT_EQ(flush(), Errc::peer_failed);

  origin.clear_faults();
  must(endpoint.reset());
  handoffs_.send(2);
  EXPECT_EQ(handoffs_.finish(), 0U);
  EXPECT_EQ(target.counter(kOtherCounter), 0U);
}

// #11452: half a message blocked all later ones once it was resent in other fragments.
TEST_F(Recovery, AStreamMayBeCutAtAnyByteOfAHeaderOrItsPayload) {
  Pair single({.lanes = 1});
  const Bytes data = single.buffer(100);
  std::uint64_t handoffs = 0;
  for (std::uint64_t cut = 0; cut < 240; cut += 7) {
    must(single.endpoint.add(single.target.at(kOtherCounter), 1));
    ASSERT_EQ(single.flush(), Errc::ok);
    must(single.origin.inject(
        {.action = FaultAction::drop, .direction = FaultDirection::sent, .after_bytes = cut}));
    const std::uint64_t sent_bytes = single.lane(0).sent_bytes;
    fill_pattern(data, cut);
    single.hand_off(data, kSlot);
    await("the put is sent", [&] { return single.lane(0).sent_bytes > sent_bytes; });
    must(single.origin.inject(kResetEveryLane));
    single.origin.clear_faults();

    ASSERT_EQ(single.flush(), Errc::ok);
    ASSERT_TRUE(single.target.holds(kSlot, data)) << "cut at " << cut;
    ASSERT_EQ(single.target.counter(kCounter), ++handoffs) << "cut at " << cut;
  }
}

// NVMe/TCP (linux-nvme, February 2025): a write was retried on another path, and then
// the original landed on newer data. tests/faults has the same in mid-frame.
TEST_F(Recovery, WholeOriginalsThatArriveAfterTheirRetriesDoNotUndoNewerData) {
  const ConstBytes data = block(kBlockBytes, 1);
  await("the stalled lane takes part of a block", [&] {
    // If the others took all of the last, a probe may have found the lane out, and it gets no more.
    target.clear_faults();
    use_lanes();
    const std::uint64_t sent_bytes = lane(0).sent_bytes;
    target.inject({.action = FaultAction::stall, .lane = 0});
    must(endpoint.put(data, target.at(kSlot)));
    EXPECT_EQ(flush(), Errc::ok);
    return lane(0).sent_bytes > sent_bytes;
  });

  const Bytes slot = target.bytes(kSlot, kBlockBytes);
  fill_pattern(slot, 2);
  target.clear_faults();
  use_lanes(0);
  EXPECT_TRUE(same(slot, pattern(kBlockBytes, 2)));
}

// NVMe/TCP (linux-kernel, April 2025): a socket sent a buffer's new contents after the
// write that had used it was over.
TEST_F(Recovery, WhatIsWrittenToASourceAfterItsPutFailedNeverReachesTheTarget) {
  const Bytes source = buffer(16 * kMiB);
  use_lanes();
  target.stop();
  hand_off(source, kSlot, Tag{});
  ASSERT_EQ(next().code, Errc::peer_failed);

  fill_pattern(source, 1);
  target.resume();
  await("the target has read all there was", [&] { return target.origins().connections == 0; });
  EXPECT_TRUE(untouched(target.bytes(kSlot, source.size())));
}

// SGLang #27372, #32564, #35049 and vLLM #56104: after a transfer was aborted, writes
// still in flight landed on pages that had been given to another request.
TEST_F(Recovery, PagesCanBeGivenToAnotherRequestAsSoonAsTheAbortedOnesKeyIsRevoked) {
  const RegionHandle aborted = target.register_region(kSlot, kBlockBytes);
  use_lanes();
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  must(endpoint.put(block(kBlockBytes, 1), aborted.at(0), Tag{}));
  await("its writes are in flight", [&] { return !untouched(target.bytes(kSlot, kBlockBytes)); });

  target.revoke(aborted.key);
  const RegionHandle reallocated = target.register_region(kSlot, kBlockBytes);
  const ConstBytes data = block(kBlockBytes, 2);
  Node other = must(Node::start({}));
  Endpoint from_other = other.connect(target.address());
  must(from_other.put(data, reallocated.at(0), Tag{}));
  ASSERT_EQ(next_completion(other.completions()).code, Errc::ok);

  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::cancelled);
  EXPECT_EQ(endpoint.error().value().code(), Errc::bad_key);
  must(endpoint.reset());
  use_lanes();
  EXPECT_TRUE(target.holds(kSlot, data));
}

}  // namespace
}  // namespace stile::test
