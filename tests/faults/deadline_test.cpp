// The two seconds after which a peer has failed, and what follows them.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using Seconds = std::chrono::duration<double>;

struct Outage {
  std::string name;
  std::function<void(Pair&)> begin;
  std::function<void(Pair&)> end;
};

Outage injected(std::string name, const Fault& fault) {
  return {std::move(name), [=](Pair& pair) { pair.target.inject(fault); },
          [](Pair& pair) { pair.target.clear_faults(); }};
}

std::vector<Outage> outages_that_the_target_survives() {
  return {
      {"Stopped", [](Pair& pair) { pair.target.stop(); }, [](Pair& pair) { pair.target.resume(); }},
      injected("Stalled", {.action = FaultAction::stall}),
      injected("Dropped", {.action = FaultAction::drop}),
      injected("Refused", {.action = FaultAction::kill}),
      injected("Mute", {.action = FaultAction::drop, .direction = FaultDirection::sent}),
  };
}

std::vector<Outage> all_outages() {
  auto outages = outages_that_the_target_survives();
  outages.push_back({"Killed", [](Pair& pair) { pair.target.kill(); },
                     [](Pair& pair) { pair.target.restart(); }});
  return outages;
}

std::string outage_name(const testing::TestParamInfo<Outage>& info) {
  return info.param.name;
}

using LongOutageTimed = PairTestWith<Outage>;

TEST_P(LongOutageTimed, FailsOperationsAtTwoSecondsAndThenAResetIsAllThatIsNeeded) {
  const ConstBytes lost = block(kBlockBytes, 1);
  const ConstBytes fresh = block(kBlockBytes, 2);
  use_lanes();
  GetParam().begin(*this);

  const auto issued = Clock::now();
  must(endpoint.put(lost, target.at(kSlot), Tag{1}));
  endpoint.fence();
  must(endpoint.fetch_add(target.at(kOtherCounter), 1, Tag{2}));
  const Completion first = next();
  const double first_seconds = Seconds(Clock::now() - issued).count();
  const Completion second = next();
  const double second_seconds = Seconds(Clock::now() - issued).count();

  EXPECT_EQ(first.code, Errc::peer_failed);
  EXPECT_EQ(second.code, Errc::peer_failed);
  EXPECT_GE(first_seconds, 2.0);
  EXPECT_LE(second_seconds, 2.25);
  ASSERT_TRUE(endpoint.error());
  EXPECT_NE(endpoint.error()->message().find(target.address().lanes[0].socket.to_string()),
            std::string_view::npos)
      << endpoint.error()->message();

  GetParam().end(*this);
  EXPECT_NE(code_of(endpoint.add(target.at(kCounter), 1)), Errc::ok) << "the error must stick";
  must(endpoint.reset());
  hand_off(fresh, kSlot, Tag{3});
  EXPECT_EQ(next().code, Errc::ok);
  use_lanes();
  EXPECT_TRUE(target.holds(kSlot, fresh));
  EXPECT_EQ(target.counter(kCounter), 1U);
  EXPECT_LE(target.counter(kOtherCounter), 1U);
}

INSTANTIATE_TEST_SUITE_P(, LongOutageTimed, testing::ValuesIn(all_outages()), outage_name);

// Behind a backlog the endpoint's task is not told of new requests, and a refused
// lane has no connection that would collect them.
TEST(LastMomentTimed, WhatIsAcceptedAsThePeerFailsCompletesWithTheRest) {
  Pair pair({.queue_depth = 1 << 20});
  pair.target.kill();
  // Failing so many takes long enough for a call to fall in the middle of it.
  for (int backlog = 0; backlog < 200'000; ++backlog) {
    must(pair.endpoint.add(pair.target.at(kCounter), 1));
  }
  std::uint64_t accepted = 0;
  for (; pair.endpoint.add(pair.target.at(kCounter), 1, Tag{}); ++accepted) {
    std::this_thread::sleep_for(100us);
  }
  const auto refused = Clock::now();
  for (; accepted > 0; --accepted) ASSERT_EQ(pair.next().code, Errc::peer_failed);
  EXPECT_LE(Seconds(Clock::now() - refused).count(), 0.5);
}

using ShortOutageTimed = PairTestWith<Outage>;

