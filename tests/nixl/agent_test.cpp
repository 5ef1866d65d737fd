// What Python's tests of the NIXL layer cannot reach, and its threads under TSan.
#include "nixl/agent.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>
#include <random>
#include <thread>

namespace stile::nixl {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kPages = 4;

struct Rank {
  explicit Rank(const char* name) : agent(Backend::start(node, name).value()) {
    EXPECT_TRUE(agent.register_memory({&range, 1}));
  }

  void meet(Rank& other) { ASSERT_TRUE(agent.add_peer(other.agent.metadata().value())); }

  /// Of one page, to the same place.
  std::shared_ptr<const Plan> write_to(const Rank& other, std::uint64_t page) {
    const PreparedList here = list_of(*this, page);
    const PreparedList there = list_of(other, page);
    return agent.plan(Operation::write, {here}, {there}).value();
  }

  PreparedList list_of(const Rank& owner, std::uint64_t page) {
    PreparedList list = agent.new_list(owner.agent.backend().self()->name).value();
    EXPECT_TRUE(list.append({owner.range.offset + page * kPageBytes, kPageBytes}));
    return list;
  }

  [[nodiscard]] Messages hear(std::size_t count) const {
    Messages messages;
    while (messages.size() < count &&
           node.notifications().set_aside(kMessageMagic).wait(1min).value()) {
      agent.backend().receive(messages);
    }
    return messages;
  }

  std::vector<char> pool = std::vector<char>(kPages * kPageBytes);
  ByteRange range{reinterpret_cast<std::uintptr_t>(pool.data()), pool.size()};
  Node node = Node::start({}).value();
  Agent agent;
};

class NixlAgent : public testing::Test {
 protected:
  NixlAgent() { sender.meet(receiver); }

  static Result<bool> outcome(Request& request) {
    while (!request.check().value_or(true)) std::this_thread::sleep_for(100us);
    return request.check();
  }

