// Blocks between nodes that work, and what misuse gets.
#include <array>
#include <thread>

#include "inbox/boxes.hpp"

namespace stile::test {
namespace {

using AnInbox = Boxes;

TEST_F(AnInbox, GivesEachBlockWholeWithItsIdAndSender) {
  const Inbox inbox = open_inbox(8, kBlockBytes);
  Outbox outbox = open_outbox();
  const std::array<std::size_t, 5> sizes{kBlockBytes, 0, 1, kPieceBytes + 1, kBlockBytes};
  for (std::size_t id = 0; id < sizes.size(); ++id) send(outbox, id, sizes.at(id));
  EXPECT_THAT(outbox.flush(kPatience), Succeeds());
  EXPECT_EQ(outbox.state(), TransferState::done);
  for (std::size_t id = 0; id < sizes.size(); ++id) {
    const Block block = next(inbox);
    EXPECT_EQ(block.id(), id);
    EXPECT_EQ(block.size_bytes(), sizes.at(id));
    EXPECT_EQ(block.sender().to_string(), sender.address().to_string());
  }
  EXPECT_THAT(inbox.receive(1ms), FailsWith(Errc::try_again, "no block"));
}

TEST_F(AnInbox, LandsBlocksInMemoryThatTheCallerGives) {
  std::vector<std::byte> memory(3 * kKiB);
  const Inbox inbox = must(Inbox::open(receiver, {2, kKiB, memory}));
  Outbox outbox = open_outbox();
  for (const std::uint64_t id : {1, 2}) send(outbox, id, kKiB);
  const std::array blocks{next(inbox), next(inbox)};
  for (const Block& block : blocks) EXPECT_EQ(must(block.data()).data(), &memory[block.offset()]);
  EXPECT_TRUE(untouched(Bytes(memory).last(kKiB)));
}

TEST_F(AnInbox, ServesManySendersInTheirOwnOrdersThroughFewSlots) {
  constexpr std::uint64_t kSenders = 12;
  constexpr std::uint64_t kBlocks = 60;
  const Inbox inbox = open_inbox(5);
  std::vector<std::jthread> threads;
  for (std::uint64_t number = 0; number < kSenders; ++number) {
    threads.emplace_back([&, number] {
      Outbox outbox = open_outbox();
      for (std::uint64_t at = 0; at < kBlocks; ++at) send(outbox, number * kBlocks + at, 1 + at);
      EXPECT_THAT(outbox.flush(kPatience), Succeeds());
    });
  }
  std::array<std::uint64_t, kSenders> counts{};
  for (std::uint64_t taken = 0; taken < kSenders * kBlocks; ++taken) {
    const std::uint64_t id = next(inbox).id();
    EXPECT_EQ(id % kBlocks, counts.at(id / kBlocks)++);
  }
}

TEST_F(AnInbox, GetsTheBlocksOfThreadsThatEachWaitForTheirOwn) {
  constexpr std::uint64_t kThreads = 4;
  constexpr std::uint64_t kEach = 100;
  const Inbox inbox = open_inbox(4 * kThreads * kEach, 100);
  const auto work = [this](std::uint64_t first) {
    Outbox outbox = open_outbox();
    for (std::uint64_t id = first; id < first + kEach; ++id) {
      const Delivery delivery = send(outbox, id, 100);
      // Whoever stops waiting, or never waits, leaves its completions to the others.
      if (id % 3 == 0) std::ignore = delivery.wait(1us);
      EXPECT_EQ(id % 2 == 0 ? code_of(outbox.flush(kPatience)) : outcome_of(delivery), Errc::ok);
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint64_t at = 0; at < kThreads; ++at) threads.emplace_back(work, at * kEach);
  std::vector<std::uint64_t> counts(kThreads);
  for (std::uint64_t left = kThreads * kEach; left > 0; --left) {
    const std::uint64_t id = next(inbox).id();
    EXPECT_EQ(id % kEach, counts.at(id / kEach)++);
  }
}

TEST_F(AnInbox, ThatIsFullLetsACancelOrACloseEndAnotherThreadsWait) {
  const Inbox inbox = open_inbox(1);
  Outbox outbox = open_outbox();
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  for (const bool closes : {false, true}) {
    const Delivery held = send(outbox, 1);
    const std::jthread waiter([&] { EXPECT_EQ(code_of(held.wait()), Errc::cancelled); });
    await_state(outbox, TransferState::held);
    closes ? outbox.close() : held.cancel();
  }
}

TEST_F(AnInbox, ThatIsFullHoldsASenderPastItsDeadlineAndLetsItCancel) {
  const Inbox inbox = open_inbox(1);
  Outbox outbox = open_outbox({});
  ASSERT_EQ(outcome_of(send(outbox, 1)), Errc::ok);
  const Delivery cancelled = send(outbox, 2);
  const Delivery held = send(outbox, 3);
  await_state(outbox, TransferState::held);
  EXPECT_EQ(must(inbox.status()).held_senders, 1);
  cancelled.cancel();
  EXPECT_EQ(code_of(cancelled.wait(0s)), Errc::cancelled);
  EXPECT_EQ(code_of(held.wait(2300ms)), Errc::try_again);
  EXPECT_EQ(outbox.pending(), 1);
  EXPECT_EQ(next(inbox).id(), 1);
  EXPECT_EQ(next(inbox).id(), 3);
  EXPECT_THAT(outbox.flush(kPatience), Succeeds());
}

TEST_F(AnInbox, GetsABlockWithoutARoundTripFromASenderThatItKnows) {
  const Inbox inbox = open_inbox(16);
  Outbox outbox = open_outbox();
  ASSERT_EQ(outcome_of(send(outbox, 1)), Errc::ok);
  must(sender.inject(kStallReplies));
  const Delivery unanswered = send(outbox, 2, 8);
  EXPECT_EQ(next(inbox).id(), 1);
  EXPECT_EQ(next(inbox).id(), 2);
  EXPECT_FALSE(unanswered.done());
}

TEST_F(AnInbox, LeavesASenderAsManySlotsAsItKeepsInFlight) {
  constexpr std::size_t kDepth = 16;
  const Inbox inbox = open_inbox(8 * kDepth);
  Outbox outbox = open_outbox();
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  must(sender.inject(kStallReplies));
  for (std::uint64_t id = 1; id <= kDepth; ++id) send(outbox, id, 8);
  sender.clear_faults();
  ASSERT_THAT(outbox.flush(kPatience), Succeeds());
  EXPECT_EQ(must(inbox.status()).claimed, kDepth);
}

TEST_F(AnInbox, RefusesABlockThatIsTooLongAndNoOther) {
  const Inbox inbox = open_inbox(4, 100);
  Outbox outbox = open_outbox();
  send(outbox, 1, 100);
  const Delivery too_long = send(outbox, 2, 101);
  EXPECT_EQ(outcome_of(send(outbox, 3, 100)), Errc::ok);
  EXPECT_THAT(too_long.wait(), FailsWith(Errc::invalid_argument, "101 bytes, and a slot 100"));
  EXPECT_EQ(code_of(outbox.flush()), Errc::invalid_argument);
  EXPECT_THAT(outbox.flush(), Succeeds());
  EXPECT_EQ(next(inbox).id(), 1);
  EXPECT_EQ(next(inbox).id(), 3);
}

TEST_F(AnInbox, FreesASlotOnceHoweverOftenItsBlockIsReleased) {
  const Inbox inbox = open_inbox(1);
  Outbox outbox = open_outbox();
  for (const std::uint64_t id : {1, 2, 3}) send(outbox, id);
  Block first = next(inbox);
  EXPECT_THAT(first.release(), Succeeds());
  const Block second = next(inbox);
  EXPECT_THAT(first.release(), FailsWith(Errc::invalid_argument, "block 1 has been released"));
  EXPECT_THAT(first.data(), FailsWith(Errc::invalid_argument, "block 1 has been released"));
  const InboxStatus status = must(inbox.status());
  EXPECT_EQ(status.taken, 1);
  EXPECT_EQ(status.claimed + status.ready, 0);
}

TEST_F(AnInbox, ThatIsClosedKeepsWhatArrivedAndRefusesTheRest) {
  Outbox outbox = open_outbox();
  EXPECT_THAT(send(outbox, 0).wait(kPatience), FailsWith(Errc::not_found, "no inbox"));
  Inbox inbox = open_inbox(1);
  EXPECT_THAT(Inbox::open(receiver), FailsWith(Errc::invalid_argument, "has an inbox already"));
  ASSERT_EQ(outcome_of(send(outbox, 1)), Errc::ok);
  const Delivery held = send(outbox, 2);
  inbox.close();
  EXPECT_EQ(outcome_of(held), Errc::not_found);
  EXPECT_EQ(next(inbox).id(), 1);
  EXPECT_THAT(inbox.receive(), FailsWith(Errc::closed, "has been closed"));
}

TEST_F(AnInbox, TakesOverTheSendersOfTheOneBeforeIt) {
  Inbox inbox = open_inbox(16);
  Outbox outbox = open_outbox();
  for (const std::size_t size_bytes : {kPieceBytes, kPieceBytes, kBlockBytes, kKiB}) {
    inbox.close();
    inbox = open_inbox(16, size_bytes);
    EXPECT_EQ(outcome_of(send(outbox, 7, size_bytes)), Errc::ok);
    EXPECT_EQ(next(inbox).size_bytes(), size_bytes);
    EXPECT_TRUE(is_empty(inbox));
  }
}

TEST_F(AnInbox, AndItsBlocksAndSendersOutliveTheirNodes) {
  std::optional<Inbox> inbox = open_inbox(1);
  Outbox outbox = open_outbox();
  send(outbox, 1);
  const Delivery held = send(outbox, 2);
  const Block block = next(*inbox);
  await_state(outbox, TransferState::held);
  sender = must(Node::start({}));
  EXPECT_THAT(held.wait(kPatience), FailsWith(Errc::cancelled, "closed"));
  EXPECT_EQ(outcome_of(send(outbox, 3)), Errc::cancelled);
  outbox.close();
  EXPECT_THAT(outbox.send({}), FailsWith(Errc::closed, "closed"));

  std::jthread sleeper([&] { EXPECT_EQ(code_of(inbox->receive()), Errc::closed); });
  receiver = must(Node::start({}));
  sleeper.join();
  inbox.reset();
  EXPECT_TRUE(same(must(block.data()), bytes_of(1)));
}

TEST_F(AnInbox, AndAnOutboxRefuseSettingsThatMakeNoSense) {
  std::vector<std::byte> memory(99);
  EXPECT_THAT(Inbox::open(receiver, {0, 1}), FailsWith(Errc::invalid_argument, "slots, not 0"));
  EXPECT_THAT(Inbox::open(receiver, {1, 0}), FailsWith(Errc::invalid_argument, "bytes, not 0"));
  EXPECT_THAT(Inbox::open(receiver, {SIZE_MAX, 2}), FailsWith(Errc::invalid_argument, "slots"));
  EXPECT_THAT(Inbox::open(receiver, {10, 10, memory}), FailsWith(Errc::invalid_argument, "fit"));
  EXPECT_THAT(Inbox::open(receiver, {InboxOptions::kMostSlots, InboxOptions::kMostBlockBytes}),
              FailsWith(Errc::system, "cannot map"));
  EXPECT_EQ(code_of(Outbox::open(sender, {})), Errc::invalid_argument);
  EXPECT_THAT(Outbox::open(sender, receiver.address(), {.deadline = 1s}),
              FailsWith(Errc::invalid_argument, "two seconds"));
}

}  // namespace
}  // namespace stile::test
