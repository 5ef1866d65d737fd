// A forked child has a copy of every object, and must do its parent no harm with them.
#include "os/fork.hpp"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <future>

#include "node/calls/services.hpp"
#include "stile/control.hpp"
#include "stile/inbox_server.hpp"
#include "stile/shared_region.hpp"
#include "support/forked_child.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

/// One of everything, in use.
struct Everything {
  Errc handoff() {
    must(endpoint.put(block, region.handle().at(kSlot)));
    endpoint.fence();
    must(endpoint.add(region.handle().at(kCounter), 1, Tag{}));
    return next_completion(queue).code;
  }

  std::filesystem::path directory;
  std::vector<std::byte> block = pattern(kBlockBytes, 1);
  SharedRegion shared = must(SharedRegion::create(directory / "region", kSlot + kBlockBytes));
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  Region region = must(target.register_region(shared.memory(), Rights::all, &shared.doorbell()));
  CompletionQueue queue{};
  Endpoint endpoint = origin.connect(target.address(), queue);
  LaneWatch watch = origin.watch_lanes();
  LaneLog log = must(LaneLog::start(origin, {.sink = [](LogLevel, std::string_view) {}}));
  ControlServer control = must(ControlServer::start(target, directory / "control"));
  MetricsServer metrics = must(MetricsServer::start(target, "0"));
};

class Fork : public testing::Test {
 protected:
  Fork() { EXPECT_EQ(all_->handoff(), Errc::ok); }

  void expect_parent_unharmed() {
    ASSERT_TRUE(std::filesystem::exists(directory_ / "region"));
    EXPECT_FALSE(must(SharedRegion::open(directory_ / "region")).abandoned());
    EXPECT_THAT(ControlClient(directory_ / "control").status(), Succeeds());
    EXPECT_EQ(all_->handoff(), Errc::ok);
  }

  ScratchDirectory directory_;
  std::unique_ptr<Everything> all_{new Everything{directory_.path()}};
};

TEST_F(Fork, AChildThatDestroysEverythingLeavesItsParentUnharmed) {
  EXPECT_TRUE(ForkedChild::at_rest([&] { all_.reset(); }).succeeds());
  expect_parent_unharmed();
}

TEST_F(Fork, AChildWaitsForNoLockOrSleeperOfItsParents) {
  Everything& all = *all_;
  auto sleeper = std::async([&] { return all.region.wait_until(kOtherCounter, 1, kPatience); });
  {
    const std::jthread traffic([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        EXPECT_EQ(all.handoff(), Errc::ok);
        EXPECT_EQ(all.origin.snapshot().endpoints.size(), 1U);
      }
    });
    // The child frees no memory: a sanitizer's allocator has locks of its own.
    const auto let_go = [&] {
      all.endpoint.close();
      all.region.revoke();
      all.watch.close();
      const Node origin = std::move(all.origin);
      const Node target = std::move(all.target);
      const LaneLog log = std::move(all.log);
    };
    for (int round = 0; round < 50 && !HasFailure(); ++round) {
      EXPECT_TRUE(ForkedChild(let_go).succeeds());
    }
  }
  must(all.endpoint.add(all.region.handle().at(kOtherCounter), 1));
  EXPECT_TRUE(must(sleeper.get()));
  expect_parent_unharmed();
}

TEST_F(Fork, CallsOnWhatIsInheritedSayWhyTheyFail) {
  Everything& all = *all_;
  const RemoteAddress at = all.region.handle().at(kCounter);
  must(all.queue.descriptor());
  const auto call_everything = [&] {
    const auto refused = FailsWith(Errc::closed, "forked");
    ASSERT_THAT(all.endpoint.add(at, 1), refused);
    EXPECT_THAT(all.endpoint.put(std::array{Put{all.block, at}}), refused);
    EXPECT_THAT(all.endpoint.flush(Tag{}), refused);
    EXPECT_THAT(all.endpoint.reset(), refused);
    EXPECT_EQ(all.endpoint.error().value().code(), Errc::closed);
    EXPECT_THAT(all.origin.connect(all.target.address()).add(at, 1), refused);
    EXPECT_THAT(all.origin.lookup(all.target.address(), "name"), refused);
    EXPECT_THAT(all.origin.resolve(all.target.address().to_string()), refused);
    EXPECT_THAT(all.origin.register_region(all.block), refused);
    EXPECT_THAT(all.origin.publish("name", "value"), refused);
    EXPECT_THAT(all.origin.inject(kStallEverything), refused);
    EXPECT_THAT(all.region.wait_until(kCounter, 9, 1h), refused);
    EXPECT_THAT(all.queue.descriptor(), refused);
    EXPECT_FALSE(all.queue.wait(1h));
    EXPECT_TRUE(all.watch.wait(1h).changes.empty());
    EXPECT_TRUE(all.origin.snapshot().endpoints.empty());
    all.origin.clear_faults();
  };
  EXPECT_TRUE(ForkedChild::at_rest(call_everything).succeeds());
  EXPECT_EQ(must(all.shared.counter(kCounter)), 1U);
  expect_parent_unharmed();
}

