// Whose turn it is, how much is in flight, and what a receiver remembers. None needs a clock.
#include <gmock/gmock.h>

#include <deque>

#include "handoff/backlog.hpp"
#include "handoff/window.hpp"
#include "node/calls/notification_ledger.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

using handoff::Job;
using handoff::kBatchWeight;
using handoff::Window;

class ABacklog : public testing::Test {
 protected:
  Job& add(std::size_t size_bytes) {
    Job& job = jobs_.emplace_back();
    job.pages = must(handoff::PageMap::make(
        handoff::Direction::push, Pages(Bytes(memory_).first(size_bytes)), {{}, size_bytes}));
    backlog_.add(job);
    return job;
  }
  void feed(int bytes) {
    while (bytes-- > 0) backlog_.handle_fed(backlog_.next(), {.bytes = 1, .weight = 1});
  }

 private:
  std::array<std::byte, 100> memory_{};
  std::deque<Job> jobs_;
  handoff::Backlog backlog_;
};

TEST_F(ABacklog, GivesAShortTransferHalfOfTheTurnsHoweverManyAreAhead) {
  for (int count = 0; count < 50; ++count) add(100);
  feed(10);
  const Job& short_one = add(3);
  feed(6);
  EXPECT_EQ(short_one.unfed_bytes(), 0);
}

TEST_F(ABacklog, DoesNotStarveALongTransfer) {
  const Job& long_one = add(100);
  for (int count = 0; count < 500; ++count) add(1);
  feed(200);
  EXPECT_EQ(long_one.unfed_bytes(), 0);
}

TEST_F(ABacklog, FinishesEqualTransfersOneAfterAnother) {
  const Job& first = add(10);
  const Job& second = add(10);
  feed(10);
  EXPECT_EQ(first.unfed_bytes(), 0);
  EXPECT_EQ(second.fed_bytes, 0);
}

/// How many batches a path comes to be given.
std::uint64_t settled_window(Duration round_trip, Duration per_batch) {
  Window window;
  window.handle_delay(kBatchWeight, round_trip + per_batch);
  std::uint64_t batches = 0;
  for (int count = 0; count < 200; ++count) {
    for (batches = 0; window.has_room(); ++batches) window.take(kBatchWeight);
    window.give_back(batches * kBatchWeight);
    const Duration queue = per_batch * static_cast<int>(batches);
    window.handle_delay(kBatchWeight, std::max(round_trip + per_batch, queue));
  }
  return batches * kBatchWeight;
}

TEST(AWindow, IsSmallOnASlowPathAndLargeOnALongOne) {
  EXPECT_EQ(settled_window(1ms, 80ms), Window::kLeast);
  EXPECT_EQ(settled_window(50ms, 1ms), Window::kMost);
}

class ALedger : public testing::Test {
 protected:
  Errc send(std::uint64_t sender, NotificationNumber number, Errc queue = Errc::ok) {
    return ledger_.once(sender, number, [&] {
      delivered += queue == Errc::ok ? 1 : 0;
      return queue;
    });
  }
  std::size_t delivered = 0;

 private:
  node::NotificationLedger ledger_;
};

TEST_F(ALedger, DeliversARepeatOnlyIfTheFirstWasLostOrRefused) {
  EXPECT_EQ(send(1, {9, 3, 0}), Errc::ok);
  EXPECT_EQ(send(1, {9, 2, 0}, Errc::try_again), Errc::try_again);
  for (const std::uint64_t serial : {1U, 2U, 3U, 3U, 2U, 1U}) {
    EXPECT_EQ(send(1, {9, serial, 1}), Errc::ok);
  }
  EXPECT_EQ(delivered, 3);
  EXPECT_EQ(send(2, {9, 1, 1}), Errc::ok);
  EXPECT_EQ(send(1, {8, 1, 1}), Errc::ok);
  EXPECT_EQ(delivered, 5);
}

TEST_F(ALedger, SaysWhatItHasForgottenAndDeliversNoneOfIt) {
  EXPECT_EQ(send(1, {1, 1, 0}), Errc::ok);
  EXPECT_EQ(send(1, {1, 300, 0}), Errc::ok);
  EXPECT_EQ(send(1, {1, 1, 1}), Errc::not_found);
  for (std::uint64_t other = 0; other < node::NotificationLedger::kMostStreams; ++other) {
    ASSERT_EQ(send(2, {2 + other, 1, 0}), Errc::ok);
  }
  delivered = 0;
  EXPECT_EQ(send(1, {1, 299, 0}), Errc::ok);
  EXPECT_EQ(send(1, {1, 300, 1}), Errc::not_found);
  EXPECT_EQ(send(1, {1'000'000, 1, 1}), Errc::ok);  // Younger than any that was evicted.
  EXPECT_EQ(delivered, 2);
}

TEST_F(ALedger, DoubtsNoOtherSenderForOneWhoseClockWasAhead) {
  EXPECT_EQ(send(1, {9'000'000, 1, 0}), Errc::ok);
  for (std::uint64_t other = 0; other < node::NotificationLedger::kMostStreams; ++other) {
    ASSERT_EQ(send(2, {2 + other, 1, 0}), Errc::ok);
  }
  EXPECT_EQ(send(3, {1'000'000, 1, 1}), Errc::ok);
  EXPECT_EQ(send(1, {9'000'000, 1, 1}), Errc::not_found);
}

TEST_F(ALedger, KnownIssueDoubtsANewSenderWhoseClockIsBehind) {
  for (std::uint64_t other = 1; other <= 2 * node::NotificationLedger::kMostStreams; ++other) {
    ASSERT_EQ(send(other, {9'000'000, 1, 0}), Errc::ok);
  }
  EXPECT_EQ(send(1'000'000, {8'000'000, 1, 1}), Errc::not_found) << "It is fixed: expect ok.";
}

}  // namespace
}  // namespace stile::test
