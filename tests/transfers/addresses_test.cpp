// What a sender knows of a process does not depend on how it names it, or on how long it rests.
#include "node/node_core.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

struct AFailedPush : SenderAndReceiver {
  static constexpr std::size_t kOldBytes = 32 * kKiB;
  static constexpr std::size_t kWord = kOldBytes - 8;

  [[nodiscard]] Address lanes(std::size_t first, std::size_t second) const {
    return {{receiver.address().lanes[first], receiver.address().lanes[second]}};
  }
  [[nodiscard]] std::uint64_t received_bytes() const {
    std::uint64_t bytes = 0;
    for (const auto& lane : receiver.snapshot().lanes) bytes += lane.received_bytes;
    return bytes;
  }

  /// Leaves its end in the receiver's sockets, on two lanes that then pass no reset.
  [[nodiscard]] Transfer strand(Transfers& by) {
    const auto push = [&](std::size_t size) {
      return must(by.push(lanes(0, 1), Pages(part(0, size)), {at(0), size}, {.deadline = 600s}));
    };
    EXPECT_EQ(outcome_of(push(8)), Errc::ok);
    for (const unsigned lane : {0, 1}) {
      must(receiver.inject(
          {.lane = lane, .direction = FaultDirection::received, .after_bytes = 8 * kKiB}));
    }
    const std::uint64_t before = received_bytes();
    Transfer transfer = push(kOldBytes);
    await("it is arriving", [&] { return received_bytes() >= before + 4 * kKiB; });
    for (const unsigned lane : {0, 1}) must(receiver.inject({.lane = lane}));
    return transfer;
  }

  void expect_that_a_later_push_stays(Transfers& old) {
    const Bytes fresh = part(kMiB, 8);
    ASSERT_EQ(outcome_of(push_to(lanes(2, 3), fresh, at(kWord), {.deadline = 600s})), Errc::ok);
    old.close();
    transfers.close();
    receiver.clear_faults();
    await("every connection has been read to its end", [&] {
      return std::ranges::all_of(receiver.snapshot().origins,
                                 [](const auto& origin) { return origin.connections == 0; });
    });
    EXPECT_TRUE(same(fresh, Bytes(memory).subspan(kWord, 8)));
  }
};

TEST_F(AFailedPush, DoesNotLandOnALaterOneByAnotherAddress) {
  const Transfer failed = strand(transfers);
  failed.abandon();
  EXPECT_EQ(outcome_of(failed), Errc::cancelled);
  expect_that_a_later_push_stays(transfers);
}

TEST_F(AFailedPush, NorOnOneOfTheNodesOtherTransfers) {
  Transfers others(sender);
  const Transfer failed = strand(others);
  failed.abandon();
  EXPECT_EQ(outcome_of(failed), Errc::cancelled);
  expect_that_a_later_push_stays(others);
}

TEST_F(AFailedPush, NorIfItsOwnHaveBeenClosed) {
  Transfers others(sender);
  const Transfer failed = strand(others);
  others.close();
  EXPECT_EQ(outcome_of(failed), Errc::cancelled);
  expect_that_a_later_push_stays(others);
}

TEST_F(AFailedPush, CostsOtherEndpointsNothingIfItIsDroppedBeforeItHasLeft) {
  must(receiver.inject({.action = FaultAction::drop}));
  Transfers others(sender);
  const Transfer dropped =
      must(others.push(receiver.address(), Pages(part(0, 8)), {at(0), 8}, {.deadline = 600s}));
  others.close();
  EXPECT_EQ(outcome_of(dropped), Errc::cancelled);
  EXPECT_EQ(node::NodeCore::of(sender).context->debts.count(), 0U);
}

TEST_F(AFailedPush, KnownIssueEachThatIsDroppedOnItsWayHasOtherEndpointsDialAgain) {
  Transfers others(sender);
  const Transfer dropped = strand(others);
  others.close();
  EXPECT_EQ(node::NodeCore::of(sender).context->debts.count(), 1U);
}

