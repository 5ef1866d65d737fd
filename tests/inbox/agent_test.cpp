// Local programs that take blocks from a real agent's inbox, and what operators see.
#include <csignal>

#include "inbox/boxes.hpp"
#include "stile/control.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct AnAgentsInbox : Boxes {
  [[nodiscard]] Inbox attach() const { return must(Inbox::attach(directory / "inbox")); }

  ScratchDirectory directory;
  RunningAgent agent{agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots", "2",
                                          "--inbox-block-size", "64KiB"})};
  Outbox outbox = must(Outbox::open(sender, agent.address, kPatient));
};

TEST_F(AnAgentsInbox, GivesEachBlockToOneOfItsProgramsAndLeavesNoFile) {
  const std::array programs{attach(), attach()};
  for (std::uint64_t id = 0; id < 40; ++id) send(outbox, id);
  for (std::uint64_t id = 0; id < 40; ++id) {
    const Block block = next(programs.at(id % 3 % 2));
    EXPECT_EQ(block.id(), id);
    EXPECT_EQ(block.sender().to_string(), sender.address().to_string());
  }
  EXPECT_TRUE(is_empty(programs[0]));
  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish(), ExitedCleanly());
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

TEST_F(AnAgentsInbox, LeavesABlockWithAProgramThatHasClosedItsEnd) {
  Inbox inbox = attach();
  for (std::uint64_t id = 0; id < 10; ++id) send(outbox, id);
  const Block kept = next(inbox);
  inbox.close();
  EXPECT_EQ(code_of(inbox.receive()), Errc::closed);
  inbox = attach();
  for (std::uint64_t id = 1; id < 10; ++id) EXPECT_EQ(next(inbox).id(), id);
  EXPECT_TRUE(same(must(kept.data()), bytes_of(0)));
}

TEST_F(AnAgentsInbox, LosesNoBlockToAProgramThatGivesUpWhileItIsStopped) {
  ASSERT_EQ(outcome_of(send(outbox, 1)), Errc::ok);
  {
    const Inbox impatient = attach();
    agent.program.stop();
    EXPECT_EQ(code_of(impatient.receive(0s)), Errc::try_again);
  }
  agent.program.signal(SIGCONT);
  EXPECT_EQ(next(attach()).id(), 1);
}

TEST_F(AnAgentsInbox, ThatIsStoppedHoldsUpNoReleaseOrLookAndHearsOfThemLater) {
  constexpr std::size_t kSlots = 2000;
  const ScratchDirectory own;
  const RunningAgent large(agent_in(own, {"--inbox", own / "inbox", "--inbox-slots",
                                          std::to_string(kSlots), "--inbox-block-size", "8"}));
  outbox = must(Outbox::open(sender, large.address, kPatient));
  const std::array programs{must(Inbox::attach(own / "inbox")), must(Inbox::attach(own / "inbox"))};
  std::vector<Block> blocks;
  for (std::uint64_t id = 0; id < kSlots; ++id) send(outbox, id, 8);
  while (blocks.size() < kSlots) blocks.push_back(next(programs[0]));
  large.program.stop();
  blocks.clear();
  // Were each to wait, they would outlast the test's time limit.
  for (std::size_t look = 0; look < kSlots; ++look) ASSERT_TRUE(is_empty(programs[0]));
  large.program.signal(SIGCONT);
  await("the releases",
        [&] { return programs[1].status().value_or(InboxStatus{.taken = 1}).taken == 0; });
}

TEST_F(AnAgentsInbox, ThatIsKilledWakesItsProgramsAndLeavesTheirBlocks) {
  const Inbox inbox = attach();
  send(outbox, 1);
  const Block block = next(inbox);
  const std::jthread sleeper(
      [&] { EXPECT_THAT(inbox.receive(kPatience), FailsWith(Errc::closed, "agent has gone")); });
  agent.program.signal(SIGKILL);
  agent.program.finish();
  const RunningAgent successor(
      agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots", "1"}));
  outbox = must(Outbox::open(sender, successor.address, kPatient));
  send(outbox, 2);
  EXPECT_EQ(next(attach()).id(), 2);
  EXPECT_TRUE(same(must(block.data()), bytes_of(1)));
}

TEST_F(AnAgentsInbox, ShowsInTopAndMetricsAsDoItsSenderAndTransfers) {
  for (std::uint64_t id = 0; id < 5; ++id) send(outbox, id);
  await("a full inbox", [&] { return outbox.pending() == 3; });
  await_state(outbox, TransferState::held);
  EXPECT_THAT(run_stile({"top", "-n", "1", "-i", "50ms", "-s", directory / "control"}).out,
              HasSubstr("slots 2  claimed 0  ready 2  taken 0  waiters 1"));

  Transfers transfers(sender);
  const auto push = [&](std::uint64_t offset) {
    return must(transfers.push(agent.address, Pages(Bytes(source).first(8)),
                               {agent.handle.at(offset), 8}, {.deadline = 1h}));
  };
  EXPECT_EQ(code_of(push(0).wait()), Errc::ok);
  EXPECT_EQ(code_of(push(agent.handle.size_bytes).wait()), Errc::out_of_bounds);
  EXPECT_THAT(MetricsServer::text(sender),
              AllOf(HasSubstr("stile_outbox_blocks{state=\"held\"} 3\n"),
                    HasSubstr("stile_outbox_blocks_done_total{outcome=\"ok\"} 2\n"),
                    HasSubstr("stile_transfers{state=\"moving\"} 0\n"),
                    HasSubstr("stile_transfers_done_total{outcome=\"ok\"} 1\n"),
                    HasSubstr("stile_transfers_done_total{outcome=\"failed\"} 1\n")));

  must(sender.inject(kStallEverything));
  const Transfer stalled = push(0);
  const ControlServer control = must(ControlServer::start(sender, directory / "sender"));
  EXPECT_THAT(run_stile({"top", "-n", "1", "-i", "50ms", "-s", directory / "sender"}).out,
              testing::ContainsRegex("transfers .*(moving|retrying) 1 "));
}

TEST(AnAgent, RefusesAnInboxThatMakesNoSense) {
  EXPECT_THAT(run_stile({"agent", "--inbox-slots", "many"}), Complained(2, "number of slots"));
  EXPECT_THAT(run_stile({"agent", "--inbox-block-size", "1TiB"}), Complained(2, "bytes, not"));
}

}  // namespace
}  // namespace stile::test
