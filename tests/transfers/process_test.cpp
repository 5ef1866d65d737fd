// Work goes only to its own process, and goes on for as long as that one answers.
#include "node/node_core.hpp"
#include "support/forked_child.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

struct AReplacedPeer : Sender {
  AReplacedPeer() {
    {
      Node old = must(Node::start(config_for(private_lanes(2))));
      address = old.address();
      stale = must(old.register_region(memory)).handle().at(0);
    }
    successor = must(Node::start(config_for(address)));
  }

  static void expect_refused(const Transfer& transfer) {
    EXPECT_THAT(outcome_of(transfer), AnyOf(Errc::peer_restarted, Errc::bad_key));
  }

  std::vector<std::byte> memory = std::vector<std::byte>(kMiB);
  Address address;
  RemoteAddress stale;
  std::optional<Node> successor;
};

TEST_F(AReplacedPeer, AnswersOnlyTheResetsOfAPinnedEndpoint) {
  Endpoint endpoint = sender.connect_to_process(address, sender.completions());
  const NotificationNumber number{.stream = 1, .serial = 1};
  must(endpoint.call({Service::transfers, std::as_bytes(std::span(&number, 1))}, Tag{}));
  EXPECT_EQ(next_completion(sender.completions()).code, Errc::peer_restarted);
  must(endpoint.reset(Tag{}));
  EXPECT_EQ(next_completion(sender.completions()).value, successor->incarnation());
  must(endpoint.ping(Tag{}));
  EXPECT_EQ(next_completion(sender.completions()).code, Errc::peer_restarted);
  EXPECT_EQ(successor->notifications().size(), 0U);
}

TEST_F(AReplacedPeer, GetsNoNotificationByTheOldAddressUntilAReset) {
  for (const bool pings_first : {false, true}) {
    Endpoint endpoint = sender.connect(address);
    if (pings_first) {
      must(endpoint.ping(Tag{}));
      EXPECT_EQ(next_completion(sender.completions()).code, Errc::ok);
    }
    must(endpoint.notify(part(0, 8), Tag{}));
    EXPECT_EQ(next_completion(sender.completions()).code, Errc::peer_restarted);
    EXPECT_FALSE(successor->notifications().poll());
    must(endpoint.reset());
    must(endpoint.notify(part(0, 8), Tag{}));
    EXPECT_EQ(next_completion(sender.completions()).code, Errc::ok);
    EXPECT_TRUE(successor->notifications().poll());
  }
}

TEST_F(AReplacedPeer, FailsPushesThatWereDroppedBehindANotification) {
  const Transfer first = must(transfers.push(address, {}, {}, notifying("first")));
  for (int each = 0; each < 100; ++each) std::ignore = push_to(address, part(0, 8), stale);
  expect_refused(first);
  expect_refused(push_to(address, part(0, 8), stale));
}

TEST_F(AReplacedPeer, GetsNoNotificationBehindATicketedPush) {
  const Transfer ticketed = push_to(address, part(0, 8), stale, {.ticketed = true});
  expect_refused(must(transfers.push(address, {}, {}, notifying("for the old"))));
  expect_refused(ticketed);
  EXPECT_EQ(successor->notifications().size(), 0U);
}

using ALivingPeer = SenderAndReceiver;

TEST_F(ALivingPeer, GetsNothingFromTransfersOnAnInheritedNode) {
  ForkedChild child([&] {
    EXPECT_EQ(code_of(Transfers(sender).push(receiver.address(), Pages(part(0, 8)), {at(0), 8})),
              Errc::closed);
  });
  EXPECT_TRUE(child.succeeds());
}

TEST_F(ALivingPeer, ThatHasForgottenItsSenderStillGetsEverythingOnce) {
  ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
  must(sender.inject({.action = FaultAction::drop, .direction = FaultDirection::received}));
  const Transfer transfer = push(8, 8, notifying("once", 60s));
  await("the notification", [&] { return receiver.notifications().size() > 0; });
  must(receiver.inject({.action = FaultAction::kill}));
  node::Roster& roster = node::NodeCore::of(receiver).context->roster;
  await("the session to be forgotten", [&] {
    for (const auto& each : roster.origins()) std::ignore = roster.forget_if_gone(each, kNever);
    return roster.origins().empty();
  });
  receiver.clear_faults();
  sender.clear_faults();
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("once"));
}

TEST_F(ALivingPeer, ThatHasMovedGetsWhatWasWaitingForIt) {
  Address gone = must(Node::start(config_for(private_lanes(2)))).address();
  gone.incarnation = receiver.incarnation();
  const Transfer transfer = push_to(gone, part(0, 8), at(0), notifying("moved", 600s));
  transfers.redirect(receiver.address());
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("moved"));
}

TEST_F(ALivingPeer, SaysWhatBecameOfACancelledPushThoughItsSiblingIsAbandoned) {
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
    const Transfer cancelled = push(0, 2 * kMiB, notifying("cancelled"));
    const Transfer abandoned = push(2 * kMiB, 8 * kMiB);
    cancelled.cancel();
    abandoned.abandon();
    const Errc outcome = outcome_of(cancelled);
    ASSERT_THAT(outcome, AnyOf(Errc::ok, Errc::cancelled));
    EXPECT_EQ(take_notifications().size(), outcome == Errc::ok ? 1U : 0U);
  }
}

struct AFinalFailureTimed : SenderAndReceiver {
  AFinalFailureTimed() {
    transfers.make_failures_final();
    EXPECT_EQ(outcome_of(push(0, 8)), Errc::ok);
    must(receiver.inject(kStallEverything));
  }
};

TEST_F(AFinalFailureTimed, IsNotReportedBeforeItsWritesHaveExpired) {
  const Transfer transfer = push(8, 8);
  // A later write renews the lease, which so outlasts the two seconds that began with the first.
  std::this_thread::sleep_for(1s);
  const Transfer later = push(16, 8);
  await("the endpoint to fail", [&] { return sender.snapshot().counters.peer_failures > 0; });
  const auto failed_at = std::chrono::steady_clock::now();
  EXPECT_EQ(outcome_of(transfer), Errc::peer_failed);
  EXPECT_GT(std::chrono::steady_clock::now() - failed_at, 500ms);
}

TEST_F(AFinalFailureTimed, NorIfAnotherThreadQuiesces) {
  const auto began_at = std::chrono::steady_clock::now();
  const Transfer transfer = push(8, 8, {.deadline = 600s});
  std::this_thread::sleep_for(300ms);
  std::jthread other([&] {
    transfers.quiesce({});
    EXPECT_TRUE(transfer.done());
  });
  EXPECT_NE(outcome_of(transfer), Errc::ok);
  EXPECT_GT(std::chrono::steady_clock::now() - began_at, 2s);
}

TEST_F(AFinalFailureTimed, NorDoesQuiescingEndBeforeThat) {
  const auto began_at = std::chrono::steady_clock::now();
  const Transfer transfer = push(8, 8, {.deadline = 600s});
  await("the endpoint to fail", [&] { return transfer.state() == TransferState::retrying; });
  transfers.quiesce({});
  // A lease of two seconds, and its allowance for drift.
  EXPECT_GT(std::chrono::steady_clock::now() - began_at, 2060ms);
}

}  // namespace
}  // namespace stile::test
