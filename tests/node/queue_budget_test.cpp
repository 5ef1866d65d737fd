// The one bound on what a node has queued for all its peers.
#include "node/peers/queue_budget.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "node/outbound/submission_queue.hpp"
#include "os/heap.hpp"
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

  void SetUp() override {
    stuck.set_pace(Pace::stuck);
    other.set_pace(Pace::stuck);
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

TEST_F(TwoQueues, LeaveOneThatIsPromptItsWholeDepth) {
  fill(stuck);
  other.set_pace(Pace::prompt);
  EXPECT_EQ(fill(other), 100 * kShare);
}

TEST_F(TwoQueues, ShareTheBudgetWhileBothAreBehindAndNotOnceOneIsStuck) {
  stuck.set_pace(Pace::behind);
  other.set_pace(Pace::behind);
  EXPECT_EQ(fill(stuck), 5 * kShare);
  EXPECT_EQ(fill(other), kShare);
  stuck.set_pace(Pace::stuck);
  EXPECT_EQ(fill(other), 4 * kShare);
  EXPECT_EQ(fill(stuck), 0U);
  other.set_retired(5 * kShare);
  EXPECT_EQ(fill(other), 5 * kShare);
}

TEST(APace, IsBehindOnlyIfWorkHasMovedWhileItWasLate) {
  using namespace std::chrono_literals;
  const Instant at = Instant() + 1h;
  EXPECT_EQ(QueueBudget::pace_of(at, at, at + 999ms), Pace::prompt);
  EXPECT_EQ(QueueBudget::pace_of(at, at, at + 1s), Pace::stuck);
  EXPECT_EQ(QueueBudget::pace_of(at + 900ms, at, at + 1800ms), Pace::prompt);
  EXPECT_EQ(QueueBudget::pace_of(at + 1s, at, at + 1800ms), Pace::behind);
  EXPECT_EQ(QueueBudget::pace_of(at + 1s, at, at + 2s), Pace::stuck);
}

class AnOverloadedNode : public test::PairTest {
 protected:
  static constexpr std::size_t kBudget = 1U << 20U;
  static constexpr std::size_t kDepth = 131'072;

  /// They wait for ever, behind notifications that nobody takes.
  void open_stuck(std::size_t count) {
    while (stuck.size() < count) stuck.push_back(origin.connect(target.address()));
    const std::vector<std::byte> message(4096);
    // The first few fill the receiver's queue, and the rest have only their first credit to use.
    for (std::size_t at = 0; at < count; ++at) {
      for (int sent = 0; sent < (at < 8 ? 2200 : 32); ++sent) must(stuck[at].notify(message));
      if (at < 8) await_held(at + 1, {});
    }
    await_held(count, 2 * QueueBudget::kLate);
  }
  void await_held(std::size_t count, Duration at_least) {
    test::await("they are held", [&] {
      std::size_t held = 0;
      const Snapshot snapshot = origin.snapshot();
      for (const EndpointSnapshot& each : snapshot.endpoints)
        held += each.held == Held::by_target && each.held_for >= at_least;
      return held == count;
    });
  }
  /// Returns all that they then have outstanding.
  std::size_t fill_stuck(std::size_t most_each) {
    std::size_t queued = 0;
    const Snapshot snapshot = origin.snapshot();
    for (const EndpointSnapshot& each : snapshot.endpoints) queued += each.queued_operations;
    for (Endpoint& each : stuck) queued += add_up_to(most_each, each);
    return queued;
  }
  std::size_t add_up_to(std::size_t most, Endpoint& by) {
    std::size_t count = 0;
    while (count < most && by.add(target.at(0), 1)) ++count;
    return count;
  }

  std::vector<Endpoint> stuck;
};

TEST_F(AnOverloadedNode, QueuesAMillionOperationsInAllAndThenGivesTheirMemoryBack) {
  constexpr std::size_t kPeers = 64;
  open_stuck(kPeers);
  const std::int64_t before = test::resident_bytes();
  const std::size_t queued = fill_stuck(30'000);
  EXPECT_GT(queued, kBudget);
  EXPECT_LE(queued, kBudget + kPeers * kShare);
  if (test::heap_is_a_sanitizers()) return;  // It keeps what is freed.
  const std::int64_t taken = test::resident_bytes() - before;
  for (Endpoint& each : stuck) must(each.reset());
  test::await("the memory to be given back",
              [&] { return test::resident_bytes() - before < taken / 8; });
}

TEST(TheHeap, IsTrimmedOnlyForAFairPartOfTheProcesssMemory) {
  constexpr std::size_t kApplicationBytes = 64 << 20;
  const std::vector<char> applications(kApplicationBytes, 1);
  EXPECT_FALSE(os::trim_heap(kApplicationBytes / 32));
  EXPECT_TRUE(os::trim_heap(static_cast<std::size_t>(test::resident_bytes())));
  EXPECT_EQ(std::ranges::count(applications, 1), kApplicationBytes);
}

TEST_F(AnOverloadedNode, LeavesAHealthyEndpointItsWholeQueue) {
  open_stuck(9);
  ASSERT_GT(fill_stuck(kDepth), kBudget);
  for (const char* state : {"cold", "connected"}) {
    EXPECT_EQ(add_up_to(kDepth, endpoint), kDepth) << state;
    ASSERT_EQ(flush(), Errc::ok);
  }
  // And one that was stuck has its own back.
  must(stuck.back().reset(Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  EXPECT_EQ(add_up_to(kDepth, stuck.back()), kDepth);
}

}  // namespace
}  // namespace stile::node
