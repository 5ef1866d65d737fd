// Atomics whose replies are lost with their lane.
#include <algorithm>
#include <numeric>

#include "support/pair.hpp"

namespace stile::test {
namespace {

class ExactlyOnce : public PairTest {
 protected:
  // Enough to leave 3,000 operations on some lane, however they are spread.
  static constexpr std::uint64_t kRounds = 4200;
  static constexpr std::uint64_t kAtomics = 2 * kRounds;

  // Each round is a fetch-add, an add and a put.
  void issue_rounds() {
    for (std::uint64_t i = 0; i < kRounds; ++i) {
      must(endpoint.fetch_add(target.at(kCounter), 1, Tag{i}));
      must(endpoint.add(target.at(kOtherCounter), 1));
      must(endpoint.put(data_.subspan(i * 8, 8), target.at(kSlot + i * 8)));
    }
  }

  // Says which lane has 3,000 operations unacknowledged, once the target has applied them all.
  unsigned await_lost_replies() {
    unsigned busiest = 0;
    await("a lane has 3,000 operations unacknowledged", [&] {
      busiest = busiest_lane();
      return lane(busiest).unacknowledged_operations >= 3000;
    });
    await("the atomics are applied",
          [&] { return target.counter(kCounter) + target.counter(kOtherCounter) >= kAtomics; });
    EXPECT_TRUE(nothing_completed());
    return busiest;
  }

  void expect_exact_results() {
    std::vector<std::uint64_t> fetched;
    for (std::uint64_t i = 0; i < kRounds; ++i) {
      const Completion completion = next();
      ASSERT_EQ(completion.code, Errc::ok);
      ASSERT_EQ(completion.tag, i);
      fetched.push_back(completion.value);
    }
    ASSERT_EQ(flush(), Errc::ok);
    use_lanes();  // Whatever the old connections still held has now had its chance.

    std::vector<std::uint64_t> each_once(kRounds);
    std::iota(each_once.begin(), each_once.end(), 0);
    std::sort(fetched.begin(), fetched.end());
    EXPECT_EQ(fetched, each_once);
    EXPECT_EQ(target.counter(kCounter), kRounds);
    EXPECT_EQ(target.counter(kOtherCounter), kRounds);
    EXPECT_TRUE(target.holds(kSlot, data_));
  }

 private:
  ConstBytes data_ = block(kRounds * 8, 1);
};

TEST_F(ExactlyOnce, ALaneKilledWithThousandsOfRepliesLostLeavesCountersAndFetchesExact) {
  use_lanes();
  must(origin.inject(kStallReplies));
  issue_rounds();
  const unsigned victim = await_lost_replies();
  const std::uint32_t generation = lane(victim).generation;

  must(origin.inject({.action = FaultAction::kill, .lane = victim, .duration = 0us}));
  origin.clear_faults();

  expect_exact_results();
  if (victim != kFallbackLane) {
    EXPECT_GT(lane(victim).generation, generation);
  }
}

TEST_F(ExactlyOnce, EveryLaneKilledAfterEveryReplyWasDroppedLeavesThemExact) {
  use_lanes();
  must(origin.inject({.action = FaultAction::drop, .direction = FaultDirection::received}));
  issue_rounds();
  await_lost_replies();

  must(origin.inject(kResetEveryLane));
  origin.clear_faults();

  expect_exact_results();
  EXPECT_GT(counters().lanes_replaced, 0U);
}

TEST_F(ExactlyOnce, LosingTheReplayedResultsAsWellLeavesThemExact) {
  use_lanes();
  must(origin.inject(kStallReplies));
  issue_rounds();
  await_lost_replies();

  // New connections get their handshake and a few results through, then lose the rest.
  target.inject(
      {.action = FaultAction::drop, .direction = FaultDirection::sent, .after_bytes = 1024});
  must(origin.inject(kResetEveryLane));
  origin.clear_faults();
  await("reissues reach the target", [&] { return target.counters().duplicates_dropped >= 1000; });
  ASSERT_LT(counters().operations, 3 * kRounds);
  target.inject(kResetEveryLane);
  target.clear_faults();

  expect_exact_results();
}

TEST_F(ExactlyOnce, AChainOfSwapsReturnsEachPredecessorThoughEveryReplyIsLostOnce) {
  for (std::uint64_t value = 1; value <= 10; ++value) {
    use_lanes();
    must(origin.inject(kStallReplies));
    must(value % 2 == 0 ? endpoint.swap(target.at(kCounter), value, Tag{})
                        : endpoint.compare_swap(target.at(kCounter), value - 1, value, Tag{}));
    await("it is applied", [&] { return target.counter(kCounter) == value; });
    must(origin.inject(kResetEveryLane));
    origin.clear_faults();

    const Completion completion = next();
    ASSERT_EQ(completion.code, Errc::ok);
    EXPECT_EQ(completion.value, value - 1);
  }
}

TEST_F(ExactlyOnce, AnAddThatWasAppliedSucceedsThoughItsKeyIsRevokedBeforeTheReissue) {
  const RegionHandle region = target.register_region(0, kKiB);
  use_lanes();
  must(origin.inject(kStallReplies));
  must(endpoint.fetch_add(region.at(kCounter), 5, Tag{}));
  await("the add is applied", [&] { return target.counter(kCounter) == 5; });

  target.revoke(region.key);
  must(origin.inject(kResetEveryLane));
  origin.clear_faults();

  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.value, 0U);
  EXPECT_EQ(target.counter(kCounter), 5U);
}

}  // namespace
}  // namespace stile::test
