// Something other than Stile changes an agent's file of slots.
#include <csignal>
#include <fstream>

#include "inbox/boxes.hpp"
#include "stile/inbox_server.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using Choice = InboxRecovery::Choice;
using Ids = std::vector<std::uint64_t>;

struct Damage : Boxes {
  // In a file of four slots.
  static constexpr int kRecords = 8192;
  static constexpr int kRecordBytes = 1056;
  static constexpr int kSlots = 16384;
  static constexpr int kSlotBytes = 512;

  [[nodiscard]] Result<InboxServer> serve(Choice choice = Choice::refuse) {
    return InboxServer::start(receiver, socket, 4, kSlotBytes,
                              {choice, [this](std::string_view line) { log += line; }});
  }
  /// The oldest is in the first slot, and so on.
  void leave_four_blocks() {
    {
      const InboxServer server = must(serve());
      deliver_four(receiver.address());
    }
    std::ignore = must(serve());
  }
  void deliver_four(const Address& to) {
    Outbox outbox = must(Outbox::open(sender, to, kPatient));
    for (std::uint64_t id = 0; id < 4; ++id) send(outbox, id, kSlotBytes);
    must(outbox.flush());
  }
  [[nodiscard]] Ids drain() const {
    const Inbox inbox = must(Inbox::attach(socket));
    Ids ids;
    for (auto left = must(inbox.status()).ready; left > 0; --left) ids.push_back(next(inbox).id());
    return ids;
  }
  [[nodiscard]] std::string contents() const {
    std::string bytes(std::filesystem::file_size(path), '\0');
    std::ifstream(path).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }
  void wipe(int offset, int size_bytes) const {
    std::fstream(path).seekp(offset) << std::string(size_bytes, '\0');
  }

  ScratchDirectory directory;
  const std::filesystem::path socket = directory / "inbox";
  const std::filesystem::path path = directory / "inbox.slots";
  std::string log;
};

TEST_F(Damage, ToAnyWordIsRefusedOrChangesNoBlock) {
  leave_four_blocks();
  const std::string whole = contents();
  for (std::size_t at = 0; at < whole.size(); at += 8) {
    if (whole.substr(at, 8) == std::string(8, '\0')) continue;
    for (const bool wipes : {true, false}) {
      std::string bytes = whole;
      bytes[at] ^= 1;
      if (wipes) bytes.replace(at, 8, 8, '\0');
      std::ofstream(path) << bytes;
      if (const Result<InboxServer> server = serve()) {
        ASSERT_EQ(drain(), (Ids{0, 1, 2, 3})) << at;
      }
    }
  }
}

TEST_F(Damage, ToABlockIsFoundAfterAKillToo) {
  RunningAgent agent(
      agent_in(directory, {"--inbox", socket, "--inbox-slots", "4", "--inbox-block-size", "512"}));
  deliver_four(agent.address);
  agent.program.signal(SIGKILL);
  agent.program.finish();
  wipe(kSlots + 100, 8);
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "have changed"));
}

TEST_F(Damage, ToALongBlockIsFoundThoughAProgramHadSeemedAboutToTakeIt) {
  constexpr std::size_t kLong = 128 << 10;
  for (const int signal : {SIGTERM, SIGKILL}) {
    RunningAgent agent(agent_in(
        directory, {"--inbox", socket, "--inbox-slots", "4", "--inbox-block-size", "128KiB"}));
    Outbox outbox = must(Outbox::open(sender, agent.address, kPatient));
    const Inbox inbox = must(Inbox::attach(socket));
    ASSERT_EQ(outcome_of(send(outbox, 1, kLong)), Errc::ok);
    ASSERT_EQ(contents().find("!Put-Off"), std::string::npos);
    agent.program.signal(signal);
    agent.program.finish();
    wipe(kSlots, 4 * kLong);
    EXPECT_THAT(InboxServer::start(receiver, socket, 4, kLong),
                FailsWith(Errc::invalid_argument, "have changed"));
    std::filesystem::remove(path);
  }
}

TEST_F(Damage, CostsOnlyItsOwnBlocksInASalvage) {
  leave_four_blocks();
  wipe(kSlots + kSlotBytes, 8);
  wipe(kRecords + 2 * kRecordBytes, kRecordBytes);
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "--inbox-recovery salvage"));
  const InboxServer server = must(serve(Choice::salvage));
  EXPECT_EQ(drain(), (Ids{0, 3}));
  EXPECT_THAT(log, testing::HasSubstr("4 blocks should wait in it, and it has 3"));
  EXPECT_THAT(log, testing::HasSubstr("block 1 from"));
}

