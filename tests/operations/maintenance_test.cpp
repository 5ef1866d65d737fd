// Draining a node and disabling a lane. bindings/python/tests/maintenance_test.py does both under
// load, between processes.
#include <gmock/gmock.h>

#include <functional>
#include <future>
#include <memory>
#include <thread>

#include "lanes/socket.hpp"
#include "node/drain/farewells.hpp"
#include "node/node_core.hpp"
#include "stile/control.hpp"
#include "stile/stile.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"
#include "support/slow_page.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

template <typename Value>
Errc code_of(const Result<Value>& result) {
  return result ? Errc::ok : result.error().code();
}

class Maintenance : public testing::Test {
 protected:
  Result<Transfer> push(const TransferOptions& options = {.deadline = kPatience}) {
    Pages from;
    Pages to;
    from.append(std::span(source));
    to.append(at, source.size());
    return transfers.push(target.address(), std::move(from), std::move(to), options);
  }
  Errc next() { return origin.completions().wait(kPatience).value().code; }
  /// Until the origin has heard, and has answered that it has work.
  void drain_until_busy() {
    for (;;) {
      const Status drained = target.drain(10ms);
      ASSERT_EQ(code_of(drained), Errc::try_again);
      if (drained.error().message().ends_with("has work for this node")) return;
    }
  }
  std::vector<std::uint64_t> departed(Duration after) {
    return node::Farewells::departed_endpoints(*node::NodeCore::of(origin).context,
                                               Instant::clock::now() + after);
  }
  /// It falls silent, and the target closes its connections.
  void cut_off(Node& sender) {
    must(sender.inject({.action = FaultAction::stall}));
    for (unsigned lane = 0; lane < 4; ++lane) {
      must(target.set_lane_enabled(lane, false));
      await("that lane's connections have gone", [&] {
        return std::ranges::none_of(target.snapshot().origins, [&](const OriginSnapshot& each) {
          return lane < each.lanes.size() && each.lanes[lane].state == LaneState::up;
        });
      });
      must(target.set_lane_enabled(lane, true));
    }
  }
  void take_notifications() {
    while (target.notifications().poll()) continue;
  }

  std::vector<std::byte> source = std::vector(2 << 20, std::byte{7});
  std::vector<std::byte> memory = std::vector<std::byte>(2 << 20);
  const std::vector<std::byte> note = std::vector<std::byte>(kMaxNotificationBytes);
  Node origin = must(Node::start({}));
  Node target = must(Node::start({}));
  Region region = must(target.register_region(memory));
  const RemoteAddress at = region.handle().at(0);
  Transfers transfers{origin};
  Endpoint endpoint = origin.connect(target.address());
};

TEST_F(Maintenance, APeerRefusesNewWorkOfEveryKindForADrainedNodeAndNoOther) {
  must(must(push()).wait());
  Outbox outbox = must(Outbox::open(origin, target.address()));
  must(target.drain(kPatience));
  const std::array puts = {Put{source, at}};
  EXPECT_EQ(code_of(push()), Errc::peer_restarted);
  EXPECT_EQ(code_of(outbox.send(source)), Errc::peer_restarted);
  EXPECT_EQ(code_of(endpoint.put(source, at)), Errc::peer_restarted);
  EXPECT_EQ(code_of(endpoint.put(puts)), Errc::peer_restarted);
  EXPECT_EQ(code_of(endpoint.add(at, 1)), Errc::peer_restarted);
  EXPECT_EQ(code_of(endpoint.add({at.key}, 1)), Errc::peer_restarted);
  EXPECT_EQ(code_of(endpoint.notify(note)), Errc::peer_restarted);
  EXPECT_EQ(code_of(origin.published(target.address())), Errc::ok);

  Node other = must(Node::start({}));
  Endpoint elsewhere = origin.connect(other.address());
  must(elsewhere.notify(note, Tag{}));
  EXPECT_EQ(next(), Errc::ok);
}