  Rank sender{"sender"};
  Rank receiver{"receiver"};
  Backend& backend = sender.agent.backend();
};

// Registrations lie in one another and overlap, and peers learn of them at any time and either way.
TEST_F(NixlAgent, LeavesNoKeyOpenOnceEverythingIsDeregistered) {
  Agent& agent = receiver.agent;
  ASSERT_TRUE(agent.deregister_memory({&receiver.range, 1}));
  const std::uint64_t regions = receiver.node.snapshot().regions;
  for (unsigned seed = 0; seed < 10'000; ++seed) {
    std::mt19937 random(seed);
    const auto some_range = [&] {
      const auto [first, last] = std::minmax({random() % 5, random() % 5});
      return ByteRange{receiver.range.offset + 64 * first, 64 * (last - first + 1)};
    };
    std::vector<ByteRange> held;
    for (int step = 0; step < 16 || !held.empty(); ++step) {
      const auto choice = step < 16 ? random() % 8 : 0;
      if (choice < 2 && !held.empty()) {
        std::swap(held[random() % held.size()], held.back());
        ASSERT_TRUE(agent.deregister_memory({&held.back(), 1}));
        held.pop_back();
      } else if (choice < 6) {
        ASSERT_TRUE(agent.register_memory({&held.emplace_back(some_range()), 1}));
      } else if (Stamp stamp; choice == 6) {
        const ByteRange range = some_range();
        agent.stamp({&range, 1}, {&stamp, 1});
      } else {
        ASSERT_TRUE(agent.metadata());
      }
    }
    ASSERT_EQ(receiver.node.snapshot().regions, regions) << "seed " << seed;
  }
}

TEST_F(NixlAgent, RefusesAPeerThatListensOnAnotherHostsLoopback) {
  Metadata metadata = receiver.agent.backend().metadata().value();
  metadata.name = "elsewhere";
  ++metadata.host;
  const auto added = sender.agent.add_peer(metadata.encode());
  ASSERT_FALSE(added);
  EXPECT_THAT(std::string(added.error().message()), testing::HasSubstr("STILE_HOST"));
}

// As the plugin does it, which has no Agent to leave them out.
TEST_F(NixlAgent, RegistersAndDescribesMemoryOfNoBytes) {
  Metadata metadata = backend.metadata().value();
  metadata.registrations = {backend.register_memory(sender.range.offset, 0).value()};
  EXPECT_EQ(Metadata::decode(metadata.encode()).value().registrations, metadata.registrations);
  EXPECT_TRUE(backend.deregister_memory(metadata.registrations.front().key));
}

TEST_F(NixlAgent, AdmitsNoWriteWithoutATicket) {
  const Metadata metadata = Metadata::decode(receiver.agent.metadata().value()).value();
  const Registration& pool = metadata.registrations.front();
  const std::byte byte{'a'};
  Node plain = Node::start({}).value();
  Endpoint endpoint = plain.connect(metadata.address);
  ASSERT_TRUE(
      endpoint.put({&byte, 1}, {pool.key, pool.address, metadata.address.incarnation}, Tag{}));
  EXPECT_EQ(plain.completions().wait(1min).value().code, Errc::access_denied);
  EXPECT_NE(receiver.pool.front(), 'a');
}

TEST_F(NixlAgent, RefusesMetadataThatNamesNoProcess) {
  Metadata metadata = receiver.agent.backend().metadata().value();
  metadata.address.incarnation = 0;
  EXPECT_FALSE(Metadata::decode(metadata.encode()));
}

// An agent of 0.4.0 takes them for registrations, and two at one address for successors.
TEST_F(NixlAgent, GivesEachBondInItsMetadataAnAddressOfItsOwn) {
  Metadata metadata = receiver.agent.backend().metadata().value();
  metadata.bonds = {bond_of(RegionKey{16}, RegionKey{32}), bond_of(RegionKey{17}, RegionKey{32})};
  const std::string bytes = metadata.encode();
  std::array<Registration, 2> rows;
  std::memcpy(rows.data(), &bytes[bytes.size() - sizeof rows - sizeof(std::uint64_t)], sizeof rows);
  EXPECT_EQ(rows[0].key, RegionKey{metadata.bonds[0]});
  EXPECT_NE(rows[0].address, rows[1].address);
  EXPECT_EQ(Metadata::decode(bytes).value().bonds, metadata.bonds);
}

TEST_F(NixlAgent, RefusesMessagesForAPeerThatTakesNoneAndStillReachesOthers) {
  const std::string text(kMaxMessageBytes, 'm');
  std::size_t accepted = 0;
  while (accepted < 1000 && backend.send("receiver", text)) ++accepted;
  EXPECT_THAT(accepted, testing::AllOf(testing::Ge(63), testing::Le(80)));
  ASSERT_TRUE(backend.send("sender", "to itself"));
  EXPECT_EQ(sender.hear(1), Messages(1, {"sender", "to itself"}));
}

TEST_F(NixlAgent, ClosedUnderItsThreadsEndsEveryRequestAndHasAnnouncedThoseThatSucceeded) {
  constexpr std::size_t kRounds = 20;
  std::ranges::fill(sender.pool, 's');
  std::latch busy(kPages);
  std::atomic<std::size_t> successes{0};
  const auto work = [&](std::uint64_t page) {
    Request request(sender.write_to(receiver, page));
    for (std::size_t round = 0;; ++round) {
      const std::string message(round % 2 == 0 ? 8 : 9000, 'm');
      const bool succeeded = request.post(backend, message) && outcome(request);
      EXPECT_TRUE(succeeded || round > kRounds);
      if (round == kRounds) busy.count_down();
      if (!succeeded && round >= kRounds) return;
      ++successes;
    }
  };
  {
    std::array<std::jthread, kPages> threads;
    for (std::uint64_t page = 0; page < kPages; ++page) threads[page] = std::jthread(work, page);
    busy.wait();
    backend.close();
  }
  const std::size_t heard = receiver.hear(successes).size();
  EXPECT_GE(heard, successes);
  EXPECT_LE(heard, successes + kPages);
  receiver.agent.backend().close();
  EXPECT_EQ(receiver.pool, sender.pool);
}

TEST_F(NixlAgent, LandsTransfersIntoOnePageInTheirOrderWhicheverAreCancelled) {
  for (std::uint64_t page = 0; page < kPages; ++page) {
    std::fill_n(&sender.pool[page * kPageBytes], kPageBytes, 'a' + page);
  }
  const PreparedList there = sender.list_of(receiver, 0);
  std::vector<Posting> postings;
  for (std::uint64_t at = 0; at <= 100; ++at) {
    const PreparedList here = sender.list_of(sender, at == 100 ? 3 : at % 3);
    const auto plan = sender.agent.plan(Operation::write, {here}, {there}).value();
    postings.push_back(backend.post(plan, "landed").value());
  }
  for (std::size_t at = 0; at < postings.size(); at += 3) postings[at].cancel();
  for (std::size_t at = postings.size(); at-- > 0;) {
    EXPECT_TRUE(postings[at].transfer.wait() || at % 3 == 0);
  }
  receiver.agent.backend().close();
  EXPECT_EQ(std::ranges::count(receiver.pool, 'd'), kPageBytes);
}

class NixlDrain : public NixlAgent, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AtTheSender, NixlDrain, testing::Bool());

