// What a caller needs whose peer hears of no request: tickets, urgent pulls, and giving up at once.
#include <future>
#include <thread>

#include "node/tickets/ledger.hpp"
#include "stile/tickets.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

struct TwoWriters : SenderAndReceiver {
  TwoWriters() { region = must(tickets.register_region(receiver, memory)); }

  [[nodiscard]] Errc others_push(std::size_t offset, std::size_t size_bytes) {
    return outcome_of(must(others.push(receiver.address(), Pages(Bytes(theirs).first(size_bytes)),
                                       {at(offset), size_bytes}, kTicketed)));
  }
  [[nodiscard]] Transfer stalled_push(std::size_t size_bytes) {
    must(sender.inject(stall_in_mid_piece(FaultDirection::sent)));
    Transfer stalled = push(0, size_bytes, kTicketed);
    await_half_written(Bytes(memory).first(kPieceBytes));
    return stalled;
  }
  [[nodiscard]] Transfer question() {
    return must(transfers.pull(receiver.address(), {at(kBytes - answer.size()), answer.size()},
                               Pages(answer), {.urgent = true, .ticketed = true}));
  }

  static constexpr TransferOptions kTicketed{.ticketed = true};
  Tickets tickets = must(Tickets::serve(receiver));
  std::vector<std::byte> theirs = pattern(kMiB, 2);
  std::array<std::byte, 8> answer{};
  Node other = must(Node::start({}));
  Transfers others{other};
};

TEST_F(TwoWriters, APushWithoutATicketIsRefusedAndOneWithLandsWhole) {
  EXPECT_EQ(outcome_of(push(0, 8)), Errc::access_denied);
  TransferOptions options = notifying("done");
  options.ticketed = true;
  EXPECT_EQ(outcome_of(push(0, 8 * kMiB, options)), Errc::ok);
  EXPECT_TRUE(has_landed(0, 8 * kMiB));
  EXPECT_THAT(take_notifications(), testing::ElementsAre("done"));
}

TEST_F(TwoWriters, PagesLikeAModelLandAtTheirOffsetsUnlessOneWrapsAround) {
  const auto push_like = [&](std::array<std::uint64_t, 2> offsets) {
    Pages from;
    Pages to;
    from.append_like(Pages(part(8, 100)), offsets);
    to.append_like({at(8), 100}, offsets);
    return transfers.push(receiver.address(), from, to, kTicketed);
  };
  EXPECT_THAT(push_like({0, UINT64_MAX - 7}), FailsWith(Errc::invalid_argument, "64 bits"));
  EXPECT_EQ(outcome_of(must(push_like({1000, 0}))), Errc::ok);
  EXPECT_TRUE(has_landed(8, 100) && has_landed(1008, 100));
  EXPECT_FALSE(has_landed(108, 900));
}

TEST_F(TwoWriters, APeerThatGivesNoTicketsRefusesThePush) {
  const Region plain = must(other.register_region(theirs));
  const Transfer refused = push_to(other.address(), part(0, 8), plain.handle().at(0), kTicketed);
  EXPECT_THAT(refused.wait(kPatience), FailsWith(Errc::access_denied, "no tickets"));
  EXPECT_TRUE(same(theirs, pattern(kMiB, 2)));
}

TEST_F(TwoWriters, APushThatIsOvertakenGoesOnUnderANewTicketAndLeavesNoGap) {
  const Transfer opening = question();
  EXPECT_EQ(outcome_of(opening), Errc::ok);
  EXPECT_EQ(others_push(3 * kMiB + 100, 7), Errc::ok);
  const Transfer overtaken = push(0, 16 * kMiB, {.ticketed = true, .opening = &opening});
  EXPECT_EQ(outcome_of(overtaken), Errc::ok);
  EXPECT_EQ(overtaken.landed_bytes(), 16 * kMiB);
  EXPECT_TRUE(has_landed(0, 16 * kMiB));
  EXPECT_GT(sender.snapshot().counters.errors, 0U);
}

TEST_F(TwoWriters, APushWhoseTicketHasBeenForgottenGoesOnUnderANewOne) {
  const Transfer opening = question();
  EXPECT_EQ(outcome_of(opening), Errc::ok);
  const auto ledger = node::Ledger::of_this_process();
  const auto give = [&] { return ledger->open(1, false, Instant::clock::now()).value_or(0); };
  const std::uint64_t next = give();
  ledger->close(next - 1);
  for (std::uint64_t last = next; last < next + node::Ledger::kRememberedNumbers; last = give())
    ledger->close(last);
  ASSERT_FALSE(ledger->knows(static_cast<std::uint32_t>(next - 1)));
  EXPECT_EQ(outcome_of(push(0, 16 * kMiB, {.ticketed = true, .opening = &opening})), Errc::ok);
  EXPECT_TRUE(has_landed(0, 16 * kMiB));
  region.revoke();
  EXPECT_EQ(outcome_of(push(0, 8, kTicketed)), Errc::bad_key);
}

TEST_F(TwoWriters, AnAbandonedPushNeedsNoAnswerAndNeverLandsOnALaterOne) {
  const Transfer abandoned = stalled_push(kPieceBytes);
  must(sender.inject(kStallEverything));
  abandoned.abandon();
  EXPECT_EQ(outcome_of(abandoned), Errc::cancelled);
  EXPECT_EQ(others_push(0, kMiB), Errc::ok);
  sender.clear_faults();
  transfers.quiesce(kPatience);
  EXPECT_TRUE(same(Bytes(memory).first(kMiB), theirs));
}

