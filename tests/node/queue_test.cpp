// The endpoint's queue: its depth, try_again, flushes and several submitters.
#include "support/pair.hpp"

namespace stile::test {
namespace {

class ShortQueue : public PairTest {
 protected:
  static constexpr std::size_t kDepth = 16;
  ShortQueue() : PairTest({.queue_depth = kDepth}) {}

  std::vector<Put> batch_of(std::size_t count, std::size_t offset) {
    std::vector<Put> puts;
    for (std::size_t i = 0; i < count; ++i)
      puts.push_back({block(8, i), target.at(offset + 8 * i)});
    return puts;
  }

  std::vector<Get> gets_into(Bytes words) const {
    std::vector<Get> gets;
    for (std::size_t at = 0; at < words.size(); at += 8)
      gets.push_back({words.subspan(at, 8), target.at(kSlot + at)});
    return gets;
  }
};

TEST_F(ShortQueue, SaysTryAgainWhenFullWhichIsNotAnError) {
  must(origin.inject(kStallEverything));
  for (std::size_t i = 0; i < kDepth; ++i) must(endpoint.add(target.at(kCounter), 1));
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1, Tag{})), Errc::try_again);
  EXPECT_EQ(code_of(endpoint.put(block(8, 1), target.at(kSlot), Tag{})), Errc::try_again);
  EXPECT_EQ(code_of(endpoint.get(buffer(8), target.at(kSlot), Tag{})), Errc::try_again);
  endpoint.fence();
  EXPECT_FALSE(endpoint.error());

  origin.clear_faults();
  insist([&] { return endpoint.add(target.at(kCounter), 1); });
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), kDepth + 1);
  EXPECT_TRUE(untouched(target.bytes(kSlot, 8)));
}

TEST_F(ShortQueue, TakesABatchWholeOrNotAtAll) {
  must(origin.inject(kStallEverything));
  must(endpoint.put(batch_of(kDepth - 4, kSlot)));
  EXPECT_EQ(code_of(endpoint.put(batch_of(5, 2 * kSlot), Tag{})), Errc::try_again);
  must(endpoint.put(batch_of(4, 3 * kSlot)));

  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(untouched(target.bytes(2 * kSlot, 5 * 8)));
  EXPECT_TRUE(target.holds(3 * kSlot + 3 * 8, pattern(8, 3)));
}

TEST_F(ShortQueue, TakesABatchOfGetsWholeOrNotAtAll) {
  fill_pattern(target.bytes(kSlot, kKiB), 1);
  const Bytes refused = buffer(5 * 8);
  const Bytes last = buffer(4 * 8);
  must(origin.inject(kStallEverything));
  must(endpoint.get(gets_into(buffer((kDepth - 4) * 8))));
  EXPECT_EQ(code_of(endpoint.get(gets_into(refused), Tag{})), Errc::try_again);
  must(endpoint.get(gets_into(last)));

  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(untouched(refused));
  EXPECT_TRUE(target.holds(kSlot, last));
}

TEST_F(ShortQueue, ABatchAsLongAsTheQueueFillsIt) {
  must(origin.inject(kStallEverything));
  must(endpoint.put(batch_of(kDepth, kSlot)));
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1)), Errc::try_again);
  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(ShortQueue, ALongerBatchNeedsNoRoomAndTakesNone) {
  must(origin.inject(kStallEverything));
  must(endpoint.put(batch_of(kDepth - 1, kSlot)));
  must(endpoint.put(batch_of(kDepth + 1, 2 * kSlot)));
  must(endpoint.add(target.at(kCounter), 1));
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1)), Errc::try_again);

  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(2 * kSlot + kDepth * 8, pattern(8, kDepth)));
  EXPECT_EQ(target.counter(kCounter), 1U);

  // Nor does it leave any behind.
  must(origin.inject(kStallEverything));
  must(endpoint.put(batch_of(kDepth, kSlot)));
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1)), Errc::try_again);
}

TEST_F(ShortQueue, ASecondLongerBatchIsRefusedWholeUntilTheFirstHasCompleted) {
  const auto second = batch_of(kDepth + 1, 2 * kSlot);
  must(origin.inject(kStallEverything));
  must(endpoint.put(batch_of(3000, kSlot), Tag{}));
  EXPECT_EQ(code_of(endpoint.put(second, Tag{})), Errc::try_again);
  EXPECT_EQ(code_of(endpoint.get(gets_into(buffer(3000 * 8)), Tag{})), Errc::try_again);

  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(counters().operations, 3000U);
  EXPECT_TRUE(untouched(target.bytes(2 * kSlot, second.size() * 8)));
  must(endpoint.put(second));
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(2 * kSlot + kDepth * 8, pattern(8, kDepth)));
}

