// Transfers while lanes fail, and while the peer's process stops, dies and is replaced.
#include <algorithm>
#include <random>
#include <thread>

#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TransferOptions kPatient{.deadline = 1h};

using AnOutage = SenderAndReceiver;

TEST_F(AnOutage, ThatLosesOnlyTheAnswerDoesNotRepeatANotification) {
  ASSERT_EQ(outcome_of(push(0, 8 * kMiB)), Errc::ok);
  must(sender.inject(kStallReplies));
  const Transfer transfer = push(0, 0, notifying("once", 1h));
  must(receiver.notifications().receive(kPatience));
  await_state(transfer, TransferState::retrying);
  sender.clear_faults();
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), IsEmpty());
}

TEST_F(AnOutage, ThatLosesANotificationHasItSentAgain) {
  ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
  must(sender.inject({.action = FaultAction::drop}));
  const Transfer transfer = push(0, 0, notifying("once", 1h));
  await_state(transfer, TransferState::retrying);
  EXPECT_THAT(take_notifications(), IsEmpty());
  sender.clear_faults();
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("once"));
}

TEST_F(AnOutage, KeepsACancellationFromSayingThatNothingWasAnnounced) {
  ASSERT_EQ(outcome_of(push(0, 8 * kMiB)), Errc::ok);
  must(sender.inject(kStallReplies));
  const Transfer transfer = push(0, 0, notifying("arrives", 1h));
  must(receiver.notifications().receive(kPatience));
  transfer.cancel();
  EXPECT_EQ(outcome_of(transfer), Errc::peer_failed);
}

struct APeerProcess : Sender {
  [[nodiscard]] Transfer push(std::size_t offset, std::size_t size_bytes,
                              const TransferOptions& options = {}) {
    return push_to(peer.address(), part(offset, size_bytes), peer.at(offset), options);
  }

  PeerProcess peer;
};

TEST_F(APeerProcess, ThatStopsFailsEachTransferAtItsOwnDeadline) {
  ASSERT_EQ(outcome_of(push(0, 8)), Errc::ok);
  peer.stop();
  const auto stopped_at = Clock::now();
  const Transfer usual = push(0, kMiB);
  const Transfer longer = push(kMiB, kMiB, {.deadline = 3s});
  const Transfer patient = push(2 * kMiB, 40 * kMiB, kPatient);
  EXPECT_THAT(usual.wait(kPatience), FailsWith(Errc::peer_failed, "lane 0"));
  EXPECT_GE(Clock::now() - stopped_at, 2s);
  EXPECT_EQ(outcome_of(longer), Errc::peer_failed);
  EXPECT_GE(Clock::now() - stopped_at, 3s);
  EXPECT_EQ(code_of(patient.wait(2s)), Errc::try_again);
  EXPECT_EQ(patient.state(), TransferState::retrying);
  peer.resume();
  EXPECT_EQ(outcome_of(patient), Errc::ok);
  EXPECT_TRUE(peer.holds(2 * kMiB, part(2 * kMiB, 40 * kMiB)));
}

TEST_F(APeerProcess, GetsNoOldCopyAfterATransferHasSaidOk) {
  ASSERT_EQ(outcome_of(push(16 * kMiB, 16 * kMiB)), Errc::ok);
  // The first copies wait in the peer's sockets. The second go around them, by the fallback.
  for (unsigned lane = 0; lane < kFabricLanes; ++lane) {
    peer.inject({.action = FaultAction::stall, .lane = lane});
  }
  must(sender.inject({.action = FaultAction::kill, .lane = kFallbackLane}));
  const Transfer failed = push_to(peer.address(), part(kMiB, 4 * kKiB), peer.at(0));
  const Transfer resent = push(kMiB, 4 * kKiB, kPatient);
  EXPECT_EQ(outcome_of(failed), Errc::peer_failed);
  const Transfer later = push(0, 4 * kKiB, kPatient);
  sender.clear_faults();
  EXPECT_EQ(outcome_of(resent), Errc::ok);
  EXPECT_EQ(outcome_of(later), Errc::ok);
  EXPECT_TRUE(peer.holds(kMiB, part(kMiB, 4 * kKiB)));

  std::ranges::fill(peer.bytes(kMiB, 4 * kKiB), std::byte{});
  transfers.close();
  peer.clear_faults();
  await("the peer has read to the end", [&] { return peer.origins().connections == 0; });
  EXPECT_TRUE(untouched(peer.bytes(kMiB, 4 * kKiB)));
  EXPECT_TRUE(peer.holds(0, part(0, 4 * kKiB)));
}

