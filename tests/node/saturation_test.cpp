// The two seconds, on a node whose only thread takes over a second for a round of its tasks.
#include <gtest/gtest.h>

#include "node/node_core.hpp"
#include "node/outbound/outbound.hpp"
#include "stile/node.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

using node::clock_now;
using node::Line;

struct Hog final : node::Task {
  Hog(Line its_line, const std::atomic<bool>& its_flag, bool follows)
      : line(its_line), wanted(its_flag) {
    set_urgency({.overdue = line == Line::overdue, .follower = follows});
  }
  Next run(std::uint32_t /*events*/) override {
    for (const Instant until = clock_now() + 1ms; wanted && clock_now() < until;) continue;
    return {.again = wanted, .line = line};
  }

  const Line line;
  const std::atomic<bool>& wanted;
};

class SaturationTimed : public testing::Test {
 protected:
  void TearDown() override { busy_ = false; }

  void connect(std::size_t count) {
    for (; count > 0; --count) {
      endpoints_.push_back(
          node::Outbound::open(origin_->context, node::PeerLanes(target_.address()), completions_));
      issue(endpoints_.size() - 1);
      ASSERT_EQ(next().code, Errc::ok);
    }
  }
  void saturate(Line line, int hogs = 1500, bool follow = true) {
    for (int count = 0; count < hogs; ++count)
      origin_->context->scheduler.adopt(std::make_shared<Hog>(line, busy_, follow), line);
  }
  void go_dark() { must(target_.inject({.action = FaultAction::stall})); }
  Instant issue(std::size_t at) {
    const Instant now = clock_now();
    must(endpoints_[at]->submit(node::Command::Kind::request, true, 1, [&](std::size_t) {
      protocol::Request add{.opcode = protocol::wire::Opcode::atomic, .tagged = true, .length = 8};
      add.at = region_.handle().at(0);
      add.tag = at;
      return add;
    }));
    return now;
  }
  Completion next() {
    Completion completion;
    await("an outcome", [&] { return completions_->poll({&completion, 1}) == 1; });
    return completion;
  }

  std::atomic<bool> busy_ = true;
  std::vector<std::byte> memory_ = std::vector<std::byte>(8);
  Node target_ = must(Node::start({}));
  Region region_ = must(target_.register_region(memory_));
  std::shared_ptr<node::Completions> completions_ = std::make_shared<node::Completions>(nullptr);
  std::unique_ptr<node::NodeCore> origin_ = must(node::NodeCore::start({.io_threads = 1}));
  std::vector<std::shared_ptr<node::Outbound>> endpoints_;
};

TEST_F(SaturationTimed, ALoneEndpointFailsOnTimeThoughSmallWorkFillsTheThread) {
  connect(1);
  saturate(Line::small);
  go_dark();
  const Instant issued = issue(0);
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_GE(clock_now() - issued, 2s);
  EXPECT_LE(clock_now() - issued, 2250ms);
}

TEST_F(SaturationTimed, AllThatHaveWaitedAsLongFailWithTheFirstAndNoOthers) {
  constexpr std::size_t kEarly = 8;
  connect(kEarly + 1);
  go_dark();
  std::vector<Instant> issued;
  for (std::size_t at = 0; at < kEarly; ++at) issued.push_back(issue(at));
  saturate(Line::overdue);
  std::this_thread::sleep_until(issued.front() + 1s);
  issued.push_back(issue(kEarly));
  for (std::size_t count = 0; count <= kEarly; ++count) {
    const Completion failed = next();
    EXPECT_EQ(failed.code, Errc::peer_failed);
    EXPECT_GE(clock_now() - issued.at(failed.tag), 2s);
    if (failed.tag < kEarly) {
      EXPECT_LE(clock_now() - issued[failed.tag], 2250ms);
    }
  }
}

TEST_F(SaturationTimed, NoneFailsInAnOutageThatEndsInTimeThoughAllMustDialAgain) {
  constexpr std::size_t kEndpoints = 16;
  connect(kEndpoints);
  must(target_.inject({.action = FaultAction::drop, .duration = 1500ms}));
  for (std::size_t at = 0; at < kEndpoints; ++at) issue(at);
  saturate(Line::overdue, 800);
  for (std::size_t count = 0; count < kEndpoints; ++count) EXPECT_EQ(next().code, Errc::ok);
}

// Each endpoint is its own peer's speaker, so none goes ahead of the rest. See
// journal/dialling-on-a-saturated-node.md.
TEST_F(SaturationTimed, KnownIssueAmongThousandsOfOtherSilentPeersADeathIsReportedLate) {
  connect(1);
  go_dark();
  const Instant issued = issue(0);
  saturate(Line::overdue, 600, /*follow=*/false);
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_GT(clock_now() - issued, 2500ms);
}

}  // namespace
}  // namespace stile::test