TEST_F(Maintenance, ADrainWaitsForAPeersTransferThatIsInNoEndpoint) {
  std::optional<Transfer> held;
  do {
    Pages from;
    Pages to;
    held = must(transfers.push(target.address(), from, to, {.notify = note}));
    while (held->state() == TransferState::moving) std::ignore = held->wait(1ms);
  } while (held->done());
  drain_until_busy();
  EXPECT_EQ(code_of(target.drain(5 * node::Farewells::kSettling)), Errc::try_again);
  take_notifications();
  must(target.drain(kPatience));
  EXPECT_EQ(code_of(held->wait(0s)), Errc::ok);
}

/// The origin has a session at the target, and other work that has yet to learn whom it is for.
struct AFirstContactByPort : Maintenance {
  AFirstContactByPort() {
    must(endpoint.put(note, at, Tag{}));
    EXPECT_EQ(next(), Errc::ok);
    for (const unsigned lane : {1, 2}) must(target.inject({.lane = lane}));
  }
  void expect_the_drain_to_wait() {
    EXPECT_EQ(code_of(target.drain(5 * node::Farewells::kSettling)), Errc::try_again);
  }

  const Address stalled{{target.address().lanes[1], target.address().lanes[2]}};
};

TEST_F(AFirstContactByPort, HoldsADrainWithItsPut) {
  Endpoint typed = origin.connect(stalled);
  must(typed.put(note, at));
  expect_the_drain_to_wait();
  typed.close();
}

TEST_F(AFirstContactByPort, OrWithItsBlock) {
  Outbox typed = must(Outbox::open(origin, stalled, {.deadline = kPatience}));
  must(typed.send(note));
  expect_the_drain_to_wait();
}

TEST_F(AFirstContactByPort, OrWithItsTransfer) {
  must(transfers.push(stalled, {}, {}, {.notify = note, .deadline = kPatience}));
  expect_the_drain_to_wait();
}

TEST_F(Maintenance, AndForALatecomersThoughItHangsUp) {
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  std::optional<Transfer> held;
  do {
    held = must(transfers.push(target.address(), {}, {}, {.notify = note, .deadline = kPatience}));
    while (held->state() == TransferState::moving) std::ignore = held->wait(1ms);
  } while (held->done());
  drain_until_busy();
  must(origin.inject({.action = FaultAction::kill}));
  EXPECT_EQ(code_of(target.drain(500ms)), Errc::try_again);
  origin.clear_faults();
  take_notifications();
  must(target.drain(kPatience));
  EXPECT_EQ(code_of(held->wait(0s)), Errc::ok);
}

TEST_F(Maintenance, EvenIfItCameWhenOnlyOtherLatecomersWereAwaited) {
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  Node other = must(Node::start({}));
  Outbox earlier = must(Outbox::open(other, target.address(), {.deadline = kPatience}));
  must(must(earlier.send(note)).wait());
  must(earlier.send(note));
  EXPECT_EQ(code_of(target.drain(500ms)), Errc::try_again);

  Outbox outbox = must(Outbox::open(origin, target.address(), {.deadline = kPatience}));
  must(outbox.send(note));
  await("it has no slot", [&] { return outbox.state() == TransferState::held; });
  earlier.close();
  await("only it is awaited, and has answered", [&] {
    const std::string awaited(target.drain(1s).error().message());
    return awaited.ends_with(origin.address().lanes[0].socket.to_string() +
                             ", which has work for this node");
  });
  EXPECT_EQ(code_of(target.drain(1s)), Errc::try_again);
  must(origin.inject({.action = FaultAction::kill}));
  EXPECT_EQ(code_of(target.drain(500ms)), Errc::try_again);
}

/// A drain has found nobody to wait for but a latecomer that had hung up, and would have ended
/// soon.
class ADrainNearItsEnd : public Maintenance {
 protected:
  ADrainNearItsEnd() {
    EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
    {
      Node client = must(Node::start({}));
      Endpoint line = client.connect(target.address());
      must(line.get(word, at, Tag{}));
      EXPECT_EQ(client.completions().wait(kPatience).value().code, Errc::ok);
      must(client.inject({.action = FaultAction::kill}));  // So it says no goodbye.
    }
    await_hang_ups();
    EXPECT_EQ(code_of(target.drain(3 * node::Farewells::kSettling)), Errc::try_again);
  }
  void await_hang_ups() {
    await("all have hung up", [&] {
      return std::ranges::all_of(target.snapshot().origins,
                                 [](const OriginSnapshot& each) { return each.connections == 0; });
    });
  }

