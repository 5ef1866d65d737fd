// Blocks while lanes fail, and while either end falls silent or is replaced.
#include <random>

#include "inbox/boxes.hpp"

namespace stile::test {
namespace {

using AnOutage = Boxes;

/// A new node, where that one was.
void restart(Node& node) {
  Config config;
  for (std::size_t lane = 0; lane < config.lanes.size(); ++lane) {
    config.lanes[lane].listen = node.address().lanes.at(lane).socket.to_string();
  }
  node = must(Node::start({}));
  node = must(Node::start(config));
}

TEST_F(AnOutage, ThatLosesOnlyAnswersRepeatsNoBlock) {
  const Inbox inbox = open_inbox(16);
  Outbox outbox = open_outbox();
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  must(sender.inject(kStallReplies));
  for (std::uint64_t id = 1; id < 10; ++id) send(outbox, id, 8);
  await_state(outbox, TransferState::retrying);
  EXPECT_GT(must(inbox.status()).ready, 1);
  sender.clear_faults();
  EXPECT_THAT(outbox.flush(kPatience), Succeeds());
  for (std::uint64_t id = 0; id < 10; ++id) EXPECT_EQ(next(inbox).id(), id);
  EXPECT_TRUE(is_empty(inbox));
}

TEST_F(AnOutage, PastTheDeadlineFailsItsBlocksAndNoLaterOnes) {
  const Inbox inbox = open_inbox(16);
  Outbox outbox = open_outbox({.deadline = 2500ms});
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  must(sender.inject(kStallEverything));
  const auto stalled_at = Clock::now();
  EXPECT_THAT(send(outbox, 1).wait(kPatience), FailsWith(Errc::peer_failed, "may or may not"));
  EXPECT_GE(Clock::now() - stalled_at, 2500ms);
  sender.clear_faults();
  EXPECT_EQ(outcome_of(send(outbox, 2)), Errc::ok);
  EXPECT_EQ(code_of(outbox.flush()), Errc::peer_failed);
  std::vector<std::uint64_t> ids;
  while (!is_empty(inbox)) ids.push_back(next(inbox).id());
  EXPECT_THAT(ids, testing::AnyOf(testing::ElementsAre(0, 2), testing::ElementsAre(0, 1, 2)));
}

TEST_F(AnOutage, CostsASenderItsSlotAndItsLateBytesLandInNoOthersBlock) {
  std::vector<std::byte> memory(kBlockBytes);
  const Inbox inbox = must(Inbox::open(receiver, {1, kBlockBytes, memory}));
  Outbox silent = open_outbox();
  must(sender.inject(stall_in_mid_piece(FaultDirection::sent)));
  const Delivery late = send(silent, 1, kBlockBytes);
  await("its claim", [&] { return must(inbox.status()).claimed == 1; });

  Node other = must(Node::start({}));
  Outbox outbox = must(Outbox::open(other, receiver.address(), kPatient));
  send(outbox, 2, kBlockBytes);
  Block block = next(inbox);
  EXPECT_EQ(block.id(), 2);
  EXPECT_EQ(must(inbox.status()).revoked_slots, 1);

  sender.clear_faults();
  await_state(silent, TransferState::held);
  EXPECT_TRUE(same(memory, bytes_of(2, kBlockBytes)));
  must(block.release());
  EXPECT_EQ(next(inbox).id(), 1);
  EXPECT_EQ(outcome_of(late), Errc::ok);
}

TEST_F(AnOutage, DuringWhichTheInboxIsReplacedSendsNoDoubtfulBlockAgain) {
  Inbox inbox = open_inbox(16);
  Outbox outbox = open_outbox();
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  must(sender.inject(kStallReplies));
  const Delivery doubtful = send(outbox, 1, 8);
  await_state(outbox, TransferState::retrying);
  ASSERT_EQ(must(inbox.status()).ready, 2);
  inbox.close();
  inbox = open_inbox(16);
  sender.clear_faults();
  EXPECT_THAT(doubtful.wait(kPatience), FailsWith(Errc::peer_restarted, "may or may not"));
  EXPECT_EQ(outcome_of(send(outbox, 2)), Errc::ok);
  EXPECT_EQ(next(inbox).id(), 2);
}

TEST_F(AnOutage, ThatEndsInARestartGivesTheSuccessorOnlyWhatNamesNoProcess) {
  Inbox inbox = open_inbox(16);
  Outbox named = open_outbox();
  Outbox typed = must(Outbox::open(sender, Address{receiver.address().lanes}, kPatient));
  for (Outbox* outbox : {&named, &typed}) ASSERT_EQ(outcome_of(send(*outbox, 0)), Errc::ok);
  restart(receiver);
  inbox = open_inbox(16);
  const std::array for_the_old{send(named, 1), send(typed, 2)};
  for (const Delivery& each : for_the_old) EXPECT_EQ(outcome_of(each), Errc::peer_restarted);
  EXPECT_EQ(outcome_of(send(named, 3)), Errc::peer_restarted);
  EXPECT_EQ(outcome_of(send(typed, 4)), Errc::ok);
  EXPECT_EQ(next(inbox).id(), 4);
  EXPECT_TRUE(is_empty(inbox));
}

TEST_F(AnOutage, ThatRestartsASenderDoesNotMistakeItsBlocksForOldOnes) {
  const Inbox inbox = open_inbox(4);
  for (int life = 0; life < 6; ++life) {
    Outbox outbox = open_outbox();
    EXPECT_EQ(outcome_of(send(outbox, 7)), Errc::ok);
    EXPECT_EQ(next(inbox).sender().incarnation, sender.incarnation());
    restart(sender);
  }
}

TEST_F(AnOutage, OfOneLaneAfterAnotherLeavesATrainWholeAndInOrder) {
  constexpr std::uint64_t kBlocks = 150;
  const Inbox inbox = open_inbox(12, kBlockBytes);
  Outbox outbox = open_outbox();
  std::mt19937 random(1);
  for (std::uint64_t id = 0; id < kBlocks; ++id) send(outbox, id, random() % (kMiB >> id % 8));
  for (std::uint64_t id = 0; id < kBlocks; ++id) {
    must(sender.inject({.action = static_cast<FaultAction>(random() % 3),
                        .lane = random() % kFabricLanes,
                        .duration = 1ms * (random() % 5)}));
    ASSERT_EQ(next(inbox).id(), id);
  }
  EXPECT_THAT(outbox.flush(kPatience), Succeeds());
  EXPECT_TRUE(is_empty(inbox));
}

}  // namespace
}  // namespace stile::test