TEST_F(Damage, ThatWipesEveryRecordUnderAServerIsReportedAndTheFileKept) {
  {
    const InboxServer server = must(serve());
    deliver_four(receiver.address());
    wipe(kRecords, 4 * kRecordBytes);
    EXPECT_THAT(must(Inbox::attach(socket)).receive(kPatience),
                FailsWith(Errc::invalid_argument, "is damaged"));
  }
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "4 blocks should wait"));
  const InboxServer server = must(serve(Choice::discard));
  EXPECT_THAT(log, testing::HasSubstr("discarding"));
}

TEST_F(Damage, ThatNamesATakerWhichNeverAttachedIsReportedUnderAServer) {
  leave_four_blocks();
  const InboxServer server = must(serve());
  std::fstream(path).seekp(kRecords).put(26 << 2 | 2);
  EXPECT_THAT(must(Inbox::attach(socket)).receive(kPatience),
              FailsWith(Errc::invalid_argument, "is damaged"));
}

TEST_F(Damage, ToABlockThatWaitsUnderAServerIsAnErrorForOneReceive) {
  leave_four_blocks();
  const InboxServer server = must(serve());
  wipe(kSlots, 8);
  const Inbox inbox = must(Inbox::attach(socket));
  EXPECT_THAT(inbox.receive(kPatience), FailsWith(Errc::invalid_argument, "block 0 from"));
  EXPECT_EQ(must(inbox.status()).taken, 0);
  EXPECT_EQ(drain(), (Ids{1, 2, 3}));
}

TEST_F(Damage, IsNotSeenInATakerThatDiedBeforeItHadCountedItsBlock) {
  leave_four_blocks();
  wipe(4096 + 104, 8);                                 // As after a kill, it has not been sealed.
  std::fstream(path).seekp(4096 + 112).put(1);         // One program has attached,
  std::fstream(path).seekp(kRecords).put(1 << 2 | 2);  // and has the oldest block.
  const InboxServer server = must(serve());
  EXPECT_EQ(drain(), (Ids{1, 2, 3}));
}

TEST_F(Damage, ThatNamesATakerWhichNeverAttachedIsFoundAfterAKill) {
  RunningAgent agent(
      agent_in(directory, {"--inbox", socket, "--inbox-slots", "4", "--inbox-block-size", "512"}));
  deliver_four(agent.address);
  must(must(Inbox::attach(socket)).status());
  agent.program.signal(SIGKILL);
  agent.program.finish();
  const std::string whole = contents();
  const auto give_the_oldest_to = [&](int program) {
    std::string bytes = whole;
    for (int slot = 0; slot < 4; ++slot) {
      char& state = bytes[kRecords + slot * kRecordBytes];
      if (state == 1) state = static_cast<char>(program << 2 | 2);
    }
    std::ofstream(path) << bytes;
  };
  for (const int program : {0, 2, 26}) {
    give_the_oldest_to(program);
    EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "4 blocks should wait")) << program;
  }
  give_the_oldest_to(1);
  const InboxServer server = must(serve());
  EXPECT_EQ(drain(), (Ids{1, 2, 3}));
}

TEST_F(Damage, ToTheHeaderUnderAServerCostsNoBlock) {
  leave_four_blocks();
  const InboxServer server = must(serve());
  const Inbox inbox = must(Inbox::attach(socket));
  EXPECT_EQ(next(inbox).id(), 0);
  wipe(4096, 4096);
  Outbox outbox = open_outbox();
  EXPECT_EQ(outcome_of(send(outbox, 4, kSlotBytes)), Errc::ok);
  for (std::uint64_t id = 1; id <= 4; ++id) EXPECT_EQ(next(inbox).id(), id);
}

TEST_F(Damage, ToAStateUnderAServerNamesItsBlockAndStopsTheInbox) {
  leave_four_blocks();
  {
    const InboxServer server = must(serve());
    const Inbox inbox = must(Inbox::attach(socket));
    EXPECT_EQ(next(inbox).id(), 0);
    std::fstream(path).seekp(kRecords + kRecordBytes).put(1 << 2 | 3);  // As if it were sealed.
    EXPECT_THAT(inbox.receive(kPatience), FailsWith(Errc::invalid_argument, "block 1 from"));
    Outbox outbox = open_outbox();
    EXPECT_EQ(outcome_of(send(outbox, 4, kSlotBytes)), Errc::out_of_bounds);
  }
  const InboxServer server = must(serve(Choice::salvage));
  EXPECT_EQ(drain(), (Ids{1, 2, 3}));
}

TEST_F(Damage, ThatRemovesTheFileUnderAServerStopsTheInboxAndCostsNoBlock) {
  leave_four_blocks();
  {
    const InboxServer server = must(serve());
    const Inbox inbox = must(Inbox::attach(socket));
    std::filesystem::remove(path);
    EXPECT_EQ(next(inbox).id(), 0);
    Outbox outbox = open_outbox();
    EXPECT_EQ(outcome_of(send(outbox, 4, kSlotBytes)), Errc::out_of_bounds);
  }
  const InboxServer server = must(serve());
  EXPECT_EQ(drain(), (Ids{1, 2, 3}));
}