  std::array<std::byte, 8> word{};
};

TEST_F(ADrainNearItsEnd, WaitsForASenderThatHangsUpBeforeItHasBeenAsked) {
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  Outbox outbox = must(Outbox::open(origin, target.address(), {.deadline = kPatience}));
  must(must(outbox.send(note)).wait());
  must(outbox.send(note));
  must(origin.inject({.action = FaultAction::kill}));
  await_hang_ups();
  EXPECT_THAT(target.drain(4s),
              FailsWith(Errc::try_again, origin.address().lanes[0].socket.to_string()));
}

// Its work has yet to show here, as when it waits for a GPU.
TEST_F(ADrainNearItsEnd, AndForOneThatHasOnlyLookedButHasSaidThatItIsBusy) {
  const node::Commitment work = must(node::Commitments::of(origin)->accept(target.incarnation()));
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next(), Errc::ok);
  await("only it is awaited, and has answered", [&] {
    return target.drain(0s).error().message().ends_with(
        origin.address().lanes[0].socket.to_string() + ", which has work for this node");
  });
  must(origin.inject({.action = FaultAction::kill}));
  await_hang_ups();
  EXPECT_THAT(target.drain(500ms), FailsWith(Errc::try_again, "peer"));
}

TEST_F(ADrainNearItsEnd, EndsThoughEachClientIsBusyUntilItStops) {
  const std::jthread clients([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(500ms)) {
      Node client = must(Node::start({}));
      const auto work = must(node::Commitments::of(client)->accept(target.incarnation()));
      Endpoint line = client.connect(target.address());
      if (line.get(word, at, Tag{})) std::ignore = client.completions().wait(kPatience);
      std::this_thread::sleep_for(5 * node::Farewells::kSettling);
    }
  });
  EXPECT_THAT(target.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, ADrainWaitsForAPeersOperations) {
  while (origin.snapshot().endpoints.at(0).held != Held::by_target) {
    for (int count = 0; count < 64; ++count) std::ignore = endpoint.notify(note);
  }
  while (!endpoint.put(source, at)) std::ignore = target.notifications().poll();
  drain_until_busy();
  while (!target.drain(1ms)) take_notifications();
  EXPECT_TRUE(memory == source);
}

// Its thread stands still as it reads the batch. If it were accepted then, the drain would have
// succeeded with work to come.
TEST_F(Maintenance, ACallThatHadBegunBeforeADrainAndEndsAfterItIsRefused) {
  must(must(push()).wait());
  const SlowPage page;
  const std::span room = page.with_the_page_before();
  const std::span puts(reinterpret_cast<Put*>(room.data()), room.size() / sizeof(Put));
  std::ranges::uninitialized_fill(puts, Put{std::span(source).first(8), at});
  page.close();
  auto issued = std::async(std::launch::async, [&] { return endpoint.put(puts); });
  await("the call stands still", SlowPage::is_awaited);
  EXPECT_THAT(target.drain(kPatience), Succeeds());
  page.open();
  EXPECT_THAT(issued.get(), FailsWith(Errc::peer_restarted, "draining"));
}

TEST_F(Maintenance, ADrainWaitsForAPeersBlocksThatHaveNoSlot) {
  Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  Outbox outbox = must(Outbox::open(origin, target.address()));
  must(must(outbox.send(note)).wait());
  const Delivery second = must(outbox.send(note));
  drain_until_busy();
  EXPECT_EQ(code_of(target.drain(5 * node::Farewells::kSettling)), Errc::try_again);
  must(inbox.receive(kPatience));
  must(target.drain(kPatience));
  EXPECT_EQ(code_of(second.wait(0s)), Errc::ok);
}

