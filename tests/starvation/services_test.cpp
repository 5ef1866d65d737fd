// What an operator is told when memory runs out, by threads that have none either.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <optional>

#include "starvation/shortage.hpp"
#include "starvation/stream.hpp"
#include "stile/control.hpp"
#include "stile/lane_log.hpp"
#include "stile/metrics.hpp"
#include "support/checks.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

class AShortage : public testing::Test {
 protected:
  Node target = must(Node::start({}));
  Threads threads;
  Node origin = noting_threads(threads, [] { return must(Node::start({})); });
  Stream stream{origin, target, false};
};

TEST_F(AShortage, IsCountedAndLoggedOnceItIsOver) {
  std::atomic<bool> logged = false;
  LaneLogOptions options;
  options.sink = [&](LogLevel level, std::string_view line) {
    if (level == LogLevel::warning && line.ends_with("(out of memory)")) logged = true;
  };
  const LaneLog log =
      noting_threads(threads, [&] { return must(LaneLog::start(origin, options)); });
  {
    const Shortage shortage(threads, 0, Shortage::kEndless);
    stream.issue_round();
    stream.settle();
    // Only the log is still trying.
    const std::int64_t so_far = Shortage::failures();
    await("the log finds no memory", [&] { return Shortage::failures() > so_far + 3; });
  }
  await("the shortage is logged", [&] { return logged.load(); });
  EXPECT_EQ(stream.failure(), Errc::origin_failed);
  EXPECT_GT(origin.snapshot().counters.allocation_failures, 0);
  EXPECT_EQ(origin.snapshot().counters.peer_failures, 0);
  EXPECT_THAT(MetricsServer::text(origin),
              HasSubstr(R"(stile_endpoint_errors_total{code="origin_failed"} 1)"));
}

TEST_F(AShortage, CostsTheControlSocketOnlyTheRequestInHand) {
  const ScratchDirectory directory;
  const auto socket = directory / "control";
  const ControlServer server =
      noting_threads(threads, [&] { return must(ControlServer::start(origin, socket)); });
  {
    const Shortage shortage(threads, 0, 1);
    std::ignore = ControlClient(socket).status();
    EXPECT_EQ(Shortage::failures(), 1);
  }
  EXPECT_EQ(code_of(ControlClient(socket).status()), Errc::ok);
}

/// Runs `call` with each of its allocations failing in turn, and `check` after each failure.
template <typename Call, typename Check>
void fail_each_allocation(const Call& call, const Check& check) {
  for (std::int64_t successes = 0;; ++successes) {
    try {
      const Shortage shortage({}, successes, 1);
      Shortage::exposed(call);
      return;
    } catch (const std::bad_alloc&) {
      SCOPED_TRACE(successes);
      check();
    }
  }
}

TEST(ACallThatFindsNoMemory, PublishesNothingThenOrLater) {
  Node node = must(Node::start({}));
  Node peer = must(Node::start({}));
  must(node.publish("slot", "old"));
  fail_each_allocation([&] { must(node.publish("slot", "new")); },
                       [&] {
                         must(node.publish("other", "value"));
                         EXPECT_EQ(must(peer.lookup(node.address(), "slot")), "old");
                       });
  EXPECT_EQ(must(peer.lookup(node.address(), "slot")), "new");
}

TEST(ACallThatFindsNoMemory, LeavesNoEndpointBehindToKeepTheCallersQueue) {
  Node node = must(Node::start({}));
  const Node peer = must(Node::start({}));
  std::optional<CompletionQueue> queue(std::in_place);
  int descriptor = must(queue->descriptor());
  fail_each_allocation([&] { std::ignore = node.connect(peer.address(), *queue); },
                       [&] {
                         queue.reset();
                         await("the queue to go", [&] { return ::fcntl(descriptor, F_GETFD) < 0; });
                         descriptor = must(queue.emplace().descriptor());
                       });
}

}  // namespace
}  // namespace stile::test
