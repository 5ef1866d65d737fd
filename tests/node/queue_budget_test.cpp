// The one bound on what a node has queued for all its peers.
#include "node/peers/queue_budget.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "node/outbound/submission_queue.hpp"
#include "support/heap.hpp"
#include "support/pair.hpp"

namespace stile::node {
namespace {

using test::must;

constexpr std::size_t kShare = QueueBudget::kShare;

class TwoQueues : public testing::Test {
 protected:
  static bool push(SubmissionQueue& queue, std::size_t count = 1,
                   Command::Kind kind = Command::Kind::request) {
    return queue.push(kind, count, [](std::size_t) { return protocol::Request{}; }).has_value();
  }
  static std::size_t fill(SubmissionQueue& queue) {
    std::size_t count = 0;
    while (push(queue)) ++count;
    return count;
  }

  QueueBudget budget{4 * kShare};
  SubmissionQueue stuck{100 * kShare, budget};
  SubmissionQueue other{100 * kShare, budget};
};

TEST_F(TwoQueues, ShareOneBudgetAndEachIsSureOfALittle) {
  EXPECT_EQ(fill(stuck), 5 * kShare);
  EXPECT_EQ(fill(other), kShare);
  other.set_retired(10);
  EXPECT_EQ(fill(other), 10U);
}

TEST_F(TwoQueues, HaveWhatTheOtherHasCompletedAtOnce) {
  fill(stuck);
  fill(other);
  stuck.set_retired(kShare + 1);
  EXPECT_EQ(fill(other), kShare);
  stuck.set_retired(5 * kShare);
  EXPECT_EQ(fill(other), 3 * kShare);
}

TEST_F(TwoQueues, NeverRefuseACallerWhoHasNothingToWaitForNorAFlush) {
  fill(stuck);
  EXPECT_TRUE(push(other, 10 * kShare));
  EXPECT_FALSE(push(other));
  EXPECT_TRUE(push(other, 1, Command::Kind::flush));
  EXPECT_TRUE(push(stuck, 1, Command::Kind::reset));
}

TEST(AnOverloadedNode, QueuesAMillionOperationsInAllAndThenGivesTheirMemoryBack) {
  if (test::heap_is_a_sanitizers()) GTEST_SKIP() << "a sanitizer's heap keeps what is freed";
  constexpr std::size_t kPeers = 64;
  test::Pair pair;
  must(pair.origin.inject({.action = FaultAction::drop}));
  std::vector<Endpoint> endpoints;
  const std::int64_t before = test::resident_bytes();
  std::size_t queued = 0;
  while (endpoints.size() < kPeers) {
    Endpoint& each = endpoints.emplace_back(pair.origin.connect(pair.target.address()));
    for (int count = 0; count < 30'000 && each.add(pair.target.at(0), 1); ++count) ++queued;
  }
  EXPECT_GT(queued, 1U << 20U);
  if (pair.counters().peer_failures == 0) {
    EXPECT_LE(queued, (1U << 20U) + kPeers * kShare);
  }
  const std::int64_t taken = test::resident_bytes() - before;
  for (Endpoint& each : endpoints) must(each.reset());
  test::await("the memory to be given back",
              [&] { return test::resident_bytes() - before < taken / 8; });
}

}  // namespace
}  // namespace stile::node