TEST_F(Fork, AChildCanStartANodeOfItsOwn) {
#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "TSan allows no new thread after a fork";
#endif
#endif
  const Address parent = all_->target.address();
  const RemoteAddress counter = all_->region.handle().at(kCounter);
  const auto start_afresh = [&] {
    Node own = must(Node::start({}));
    EXPECT_THAT(own.connect(parent, all_->queue).add(counter, 1),
                FailsWith(Errc::closed, "forked"));
    all_->endpoint = own.connect(parent);
    Endpoint endpoint = std::move(all_->endpoint);
    all_.reset();  // Its descriptors' numbers may be the new node's by now.
    must(endpoint.add(counter, 5, Tag{}));
    EXPECT_EQ(next_completion(own.completions()).code, Errc::ok);
  };
  EXPECT_TRUE(ForkedChild::at_rest(start_afresh).succeeds());
  EXPECT_EQ(must(all_->shared.counter(kCounter)), 6U);
  expect_parent_unharmed();
}

TEST_F(Fork, AChildsInboxesAreNotHeldByItsParentsHold) {
  const auto call_an_inbox = [] {
    node::Services services;
    node::Services::DueRing ring;
    return services.handle(Service::inbox, {Address()}, {}, ring).status;
  };
  std::optional<InboxServer::Hold> hold(std::in_place);
  const auto in_child = [&] {
    EXPECT_EQ(call_an_inbox(), Errc::not_found);
    const InboxServer::Hold own;
    hold.reset();
    EXPECT_EQ(call_an_inbox(), Errc::try_again);
  };
  EXPECT_TRUE(ForkedChild::at_rest(in_child).succeeds());
  EXPECT_EQ(call_an_inbox(), Errc::try_again);
}

TEST_F(Fork, AChildMayGoOnUsingASharedRegion) {
  ForkedChild child = ForkedChild::at_rest([&] {
    EXPECT_TRUE(must(all_->shared.wait_until(kCounter, 2, kPatience)));
    EXPECT_TRUE(same(all_->shared.memory().subspan(kSlot), all_->block));
    await("the creator goes", [&] { return all_->shared.abandoned(); });
  });
  EXPECT_EQ(all_->handoff(), Errc::ok);
  all_.reset();
  EXPECT_TRUE(child.succeeds());
}

TEST_F(Fork, AChildThatLivesOnHoldsNeitherPortsNorRegions) {
  Config config;
  config.lanes.clear();
  for (const LaneAddress& lane : all_->target.address().lanes) {
    config.lanes.push_back({.listen = lane.socket.to_string(), .fallback = lane.fallback});
  }
  const SharedRegion opened = must(SharedRegion::open(directory_ / "region"));
  const ForkedChild child = ForkedChild::idle();
  all_.reset();
  EXPECT_TRUE(opened.abandoned());
  EXPECT_THAT(Node::start(config), Succeeds());
}

// So is a child of fork() until it has had a turn, and one of posix_spawn() until it reaches exec.
TEST_F(Fork, NorDoesOneThatStillHasEveryDescriptor) {
  Config config;
  config.lanes.clear();
  for (const LaneAddress& lane : all_->target.address().lanes) {
    config.lanes.push_back({.listen = lane.socket.to_string(), .fallback = lane.fallback});
  }
  const std::string metrics = all_->metrics.address().to_string();
  const SharedRegion opened = must(SharedRegion::open(directory_ / "region"));
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  ASSERT_GE(child, 0);
  if (child == 0) {
    ::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    for (;;) ::syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
  }

  all_.reset();
  EXPECT_TRUE(opened.abandoned());
  EXPECT_THAT(Node::start(config), Succeeds());
  const Node other = must(Node::start({}));
  EXPECT_THAT(MetricsServer::start(other, metrics), Succeeds());
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

TEST_F(Fork, AChildThatLivesOnHoldsNoConnectionOpen) {
  const auto sockets = [] {
    std::size_t count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      count += entry.is_socket(gone) ? 1 : 0;
    }
    return count;
  };
  all_.reset();
  const std::size_t before = sockets();
  Pair pair;
  pair.use_lanes();
  const std::size_t with_lanes = sockets();
  ASSERT_GE(with_lanes, before + 4 + kFabricLanes);
  // What is left is the test's own line to the target.
  EXPECT_TRUE(ForkedChild::at_rest([&] { EXPECT_LE(sockets(), before + 1); }).succeeds());
  EXPECT_EQ(pair.flush(), Errc::ok);
}

// An I/O thread needs such a hold to accept, dial or hang up, and serves nobody while it waits.
TEST(ForksBackToBack, LetWhoeverWaitsOpenOrCloseADescriptorInBetween) {
  constexpr int kForkers = 4;
  const std::vector<std::byte> slow_to_fork = pattern(32 * kMiB, 1);
  std::atomic<int> forks = 0;
  std::vector<int> waited_for;
  {
    std::array<std::jthread, kForkers> forkers;
    for (std::jthread& forker : forkers) {
      forker = std::jthread([&](const std::stop_token& stop) {
        std::deque<ForkedChild> children;
        for (; !stop.stop_requested() && forks < 1000; ++forks) children.emplace_back([] {});
      });
    }
    while (waited_for.size() < 11) {
      const int seen = forks;
      await("the forks go on", [&] { return forks > seen + kForkers || forks >= 1000; });
      const int before = forks;
      const os::ForkHeldOff hold;
      waited_for.push_back(before < 1000 ? forks - before : before);
    }
  }
  std::ranges::sort(waited_for);
  EXPECT_LE(waited_for[waited_for.size() / 2], kForkers);
}

}  // namespace
}  // namespace stile::test