TEST_P(ShortOutageTimed, OfOneAndAHalfSecondsFailsNothing) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  const auto began = Clock::now();
  GetParam().begin(*this);
  handoffs.send(4);
  std::this_thread::sleep_until(began + 1500ms);
  ASSERT_TRUE(nothing_completed());
  GetParam().end(*this);

  handoffs.send(4);
  EXPECT_EQ(handoffs.finish(), 0U);
  EXPECT_EQ(counters().errors, 0U);
}

INSTANTIATE_TEST_SUITE_P(, ShortOutageTimed, testing::ValuesIn(outages_that_the_target_survives()),
                         outage_name);

using DeadlineTimed = PairTest;

TEST_F(DeadlineTimed, APeerThatWasNeverReachedFailsAtTwoSecondsToo) {
  target.kill();
  const auto issued = Clock::now();
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::peer_failed);
  const double seconds = Seconds(Clock::now() - issued).count();
  EXPECT_GE(seconds, 2.0);
  EXPECT_LE(seconds, 2.25);
}

TEST_F(DeadlineTimed, CountsFromWhenWorkBeganToWaitAndLaterWorkDoesNotExtendIt) {
  use_lanes();
  target.stop();
  std::this_thread::sleep_for(1s);  // An outage that nothing waits through does not count.

  const auto issued = Clock::now();
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  std::optional<Completion> outcome;
  while (!(outcome = origin.completions().wait(100ms)) && Clock::now() < issued + kPatience) {
    std::ignore = endpoint.add(target.at(kCounter), 1);
  }
  const double seconds = Seconds(Clock::now() - issued).count();
  EXPECT_EQ(outcome.value().code, Errc::peer_failed);
  EXPECT_GE(seconds, 2.0);
  EXPECT_LE(seconds, 2.25);
}

// A target that loses the connection on which it spoke last has news for the others. Which one
// that is cannot be chosen, so there are many endpoints.
TEST_F(DeadlineTimed, IsNotPutOffByWhatADeafTargetSaysUnasked) {
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < 16) {
    Endpoint& each = endpoints.emplace_back(origin.connect(target.address()));
    for (int round = 0; round < 2; ++round) {
      must(each.put(block(kBlockBytes, 1), target.at(kSlot), Tag{}));
      ASSERT_EQ(next().code, Errc::ok);
    }
  }
  target.inject({.action = FaultAction::drop, .direction = FaultDirection::received});
  for (Endpoint& each : endpoints) must(each.add(target.at(kCounter), 1, Tag{}));
  const auto issued = Clock::now();

  // Later, the origin would have hung up on the others, in favour of new connections.
  std::this_thread::sleep_until(issued + 700ms);
  for (const unsigned lane : {0, 1}) {
    target.inject({.action = FaultAction::kill, .lane = lane, .duration = 0us});
  }
  for (std::size_t left = endpoints.size(); left > 0; --left) {
    EXPECT_EQ(next().code, Errc::peer_failed);
  }
  EXPECT_LE(Seconds(Clock::now() - issued).count(), 2.25);
}

TEST(Deadline, TimeForWhichTheOriginWasItselfStoppedDoesNotCount) {
  PeerProcess sender;
  PeerProcess receiver;
  receiver.inject(kStallEverything);
  sender.hand_off(receiver.address(), kBlockBytes, receiver.at(kSlot), receiver.at(kCounter));
  sender.stop();
  std::this_thread::sleep_for(2500ms);
  sender.resume();
  // The sender wakes to silence, so it cannot be saved by replies that were waiting for it.
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(sender.counters().peer_failures, 0U);
  receiver.clear_faults();

  EXPECT_EQ(sender.finish_handoff(), Errc::ok);
  EXPECT_EQ(receiver.counter(kCounter), 1U);
}

using Restart = PairTest;

TEST_F(Restart, WorkThatTheDeadTargetHadNotAppliedFailsAndNeverReachesItsReplacement) {
  use_lanes();
  target.stop();
  hand_off(block(kBlockBytes, 1), kSlot, Tag{});
  target.restart();

  EXPECT_EQ(next().code, Errc::peer_restarted);
  EXPECT_EQ(target.counters().applied_operations, 0U);

  must(endpoint.reset());
  use_lanes();
  EXPECT_TRUE(untouched(target.bytes(0, kSlot + kBlockBytes)));
}