TEST_F(TwoWriters, AShortPushWhereAnotherWriterHasJustWrittenLandsAndNotifiesOnce) {
  TransferOptions options = notifying("done");
  options.ticketed = true;
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(outcome_of(push(0, kMiB, options)), Errc::ok);
    EXPECT_TRUE(has_landed(0, kMiB));
    EXPECT_THAT(take_notifications(), testing::ElementsAre("done"));
    EXPECT_EQ(others_push(kMiB / 2, 7), Errc::ok);
  }
}

using TwoWritersTimed = TwoWriters;

TEST_F(TwoWritersTimed, AShortPushSoonAfterAnotherLandsAndNotifiesBeforeAnyAnswer) {
  TransferOptions options = notifying("done");
  options.ticketed = true;
  EXPECT_EQ(outcome_of(push(0, 8, kTicketed)), Errc::ok);
  must(sender.inject({.action = FaultAction::stall, .direction = FaultDirection::received}));
  const Transfer deaf = push(8, 8, options);
  EXPECT_TRUE(receiver.notifications().receive(kPatience));
  EXPECT_TRUE(has_landed(8, 8));
  sender.clear_faults();
  EXPECT_EQ(outcome_of(deaf), Errc::ok);
}

TEST_F(TwoWriters, APullWaitsForAPeersCopyIntoItsPagesAndHoldsUpNoOther) {
  const Region source_region = must(sender.register_region(source));
  Transfers pulls(receiver);
  const auto pull_slices = [&](std::uint64_t page) {
    const PagePool pool = must(must(PagePool::local(memory, {4096})).sliced({0, 64, 128, 32}));
    return must(pulls.pull(sender.address(), {source_region.handle().at(0), 2048},
                           must(pool.pages(std::array{page}))));
  };
  const auto ledger = node::Ledger::of_this_process();
  const Instant now = std::chrono::steady_clock::now();
  const auto last_slice = reinterpret_cast<std::uintptr_t>(&memory[4096 - 128]);
  node::Ledger::Copy slow;
  ledger->begin(slow, static_cast<std::uint32_t>(ledger->open(1, false, now).value_or(0)), now);
  EXPECT_TRUE(ledger->admit(slow, {last_slice, last_slice + 1}));
  const Transfer barred = pull_slices(0);
  EXPECT_EQ(outcome_of(pull_slices(1)), Errc::ok);
  EXPECT_FALSE(barred.done());
  ledger->end(slow);
  EXPECT_EQ(outcome_of(barred), Errc::ok);
  EXPECT_TRUE(has_landed(0, 64));
}

TEST_F(TwoWriters, EveryThreadThatQuiescesWaitsForThePeer) {
  const Transfer abandoned = stalled_push(kPieceBytes);
  must(sender.inject(kStallEverything));
  const auto quiesce = [&] {
    return std::async(std::launch::async, [&] { transfers.quiesce(kPatience); });
  };
  const auto first = quiesce();
  EXPECT_EQ(outcome_of(abandoned), Errc::cancelled);
  const auto second = quiesce();
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(first.wait_for(0ms), std::future_status::timeout);
  sender.clear_faults();
}

TEST_F(TwoWriters, AbandoningOnePushFailsNoOther) {
  const Transfer abandoned = stalled_push(kPieceBytes);
  const Transfer opening = question();  // It is urgent, so it goes round the stalled bytes.
  EXPECT_EQ(outcome_of(opening), Errc::ok);
  const Transfer neighbour = push(kMiB, 4 * kMiB, {.ticketed = true, .opening = &opening});
  abandoned.abandon();
  EXPECT_EQ(outcome_of(abandoned), Errc::cancelled);
  sender.clear_faults();
  EXPECT_EQ(outcome_of(neighbour), Errc::ok);
  EXPECT_TRUE(has_landed(kMiB, 4 * kMiB));
}

TEST_F(TwoWriters, AmongAbandonedPushesEachOtherLandsAndIsAnnouncedOnce) {
  constexpr std::size_t kRounds = 24;
  const std::jthread meddler([this](const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn) {
      const Transfer abandoned = push(kRounds * kMiB, 4 * kMiB, kTicketed);
      std::ignore = abandoned.wait(turn * 50us);
      abandoned.abandon();
      EXPECT_THAT(outcome_of(abandoned), testing::AnyOf(Errc::ok, Errc::cancelled));
    }
  });
  for (std::size_t round = 0; round < kRounds; ++round) {
    const std::string text = std::to_string(round);
    TransferOptions options = notifying(text);
    options.ticketed = true;
    EXPECT_EQ(outcome_of(push(round * kMiB, kMiB, options)), Errc::ok);
    EXPECT_THAT(take_notifications(), testing::ElementsAre(text));
    EXPECT_TRUE(has_landed(round * kMiB, kMiB));
  }
}

TEST_F(TwoWriters, OnlyAPullCanBeUrgent) {
  EXPECT_THAT(transfers.push(receiver.address(), Pages(part(0, 8)), {at(0), 8}, {.urgent = true}),
              FailsWith(Errc::invalid_argument, "urgent"));
}

}  // namespace
}  // namespace stile::test
