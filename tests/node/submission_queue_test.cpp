// How a long batch gets from the caller to the I/O threads without holding them up.
#include "node/outbound/submission_queue.hpp"

#include <gtest/gtest.h>

#include <future>

#include "support/checks.hpp"

namespace stile::node {
namespace {

using test::code_of;
using test::must;

class Submissions : public testing::Test {
 protected:
  static constexpr std::size_t kLong = 10'000;

  Result<bool> push(std::uint64_t first_tag, std::size_t count) {
    return queue_.push(Command::Kind::request, count,
                       [&](std::size_t at) { return protocol::Request{.tag = first_tag + at}; });
  }

  /// A long batch, half way through which another thread does `meanwhile`.
  template <typename Meanwhile>
  Result<bool> push_during(const Meanwhile& meanwhile) {
    std::future<void> other;
    return queue_.push(Command::Kind::request, kLong, [&](std::size_t at) {
      if (at == kLong / 2) {
        other = std::async(std::launch::async, meanwhile);
        EXPECT_EQ(other.wait_for(test::kPatience), std::future_status::ready);
      }
      return protocol::Request{};
    });
  }

  QueueBudget budget_{QueueBudget::operations_for(100)};
  SubmissionQueue queue_{100, budget_};
};

TEST_F(Submissions, EveryPageSaysWhenItsWorkWasIssued) {
  const Instant before = std::chrono::steady_clock::now();
  must(push(0, kLong));
  must(push(kLong, 1));
  const Instant after = std::chrono::steady_clock::now();
  for (bool more = true; more;) {
    std::vector<Command> page;
    SubmissionQueue::Issue issue;
    more = queue_.take(page, &issue);
    EXPECT_GE(issue.at, before);
    EXPECT_LE(issue.at, after);
  }
}

TEST_F(Submissions, WorkIsNoOlderThanItsResetAndAFlushIsNone) {
  const auto mark = [&](Command::Kind kind) {
    must(queue_.push(kind, 1, [](std::size_t) { return protocol::Request{}; }));
  };
  const auto issued_at = [&] {
    std::vector<Command> page;
    SubmissionQueue::Issue issue;
    EXPECT_FALSE(queue_.take(page, &issue));
    return issue.at;
  };
  mark(Command::Kind::flush);
  EXPECT_EQ(issued_at(), kNever);
  must(push(0, 1));
  const Instant before = std::chrono::steady_clock::now();
  mark(Command::Kind::reset);
  EXPECT_GE(issued_at(), before);
}

TEST_F(Submissions, ALongBatchKeepsItsPlaceAndItsFenceAndIsTakenInPages) {
  must(push(0, 3));
  queue_.fence();
  must(push(3, kLong));
  must(push(3 + kLong, 2));

  std::uint64_t taken = 0;
  for (bool more = true; more;) {
    std::vector<Command> page;
    more = queue_.take(page);
    EXPECT_LE(page.size(), 1024U);
    for (const Command& command : page) {
      ASSERT_EQ(command.fence_first, taken == 3);
      ASSERT_EQ(command.request.tag, taken++);
    }
  }
  EXPECT_EQ(taken, 3 + kLong + 2);
}

TEST_F(Submissions, TheReaderNeitherWaitsForALongBatchNorSeesPartOfIt) {
  std::vector<Command> page;
  must(push_during([&] { EXPECT_FALSE(queue_.take(page)); }));
  EXPECT_TRUE(page.empty());
  EXPECT_EQ(queue_.size(), kLong);
}

TEST_F(Submissions, OfTwoOversizedBatchesThatRaceOnlyOneIsAccepted) {
  EXPECT_EQ(code_of(push_during([&] { EXPECT_TRUE(push(0, 101)); })), Errc::try_again);
  EXPECT_EQ(queue_.size(), 101U);
}

TEST_F(Submissions, ALongBatchThatRacesWithCloseIsRefused) {
  EXPECT_EQ(code_of(push_during([&] { queue_.close(Error(Errc::closed)); })), Errc::closed);
  EXPECT_EQ(queue_.size(), 0U);
}

TEST_F(Submissions, WhatIsLeftOfAnOversizedBatchTakesNoRoomAndKeepsTheNextOut) {
  must(push(0, 100));
  must(push(0, kLong));
  queue_.set_retired(100 + kLong - 1);
  must(push(0, 100));
  EXPECT_EQ(code_of(push(0, 1)), Errc::try_again);
  EXPECT_EQ(code_of(push(0, 101)), Errc::try_again);
  queue_.set_retired(100 + kLong);
  EXPECT_EQ(code_of(push(0, 1)), Errc::try_again);
  EXPECT_EQ(code_of(push(0, 101)), Errc::ok);
}

}  // namespace
}  // namespace stile::node