TEST_F(Maintenance, ADrainingNodeFinishesItsOwnWorkAndTakesNoMore) {
  must(target.inject({.action = FaultAction::stall}));
  const Transfer accepted = must(push());
  const Status early = origin.drain(3 * node::Farewells::kSettling);
  ASSERT_FALSE(early);
  EXPECT_THAT(early.error().message(), HasSubstr("own work"));
  EXPECT_EQ(code_of(push()), Errc::closed);
  EXPECT_EQ(code_of(endpoint.put(source, at)), Errc::closed);
  target.clear_faults();
  must(origin.drain(kPatience));
  EXPECT_EQ(code_of(accepted.wait(0s)), Errc::ok);
}

TEST_F(Maintenance, ADrainDoesNotTakeASilentPeerForOneWithNoWork) {
  must(must(push()).wait());
  must(origin.inject({.action = FaultAction::stall}));
  const Status early = target.drain(4s);
  ASSERT_FALSE(early);
  EXPECT_THAT(early.error().message(), HasSubstr(origin.address().lanes[0].socket.to_string()));
  origin.clear_faults();
  must(target.drain(kPatience));
}

TEST_F(Maintenance, ADrainDoesNotWaitForAPeerThatHasStopped) {
  must(Node::start({}).and_then([&](Node gone) { return gone.published(target.address()); }));
  must(target.drain(kPatience));
}

TEST_F(Maintenance, NorOneWhoseConnectionsItHasClosedItself) {
  must(must(push()).wait());
  cut_off(origin);
  EXPECT_THAT(target.drain(4s), FailsWith(Errc::try_again, "has not answered"));
  origin.clear_faults();
  must(target.drain(kPatience));
}

TEST_F(Maintenance, NorOneThatHasBegunToDrainWithWorkLeft) {
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  Outbox outbox = must(Outbox::open(origin, target.address(), {.deadline = kPatience}));
  must(must(outbox.send(note)).wait());
  must(outbox.send(note));
  must(target.published(origin.address()));
  await("the target has heard of that drain", [&] {
    EXPECT_EQ(code_of(origin.drain(10ms)), Errc::try_again);
    return node::NodeCore::of(target).context->leaving.has(origin.incarnation());
  });
  cut_off(origin);
  EXPECT_THAT(target.drain(1s), FailsWith(Errc::try_again, "has not answered"));
}

TEST_F(Maintenance, ButOneThatHasDrainedAndStoppedIsNotAsked) {
  {
    Node gone = must(Node::start({}));
    must(gone.published(target.address()));
    must(target.published(gone.address()));
    must(gone.drain(kPatience));
  }
  const std::uint64_t failures = target.snapshot().counters.peer_failures;
  must(target.drain(kPatience));
  EXPECT_EQ(target.snapshot().counters.peer_failures, failures);
}

TEST_F(Maintenance, ADrainDoesNotWaitForAPeerThatHasBeenRestartedOnItsPorts) {
  Config fixed;
  {
    const Node before = must(Node::start({}));
    for (const auto& lane : before.address().lanes)
      fixed.lanes.push_back({.listen = lane.socket.to_string()});
  }
  must(must(Node::start(fixed)).published(target.address()));
  const Node successor = must(Node::start(fixed));
  EXPECT_THAT(target.drain(10s), Succeeds());
}

