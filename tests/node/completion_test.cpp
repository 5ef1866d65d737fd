// The ways of learning that something has happened: queues, descriptors and doorbells.
#include <poll.h>

#include <atomic>

#include "support/pair.hpp"

namespace stile::test {
namespace {

bool readable(int descriptor, std::chrono::milliseconds timeout) {
  pollfd watched{.fd = descriptor, .events = POLLIN};
  return poll(&watched, 1, static_cast<int>(timeout.count())) == 1;
}

using Completions = PairTest;

TEST_F(Completions, PollingTakesAtMostWhatFitsAndKeepsTheOrder) {
  std::array<Completion, 3> some;
  EXPECT_EQ(origin.completions().poll(some), 0U);
  for (std::uint64_t i = 0; i < 10; ++i) must(endpoint.add(target.at(kCounter), 1, Tag{i}));
  EXPECT_EQ(origin.completions().poll({}), 0U);

  std::uint64_t expected = 0;
  await("ten completions", [&] {
    for (const auto& each : std::span(some).first(origin.completions().poll(some))) {
      EXPECT_EQ(each.tag, expected++);
    }
    return expected == 10;
  });
}

TEST_F(Completions, OnlyTaggedOperationsHaveOneAndAnyTagWillDo) {
  must(endpoint.add(target.at(kCounter), 1));
  must(endpoint.add(target.at(kCounter), 1, Tag{0}));
  must(endpoint.put(block(kBlockBytes, 1), target.at(kSlot)));
  must(endpoint.add(target.at(kCounter), 1, Tag{~0ULL}));
  EXPECT_EQ(next().tag, 0U);
  EXPECT_EQ(next().tag, ~0ULL);
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(Completions, ASmallOperationsWaitsForThatOfALargeOneBeforeIt) {
  const ConstBytes data = block(32 * kMiB, 1);
  must(endpoint.put(data, target.at(kSlot)));
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(target.holds(kSlot + 31 * kMiB, data.last(kMiB)));
}

TEST_F(Completions, WaitingGivesUpNoSoonerThanItsTimeout) {
  std::array<Completion, 2> some;
  const auto began = Clock::now();
  EXPECT_EQ(origin.completions().wait(some, 30ms), 0U);
  EXPECT_FALSE(origin.completions().wait(30ms));
  EXPECT_GE(Clock::now() - began, 60ms);
  EXPECT_FALSE(origin.completions().wait(-1s));
}

TEST_F(Completions, TheLongestTimeoutMeansForEver) {
  must(origin.inject({.action = FaultAction::stall, .duration = 50ms}));
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  EXPECT_TRUE(origin.completions().wait(std::chrono::nanoseconds::max()));
}

TEST_F(Completions, TheDescriptorIsReadableExactlyWhileTheQueueIsNotEmpty) {
  const int descriptor = must(origin.completions().descriptor());
  EXPECT_EQ(must(origin.completions().descriptor()), descriptor);
  for (int round = 0; round < 200; ++round) {
    ASSERT_FALSE(readable(descriptor, 0ms));
    for (int i = 0; i < 2; ++i) must(endpoint.add(target.at(kCounter), 1, Tag{}));
    for (int i = 0; i < 2; ++i) {
      ASSERT_TRUE(readable(descriptor, kPatience));
      ASSERT_FALSE(nothing_completed());
    }
  }
}

TEST_F(Completions, ADescriptorThatIsAskedForLateReportsWhatIsAlreadyThere) {
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  endpoint.close();
  EXPECT_TRUE(readable(must(origin.completions().descriptor()), 0ms));
}

TEST_F(Completions, GoToTheQueueThatTheEndpointWasGiven) {
  const CompletionQueue own;
  Endpoint other = origin.connect(target.address(), own);
  must(other.add(target.at(kCounter), 1, Tag{1}));
  must(endpoint.add(target.at(kCounter), 1, Tag{2}));
  EXPECT_EQ(next_completion(own).tag, 1U);
  EXPECT_EQ(next().tag, 2U);
  EXPECT_TRUE(nothing_completed());
}

TEST_F(Completions, RingASecondDoorbellAsWellAsTheFirst) {
  Doorbell second;
  const CompletionQueue own;
  Endpoint other = origin.connect(target.address(), own);
  own.also_ring(second);
  const std::uint32_t seen = second.rings();
  must(other.add(target.at(kCounter), 1, Tag{1}));
  EXPECT_EQ(next_completion(own).tag, 1U);
  EXPECT_TRUE(second.wait(seen, kPatience));
}

TEST_F(Completions, SeveralWaitingThreadsGetEachOneExactlyOnce) {
  constexpr std::uint64_t kEach = 2000;
  std::vector<std::atomic<int>> times_seen(4 * kEach);
  std::vector<std::jthread> waiters;
  for (int thread = 0; thread < 4; ++thread) {
    waiters.emplace_back([&] {
      for (std::uint64_t i = 0; i < kEach; ++i) ++times_seen.at(next().tag);
    });
  }
  for (std::uint64_t i = 0; i < times_seen.size(); ++i) must(endpoint.add(target.at(0), 1, Tag{i}));
  waiters.clear();
  for (const auto& times : times_seen) ASSERT_EQ(times, 1);
}

TEST_F(Completions, AMillionUnreadMakeTaggedOperationsTryAgain) {
  std::uint64_t accepted = 0;
  // A flush needs no network, and with the endpoint drained try_again can have only one reason.
  await("the queue fills", [&] {
    const EndpointSnapshot before = state();
    const std::uint64_t earlier = accepted;
    while (accepted < 4'000'000 && endpoint.flush(Tag{accepted})) ++accepted;
    return accepted == earlier && accepted >= 1'000'000 && before.queued_operations == 0;
  });
  EXPECT_LT(accepted, 2'000'000U);
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1, Tag{})), Errc::try_again);
  insist([&] { return endpoint.add(target.at(kCounter), 1); });

