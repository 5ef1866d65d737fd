// The roster and its sweeper, run by hand on a node that has no threads.
#include <gtest/gtest.h>

#include <thread>

#include "node/session.hpp"
#include "node/sweeper.hpp"
#include "support/checks.hpp"
#include "support/forged_frames.hpp"

namespace stile::node {
namespace {

using namespace protocol;

class Sessions : public testing::Test {
 protected:
  Sessions() {
    context.scheduler.stop();  // So that it queues nothing.
    context.staging = std::make_shared<StagingArea>();
  }

  std::shared_ptr<Session> session(std::uint64_t endpoint) {
    return roster.session(context, EndpointId{endpoint}, {});
  }

  /// A connection that has brought operation 2, and will never bring the first.
  static TargetChannel& get_stuck(Session& session) {
    const Session::Access target(session);
    TargetChannel& channel = target->handle_hello(
        {.start = Sequence::first, .era = Era{1}, .generation = Generation{1}});
    target->end_write(channel, target->begin_write(channel, {}).size());
    ByteQueue frame;
    test::append_bundle(frame, {Sequence{2}, Sequence::first}, std::array{wire::Descriptor{}});
    std::ranges::copy(frame.bytes(), target->begin_read(channel, {}).front().begin());
    target->end_read(channel, frame.size(), {});
    // It has no task, so it is to stay in line for a wakeup that never comes.
    while (target->poll_wakeup() != nullptr) continue;
    channel.wakeup_queued = true;
    return channel;
  }

  Context context;
  Roster& roster = context.roster;
};

TEST_F(Sessions, ASnapshotThatWaitsForOneKeepsNoOtherFromBeginning) {
  const auto busy = session(1);
  Snapshot snapshot;
  std::jthread observer;
  {
    const Session::Access locked(*busy);
    observer = std::jthread([&] { roster.describe(snapshot); });
    test::await("the snapshot has its list", [&] { return busy.use_count() > 2; });
    EXPECT_NE(session(2), nullptr);
  }
  observer.join();
  EXPECT_EQ(snapshot.origins.size(), 1U);
}

TEST_F(Sessions, ACrowdThatHasGoneIsForgottenOverSeveralTurnsAndOneInUseIsNot) {
  const auto in_use = session(0);
  for (std::uint64_t endpoint = 1; endpoint <= 50'000; ++endpoint) session(endpoint);
  Sweeper sweeper(roster, Duration::zero());
  ASSERT_TRUE(sweeper.run(0).again);
  EXPECT_GT(roster.origins().size(), 1U);
  while (sweeper.run(0).again) continue;
  EXPECT_EQ(roster.origins(), std::vector{EndpointId{0}});
}

TEST_F(Sessions, OneThatIsStuckFromOneSweepToTheNextIsHungUpOn) {
  const auto stuck = session(1);
  const TargetChannel& channel = get_stuck(*stuck);
  Sweeper sweeper(roster, Duration::zero());
  sweeper.run(0);
  EXPECT_TRUE(channel.is_open());
  sweeper.run(0);
  EXPECT_TRUE(channel.is_closed());
}

// Its origin may only be stopped, and time for which it is does not count against it.
TEST_F(Sessions, OneThatWasHungUpOnIsRememberedForLongerThanOneThatLeft) {
  Sweeper sweeper(roster, Duration::zero());
  const auto lose_connection_after = [&](int sweeps, std::uint64_t endpoint) {
    const auto stuck = session(endpoint);
    TargetChannel& channel = get_stuck(*stuck);
    while (sweeps-- > 0) sweeper.run(0);
    const Session::Access target(*stuck);
    target->handle_closed(channel, clock_now());
    target.note_hangup(clock_now() - 1ms);
  };
  lose_connection_after(2, 1);
  lose_connection_after(0, 2);
  while (sweeper.run(0).again) continue;
  EXPECT_EQ(roster.origins(), std::vector{EndpointId{1}});
}

TEST_F(Sessions, ARunBeforeItsTimeIsNoSweep) {
  const auto stuck = session(1);
  const TargetChannel& channel = get_stuck(*stuck);
  Sweeper sweeper(roster, std::chrono::hours(1));
  const Instant due = sweeper.run(0).at;
  EXPECT_EQ(sweeper.run(0).at, due);
  EXPECT_TRUE(channel.is_open());
}

}  // namespace
}  // namespace stile::node