TEST_F(Maintenance, ButAPeerThatHasStoppedIsKnownForThatThoughALaneIsDown) {
  must(Node::start({}).and_then([&](Node gone) { return gone.published(target.address()); }));
  must(target.set_lane_enabled(1, false));
  EXPECT_THAT(target.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, OrAllButOneAre) {
  must(Node::start({}).and_then([&](Node gone) { return gone.published(target.address()); }));
  for (const unsigned lane : {0, 1, 2}) must(target.set_lane_enabled(lane, false));
  EXPECT_THAT(target.drain(10s), Succeeds());
}

TEST_F(Maintenance, ButNotOneThatHasOnlyDisabledThatLane) {
  const node::Commitment work = must(node::Commitments::of(origin)->accept(target.incarnation()));
  must(must(push()).wait());
  for (const unsigned lane : {0, 1, 2}) must(target.set_lane_enabled(lane, false));
  must(origin.set_lane_enabled(3, false));
  EXPECT_THAT(target.drain(6s), FailsWith(Errc::try_again, "peer"));
}

TEST_F(Maintenance, ADrainEndsThoughNewNodesKeepLookingAtItsDirectory) {
  const std::jthread checks([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms))
      must(must(Node::start({})).published(target.address()));
  });
  await("the first look", [&] { return !target.snapshot().origins.empty(); });
  EXPECT_THAT(target.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, AndThoughEachBringsAGet) {
  const std::jthread clients([&](const std::stop_token& stop) {
    for (std::array<std::byte, 8> word{}; !stop.stop_requested();
         std::this_thread::sleep_for(200ms)) {
      Node client = must(Node::start({}));
      Endpoint line = client.connect(target.address());
      if (line.get(word, at, Tag{})) std::ignore = client.completions().wait(kPatience);
    }
  });
  await("the first get", [&] { return !target.snapshot().origins.empty(); });
  EXPECT_THAT(target.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, AndThoughItsOwnPingsAndResetsHaveNoAnswer) {
  must(target.inject({.action = FaultAction::stall}));
  const std::jthread watcher([&](const std::stop_token& stop) {
    // The second is issued before the first has failed, so there is always one.
    for (; !stop.stop_requested(); std::this_thread::sleep_for(500ms)) {
      std::ignore = endpoint.reset();
      std::ignore = endpoint.ping(Tag{});
    }
  });
  await("the first is issued",
        [&] { return origin.snapshot().endpoints.at(0).queued_operations > 0; });
  EXPECT_THAT(origin.drain(10s), Succeeds());
}

TEST_F(Maintenance, ButNotBeforeAPutThatIsAheadOfAPing) {
  must(target.inject({.action = FaultAction::stall}));
  must(endpoint.put(source, at));
  must(endpoint.ping(Tag{}));
  EXPECT_THAT(origin.drain(3 * node::Farewells::kSettling), FailsWith(Errc::try_again, "own work"));
}

TEST_F(Maintenance, AndThoughNothingAnswersAtTheirPorts) {
  const auto mute = must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
  const Config hidden{
      .lanes = {{.listen = "127.0.0.1:0", .advertise = mute.local_address().to_string()}}};
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  must(must(Node::start(hidden)).published(target.address()));
  EXPECT_THAT(target.drain(10s), Succeeds());
}

/// Its sender advertises a port at which nothing answers.
class AMuteSender : public Maintenance {
 protected:
  /// By one lane, or a spare dial could arrive after the test has seen the connections end.
  Endpoint connect() { return sender->connect(Address{{target.address().lanes.front()}}); }
  void hang_up_after(const std::function<Status(Endpoint&)>& issue) {
    Endpoint line = connect();
    must(issue(line));
    ASSERT_EQ(sender->completions().wait(kPatience).value().code, Errc::ok);
    EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
    line.close();
    await("it has hung up", [&] {
      return std::ranges::all_of(target.snapshot().origins,
                                 [](const OriginSnapshot& each) { return each.connections == 0; });
    });
  }
  void forget_its_sessions() {
    node::Roster& roster = node::NodeCore::of(target).context->roster;
    await("they are forgotten", [&] {
      for (const node::OriginId& id : roster.origins())
        std::ignore = roster.forget_if_gone(id, kNever);
      return roster.origins().empty();
    });
  }

  const lanes::Socket mute = must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
  const Config hidden{
      .lanes = {{.listen = "127.0.0.1:0", .advertise = mute.local_address().to_string()}}};
  std::optional<Node> sender = must(Node::start(hidden));
  std::array<std::byte, 8> word{};
};

// It may have given that connection up, with more work waiting.
TEST_F(AMuteSender, ThatCameLateWithAPutIsAwaitedThoughItHangsUp) {
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  hang_up_after([&](Endpoint& line) { return line.put(word, at, Tag{}); });
  EXPECT_THAT(target.drain(500ms), FailsWith(Errc::try_again, "has not answered"));
}

TEST_F(AMuteSender, OrWithAGet) {
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  hang_up_after([&](Endpoint& line) { return line.get(word, at, Tag{}); });
  EXPECT_THAT(target.drain(500ms), FailsWith(Errc::try_again, "has not answered"));
}

TEST_F(AMuteSender, OrWithANotification) {
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  hang_up_after([&](Endpoint& line) { return line.notify(word, Tag{}); });
  EXPECT_THAT(target.drain(500ms), FailsWith(Errc::try_again, "has not answered"));
}

TEST_F(AMuteSender, IsGoneIfItHungUpAndWasForgottenBetweenTwoCalls) {
  hang_up_after([&](Endpoint& line) { return line.put(word, at, Tag{}); });
  forget_its_sessions();
  EXPECT_THAT(target.drain(10s), Succeeds());
}

TEST_F(AMuteSender, ButNotIfItWasCutOff) {
  Endpoint line = connect();
  must(line.put(word, at, Tag{}));
  ASSERT_EQ(sender->completions().wait(kPatience).value().code, Errc::ok);
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  cut_off(*sender);
  forget_its_sessions();
  EXPECT_THAT(target.drain(500ms), FailsWith(Errc::try_again, "has not answered"));
}

TEST_F(AMuteSender, IsAwaitedThoughAnotherOfItsHostHasBeenInVain) {
  const auto get = [&](Endpoint& line) { return line.get(word, at, Tag{}); };
  const auto failures = [&] { return target.snapshot().counters.peer_failures; };
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  hang_up_after(get);
  await("a call has had no answer", [&] { return !target.drain(100ms) && failures() > 0; });
  forget_its_sessions();
  const std::optional<Node> earlier = std::exchange(sender, must(Node::start(hidden)));
  hang_up_after(get);
  EXPECT_THAT(target.drain(3s), FailsWith(Errc::try_again, "has not answered"));
}

// Or a health check from behind a firewall would keep it from ever ending.
TEST_F(AMuteSender, IsNotAwaitedOnceItHasSaidGoodbye) {
  EXPECT_EQ(code_of(target.drain(0s)), Errc::try_again);
  hang_up_after([&](Endpoint& line) { return line.get(word, at, Tag{}); });
  sender.reset();
  EXPECT_THAT(target.drain(10s), Succeeds());
}

TEST_F(Maintenance, NobodySaysGoodbyeToANodeThatIsNotDraining) {
  Address gone;
  {
    Node client = must(Node::start({}));
    must(client.published(target.address()));
    gone = client.address();
  }
  EXPECT_FALSE(node::Commitments::of(target)->finished.has(gone.incarnation));
}

// As if a firewall answered for it.
TEST_F(Maintenance, ADrainWaitsForASenderThatSpokeWhileItsPortsRefusedThoughItHangsUp) {
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  Node sender =
      must(Node::start({.lanes = {{.listen = "127.0.0.1:0", .advertise = "127.0.0.1:1"}}}));
  Outbox outbox = must(Outbox::open(sender, target.address(), {.deadline = kPatience}));
  must(must(outbox.send(note)).wait());
  must(outbox.send(note));
  await("it is known to live", [&] {
    return target.drain(1s).error().message().ends_with(
        "refuses connections, but has spoken since");
  });
  must(sender.inject({.action = FaultAction::kill}));
  EXPECT_THAT(target.drain(4s), FailsWith(Errc::try_again, "127.0.0.1:1"));
}

TEST_F(Maintenance, AnEndpointThatKnowsADrainedNodeByItsPortRefusesNotifications) {
  Endpoint typed = origin.connect(Address{target.address().lanes});
  must(typed.notify(note, Tag{}));
  ASSERT_EQ(next(), Errc::ok);
  must(target.drain(kPatience));
  EXPECT_EQ(code_of(typed.notify(note)), Errc::peer_restarted);
}

TEST_F(Maintenance, ADrainedNodeConfirmsNothingThatWouldHaveToBeTaken) {
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  must(target.drain(kPatience));
  must(endpoint.notify(note, Tag{}));
  EXPECT_EQ(next(), Errc::access_denied);
  Outbox outbox = must(Outbox::open(origin, target.address()));
  must(outbox.send(note));
  const Transfer announced = must(transfers.push(target.address(), {}, {}, {.notify = note}));
  await("both are held", [&] {
    return outbox.state() == TransferState::held && announced.state() == TransferState::held;
  });
  EXPECT_EQ(must(inbox.status()).ready, 0U);
  EXPECT_EQ(target.notifications().size(), 0U);
  EXPECT_THAT(target.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, ADrainFromOutsideWaitsUntilTheProgramHasTakenWhatWouldDieWithIt) {
  const ScratchDirectory directory;
  const ControlServer server = must(ControlServer::start(target, directory / "control"));
  const ControlClient client(directory / "control");
  const Inbox inbox = must(Inbox::open(target, {.slots = 1, .block_bytes = note.size()}));
  Outbox outbox = must(Outbox::open(origin, target.address()));
  must(must(outbox.send(note)).wait());
  must(endpoint.notify(note));
  must(target.notifications().receive(kPatience));
  must(endpoint.notify(note));
  must(target.drain(kPatience));
  EXPECT_THAT(client.drain(0s), FailsWith(Errc::try_again, "1 blocks and 1 notifications"));
  must(inbox.receive(kPatience));
  EXPECT_THAT(client.drain(0s), FailsWith(Errc::try_again, "0 blocks and 1 notifications"));
  take_notifications();
  EXPECT_THAT(client.drain(kPatience), Succeeds());
}

TEST_F(Maintenance, TwoNodesCanDrainAtOnce) {
  must(must(push()).wait());
  must(target.published(origin.address()));
  const std::jthread other([&] { EXPECT_TRUE(origin.drain(kPatience)); });
  must(target.drain(kPatience));
}

TEST_F(Maintenance, ADrainedPeerHasDepartedAtOnce) {
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next(), Errc::ok);
  EXPECT_EQ(departed(1h).size(), 0U);
  must(target.drain(kPatience));
  EXPECT_THAT(departed(0s), testing::ElementsAre(origin.snapshot().endpoints.at(0).id));
}

TEST_F(Maintenance, AFailedPeerHasDepartedAfterAMinute) {
  must(target.inject({.action = FaultAction::kill}));
  const Instant start = Instant::clock::now();
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next(), Errc::peer_failed);
  EXPECT_EQ(departed(start - Instant::clock::now() + 50s).size(), 0U);
  EXPECT_EQ(departed(61s).size(), 1U);
}

