// Each workload is run again and again between two fresh nodes, with the first allocation
// failing, then the second, and so on, until it gets through untouched.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "starvation/shortage.hpp"
#include "starvation/stream.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using testing::AnyOf;

/// Enough for a target to turn several dials away, and over long before the peer's deadline.
constexpr std::int64_t kSpell = 12;

/// Two endpoints between two nodes. Each is the other's bystander.
struct Rig {
  explicit Rig(bool caller_too = false)
      : origin(start(origin_threads)),
        target(start(target_threads)),
        streams{Stream(*origin, *target, caller_too), Stream(*origin, *target, caller_too)} {}

  static Node start(Threads& threads) {
    return noting_threads(threads, [] { return must(Node::start({})); });
  }

  void issue_round() {
    for (Stream& stream : streams) stream.issue_round();
  }
  void settle() {
    for (Stream& stream : streams) stream.settle();
  }

  /// From cold, then with a stall that makes the target hold work, and a lane lost.
  void issue_work() {
    issue_round();
    settle();
    must(origin->inject({.action = FaultAction::stall,
                         .lane = 0,
                         .duration = 5ms,
                         .after_bytes = kPieceBytes / 2}));
    issue_round();
    issue_round();
    must(origin->inject({.action = FaultAction::kill, .lane = 1, .duration = 0us}));
    issue_round();
  }

  /// Memory is back, so a reset is all that anyone needs.
  void expect_recovery() {
    Shortage::end();
    for (Stream& stream : streams) stream.recover();
    issue_round();
    settle();
    EXPECT_EQ(failed_streams(), 0);
    for (Stream& stream : streams) stream.revoke();  // It would wait for a leaked pin.
  }

  [[nodiscard]] int failed_streams() const {
    int failed = 0;
    for (const Stream& stream : streams) {
      EXPECT_THAT(stream.failure(), AnyOf(Errc::ok, Errc::origin_failed));
      failed += stream.failure() != Errc::ok ? 1 : 0;
    }
    return failed;
  }

  Threads origin_threads;
  Threads target_threads;
  std::optional<Node> origin;
  std::optional<Node> target;
  std::array<Stream, 2> streams;
};

/// Each part takes every third allocation, since all of them take minutes under TSan.
constexpr int kParts = 3;

class RunningOutOfMemory : public testing::TestWithParam<int> {
 protected:
  /// How much is allocated varies a little from run to run, so one clean run is not the end.
  template <typename Run>
  static void for_every_allocation(Run run, bool caller_too = false) {
    constexpr int kCleanRuns = 10;
    std::int64_t successes = GetParam();
    for (int clean = 0; clean < kCleanRuns && !HasFailure(); successes += kParts) {
      SCOPED_TRACE(testing::Message() << "after " << successes << " allocations");
      Rig rig(caller_too);
      run(rig, successes);
      clean = Shortage::failures() == 0 ? clean + 1 : 0;
    }
    EXPECT_GT(successes - GetParam() - kParts * kCleanRuns, 20) << "hardly anything was allocated";
    RecordProperty("runs", static_cast<int>(successes / kParts));
  }

  static void expect_target_to_ride_out(std::int64_t failures) {
    for_every_allocation([&](Rig& rig, std::int64_t successes) {
      const Shortage shortage(rig.target_threads, successes, failures);
      rig.issue_work();
      rig.settle();
      EXPECT_EQ(rig.failed_streams(), 0);
      rig.expect_recovery();
    });
  }
};

TEST_P(RunningOutOfMemory, OnceAtTheTargetFailsNothing) {
  expect_target_to_ride_out(1);
}

TEST_P(RunningOutOfMemory, ForASpellAtTheTargetFailsNothing) {
  expect_target_to_ride_out(kSpell);
}

TEST_P(RunningOutOfMemory, OnceAtTheOriginFailsOneEndpointAtMost) {
  int failed = 0;
  const auto run = [&](Rig& rig, std::int64_t successes) {
    const Shortage shortage(rig.origin_threads, successes, 1);
    rig.issue_work();
    rig.settle();
    EXPECT_LE(rig.failed_streams(), Shortage::failures());
    failed += rig.failed_streams();
    rig.expect_recovery();
  };
  for_every_allocation(run, /*caller_too=*/true);
  EXPECT_GT(failed, 0);
}

TEST_P(RunningOutOfMemory, ForGoodAtTheOriginStillGivesEveryOperationItsOutcome) {
  const auto run = [](Rig& rig, std::int64_t successes) {
    const Shortage shortage(rig.origin_threads, successes, Shortage::kEndless);
    rig.issue_work();
    rig.settle();
    for (Stream& stream : rig.streams) stream.issue_reset();
    rig.settle();
    std::ignore = rig.failed_streams();
    EXPECT_LT(Shortage::failures(), 200) << "something keeps trying";
    rig.expect_recovery();
  };
  for_every_allocation(run, /*caller_too=*/true);
}

TEST_P(RunningOutOfMemory, ForGoodAtBothEndsStopsNothingFromClosing) {
  for_every_allocation([](Rig& rig, std::int64_t successes) {
    rig.issue_round();
    rig.settle();
    rig.origin_threads.merge(rig.target_threads);
    const Shortage shortage(rig.origin_threads, successes, Shortage::kEndless);
    for (Stream& stream : rig.streams) stream.issue_reset();
    rig.issue_round();
    rig.streams[0].close();
    Shortage::exposed([&] {
      rig.streams[0].revoke();
      rig.origin.reset();
      rig.target.reset();
    });
    rig.streams[1].close();
  });
}

TEST_P(RunningOutOfMemory, WhileLanesAreBeingLearntLeavesThemAllOrNone) {
  for_every_allocation([](Rig& rig, std::int64_t successes) {
    const CompletionQueue queue;
    const Address& whole = rig.target->address();
    Endpoint endpoint = rig.origin->connect({{{whole.lanes.back().socket}}}, queue);
    const Shortage shortage(rig.origin_threads, successes, 1);
    must(endpoint.ping(Tag{}));
    EXPECT_THAT(queue.wait(kPatience).value().code, AnyOf(Errc::ok, Errc::origin_failed));
    Shortage::end();
    for (const EndpointSnapshot& each : rig.origin->snapshot().endpoints) {
      EXPECT_EQ(each.lanes.size(), each.peer.lanes.size());
    }
    must(endpoint.reset());
    must(endpoint.ping(Tag{}));
    EXPECT_EQ(queue.wait(kPatience).value().code, Errc::ok);
    for (const EndpointSnapshot& each : rig.origin->snapshot().endpoints) {
      EXPECT_EQ(each.peer, whole);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(, RunningOutOfMemory, testing::Range(0, kParts));

}  // namespace
}  // namespace stile::test