// There are more than the receiver has room for, so most wait until the drain has begun.
TEST_P(NixlDrain, DeliversTheMessagesThatItHasAcceptedAndRefusesMore) {
  constexpr std::size_t kCount = 32;
  const std::string text(kMaxMessageBytes, 'n');
  Node& node = GetParam() ? sender.node : receiver.node;
  for (std::size_t count = 0; count < kCount; ++count) ASSERT_TRUE(backend.send("receiver", text));
  const Posting write = backend.post(sender.write_to(receiver, 0), text).value();
  ASSERT_TRUE(write.transfer.wait());
  ASSERT_FALSE(node.drain(500ms));
  Messages heard;
  while (!node.drain(1ms)) receiver.agent.backend().receive(heard);
  EXPECT_TRUE(write.outcome().value_or(fail(Errc::try_again)));
  while (receiver.node.notifications().set_aside(kMessageMagic).size() > 0)
    receiver.agent.backend().receive(heard);
  EXPECT_EQ(heard.size(), kCount + 1);
  const Status more = backend.send("receiver", "more");
  ASSERT_FALSE(more);
  EXPECT_EQ(more.error().code(), GetParam() ? Errc::closed : Errc::peer_restarted);
  EXPECT_TRUE(backend.take_losses());
}

TEST_F(NixlAgent, DrainsThoughItIsProbingADeadPeer) {
  const std::shared_ptr<const Peer> peer = backend.find_peer("receiver").value();
  ASSERT_TRUE(sender.node.inject({.action = FaultAction::kill}));
  backend.dead_peers()->add(*peer);
  ASSERT_FALSE(backend.dead_peers()->check(*peer));
  EXPECT_TRUE(sender.node.drain(DeadPeers::kProbeLasts / 2));
}

TEST_F(NixlAgent, CountsADeadPeersSilenceOnceForAllThatWaitAndTellsOfALostMessageOnce) {
  const auto plan = sender.write_to(receiver, 0);
  ASSERT_TRUE(sender.node.inject({.action = FaultAction::kill}));
  Doorbell doorbell;
  Transfers transfers(sender.node, &doorbell);
  Sequencer sequencer(transfers, doorbell, sender.node.incarnation(), 2s);
  Messenger messenger(sender.node, "sender", transfers, doorbell, 2s, 2s);
  EXPECT_TRUE(messenger.send(plan->peer, "lost"));
  std::optional<Transfer> last;
  for (int count = 0; count < 100; ++count) last = sequencer.add(plan, {}).value();
  EXPECT_EQ(last->wait(1min).error().code(), Errc::peer_failed);

  Status sent;
  while ((sent = messenger.send(plan->peer, "lost with it"))) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(sent.error().code(), Errc::peer_failed);
  sender.node.clear_faults();
  EXPECT_TRUE(messenger.send(plan->peer, "heard"));
  EXPECT_EQ(receiver.hear(1), Messages(1, {"sender", "heard"}));
  sequencer.close();
  transfers.close();
}

TEST_F(NixlAgent, ReadsNoMemoryOnceItIsDeregisteredThoughAThreadKeepsPosting) {
  Request request(sender.write_to(receiver, 0));
  std::jthread poster([&] {
    while (request.post(backend, "again")) std::ignore = outcome(request);
  });
  EXPECT_GE(receiver.hear(10).size(), 10);
  EXPECT_TRUE(sender.agent.deregister_memory({&sender.range, 1}));
  std::ranges::fill(sender.pool, 'x');
  poster.join();
  EXPECT_EQ(request.check().error().code(), Errc::not_found);
  receiver.agent.backend().close();
  EXPECT_EQ(std::ranges::count(receiver.pool, 'x'), 0);
}

}  // namespace
}  // namespace stile::nixl