TEST_F(Maintenance, ALaneThatIsDisabledAtEitherEndCarriesNothingUntilItIsEnabled) {
  const auto received = [&] { return target.snapshot().lanes.at(1).received_bytes; };
  for (Node* node : {&origin, &target}) {
    for (const auto before = received(); received() < before + (1 << 20);)
      must(must(push()).wait());
    must(node->set_lane_enabled(1, false));
    EXPECT_THAT(node->snapshot().ports.at(1).fault, HasSubstr("disabled"));
    for (int count = 0; count < 4; ++count) must(must(push()).wait());
    const std::uint64_t before = received();
    for (int count = 0; count < 32; ++count) must(must(push()).wait());
    EXPECT_LT(received() - before, 1U << 20);
    must(node->set_lane_enabled(1, true));
    EXPECT_TRUE(node->snapshot().ports.at(1).up);
  }
  for (const auto before = received(); received() < before + (1 << 20);) must(must(push()).wait());
}

TEST_F(Maintenance, TheLastLaneCannotBeDisabled) {
  for (const unsigned lane : {0, 1, 2, 2}) must(target.set_lane_enabled(lane, false));
  EXPECT_EQ(code_of(target.set_lane_enabled(3, false)), Errc::invalid_argument);
  EXPECT_EQ(code_of(target.set_lane_enabled(4, true)), Errc::invalid_argument);
  must(must(push()).wait());
  EXPECT_TRUE(memory == source);
}

TEST(Leaving, RemembersTheLatestProcessesInBoundedMemory) {
  node::Leaving leaving;
  for (std::uint64_t process = 1; process <= 100'000; ++process) leaving.add(process);
  for (std::uint64_t process = 96'000; process <= 100'000; ++process)
    ASSERT_TRUE(leaving.has(process));
  EXPECT_FALSE(leaving.has(1));
  EXPECT_FALSE(leaving.has(0));
}

}  // namespace
}  // namespace stile::test
