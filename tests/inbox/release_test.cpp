// A sender learns which blocks its receiver has finished with.
#include <csignal>
#include <future>

#include "handoff/inbox/release_book.hpp"
#include "handoff/inbox/release_tracker.hpp"
#include "inbox/boxes.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using Ids = std::vector<std::uint64_t>;
using Outcome = std::pair<Errc, Ids>;

struct Releases : Boxes {
  [[nodiscard]] static Outcome flush(Outbox& from, std::chrono::nanoseconds timeout = kPatience) {
    UntilReleased until;
    Outcome outcome(code_of(from.flush(until, timeout)), {});
    for (const UnreleasedBlock& block : until.unreleased) outcome.second.push_back(block.id);
    return outcome;
  }
  void deliver(Outbox& by, std::uint64_t first, std::uint64_t end) const {
    for (std::uint64_t id = first; id < end; ++id) send(by, id, 8);
    must(by.flush());
  }

  std::optional<Inbox> inbox = open_inbox(1024, 8);
  Outbox outbox = open_outbox();
};

TEST(AReleaseBook, ThatIsFullForgetsOnlyOldLosses) {
  constexpr std::uint64_t kLast = handoff::ReleaseBook::kMostLost + 1;
  const Address sender{.incarnation = 1};
  handoff::ReleaseBook book;
  const auto ask = [&](const handoff::ReleaseQuestion& question) {
    return book.handle({sender}, std::as_bytes(std::span(&question, 1)));
  };
  book.add({1, 1, 1});
  book.release({1, 1, 1});
  for (std::uint64_t serial = 1; serial <= kLast; ++serial) {
    book.add({1, 2, serial});
    book.lose({1, 2, serial}, Instant());
  }
  EXPECT_EQ(ask({1, 1}).status, Errc::ok);
  EXPECT_EQ(ask({2, 1}).status, Errc::peer_restarted);
  EXPECT_EQ(ask({2, kLast}).as<handoff::ReleaseAnswer>().value().lost[0], 1U);
}

TEST(AReleaseBook, NorBlocksThatAreHeldIfTheLossesAreSpreadOverManyStreams) {
  const Address sender{.incarnation = 1};
  handoff::ReleaseBook book;
  for (std::uint64_t count = 0; count < handoff::ReleaseBook::kMostLost; ++count) {
    const handoff::BlockName lost{1, 2 + count / 32, 1 + count % 32};
    book.add(lost);
    book.lose(lost, Instant());
  }
  for (std::uint64_t serial = 1; serial <= 100; ++serial) book.add({1, 1, serial});
  const handoff::ReleaseQuestion question{1, 1};
  EXPECT_EQ(book.handle({sender}, std::as_bytes(std::span(&question, 1))).status, Errc::ok);
}

TEST_F(Releases, AreAwaitedInAnyOrder) {
  deliver(outbox, 10, 13);
  std::optional<Block> held = next(*inbox);
  std::ignore = next(*inbox);
  await("it hears", [&] { return flush(outbox, 1ms) == Outcome(Errc::try_again, {10, 12}); });
  auto flushed = std::async(std::launch::async, [&] { return flush(outbox); });
  std::ignore = next(*inbox);
  held.reset();
  EXPECT_EQ(flushed.get(), Outcome());
}

TEST_F(Releases, OfADroppedInboxAreKnownAndBothEndsNameTheRest) {
  deliver(outbox, 10, 14);
  std::ignore = next(*inbox);
  std::optional<Block> held = next(*inbox);
  EXPECT_EQ(inbox->close(), 2);
  testing::internal::CaptureStderr();
  inbox.reset();
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("2 confirmed blocks"));
  held.reset();
  EXPECT_EQ(flush(outbox), Outcome(Errc::closed, {12, 13}));

  inbox = open_inbox(4, 8);
  deliver(outbox, 20, 21);
  std::ignore = next(*inbox);
  EXPECT_EQ(flush(outbox), Outcome());
}

TEST_F(Releases, AreNotAwaitedForEverFromAnInboxThatIsOnlyClosed) {
  deliver(outbox, 1, 3);
  inbox->close();
  std::ignore = next(*inbox);
  EXPECT_EQ(flush(outbox), Outcome(Errc::closed, {2}));
}

