// Closing and destroying things at awkward moments.
#include <sys/resource.h>

#include <atomic>
#include <filesystem>

#include "support/descriptors.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Lifetime : public PairTest {
 protected:
  // Leaves a handoff in mid-frame, with a get and a flush behind it.
  void start_work() {
    use_lanes();
    must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
    hand_off(block(kPieceBytes, 1), kSlot, Tag{0});
    must(endpoint.get(buffer(kBlockBytes), target.at(kSlot), Tag{1}));
    must(endpoint.flush(Tag{2}));
    await_half_written(target.bytes(kSlot, kPieceBytes));
  }

  void expect_work_cancelled_already() {
    buffers.clear();  // Any later use is now one that AddressSanitizer reports.
    for (std::uint64_t tag = 0; tag < 3; ++tag) {
      const auto completion = queue_.wait(0s);
      ASSERT_TRUE(completion);
      EXPECT_EQ(completion->tag, tag);
      EXPECT_EQ(completion->code, Errc::cancelled);
    }
    EXPECT_FALSE(queue_.wait(0s));
  }

  void destroy_origin() { const Node last_owner = std::move(origin); }

  CompletionQueue queue_ = origin.completions();
};

TEST_F(Lifetime, DestroyingAnEndpointSaysSoIfNothingElseTellsOfItsWork) {
  const auto said_after = [&](const auto& use) {
    testing::internal::CaptureStderr();
    {
      Endpoint own = origin.connect(endpoint.peer());
      must(own.add(target.at(kCounter), 1));
      use(own);
    }
    return testing::internal::GetCapturedStderr();
  };
  const auto flush = [](Endpoint& own) { must(own.flush(Tag{})); };
  const auto add_and_wait = [&](Endpoint& own) {
    must(own.add(target.at(kCounter), 1, Tag{}));
    EXPECT_TRUE(next_completion(queue_).ok());
  };
  EXPECT_EQ(said_after(add_and_wait), "");
  must(origin.inject(kStallEverything));
  EXPECT_NE(said_after([](Endpoint&) {}).find("may not have arrived"), std::string::npos);
  EXPECT_EQ(said_after(flush), "");
  EXPECT_EQ(said_after([](Endpoint& own) { own.close(); }), "");
  EXPECT_NE(said_after([&](Endpoint&) { destroy_origin(); }), "");
}

TEST_F(Lifetime, ClosingAnEndpointCancelsItsWorkBeforeItReturns) {
  start_work();
  endpoint.close();
  expect_work_cancelled_already();
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1)), Errc::closed);
  EXPECT_EQ(code_of(endpoint.flush(Tag{})), Errc::closed);
  EXPECT_EQ(code_of(endpoint.reset()), Errc::closed);
  endpoint.fence();
  endpoint.close();

  origin.clear_faults();
  await("the target sees it hang up", [&] { return target.origins().connections == 0; });
  EXPECT_TRUE(origin.snapshot().endpoints.empty());
}

TEST_F(Lifetime, AssigningOverAnEndpointClosesIt) {
  start_work();
  endpoint = origin.connect(target.address());
  expect_work_cancelled_already();
  origin.clear_faults();
  must(endpoint.add(target.at(kOtherCounter), 1));
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(Lifetime, DestroyingANodeCancelsItsWorkAndItsHandlesOutliveIt) {
  std::uint64_t word = 0;
  Region region = must(origin.register_region(std::as_writable_bytes(std::span(&word, 1))));
  start_work();
  destroy_origin();

  expect_work_cancelled_already();
  EXPECT_EQ(code_of(endpoint.add(target.at(kCounter), 1)), Errc::closed);
  EXPECT_EQ(code_of(endpoint.reset()), Errc::closed);
  EXPECT_EQ(endpoint.peer(), target.address());
  endpoint.fence();
  endpoint.close();
  EXPECT_EQ(region.handle().size_bytes, 8U);
  EXPECT_FALSE(region.wait_until(0, 1, kPatience).has_value());
  region.revoke();
}

TEST_F(Lifetime, EveryOperationAcceptedWhileTheNodeIsBeingDestroyedHasExactlyOneOutcome) {
  std::atomic<std::uint64_t> accepted = 0;
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 3; ++thread) {
    threads.emplace_back([&] {
      for (Errc code = Errc::ok; code == Errc::ok || code == Errc::try_again;) {
        code = code_of(endpoint.add(target.at(kCounter), 1, Tag{}));
        if (code == Errc::ok) ++accepted;
      }
    });
  }
  await("work is flowing", [&] { return target.counter(kCounter) > 1000; });
  destroy_origin();
  threads.clear();

  std::uint64_t outcomes = 0;
  std::uint64_t succeeded = 0;
  for (; const auto completion = queue_.wait(0s); ++outcomes) succeeded += completion->ok() ? 1 : 0;
  EXPECT_EQ(outcomes, accepted);
  EXPECT_GE(target.counter(kCounter), succeeded);
  EXPECT_LE(target.counter(kCounter), accepted);
}