TEST_F(ShortQueue, APutOfMorePiecesThanTheDepthIsStillOneOperation) {
  const ConstBytes data = block(20 * kDepth * kPieceBytes, 1);
  must(endpoint.put(data, target.at(kSlot)));
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
}

TEST_F(ShortQueue, ACompletionMeansThatThereIsRoomAgain) {
  for (std::size_t i = 0; i < kDepth; ++i) must(endpoint.add(target.at(kCounter), 1, Tag{}));
  for (int i = 0; i < 5000; ++i) {
    ASSERT_EQ(next().code, Errc::ok);
    ASSERT_EQ(code_of(endpoint.add(target.at(kCounter), 1, Tag{})), Errc::ok);
  }
}

TEST_F(ShortQueue, OneThatIsFullLeavesOtherEndpointsTheirRoom) {
  const PeerProcess second;
  Endpoint to_second = origin.connect(second.address());
  target.stop();
  must(endpoint.put(batch_of(kDepth, kSlot)));
  must(to_second.add(second.at(kCounter), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
}

using Queue = PairTest;

TEST_F(Queue, HoldsAHundredThousandOperationsAndCompletesThemInOrder) {
  constexpr std::uint64_t kOperations = 100'000;
  use_lanes();
  must(origin.inject(kStallReplies));
  for (std::uint64_t i = 0; i < kOperations; ++i)
    must(endpoint.add(target.at(kCounter), i, Tag{i}));
  await("the snapshot shows them all", [&] {
    const EndpointSnapshot now = state();
    return now.queued_operations + now.unacknowledged_operations == kOperations;
  });
  ASSERT_TRUE(nothing_completed());
  origin.clear_faults();

  for (std::uint64_t i = 0; i < kOperations; ++i) {
    const Completion completion = next();
    ASSERT_EQ(completion.code, Errc::ok);
    ASSERT_EQ(completion.tag, i);
  }
  EXPECT_EQ(target.counter(kCounter), kOperations * (kOperations - 1) / 2);
  EXPECT_EQ(state().queued_operations + state().unacknowledged_operations, 0U);
}

TEST_F(Queue, AFlushWithNothingBeforeItCompletesWithoutThePeer) {
  target.kill();
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(Queue, AFlushReturnsAtOnceAndCompletesOnlyWhenEarlierWorkHas) {
  const ConstBytes data = block(kPieceBytes, 1);
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  must(endpoint.put(data, target.at(kSlot)));
  must(endpoint.flush(Tag{1}));
  await_half_written(target.bytes(kSlot, kPieceBytes));
  EXPECT_TRUE(nothing_completed());

  origin.clear_faults();
  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.tag, 1U);
  EXPECT_TRUE(target.holds(kSlot, data));
}

TEST_F(Queue, WorkIsSentThoughNobodyFlushesOrPolls) {
  hand_off(block(kBlockBytes, 1), kSlot);
  EXPECT_TRUE(target.doorbell().wait_until(target.word(kCounter), 1, kPatience));
}

TEST_F(Queue, ThreadsThatShareAnEndpointEachKeepTheirOwnOrder) {
  constexpr std::uint64_t kThreads = 4;
  constexpr std::uint64_t kSteps = 500;
  std::vector<std::jthread> threads;
  for (std::uint64_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread, data = block(kSteps * 100, thread)] {
      for (std::uint64_t step = 0; step < kSteps; ++step) {
        must(endpoint.put(data.subspan(step * 100, 100),
                          target.at((1 + thread) * kSlot + step * 100)));
        must(endpoint.swap(target.at(8 * thread), step + 1, Tag{thread * kSteps + step}));
        endpoint.fence();
      }
    });
  }

  std::array<std::uint64_t, kThreads> steps_done{};
  for (std::uint64_t i = 0; i < kThreads * kSteps; ++i) {
    const Completion completion = next();
    const std::uint64_t step = steps_done.at(completion.tag / kSteps)++;
    ASSERT_EQ(completion.code, Errc::ok);
    ASSERT_EQ(completion.tag % kSteps, step);
    ASSERT_EQ(completion.value, step);
  }
  for (std::uint64_t thread = 0; thread < kThreads; ++thread) {
    EXPECT_TRUE(target.holds((1 + thread) * kSlot, pattern(kSteps * 100, thread)));
  }
}

TEST_F(ShortQueue, ThreadsThatFightForRoomLoseNothing) {
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&] {
      for (int i = 0; i < 2000; ++i) insist([&] { return endpoint.add(target.at(kCounter), 1); });
    });
  }
  threads.clear();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 8000U);
}

}  // namespace
}  // namespace stile::test