  std::vector<Completion> some(4096);
  for (std::uint64_t read = 0; read < accepted;) {
    const std::size_t count = origin.completions().wait(some, kPatience);
    ASSERT_GT(count, 0U);
    ASSERT_EQ(some[0].tag, read);
    read += count;
  }
  EXPECT_EQ(flush(), Errc::ok);
}

using Doorbells = PairTest;

TEST_F(Doorbells, AnotherProcessSleepsOnOneInSharedMemoryAndMissesNoAdd) {
  constexpr std::uint64_t kRounds = 1000;
  std::atomic<std::uint64_t> seen = 0;
  const std::jthread sleeper([&] {
    for (std::uint64_t value = 1; value <= kRounds; ++value) {
      const auto began = Clock::now();
      EXPECT_TRUE(target.doorbell().wait_until(target.word(kCounter), value, kPatience));
      EXPECT_LT(Clock::now() - began, kPatience) << "it woke only because the time ran out";
      seen = value;
      seen.notify_one();
    }
  });
  for (std::uint64_t value = 0; value < kRounds; ++value) {
    must(endpoint.add(target.at(kCounter), 1));
    seen.wait(value);
  }
}

TEST(Doorbell, OneServesBothARegionAndACompletionQueue) {
  Doorbell doorbell;
  std::uint64_t counter = 0;
  PeerProcess peer;
  Node node = must(Node::start({}));
  const Region region = must(
      node.register_region(std::as_writable_bytes(std::span(&counter, 1)), Rights::all, &doorbell));
  const CompletionQueue queue(&doorbell);
  Endpoint endpoint = node.connect(peer.address(), queue);

  std::uint32_t rings = doorbell.rings();
  EXPECT_FALSE(doorbell.wait(rings, 1ms));
  must(endpoint.add(peer.at(kCounter), 1, Tag{}));
  ASSERT_TRUE(doorbell.wait(rings, kPatience));
  EXPECT_TRUE(queue.wait(0s));

  rings = doorbell.rings();
  peer.hand_off(node.address(), 0, region.handle().at(0), region.handle().at(0));
  ASSERT_TRUE(doorbell.wait(rings, kPatience));
  EXPECT_TRUE(doorbell.wait_until(counter, 1, kPatience));
}

}  // namespace
}  // namespace stile::test