TEST_F(Lifetime, DestroyingATargetUnderLoadStopsAllAccessToItsRegions) {
  const ConstBytes data = block(kBlockBytes, 1);
  std::vector<std::byte> memory(kSlot + 16 * kBlockBytes);
  std::optional<Node> local = must(Node::start({}));
  const Region region = must(local->register_region(memory));
  Endpoint to_local = origin.connect(local->address());
  must(to_local.add(region.handle().at(kCounter), 1));
  for (std::size_t i = 0; i < 16; ++i) {
    must(to_local.put(data, region.handle().at(kSlot + i * kBlockBytes)));
  }
  ASSERT_TRUE(must(region.wait_until(kCounter, 1, kPatience)));

  local.reset();
  std::fill(memory.rbegin(), memory.rend(), std::byte{});
  to_local.close();
  EXPECT_TRUE(untouched(memory));
}

TEST_F(Lifetime, NodesAndEndpointsThatComeAndGoLeaveNoDescriptorBehind) {
  constexpr std::size_t kRounds = 20;
  // A slot for each put, since nothing orders those of different endpoints.
  PeerProcess peer({.size_bytes = 2 * kRounds * kBlockBytes});
  const ConstBytes data = block(kBlockBytes, 1);
  // The old node may start further I/O threads, and each keeps three.
  const auto others = [&] {
    return open_descriptors() - 3 * std::ptrdiff_t{origin.snapshot().io_threads_started};
  };
  const std::ptrdiff_t before = others();
  for (std::size_t round = 0; round < kRounds; ++round) {
    Node node = must(Node::start({}));
    must(node.completions().descriptor());
    Endpoint from_new_node = node.connect(peer.address());
    Endpoint from_old_node = origin.connect(peer.address());
    const RemoteAddress slot = peer.at(2 * round * data.size());
    must(from_new_node.put(data, slot, Tag{}));
    must(from_old_node.put(data, slot + data.size()));
    if (round % 2 == 0) next_completion(node.completions());
  }
  await("the descriptors are closed", [&] { return others() == before; });
  await("the target has closed its ends", [&] { return peer.origins().connections == 0; });
}

// While it lives, the process can open no descriptor.
class Exhaustion {
 public:
  Exhaustion() {
    getrlimit(RLIMIT_NOFILE, &normal_);
    const rlimit none{.rlim_cur = 0, .rlim_max = normal_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
  }
  Exhaustion(const Exhaustion&) = delete;
  Exhaustion& operator=(const Exhaustion&) = delete;
  ~Exhaustion() { setrlimit(RLIMIT_NOFILE, &normal_); }

 private:
  rlimit normal_{};
};

using NoDescriptors = PairTest;

TEST_F(NoDescriptors, StartingANodeIsAnError) {
  const Exhaustion exhaustion;
  EXPECT_EQ(code_of(Node::start({})), Errc::system);
  EXPECT_EQ(code_of(origin.completions().descriptor()), Errc::system);
}

TEST_F(NoDescriptors, LanesThatAreUpGoOnAndNewOnesFollowWhenThereAreSomeAgain) {
  std::uint64_t word = 0;
  const Region region = must(origin.register_region(std::as_writable_bytes(std::span(&word, 1))));
  use_lanes();
  const CompletionQueue queue;
  Endpoint unconnected = origin.connect(target.address(), queue);
  {
    const Exhaustion exhaustion;
    must(unconnected.add(target.at(kOtherCounter), 1, Tag{}));
    target.hand_off(origin.address(), 0, region.handle().at(0), region.handle().at(0));
    for (int i = 0; i < 100; ++i) {
      must(endpoint.add(target.at(kCounter), 1));
      ASSERT_EQ(flush(), Errc::ok);
    }
    EXPECT_EQ(target.counter(kOtherCounter), 0U);
  }
  EXPECT_EQ(next_completion(queue).code, Errc::ok);
  EXPECT_EQ(target.finish_handoff(), Errc::ok);
}

}  // namespace
}  // namespace stile::test