TEST_F(Restart, AnIdleEndpointLearnsOfItBeforeAnythingIsApplied) {
  use_lanes();
  target.restart();

  // Even with the new handle: the caller has not yet seen that the old memory is gone.
  const Errc call = code_of(endpoint.add(target.at(kCounter), 1, Tag{}));
  EXPECT_EQ(call == Errc::ok ? next().code : call, Errc::peer_restarted);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Restart, TheOldProcesssHandlesMeanNothingToTheNewOne) {
  const RemoteAddress stale = target.at(kCounter);
  target.restart();
  must(endpoint.add(stale, 1, Tag{}));
  EXPECT_EQ(next().code, Errc::bad_key);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Restart, AResetThatFindsNoPeerFailsAndThatErrorSticksUntilTheNextReset) {
  use_lanes();
  target.kill();
  must(endpoint.reset(Tag{}));
  EXPECT_EQ(next().code, Errc::peer_failed);
  target.restart();
  EXPECT_NE(code_of(endpoint.add(target.at(kCounter), 1)), Errc::ok);

  must(endpoint.reset(Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  must(endpoint.add(target.at(kCounter), 1));
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 1U);
}

TEST(DeadOrigin, OneKilledInMidBlockNeverAnnouncesItAndItsSuccessorIsServed) {
  PeerProcess sender;
  PeerProcess receiver;
  fill_pattern(sender.bytes(0, kPieceBytes), 1);
  sender.inject(stall_in_mid_piece(FaultDirection::sent));
  sender.hand_off(receiver.address(), kPieceBytes, receiver.at(kSlot), receiver.at(kCounter));
  await_half_written(receiver.bytes(kSlot, kPieceBytes));
  sender.kill();
  await("the target sees the origin go", [&] { return receiver.origins().connections == 0; });
  EXPECT_EQ(receiver.counter(kCounter), 0U);

  sender.restart();
  sender.hand_off(receiver.address(), kPieceBytes, receiver.at(kSlot), receiver.at(kCounter));
  EXPECT_EQ(sender.finish_handoff(), Errc::ok);
  EXPECT_TRUE(receiver.holds(kSlot, sender.bytes(0, kPieceBytes)));
  EXPECT_EQ(receiver.counter(kCounter), 1U);
}

/// Two endpoints give a silent peer work, `gap` apart, and then this process is stopped. The second
/// must not fail before it has run for `least`.
void expect_no_early_verdict(std::chrono::milliseconds gap, std::chrono::milliseconds least) {
  constexpr auto kStop = 2500ms;
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  CompletionQueue apart;
  Endpoint first = origin.connect(target.address(), apart);
  Endpoint second = origin.connect(target.address());
  must(first.ping(Tag{}));
  must(second.ping(Tag{}));
  ASSERT_EQ(next_completion(apart).code, Errc::ok);
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);

  must(target.inject({.action = FaultAction::drop}));
  must(first.ping(Tag{}));
  std::this_thread::sleep_for(gap);
  const auto issued = Clock::now();
  must(second.ping(Tag{}));
  std::this_thread::sleep_for(20ms);
  const pid_t parent = ::getpid();
  const pid_t stopper = ::fork();
  ASSERT_GE(stopper, 0);
  if (stopper == 0) {
    ::kill(parent, SIGSTOP);
    std::this_thread::sleep_for(kStop);
    ::kill(parent, SIGCONT);
    ::_exit(0);
  }
  ::waitpid(stopper, nullptr, 0);
  EXPECT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
  EXPECT_GT(Clock::now() - issued - kStop, least);
}

// The first endpoint fails soon after the stop, when the second has hardly waited.
TEST(ASharedVerdict, DoesNotCountTheOriginsOwnStop) {
  expect_no_early_verdict(1500ms, 1200ms);
}

// A stop is noticed up to a tick of 20 ms after it began.
TEST(ASharedVerdict, NorForWorkThatIsOnlyALittleYounger) {
  expect_no_early_verdict(80ms, 1960ms);
}

}  // namespace
}  // namespace stile::test
