// An endpoint's task, run by hand on a node that has no threads.
#include "node/outbound.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <thread>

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
