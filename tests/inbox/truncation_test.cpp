// An agent's files are truncated while it runs.
#include <csignal>

#include "inbox/boxes.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

#ifndef __has_feature
#define __has_feature(name) 0  // NOLINT(bugprone-reserved-identifier)
#endif
// It does them inside its run-time, under a lock.
constexpr bool kHasTsan = __has_feature(thread_sanitizer) != 0;

struct Truncation : Boxes {
  void truncate(const char* name, std::size_t size_bytes) const {
    std::filesystem::resize_file(directory / name, size_bytes);
  }
  void expect_a_clean_stop() {
    agent.program.signal(SIGTERM);
    EXPECT_THAT(agent.program.finish(), ExitedCleanly());
  }

  ScratchDirectory directory;
  RunningAgent agent{agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots", "2",
                                          "--inbox-block-size", "64KiB"})};
  Outbox outbox = must(Outbox::open(sender, agent.address, kPatient));
};

TEST_F(Truncation, OfTheSlotsFailsBlocksUntilTheMemoryIsBack) {
  const std::size_t whole = std::filesystem::file_size(directory / "inbox.slots");
  truncate("inbox.slots", whole - (128U << 10U));
  ASSERT_EQ(outcome_of(send(outbox, 1, 64U << 10U)), Errc::out_of_bounds);
  ASSERT_EQ(outcome_of(send(outbox, 2, 8)), Errc::out_of_bounds);
  truncate("inbox.slots", whole);
  EXPECT_EQ(outcome_of(send(outbox, 3)), Errc::ok);
  EXPECT_EQ(next(must(Inbox::attach(directory / "inbox"))).id(), 3);
}

TEST_F(Truncation, WithinAPageFailsABlockThatEndsBeyondIt) {
  const std::size_t whole = std::filesystem::file_size(directory / "inbox.slots");
  truncate("inbox.slots", whole - (128U << 10U) + 100);
  EXPECT_EQ(outcome_of(send(outbox, 1, 101)), Errc::out_of_bounds);
}

TEST_F(Truncation, OfTheTableOfSlotsFailsAnEmptyBlockAndSparesTheAgent) {
  if (kHasTsan) GTEST_SKIP() << "TSan cannot survive a fault in an atomic";
  const Inbox inbox = must(Inbox::attach(directory / "inbox"));
  ASSERT_EQ(outcome_of(send(outbox, 1)), Errc::ok);
  std::optional<Block> held = next(inbox);
  ASSERT_EQ(must(inbox.status()).taken, 1);  // The agent learns that from the file.
  truncate("inbox.slots", 0);
  held.reset();
  await("the release", [&] { return must(inbox.status()).taken == 0; });
  EXPECT_EQ(outcome_of(send(outbox, 2, 0)), Errc::out_of_bounds);
  expect_a_clean_stop();
  truncate("inbox.slots", 4096);  // This program rings the doorbell there as it closes.
}

TEST_F(Truncation, OfTheRegionAndItsDoorbellFailsAnAddAndSparesTheAgent) {
  if (kHasTsan) GTEST_SKIP() << "TSan cannot survive a fault in an atomic";
  truncate("region", 0);
  Endpoint endpoint = sender.connect(agent.address);
  EXPECT_EQ(add_one(sender, endpoint, agent.handle.at(0)), Errc::out_of_bounds);
  expect_a_clean_stop();
}

}  // namespace
}  // namespace stile::test
