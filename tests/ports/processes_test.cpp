// Addresses that move or repeat, with each node in a process of its own. Memory is the judge.
#include <sstream>

#include "lanes/socket.hpp"
#include "support/pair.hpp"
#include "support/peer_process.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

class Processes : public TwoMachines {
 protected:
  static constexpr auto kRails = "%eth0:7000,%eth1:7000,%eth2:7000";
  static constexpr std::size_t kBlockAt = 64;

  void SetUp() override {
    TwoMachines::SetUp();
    if (IsSkipped()) return;
    wire_rails(*a, 3);
    wire_rails(*b, 3);
    Config config = config_of(kRails);
    config.key = key_;
    config.insecure = false;
    origin = a->inside([&] { return must(Node::start(config)); });
  }

  /// It publishes its memory's handle.
  std::unique_ptr<PeerProcess> start(const Machine& machine, const std::string& lanes) const {
    auto process = machine.inside([&] {
      return std::make_unique<PeerProcess>(
          PeerProcess::Options{.size_bytes = kMiB, .key = key_, .lanes = lanes});
    });
    process->publish_memory();
    return process;
  }

  Errc outcome(const Status& issued) {
    return issued ? next_completion(origin->completions()).code : issued.error().code();
  }
  Status issue_handoff(RemoteAddress memory) {
    must(endpoint->put(block, memory + kBlockAt));
    endpoint->fence();
    return endpoint->add(memory, 1, Tag{});
  }
  Errc hand_off(RemoteAddress memory) { return outcome(issue_handoff(memory)); }
  /// To whoever answers a lookup.
  Errc hand_off_to(const Address& address) {
    const Result<std::string> handle = origin->lookup(address, peer::kMemoryName);
    if (!handle) return handle.error().code();
    endpoint = origin->connect(address);
    return hand_off(must(RegionHandle::parse(*handle)).at(0));
  }
  void expect_handoffs(const PeerProcess& process, std::uint64_t count) const {
    EXPECT_EQ(process.counter(0), count);
    EXPECT_TRUE(process.holds(kBlockAt, block));
  }

  void connect_every_lane(const Address& address) {
    endpoint = origin->connect(address);
    ASSERT_EQ(outcome(endpoint->reset(Tag{})), Errc::ok);
    await("every lane is up", [&] {
      return outcome(endpoint->ping(Tag{})) == Errc::ok &&
             std::ranges::all_of(origin->snapshot().endpoints.at(0).lanes,
                                 [](const auto& lane) { return works(lane.state); });
    });
  }
  /// The most that waits in any of its machine's sockets.
  [[nodiscard]] std::size_t unread_at_the_peer() const {
    std::istringstream lines(b->run("ss -Htn"));
    std::size_t most = 0;
    std::size_t bytes = 0;
    for (std::string rest; lines >> rest >> bytes && std::getline(lines, rest);)
      most = std::max(most, bytes);
    return most;
  }
  /// It is then cut off, so it does not hear that the origin has given up.
  void strand_a_handoff_at(PeerProcess& peer) {
    peer.stop();
    must(issue_handoff(peer.at(0)));
    await("the block is in its socket", [&] { return unread_at_the_peer() > block.size(); });
    for (const unsigned rail : {0, 1, 2}) network->break_switch(rail);
    ASSERT_EQ(next_completion(origin->completions()).code, Errc::peer_failed);
  }
  void expect_a_reset_to_end_the_doubt(PeerProcess& peer, const PeerProcess& newcomer) {
    network->mend_switch(0);
    a->ip("neighbour flush all");
    ASSERT_EQ(outcome(endpoint->reset(Tag{})), Errc::ok);
    EXPECT_EQ(endpoint->peer_incarnation(), newcomer.address().incarnation);
    peer.resume();
    await("the peer has read what it had", [&] { return unread_at_the_peer() == 0; });
    EXPECT_EQ(hand_off(newcomer.at(0)), Errc::ok);
    expect_handoffs(newcomer, 1);
    peer.revoke(peer.at(0).key);
    EXPECT_TRUE(untouched(peer.memory()));
  }

  const std::vector<std::byte> block = pattern(4 * kKiB, 1);

