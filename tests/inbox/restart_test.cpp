// What becomes of confirmed blocks when an agent stops, is killed, or starts.
#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "inbox/boxes.hpp"
#include "stile/inbox_server.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

struct Restarts : Boxes {
  [[nodiscard]] Arguments with_slots(int slots) const {
    return agent_in(directory, {"--inbox", directory / "inbox", "--inbox-slots",
                                std::to_string(slots), "--inbox-block-size", "64KiB"});
  }
  [[nodiscard]] Inbox attach() const { return must(Inbox::attach(directory / "inbox")); }
  [[nodiscard]] Result<InboxServer> serve(std::size_t slots) {
    return InboxServer::start(receiver, directory / "inbox", slots, kPieceBytes);
  }
  void deliver(const Address& peer, std::uint64_t first, std::uint64_t end) {
    Outbox outbox = must(Outbox::open(sender, peer, kPatient));
    for (std::uint64_t id = first; id < end; ++id) send(outbox, id);
    must(outbox.flush());
  }

  ScratchDirectory directory;
};

TEST_F(Restarts, KeepWhatNobodyHasReceivedInOrder) {
  std::vector<Block> held;
  std::uint64_t sent = 0;
  for (const int signal : {SIGTERM, SIGKILL, SIGKILL, SIGTERM}) {
    RunningAgent agent(with_slots(16));
    deliver(agent.address, sent, sent + 3);
    sent += 3;
    held.push_back(next(attach()));
    agent.program.signal(signal);
    agent.program.finish();
  }
  const RunningAgent agent(with_slots(8));
  const Inbox inbox = attach();
  while (!is_empty(inbox)) held.push_back(next(inbox));
  ASSERT_EQ(held.size() + must(inbox.status()).ready, sent);
  for (std::uint64_t id = 0; id < held.size(); ++id) {
    EXPECT_EQ(held[id].id(), id);
    EXPECT_EQ(held[id].sender().to_string(), sender.address().to_string());
    EXPECT_TRUE(same(must(held[id].data()), bytes_of(id)));
  }
}

TEST_F(Restarts, KeepAFileWhoseLengthOrHeaderIsDamaged) {
  const std::filesystem::path path = directory / "inbox.slots";
  {
    const InboxServer server = must(serve(4));
    deliver(receiver.address(), 0, 1);
  }
  const auto write_at = [&](int offset, char byte) {
    std::fstream(path, std::ios::in | std::ios::out).seekp(offset).put(byte);
  };
  const auto expect_a_refusal = [&] {
    const Result<InboxServer> server = serve(4);
    ASSERT_FALSE(server);
    EXPECT_THAT(std::string(server.error().message()), testing::HasSubstr("is damaged"));
  };
  const std::uintmax_t size_bytes = std::filesystem::file_size(path);
  std::filesystem::resize_file(path, size_bytes - 4096);
  expect_a_refusal();
  std::filesystem::resize_file(path, size_bytes);
  write_at(4096, 'X');
  expect_a_refusal();
  write_at(4096, 'S');

  // A release that keeps no blocks replaces any file that begins with STILESR1.
  std::string label(8, ' ');
  std::ifstream(path).read(label.data(), 8);
  EXPECT_EQ(label, "STILESR2");
  const InboxServer server = must(serve(4));
  EXPECT_EQ(next(attach()).id(), 0U);
}

