// An endpoint's task, run by hand on a node that has no threads.
#include "node/outbound/outbound.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <thread>

#include "support/heap.hpp"

namespace stile::node {
namespace {

class AFailedFlood : public testing::Test {
 protected:
  static constexpr std::size_t kAdds = 60'000;

  void SetUp() override {
    context_->queue_depth = kAdds;
    context_->scheduler.stop();  // So that it queues nothing.
    context_->cap = std::make_shared<ConnectionCap>(context_->roster, 0);
    endpoint_ = std::make_shared<Outbound>(context_, PeerLanes(*Address::parse("127.0.0.1:1")),
                                           std::vector{false}, completions_);
    // Once it has failed it dials nobody, and refuses nothing that came before it said so.
    const Outbound::Access origin(*endpoint_);
    origin->cancel();
    const auto add = [](std::size_t) {
      return protocol::Request{.opcode = protocol::wire::Opcode::atomic, .length = 8};
    };
    for (std::size_t at = 0; at < kAdds; ++at) {
      ASSERT_TRUE(endpoint_->submissions().push(Command::Kind::request, 1, add));
    }
  }

  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  std::shared_ptr<Completions> completions_ = std::make_shared<Completions>(nullptr);
  std::shared_ptr<Outbound> endpoint_;
};

TEST_F(AFailedFlood, IsTakenInWithinFourTurns) {
  for (int turn = 0; turn < 4; ++turn) endpoint_->run(0);
  EXPECT_EQ(endpoint_->counters().operations, kAdds);
}

TEST_F(AFailedFlood, IsUrgentUntilAllOfItHasItsOutcome) {
  EXPECT_EQ(endpoint_->run(0).line, Line::urgent);
  ASSERT_LT(endpoint_->counters().operations, kAdds);
  while (endpoint_->submissions().size() > 0) endpoint_->run(0);
  EXPECT_EQ(endpoint_->run(0).line, std::nullopt);
}

/// Its peer never answers, since no thread dials it.
class AVeryLongBatch : public testing::Test {
 protected:
  static constexpr std::size_t kAdds = 600'000;

  void SetUp() override {
    context_->queue_depth = 1;
    context_->cap = std::make_shared<ConnectionCap>(context_->roster, 0);
    endpoint_ = std::make_shared<Outbound>(context_, PeerLanes(*Address::parse("127.0.0.1:1")),
                                           std::vector{false}, completions_);
    context_->scheduler.adopt(endpoint_);
    ASSERT_TRUE(endpoint_->submit(Command::Kind::request, true, kAdds, [](std::size_t at) {
      return protocol::Request{.opcode = protocol::wire::Opcode::atomic,
                               .tagged = at + 1 == kAdds,
                               .batch_continues = at + 1 < kAdds,
                               .length = 8};
    }));
  }
  void TearDown() override { context_->scheduler.stop(); }

  [[nodiscard]] std::optional<Errc> outcome() const {
    Completion completion;
    return completions_->poll({&completion, 1}) == 1 ? std::optional(completion.code)
                                                     : std::nullopt;
  }

  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  std::shared_ptr<Completions> completions_ = std::make_shared<Completions>(nullptr);
  std::shared_ptr<Outbound> endpoint_;
};

// A failure walks all that the origin has, and growing its queue copies it, under the lock.
TEST_F(AVeryLongBatch, IsGivenToTheOriginOnlyTwoWindowsAhead) {
  for (int turn = 0; turn < 600; ++turn) endpoint_->run(0);
  EXPECT_GE(endpoint_->submissions().size(), kAdds - 2 * context_->tuning.window_operations);
}

TEST_F(AVeryLongBatch, DoesNotKeepAResetWaiting) {
  for (int turn = 0; turn < 600; ++turn) endpoint_->run(0);
  ASSERT_TRUE(endpoint_->submit(Command::Kind::reset, false, 1,
                                [](std::size_t) { return protocol::Request{}; }));
  for (int turn = 0; turn < 600; ++turn) endpoint_->run(0);
  EXPECT_EQ(outcome(), Errc::cancelled);
  EXPECT_FALSE(endpoint_->submissions().error());
}

TEST_F(AVeryLongBatch, IsCancelledByCloseWithoutBeingQueuedFirst) {
  const std::int64_t before = test::heap_bytes();
  endpoint_->close();
  EXPECT_EQ(outcome(), Errc::cancelled);
  EXPECT_EQ(endpoint_->counters().operations, kAdds);
  EXPECT_LT(test::heap_bytes() - before, -std::int64_t{kAdds * sizeof(Command) / 2});
}

TEST(ClosedEndpoints, DoNotPileUpBehindAThreadThatIsSlowerThanItsCallers) {
  // It keeps the node's one thread for a good while at a time.
  struct Hog final : Task {
    Next run(std::uint32_t /*events*/) override {
      std::this_thread::sleep_for(std::chrono::milliseconds(30));
      return {.again = true};
    }
  };
  ASSERT_GE(sodium_init(), 0);
  const auto context = std::make_shared<Context>();
  context->cap = std::make_shared<ConnectionCap>(context->roster, 0);
  context->scheduler.adopt(std::make_shared<Hog>());
  ASSERT_TRUE(context->scheduler.start({}, 1, {}));
  const auto completions = std::make_shared<Completions>(nullptr);

  std::vector<std::weak_ptr<Outbound>> closed;
  std::size_t most = 0;
  for (int count = 0; count < 2000; ++count) {
    const auto endpoint =
        Outbound::open(context, PeerLanes(*Address::parse("127.0.0.1:1")), completions);
    endpoint->close();
    closed.push_back(endpoint);
    std::erase_if(closed, [](const auto& each) { return each.expired(); });
    most = std::max(most, closed.size());
  }
  context->scheduler.stop();
  EXPECT_LE(most, 400U);
}

}  // namespace
}  // namespace stile::node