struct AReplacedPeer : APeerProcess, testing::WithParamInterface<bool> {
  /// As text without incarnations names them, or as their node gave them out.
  [[nodiscard]] Transfer push_by(RemoteAddress to, Bytes from, const TransferOptions& options) {
    if (GetParam()) to.owner = 0;
    return push_to(GetParam() ? Address{peer.address().lanes} : peer.address(), from, to, options);
  }
};

TEST_P(AReplacedPeer, GetsNothingThatWasForItsPredecessor) {
  const RemoteAddress old = peer.at(0);
  ASSERT_EQ(outcome_of(push_by(old + 40 * kMiB, part(0, 8), {})), Errc::ok);
  peer.stop();
  const Transfer pages = push_by(old, part(0, 32 * kMiB), kPatient);
  const Transfer notification = push_by(old, {}, notifying("for the old one", 1h));
  await_state(pages, TransferState::retrying);
  peer.kill();
  peer.restart();
  EXPECT_EQ(outcome_of(pages), Errc::peer_restarted);
  EXPECT_EQ(outcome_of(notification), Errc::peer_restarted);
  EXPECT_EQ(peer.counters().applied_operations, 0);

  const Transfer stale = push_by(old, part(0, kMiB), kPatient);
  const Transfer fresh = push_by(peer.at(32 * kMiB), part(0, kMiB), {});
  EXPECT_THAT(outcome_of(stale), testing::AnyOf(Errc::peer_restarted, Errc::bad_key));
  EXPECT_EQ(outcome_of(fresh), Errc::ok);
  EXPECT_TRUE(peer.holds(32 * kMiB, part(0, kMiB)));
  EXPECT_TRUE(untouched(peer.bytes(0, 32 * kMiB)));
}

INSTANTIATE_TEST_SUITE_P(Typed, AReplacedPeer, testing::Bool());

TEST_F(APeerProcess, GetsAndGivesTheRightBytesFromManyThreadsWhileLanesFail) {
  constexpr std::size_t kThreads = 4;
  constexpr std::size_t kShare = 6 * kMiB;
  const RegionHandle revoked = peer.register_region(0, kShare);
  peer.revoke(revoked.key);
  const auto work = [&](std::size_t thread) {
    std::mt19937 random(thread);
    const RemoteAddress place = peer.at(thread * kShare);
    for (int round = 0; round < 24; ++round) {
      const Bytes bytes = part(random() % kShare, 1 + random() % (kShare >> random() % 4 * 3));
      const Transfer refused = push_to(peer.address(), bytes, revoked.at(0), kPatient);
      const Transfer cancelled = push_to(peer.address(), part(kShare, kShare), place, kPatient);
      cancelled.cancel();
      EXPECT_THAT(outcome_of(cancelled), testing::AnyOf(Errc::cancelled, Errc::ok));
      const Transfer pushed = push_to(peer.address(), bytes, place, notifying("n", 1h));
      must(sender.inject({.action = static_cast<FaultAction>(random() % 3),
                          .lane = random() % kFabricLanes,
                          .duration = 1ms * (random() % 20)}));
      EXPECT_EQ(outcome_of(pushed), Errc::ok);
      EXPECT_TRUE(peer.holds(place.offset, bytes));
      std::vector<std::byte> back(bytes.size());
      const Transfer pulled =
          must(transfers.pull(peer.address(), {place, back.size()}, Pages(back), kPatient));
      EXPECT_THAT(pulled.wait(), Succeeds());
      EXPECT_TRUE(same(back, bytes));
      EXPECT_EQ(outcome_of(refused), Errc::bad_key);
    }
  };
  std::array<std::jthread, kThreads> threads;
  for (std::size_t thread = 0; thread < kThreads; ++thread) {
    threads.at(thread) = std::jthread(work, thread);
  }
}

}  // namespace
}  // namespace stile::test