TEST_F(Restarts, UnderLoadLoseRepeatAndOverwriteNothing) {
  std::vector<Delivery> deliveries;
  std::multiset<std::uint64_t> received;
  const auto drain = [this](const Inbox& inbox) {
    std::vector<std::uint64_t> ids;
    while (const Result<Block> block = inbox.receive(kPatience)) {
      EXPECT_TRUE(same(must(block->data()), bytes_of(block->id(), 64)));
      ids.push_back(block->id());
    }
    EXPECT_TRUE(std::is_sorted(ids.begin(), ids.end()));
    return ids;
  };
  for (int round = 0; round < 8; ++round) {
    RunningAgent agent(with_slots(16));
    Outbox outbox = must(Outbox::open(sender, agent.address, kPatient));
    const std::size_t first = deliveries.size();
    for (std::uint64_t id = first; id < first + 2000; ++id)
      deliveries.push_back(send(outbox, id, 64));
    const Block held = next(attach());
    received.insert(held.id());
    std::array programs{std::async(std::launch::async, drain, attach()),
                        std::async(std::launch::async, drain, attach())};
    EXPECT_EQ(outcome_of(deliveries[first + 100]), Errc::ok);
    if (round % 4 >= 2) agent.program.stop();
    agent.program.signal(round % 2 == 0 ? SIGTERM : SIGKILL);
    agent.program.signal(SIGCONT);
    agent.program.finish();
    for (auto& program : programs) {
      for (const std::uint64_t id : program.get()) received.insert(id);
    }
    EXPECT_TRUE(same(must(held.data()), bytes_of(held.id(), 64)));
  }
  const RunningAgent agent(with_slots(16));
  const Inbox inbox = attach();
  for (auto left = must(inbox.status()).ready; left > 0; --left) received.insert(next(inbox).id());
  for (std::uint64_t id = 0; id < deliveries.size(); ++id) {
    EXPECT_LE(received.count(id), 1) << id;
    EXPECT_GE(received.count(id), outcome_of(deliveries[id]) == Errc::ok ? 1 : 0) << id;
  }
}

TEST_F(Restarts, ThatCannotTakeTheBlocksOverLeaveThem) {
  {
    const InboxServer server = must(serve(4));
    deliver(receiver.address(), 0, 3);
    EXPECT_THAT(serve(4), FailsWith(Errc::system, "in use"));
  }
  EXPECT_THAT(serve(2), FailsWith(Errc::invalid_argument, "has 3 blocks"));
  const auto set_version = [&](char version) {
    std::fstream(directory / "inbox.slots").seekp(4096 + 8).put(version);
  };
  set_version(2);
  EXPECT_THAT(serve(4), FailsWith(Errc::invalid_argument, "another version"));
  set_version(1);
  const InboxServer server = must(serve(3));
  for (std::uint64_t id = 0; id < 3; ++id) EXPECT_EQ(next(attach()).id(), id);
}

// It is written as the manual describes it. No release may change this test.
TEST_F(Restarts, ReadAFileOfVersion1) {
  {
    std::ofstream file(directory / "inbox.slots");
    const auto put = [&](int offset, std::initializer_list<std::uint64_t> words) {
      file.seekp(offset);
      for (const auto& word : words) file.write(reinterpret_cast<const char*>(&word), sizeof word);
    };
    file << "STILESR1";
    put(8, {8192 + 8});
    file.seekp(4096) << "STILEINB";
    put(4096 + 8, {1, 2, 4});
    put(4096 + 64, {7, 5});
    put(8192, {6 * 4 + 1, 0, 71, 4});
    file << sender.address().to_string();
    put(8192 + 1056, {5 * 4 + 3, 1, 70, 3});
    file << sender.address().to_string();
    file.seekp(12288) << "nextold.";
  }
  const InboxServer server = must(serve(2));
  std::uint64_t id = 70;
  for (const std::string_view text : {"old", "next"}) {
    const Block block = must(attach().receive(kPatience));
    EXPECT_EQ(block.id(), id++);
    EXPECT_TRUE(same(must(block.data()), std::as_bytes(std::span(text))));
  }
}

TEST_F(Restarts, HoldSendersBeforeTheInboxExistsAndUntilItIsReady) {
  std::optional<InboxServer::Hold> hold(std::in_place);
  Outbox outbox = open_outbox();
  const Delivery early = send(outbox, 1);
  await_state(outbox, TransferState::held);
  const InboxServer server = must(serve(4));
  Outbox other = open_outbox();
  const Delivery late = send(other, 2);
  await_state(other, TransferState::held);
  hold.reset();
  EXPECT_EQ(outcome_of(early), Errc::ok);
  EXPECT_EQ(outcome_of(late), Errc::ok);
}

TEST_F(Restarts, APauseSetsNoBlockAsideForAProgramThatFoundNone) {
  const RunningAgent agent(with_slots(4));
  const std::array programs{attach(), attach()};
  deliver(agent.address, 0, 2);
  agent.program.stop();
  EXPECT_EQ(code_of(programs[0].receive(0s)), Errc::try_again);
  agent.program.signal(SIGCONT);
  EXPECT_EQ(next(programs[1]).id(), 0);
}

}  // namespace
}  // namespace stile::test