TEST_F(Damage, ThatRemovesTheFileIsLoggedAndMadeGoodBeforeAKill) {
  RunningAgent agent(
      agent_in(directory, {"--inbox", socket, "--inbox-slots", "4", "--inbox-block-size", "512"}));
  deliver_four(agent.address);
  std::filesystem::remove(path);
  await("its report", [&] { return agent.program.err().find("are now in") != std::string::npos; });
  agent.program.signal(SIGKILL);
  agent.program.finish();
  const InboxServer server = must(serve());
  EXPECT_EQ(drain(), (Ids{0, 1, 2, 3}));
}

TEST_F(Damage, ThatCutsTheFileShortCostsASalvageOnlyWhatIsCutOff) {
  leave_four_blocks();
  std::filesystem::resize_file(path, kSlots + 3 * kSlotBytes - 1);
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "--inbox-recovery salvage"));
  const InboxServer server = must(serve(Choice::salvage));
  EXPECT_EQ(drain(), (Ids{0, 1}));
  EXPECT_THAT(log, testing::HasSubstr("block 3 from"));
}

TEST_F(Damage, ThatWipesTheLabelAndTheHeaderCostsASalvageNothing) {
  leave_four_blocks();
  wipe(0, kRecords);
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "is damaged"));
  EXPECT_THAT(InboxServer::start(receiver, socket, 5, kSlotBytes, {Choice::salvage}),
              FailsWith(Errc::invalid_argument, "that it had"));
  const InboxServer server = must(serve(Choice::salvage));
  EXPECT_EQ(drain(), (Ids{0, 1, 2, 3}));
}

TEST_F(Damage, ThatLeavesNothingIsRefusedUnlessTheOperatorChooses) {
  for (const std::size_t size_bytes : {0, 5, 4096, 9000, kSlots + 4 * kSlotBytes}) {
    for (const Choice choice : {Choice::salvage, Choice::discard}) {
      std::ofstream(path) << std::string(size_bytes, '\0');
      EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "is damaged")) << size_bytes;
      EXPECT_TRUE(serve(choice)) << size_bytes;
    }
  }
}

TEST_F(Damage, IsNotAssumedOfSomebodyElsesFile) {
  std::ofstream(path) << "not an inbox";
  for (const Choice choice : {Choice::salvage, Choice::discard}) EXPECT_FALSE(serve(choice));
  EXPECT_EQ(contents(), "not an inbox");
}

/// Release 0.3 made those of "version-1", and 0.4, which added checksums, the others. Programs had
/// received blocks 0 to 6 of ten, and still held block 6. No release may change them.
struct ReleasedFile : Damage, testing::WithParamInterface<const char*> {
  ReleasedFile() {
    std::filesystem::copy_file(std::string(STILE_RELEASED_FILES "/") + GetParam() + ".slots", path);
    wipe(4096 + 32, 32);  // Its boot is over, which is another matter.
  }
};

INSTANTIATE_TEST_SUITE_P(, ReleasedFile,
                         testing::Values("version-1-stopped", "version-1-killed", "checked-stopped",
                                         "checked-killed"),
                         [](const auto& each) {
                           std::string name = each.param;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST_P(ReleasedFile, OpensWhole) {
  const InboxServer server = must(serve());
  const Inbox inbox = must(Inbox::attach(socket));
  for (std::uint64_t id = 7; id < 10; ++id) {
    const Block block = must(inbox.receive(kPatience));
    const std::string text = "block " + std::to_string(id);
    EXPECT_EQ(block.id(), id);
    EXPECT_TRUE(same(must(block.data()), std::as_bytes(std::span(text))));
  }
  EXPECT_TRUE(is_empty(inbox));
  EXPECT_EQ(log, "");
}

// The state of one that is paused or killed between its two swaps, or that has just won a race.
TEST_P(ReleasedFile, OpensWholeIfATakerHasNotCountedItsBlockYet) {
  {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(4096 + 72).put(6);
    file.seekp(4096 + 104).write(std::array<char, 8>{}.data(), 8);
  }
  const InboxServer server = must(serve());
  EXPECT_EQ(must(must(Inbox::attach(socket)).receive(kPatience)).id(), 7);
  EXPECT_EQ(log, "");
}

TEST_P(ReleasedFile, IsRefusedIfItsRecordsAreGone) {
  wipe(kRecords, 4096);
  EXPECT_THAT(serve(), FailsWith(Errc::invalid_argument, "is damaged"));
}

}  // namespace
}  // namespace stile::test