TEST_F(Releases, AreExactOverManyQuestions) {
  deliver(outbox, 0, 1000);
  std::vector<Block> held;
  Ids expected;
  for (std::uint64_t id = 0; id < 1000; ++id) {
    if (Block block = next(*inbox); id % 7 == 3 || id % 64 == 63) {
      expected.push_back(id);
      held.push_back(std::move(block));
    }
  }
  await("it hears", [&] { return flush(outbox, 1ms) == Outcome(Errc::try_again, expected); });
}

TEST_F(Releases, AreLearntWithNoFlushSoThatTheSenderStaysSmall) {
  deliver(outbox, 0, 1);
  const Block held = next(*inbox);
  for (std::uint64_t id = 1; id < 3000; id += 10) {
    deliver(outbox, id, id + 10);
    while (!is_empty(*inbox)) std::ignore = next(*inbox);
  }
  EXPECT_LT(outbox.unreleased().size(), 400);
  EXPECT_EQ(outbox.unreleased().at(0).id, 0);
}

TEST_F(Releases, NeverComeForABlockThatFailedOrWhoseOutboxClosed) {
  send(outbox, 1, 9);
  EXPECT_EQ(flush(outbox), Outcome(Errc::invalid_argument, {1}));
  deliver(outbox, 2, 3);
  outbox.close();
  EXPECT_EQ(flush(outbox), Outcome(Errc::cancelled, {2}));
}

TEST_F(Releases, ThatOneFlushHasMissedAreMissedByAnotherThatHadBegun) {
  deliver(outbox, 1, 2);
  UntilReleased first;
  EXPECT_EQ(code_of(outbox.flush(first, 0s)), Errc::try_again);
  inbox.reset();
  EXPECT_EQ(flush(outbox), Outcome(Errc::closed, {1}));
  EXPECT_EQ(code_of(outbox.flush(first)), Errc::closed);
}

// It has no such service, like a node of an earlier release.
TEST_F(Releases, AreInDoubtIfThePeerCannotTell) {
  handoff::ReleaseTracker tracker;
  tracker.add({0, 7}, 8, {1, 1});
  std::ignore = tracker.await(Clock::now());
  tracker.handle_answer({1, 1}, {.status = Errc::not_found}, Clock::now());
  UntilReleased until{.unreleased = {}, .from = 0, .to = 1};
  tracker.list(0, 1, until.unreleased);
  EXPECT_THAT(tracker.report(until, "it"), FailsWith(Errc::not_found, "ids 7"));
}

struct ReleasesByPrograms : Releases {
  ScratchDirectory directory;
  RunningAgent agent{agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots", "4",
                                          "--inbox-block-size", "8"})};
  Outbox to_agent = must(Outbox::open(sender, agent.address));
};

TEST_F(Releases, OfAProgramThatDetachesWhileItsAgentIsPausedAllCount) {
  constexpr std::uint64_t kBlocks = 1000;  // Far more than the socket holds.
  const ScratchDirectory directory;
  const RunningAgent agent(
      agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots", std::to_string(kBlocks),
                           "--inbox-block-size", "8"}));
  Outbox to_agent = must(Outbox::open(sender, agent.address, kPatient));
  deliver(to_agent, 0, kBlocks);
  {
    const Inbox attached = must(Inbox::attach(directory / "inbox"));
    std::vector<Block> held;
    while (held.size() < kBlocks) held.push_back(next(attached));
    agent.program.stop();
  }
  agent.program.signal(SIGCONT);
  EXPECT_EQ(flush(to_agent), Outcome());
}

TEST_F(ReleasesByPrograms, AreInDoubtOnceTheAgentIsKilled) {
  deliver(to_agent, 1, 2);
  std::ignore = next(must(Inbox::attach(directory / "inbox")));
  EXPECT_EQ(flush(to_agent), Outcome());
  deliver(to_agent, 2, 4);
  agent.program.signal(SIGKILL);
  agent.program.finish();
  EXPECT_EQ(flush(to_agent), Outcome(Errc::peer_failed, {2, 3}));
}

}  // namespace
}  // namespace stile::test