 private:
  const ClusterKey key_ = ClusterKey::generate();
};

using ProcessesTimed = Processes;

// Both machines have this one's host name and machine id.
TEST_F(ProcessesTimed, AHandoffNeverLandsAtAPausedPeerOnceACloneWithItsCardHasAnsweredAReset) {
  const auto peer = start(*b, kRails);
  connect_every_lane(peer->address());
  strand_a_handoff_at(*peer);

  const Machine clone("c");
  const std::string card = b->ip("link show dev eth0");
  b->ip("link delete dev eth0");
  network->plug(clone, "eth0", 0, "10.0.0.2/24");
  clone.ip("link set dev eth0 address " + card.substr(card.find("link/ether ") + 11, 17));
  expect_a_reset_to_end_the_doubt(*peer, *start(clone, "%eth0:7000"));
}

TEST_F(ProcessesTimed, NorOnceANeighbourOnASocketThatItHadGivenUpHas) {
  constexpr auto kVacated = "10.0.0.2:7001";
  const auto peer = start(*b, "%eth0:7001,%eth1:7002");
  // The relay hides from the origin that the peer moves.
  a->run("nft 'add table ip n; add chain ip n out { type nat hook output priority 0; }'");
  a->run("nft insert rule ip n out ip daddr 10.0.0.50 dnat to 10.0.0.2");
  connect_every_lane(must(Address::parse("10.0.0.50:7001,10.0.1.2:7002")));
  b->ip("address flush dev eth0");
  b->ip("address add 10.0.0.9/24 dev eth0");
  await("the old socket is closed", [&] {
    return b->inside([&] {
      return lanes::Socket::listen_ahead(must(SocketAddress::parse(kVacated))).has_value();
    });
  });
  ASSERT_EQ(outcome(endpoint->reset(Tag{})), Errc::ok);
  strand_a_handoff_at(*peer);

  b->ip("address add 10.0.0.2/24 dev eth0");
  expect_a_reset_to_end_the_doubt(*peer, *start(*b, kVacated));
}

TEST_F(ProcessesTimed, ALateStarterWithThePeersSecondAddressGetsNothingWhileThatIsCutOffOrDown) {
  const auto peer = start(*b, kRails);
  const Machine other("c");
  b->ip("address flush dev eth1");
  network->plug(other, "eth1", 1, "10.0.1.2/24");
  const auto late = start(other, kRails);

  peer->inject({.action = FaultAction::drop, .duration = 1s});
  EXPECT_EQ(hand_off_to(peer->address()), Errc::ok);
  for (const unsigned rail : {0, 2}) network->break_switch(rail);
  peer->kill();
  EXPECT_NE(hand_off_to(peer->address()), Errc::ok);
  endpoint = origin->connect(Address{peer->address().lanes});
  EXPECT_NE(hand_off(peer->at(0)), Errc::ok);
  expect_handoffs(*peer, 1);
  EXPECT_TRUE(untouched(late->memory()));
}

TEST_F(Processes, APrivateFirstLaneDoesNotLeadAHandoffIntoItsSendersMemory) {
  constexpr auto kLanes = "%docker0:7001,%eth0:7001";
  network->plug(*a, "docker0", 4, "172.17.0.1/16");
  network->plug(*b, "docker0", 5, "172.17.0.1/16");
  const auto sender = start(*a, kLanes);
  const auto peer = start(*b, kLanes);
  std::ranges::copy(block, sender->memory().begin());
  const std::vector before(sender->memory().begin(), sender->memory().end());

  const Address resolved = must(origin->resolve("10.0.0.2:7001"));
  for (int round = 0; round < 10; ++round) {
    for (const Address& address : {resolved, Address{resolved.lanes}, peer->address()}) {
      const RegionHandle memory = sender->look_up_memory(address);
      sender->hang_up();
      sender->hand_off(address, block.size(), memory.at(kBlockAt), memory.at(0));
      ASSERT_EQ(sender->finish_handoff(), Errc::ok);
    }
  }
  expect_handoffs(*peer, 30);
  EXPECT_TRUE(sender->holds(0, before));
}

}  // namespace
}  // namespace stile::test
