// What an operator is told when memory runs out, by threads that have none either.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <optional>

#include "registry/etcd_server.hpp"
#include "starvation/shortage.hpp"
#include "starvation/stream.hpp"
#include "stile/control.hpp"
#include "stile/lane_log.hpp"
#include "stile/metrics.hpp"
#include "support/checks.hpp"
#include "support/program.hpp"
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

/// Repeats `call` with memory ending at each allocation in turn, until it has had all it needs.
template <typename Call>
void at_every_allocation(const Threads& threads, Call call) {
  for (std::int64_t successes = 0;; ++successes) {
    const Shortage shortage(threads, successes, Shortage::kEndless);
    try {
      call();
    } catch (const std::bad_alloc&) {
      continue;
    }
    if (Shortage::failures() == 0) return;
  }
}

class AServiceWithNoMemory : public testing::Test {
 protected:
  Node node = must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}}));
  Endpoint endpoint = node.connect(node.address());
  Threads threads;
  ScratchDirectory directory;
  std::filesystem::path socket = directory / "control";
  ControlClient client{socket};
};

TEST_F(AServiceWithNoMemory, HangsUpOnAControlRequestWhereverItRunsOut) {
  const auto server =
      noting_threads(threads, [&] { return must(ControlServer::start(node, socket)); });
  const std::string whole = must(client.status());
  at_every_allocation(threads, [&] { EXPECT_EQ(client.status().value_or(whole), whole); });
  at_every_allocation(threads, [&] { std::ignore = client.inject({.peer = node.address()}); });
  EXPECT_EQ(code_of(client.clear_faults()), Errc::ok);
}

TEST_F(AServiceWithNoMemory, ThrowsInAControlClient) {
  const auto server = must(ControlServer::start(node, socket));
  at_every_allocation({}, [&] { Shortage::exposed([&] { must(client.status()); }); });
  at_every_allocation({}, [&] {
    EXPECT_EQ(Shortage::exposed([&] { return code_of(client.inject({.lane = 9})); }),
              Errc::invalid_argument);
  });
}

TEST_F(AServiceWithNoMemory, LeavesNoSocketBehindIfItCannotStart) {
  at_every_allocation({}, [&] {
    EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
    std::ignore = Shortage::exposed([&] { return ControlServer::start(node, socket); });
  });
}

TEST_F(AServiceWithNoMemory, ServesMetricsWholeOrNotAtAll) {
  at_every_allocation({}, [&] {
    std::ignore = Shortage::exposed([&] { return MetricsServer::start(node, "0"); });
  });
  const std::string whole = MetricsServer::text(node);
  at_every_allocation({}, [&] {
    const std::string text = Shortage::exposed([&] { return MetricsServer::text(node); });
    ASSERT_EQ(text.size(), whole.size());
  });

  const auto server =
      noting_threads(threads, [&] { return must(MetricsServer::start(node, "0")); });
  const Arguments scrape = {"-sf", "--noproxy", "*", server.address().to_string() + "/metrics"};
  for (const std::int64_t successes : {0, 1, 2, 3, 10, 100}) {
    const Shortage shortage(threads, successes, Shortage::kEndless);
    EXPECT_NE(Program("/usr/bin/curl", scrape).finish().exit_code, 0);
  }
  EXPECT_EQ(Program("/usr/bin/curl", scrape).finish().out, whole);
}

TEST_F(AServiceWithNoMemory, ThrowsOrFailsInACallToEtcd) {
  const EtcdServer etcd;
  const Registry registry = must(Registry::open(etcd.config()));
  const NameClaim claim = must(registry.claim(node, "a"));
  at_every_allocation({}, [&] {
    const auto listed = Shortage::exposed([&] { return registry.list(); });
    EXPECT_TRUE(!listed || listed->size() == 1);
  });
  int names = 0;
  at_every_allocation({}, [&] {
    const std::string name = "b" + std::to_string(++names);
    std::ignore = Shortage::exposed([&] { return registry.claim(node, name); });
  });
  EXPECT_EQ(must(registry.find("a")).to_string(), node.address().to_string());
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

TEST(ACallThatFindsNoMemory, ThrowsFromAnyStepOfResolving) {
  Node node = must(Node::start({}));
  const Node peer = must(Node::start({}));
  const std::string port = peer.address().lanes.front().socket.to_string();
  Address found;
  fail_each_allocation([&] { found = must(node.resolve(port)); }, [] {});
  EXPECT_EQ(found, peer.address());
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
