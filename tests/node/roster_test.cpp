// The roster and its sweeper, run by hand on a node that has no threads.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ctime>
#include <thread>

#include "node/inbound/session.hpp"
#include "node/inbound/sweeper.hpp"
#include "support/checks.hpp"
#include "support/forged_frames.hpp"
#include "support/heap.hpp"

namespace stile::node {
namespace {

using namespace protocol;

class Sessions : public testing::Test {
 protected:
  Sessions() {
    context.scheduler.stop();  // So that it queues nothing.
    context.staging = std::make_shared<StagingArea>();
    context.regions->add(*region);
  }

  std::shared_ptr<Session> session(std::uint64_t endpoint) {
    return roster.session(context, OriginId{EndpointId{endpoint}}, {});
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

  /// A connection has brought every other operation of a window, and has gone.
  void leave_gaps(Session& session) const {
    ByteQueue frames;
    for (std::uint16_t distance = 1; distance < UINT16_MAX; distance += 2) {
      const wire::Descriptor put{.barrier_distance = distance, .key = region->key};
      test::append_bundle(frames, {Sequence::first + distance, Sequence::first}, std::array{put});
    }
    const Session::Access target(session);
    TargetChannel& channel = target->handle_hello(
        {.start = Sequence::first, .era = Era{1}, .generation = Generation{1}});
    target->end_write(channel, target->begin_write(channel, {}).size());
    for (Bytes rest = frames.bytes(); !rest.empty();) {
      const MutableBytes into = target->begin_read(channel, {}).front();
      const std::size_t count = std::min(into.size(), rest.size());
      std::ranges::copy(rest.first(count), into.begin());
      target->end_read(channel, count, {});
      rest = rest.subspan(count);
    }
    target->handle_closed(channel, {});
  }

  Context context;
  std::array<std::byte, 8> memory{};
  std::shared_ptr<Registration> region = std::make_shared<Registration>(
      context.regions, RegionView{.memory = memory, .rights = Rights::all}, nullptr);
  Roster& roster = context.roster;
};

// Its origin's retransmissions would be applied again.
TEST_F(Sessions, OneThatWasReservedDoesNotBeginAgainOnceItIsForgotten) {
  const SessionId reserved = roster.session_ids().reserve();
  const OriginId origin{EndpointId{1}};
  EXPECT_EQ(roster.session(context, origin, {}, {}, reserved)->id(), reserved);
  std::ignore = roster.forget_if_gone(origin, kNever);
  ASSERT_THAT(roster.origins(), testing::IsEmpty());
  EXPECT_NE(roster.session(context, origin, {}, {}, reserved)->id(), reserved);
}

// A first flight that the network has held would land after that reset.
TEST_F(Sessions, OneThatAResetBeganTakesEarlierReservationsWithItWhenItIsForgotten) {
  const OriginId origin{EndpointId{1}};
  const SessionId earlier = roster.session_ids().reserve();
  ASSERT_NE(roster.session(context, origin, {})->id(), earlier);
  const SessionId later = roster.session_ids().reserve();
  std::ignore = roster.forget_if_gone(origin, kNever);
  EXPECT_TRUE(roster.session_ids().is_recalled(origin.group(), earlier));
  EXPECT_FALSE(roster.session_ids().is_recalled(origin.group(), later));
}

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
  EXPECT_EQ(roster.origins(), std::vector{OriginId{EndpointId{0}}});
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
  EXPECT_EQ(roster.origins(), std::vector{OriginId{EndpointId{1}}});
}

TEST_F(Sessions, ARunBeforeItsTimeIsNoSweep) {
  const auto stuck = session(1);
  const TargetChannel& channel = get_stuck(*stuck);
  Sweeper sweeper(roster, std::chrono::hours(1));
  const Instant due = sweeper.run(0).at;
  EXPECT_EQ(sweeper.run(0).at, due);
  EXPECT_TRUE(channel.is_open());
}

TEST_F(Sessions, IdsThatAreChosenToCollideCostNoMoreThanOthers) {
  // One of the sizes that a hash table of libstdc++'s has, while it holds over half as many.
  constexpr std::uint64_t kBuckets = 42'043;
  const auto cpu_time_with_ids_of = [&](std::uint64_t step) {
    const std::clock_t before = std::clock();
    for (std::uint64_t at = 1; at < kBuckets; ++at) session(at * step);
    Sweeper sweeper(roster, Duration::zero());
    while (sweeper.run(0).again) continue;
    return std::clock() - before;
  };
  const std::clock_t usual = cpu_time_with_ids_of(1);
  EXPECT_LT(cpu_time_with_ids_of(kBuckets), 8 * usual + CLOCKS_PER_SEC / 10);
}

TEST_F(Sessions, WhatTheyTookGoesBackToTheSystemOnceTheyAreForgotten) {
  const std::int64_t before = test::resident_bytes();
  std::vector<std::unique_ptr<std::array<char, 2000>>> of_others;
  for (std::uint64_t endpoint = 0; endpoint < 32; ++endpoint) {
    leave_gaps(*session(endpoint));
    of_others.push_back(std::make_unique<std::array<char, 2000>>());
  }
  const std::int64_t taken = test::resident_bytes() - before;
  Sweeper sweeper(roster, Duration::zero());
  while (sweeper.run(0).again) continue;
  EXPECT_TRUE(roster.origins().empty());
  EXPECT_TRUE(test::heap_is_a_sanitizers() || test::resident_bytes() - before < taken / 3);
}

TEST_F(Sessions, ThoseThatHaveGoneKeepNoMoreThanTheirBoundAndOneThatMayBeBackGoesLast) {
  constexpr std::size_t kMostBytes = 16 << 20;
  const auto leave = [&](std::uint64_t endpoint, Duration ago) {
    const Session::Access target(*session(endpoint));
    target.note_hangup(clock_now() - ago);
    target.count_if_departed();
  };
  Sweeper sweeper(roster, std::chrono::hours(1), kMostBytes);
  leave(0, -10min);  // It was hung up on, and may only be stopped.
  leave(1, 10s);
  const std::int64_t before = test::heap_bytes();
  for (std::uint64_t endpoint = 2; endpoint < 14; ++endpoint) {
    leave_gaps(*session(endpoint));
    leave(endpoint, 0s);
    while (sweeper.run(0).again) continue;
    ASSERT_LE(test::heap_bytes() - before, std::int64_t{kMostBytes});
  }
  EXPECT_THAT(roster.origins(), testing::Contains(OriginId{EndpointId{0}}));
  EXPECT_THAT(roster.origins(), testing::Not(testing::Contains(OriginId{EndpointId{1}})));
}

TEST_F(Sessions, TheSmallestAreChargedAllThatTheyTake) {
  const std::int64_t before = test::heap_bytes();
  for (std::uint8_t count = 0; count < 250; ++count) {
    const Session::Access target(
        *roster.session(context, {EndpointId{count}}, {.port = count}, {.ip = {count}}));
    target->handle_closed(
        target->handle_hello(
            {.start = Sequence::first, .era = Era{1}, .generation = Generation{1}}),
        {});
    target.count_if_departed();
  }
  EXPECT_LE(test::heap_bytes() - before, static_cast<std::int64_t>(roster.departed_bytes()));
}

// An idle origin goes on trusting its session for 30 s, and may not know that it has no connection.
TEST_F(Sessions, AMemberThatLeavesTooMuchBehindCostsNoOtherNodeItsOwn) {
  const auto leave = [&](const OriginId& origin, std::uint8_t host, Duration ago) {
    const Session::Access target(*roster.session(context, origin, {}, {.ip = {host}}));
    target.note_hangup(clock_now() - ago);
    target.count_if_departed();
  };
  const OriginId neighbour{.node = {0, 0, 1}};
  const OriginId distant{.node = {0, 0, 2}};
  leave(neighbour, 1, 20s);
  leave(distant, 2, 20s);
  Sweeper sweeper(roster, std::chrono::hours(1), 100 * sizeof(Session));
  for (const bool changes_its_key : {false, true}) {
    for (std::uint8_t count = 0; count < 250; ++count) {
      leave({EndpointId{count}, {1, changes_its_key ? count : std::uint8_t{0}}}, 1, 0s);
      while (sweeper.run(0).again) continue;
    }
    EXPECT_LE(roster.origins().size(), 100U);
    EXPECT_THAT(roster.origins(), testing::Contains(changes_its_key ? distant : neighbour));
  }
}

// Expected to fail. The honest node has left two sessions, and each key or address only one.
TEST_F(Sessions, KnownIssueAMemberWithManyKeysOrAddressesHasAnIdleNodesForgotten) {
  const auto leave = [&](const OriginId& origin, std::uint8_t host) {
    const Session::Access target(*roster.session(context, origin, {}, {.ip = {host}}));
    target.note_hangup(clock_now());
    target.note_who_hung_up(/*is_origin=*/false);
    target.count_if_departed();
  };
  const std::array honest{OriginId{EndpointId{1}}, OriginId{EndpointId{2}}};
  for (const bool by_address : {false, true}) {
    roster.clear();
    Sweeper sweeper(roster, std::chrono::hours(1), 100 * sizeof(Session));
    for (const OriginId& origin : honest) leave(origin, 0);
    for (std::uint8_t count = 1; count < 250; ++count) {
      constexpr std::uint8_t kSame = 0;
      leave({EndpointId{count}, {1, by_address ? kSame : count}}, by_address ? count : kSame);
      while (sweeper.run(0).again) continue;
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(roster.origins(), testing::IsSupersetOf(honest)),
                            "origins");
  }
}

TEST_F(Sessions, ANodeThatOpensAndClosesEndpointsLosesNoneThatItMayStillTrust) {
  Sweeper sweeper(roster, std::chrono::hours(1), 100 * sizeof(Session));
  for (std::uint64_t endpoint = 0; endpoint < 250; ++endpoint) {
    {
      const Session::Access target(*session(endpoint));
      target.note_hangup(clock_now() - (endpoint == 0 ? 20s : 0s));
      if (endpoint == 0) target.note_who_hung_up(/*is_origin=*/false);
      target.count_if_departed();
    }
    while (sweeper.run(0).again) continue;
  }
  EXPECT_THAT(roster.origins(), testing::Contains(OriginId{EndpointId{0}}));
}

}  // namespace
}  // namespace stile::node