using AFailedPushTimed = SenderAndReceiver;

TEST_F(AFailedPushTimed, CostsOtherEndpointsNothingIfItsOwnResetIsAnswered) {
  Transfers others(sender);
  for (int round = 0; round < 5; ++round) {
    const Transfer abandoned =
        must(others.push(receiver.address(), Pages(source), {at(0), kBytes}));
    abandoned.abandon();
    std::ignore = outcome_of(abandoned);
    ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
  }
  EXPECT_EQ(node::NodeCore::of(sender).context->debts.count(), 0U);
}

TEST_F(AFailedPushTimed, DoesNotPutOffTheDeadlineOfOneThatWaitsForItsReset) {
  Transfers others(sender);
  const auto push_by_others = [&] {
    return must(others.push(receiver.address(), Pages(part(0, 8)), {at(0), 8}));
  };
  ASSERT_EQ(outcome_of(push_by_others()), Errc::ok);
  ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
  must(receiver.inject({}));
  const Transfer abandoned = push_by_others();
  std::this_thread::sleep_for(20ms);
  abandoned.abandon();
  ASSERT_EQ(outcome_of(abandoned), Errc::cancelled);

  const auto began_at = std::chrono::steady_clock::now();
  EXPECT_EQ(outcome_of(push(0, 8)), Errc::peer_failed);
  EXPECT_LT(std::chrono::steady_clock::now() - began_at, 2400ms);  // That wait is 500 ms.
}

struct AnIdleSender : Sender {
  [[nodiscard]] Errc notify() {
    return outcome_of(must(transfers.push(typed, {}, {}, notifying("release", 600s))));
  }
  /// As after a minute.
  void rest() {
    transfers.let_go(0);
    await("its endpoint has gone", [&] { return sender.snapshot().endpoints.empty(); });
  }

  std::optional<Node> peer = must(Node::start(config_for(private_lanes(2))));
  const Address typed{peer->address().lanes};
};

TEST_F(AnIdleSender, HearsOnceThatAnotherProcessHasItsPeersAddress) {
  ASSERT_EQ(notify(), Errc::ok);
  rest();
  ASSERT_EQ(notify(), Errc::ok);
  rest();
  peer.reset();
  peer = must(Node::start(config_for(typed)));
  EXPECT_EQ(notify(), Errc::peer_restarted);
  EXPECT_EQ(peer->notifications().size(), 0U);
  rest();
  EXPECT_EQ(notify(), Errc::ok);
}

struct ASenderOfPages : AnIdleSender {
  [[nodiscard]] Errc push() {
    return outcome_of(push_to(typed, part(0, 8), region.handle().at(0)));
  }
  void restart() {
    peer.reset();
    peer = must(Node::start(config_for(typed)));
  }

  std::vector<std::byte> memory = std::vector<std::byte>(8);
  Region region = must(peer->register_region(memory));
};

TEST_F(ASenderOfPages, HearsOfARestartByAPushThatHasNone) {
  for (int round = 0; round < 2; ++round) {  // In the second, its feeder for those has failed.
    ASSERT_EQ(push(), Errc::ok);
    restart();
    EXPECT_EQ(notify(), Errc::peer_restarted);
    EXPECT_EQ(peer->notifications().size(), 0U);
    region = must(peer->register_region(memory));
  }
  EXPECT_EQ(notify(), Errc::ok);
}

TEST_F(ASenderOfPages, ButNotAgainIfOneWithPagesHasToldIt) {
  ASSERT_EQ(push(), Errc::ok);
  restart();
  EXPECT_EQ(push(), Errc::peer_restarted);
  EXPECT_EQ(notify(), Errc::ok);
}

TEST_F(ASenderOfPages, AndOfTheNextThoughAStaleHandleHasFailedMeanwhile) {
  ASSERT_EQ(push(), Errc::ok);
  const RemoteAddress stale = region.handle().at(0);
  restart();
  region = must(peer->register_region(memory));
  ASSERT_EQ(push(), Errc::ok);
  EXPECT_EQ(outcome_of(push_to(typed, part(0, 8), stale)), Errc::peer_restarted);
  restart();
  EXPECT_EQ(notify(), Errc::peer_restarted);
}

/// A push with no pages is given up before the successor has answered.
struct ASenderThatGivesUp : ASenderOfPages {
  void restart_and_give_up(void (Transfer::*give_up)() const) {
    restart();
    must(sender.inject({.action = FaultAction::stall}));
    const Transfer unwanted = must(transfers.push(typed, {}, {}, notifying("release", 600s)));
    (unwanted.*give_up)();
    EXPECT_EQ(outcome_of(unwanted), Errc::cancelled);
    sender.clear_faults();
  }
  void await_the_answer() {
    await("the successor has answered", [&] {
      return !peer->snapshot().origins.empty() &&
             std::ranges::all_of(sender.snapshot().endpoints,
                                 [](const auto& each) { return each.queued_operations == 0; });
    });
  }
  void expect_to_hear_once() {
    EXPECT_EQ(notify(), Errc::peer_restarted);
    EXPECT_EQ(notify(), Errc::ok);
  }
};

TEST_F(ASenderThatGivesUp, StillHearsOfTheRestartAfterItsPages) {
  ASSERT_EQ(notify(), Errc::ok);
  restart();
  ASSERT_EQ(notify(), Errc::peer_restarted);
  region = must(peer->register_region(memory));
  ASSERT_EQ(push(), Errc::ok);
  restart_and_give_up(&Transfer::cancel);
  expect_to_hear_once();
}

TEST_F(ASenderThatGivesUp, OrIfTheSuccessorHasAnsweredMeanwhile) {
  ASSERT_EQ(push(), Errc::ok);
  restart_and_give_up(&Transfer::cancel);
  await_the_answer();
  expect_to_hear_once();
}

TEST_F(ASenderThatGivesUp, OrIfItHasRestedSince) {
  ASSERT_EQ(notify(), Errc::ok);
  rest();
  restart_and_give_up(&Transfer::cancel);
  await("its endpoint has gone", [&] {
    transfers.let_go(0);
    return sender.snapshot().endpoints.empty();
  });
  expect_to_hear_once();
}

TEST_F(ASenderThatGivesUp, OrIfItAbandonsOneThatHadLeft) {
  ASSERT_EQ(notify(), Errc::ok);
  restart_and_give_up(&Transfer::abandon);
  await_the_answer();
  expect_to_hear_once();
}

TEST_F(ASenderThatGivesUp, ButNotOnceItsPagesHaveReachedTheSuccessor) {
  ASSERT_EQ(push(), Errc::ok);
  restart_and_give_up(&Transfer::cancel);
  region = must(peer->register_region(memory));
  ASSERT_EQ(push(), Errc::ok);
  EXPECT_EQ(notify(), Errc::ok);
}

TEST_F(ASenderOfPages, ExpectsTheirOwnerThoughItHasNotifiedAnEarlierProcess) {
  ASSERT_EQ(notify(), Errc::ok);
  restart();
  region = must(peer->register_region(memory));
  ASSERT_EQ(push(), Errc::ok);
  EXPECT_EQ(notify(), Errc::ok);
  restart();
  EXPECT_EQ(notify(), Errc::peer_restarted);
}

TEST_F(ASenderOfPages, HearsOfNoneIfItHasTheSuccessorsHandles) {
  ASSERT_EQ(push(), Errc::ok);
  restart();
  region = must(peer->register_region(memory));
  ASSERT_EQ(push(), Errc::ok);
  EXPECT_EQ(notify(), Errc::ok);
}

}  // namespace
}  // namespace stile::test
