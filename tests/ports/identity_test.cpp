// Who a node is, when its addresses change or are spelt like another machine's.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <array>

#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "support/pair.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

constexpr auto kByInterface = "%eth0:7000,%eth1:7000,%eth2:7000,+%mgmt:7000";

class Addresses : public TwoMachines {
 protected:
  void SetUp() override {
    TwoMachines::SetUp();
    if (IsSkipped()) return;
    wire_rails(*a, 3);
    wire_rails(*b, 3);
    origin = start(*a, kByInterface);
  }

  static Node start(const Machine& machine, const std::string& lanes) {
    return machine.inside([&] { return must(Node::start(config_of(lanes))); });
  }
  void renumber(unsigned rail, const std::string& host) {
    b->ip(fmt::format("address flush dev eth{}", rail));
    b->ip(fmt::format("address add {}/24 dev eth{}", host, rail));
    await("the new address",
          [&] { return peer->address().lanes[rail].socket.to_string() == host + ":7000"; });
  }
  Endpoint connect(const std::string& text) { return origin->connect(must(Address::parse(text))); }
  /// Over new connections.
  Errc reach(Endpoint& by) {
    must(by.reset(Tag{}));
    return next_completion(origin->completions()).code;
  }
  Errc ping() {
    const Status issued = endpoint->ping(Tag{});
    return issued ? next_completion(origin->completions()).code : issued.error().code();
  }
  [[nodiscard]] EndpointSnapshot state() const { return origin->snapshot().endpoints.at(0); }

  std::optional<Node> peer;
};

TEST_F(Addresses, EndpointsFollowAPeerWhoseCardsAreRenumberedOneAfterAnother) {
  peer = start(*b, kByInterface);
  const std::string first = peer->address().to_string();
  std::array endpoints = {connect(first), connect("10.0.0.2:7000"), connect("10.0.1.2:7000")};
  for (Endpoint& each : endpoints) ASSERT_EQ(reach(each), Errc::ok);
  for (unsigned rail = 0; rail < 3; ++rail) {
    renumber(rail, fmt::format("10.0.{}.9", rail));
    for (Endpoint& each : endpoints) ASSERT_EQ(reach(each), Errc::ok) << "rail " << rail;
    Endpoint fresh = connect(first);
    ASSERT_EQ(reach(fresh), Errc::ok) << "rail " << rail;
  }
  for (const EndpointSnapshot& each : origin->snapshot().endpoints) {
    EXPECT_EQ(each.peer, peer->address());
  }
}

TEST_F(Addresses, APeerThatGetsItsOldAddressBackStillAnswersToTheOneInBetween) {
  peer = start(*b, kByInterface);
  renumber(0, "10.0.0.9");
  endpoint = origin->connect(peer->address());
  renumber(0, "10.0.0.2");
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(Addresses, ANewEndpointGivenAPortThatAPeerHasLostDoesNotReachThatPeer) {
  peer = start(*b, kByInterface);
  endpoint = connect("10.0.0.2:7000");
  ASSERT_EQ(reach(*endpoint), Errc::ok);
  renumber(0, "10.0.0.9");  // The old one may be another machine's by now.
  endpoint = connect("10.0.0.2:7000");
  EXPECT_EQ(reach(*endpoint), Errc::peer_failed);
}

/// The address of the peer's fallback goes to the origin's machine, and the peer goes on running.
class MovedAddress : public Addresses {
 protected:
  static constexpr auto kMoved = "192.168.0.2:7001";

  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    peer = start(*b, fmt::format("%eth0:7001,%eth1:7001,+{}", kMoved));
    must(peer->publish("who", "old"));
    ASSERT_EQ(who(), "old");
  }
  std::string who() { return must(origin->lookup(must(Address::parse(kMoved)), "who")); }
  void expect_its_new_owner_to_be_reached() {
    a->ip("address add 192.168.0.2/32 dev mgmt");
    Node owner = start(*a, fmt::format("%eth0:7002,+{}", kMoved));
    must(owner.publish("who", "new"));
    endpoint = connect(kMoved);
    EXPECT_EQ(reach(*endpoint), Errc::ok);
    EXPECT_EQ(origin->snapshot().endpoints.at(0).peer, owner.address());
    EXPECT_EQ(who(), "new");
  }
};

TEST_F(MovedAddress, DoesNotLeadToTheMachineThatGaveItUp) {
  b->ip("address flush dev mgmt");
  expect_its_new_owner_to_be_reached();
}

TEST_F(MovedAddress, DoesNotLeadToAMachineThatIsCutOffAndBelievesThatItStillHasIt) {
  network->break_switch(3);
  expect_its_new_owner_to_be_reached();
}

TEST_F(Addresses, AnEndpointGivenOneLaneReachesAPeerThatRestartsWithoutThatCard) {
  peer = start(*b, kByInterface);
  endpoint = connect("10.0.0.2:7000");
  ASSERT_EQ(reach(*endpoint), Errc::ok);
  peer.reset();
  b->ip("address flush dev eth0");
  peer = start(*b, kByInterface);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(Addresses, APeerThatRestartedWithoutACardIsFollowedWhenThatGetsAnotherAddress) {
  peer = start(*b, kByInterface);
  std::array endpoints = {origin->connect(peer->address()), connect("10.0.0.2:7000")};
  for (Endpoint& each : endpoints) ASSERT_EQ(reach(each), Errc::ok);
  peer.reset();
  b->ip("address flush dev eth0");
  peer = start(*b, kByInterface);
  for (Endpoint& each : endpoints) ASSERT_EQ(reach(each), Errc::ok);
  b->ip("address add 10.0.0.9/24 dev eth0");
  await("the late lane", [&] { return peer->address().lanes.size() == 4; });
  for (Endpoint& each : endpoints) ASSERT_EQ(reach(each), Errc::ok);
  for (const EndpointSnapshot& each : origin->snapshot().endpoints) {
    EXPECT_EQ(each.peer, peer->address());
  }
}

using AddressesTimed = Addresses;

TEST_F(AddressesTimed, ANewAddressReachesAnEndpointThoughItsFallbackIsHungUpFirst) {
  b->ip("address flush dev eth1");
  peer = start(*b, "%eth0:7000,%eth1:7000,+%mgmt:7000");
  endpoint = origin->connect(peer->address());
  ASSERT_EQ(ping(), Errc::ok);
  await("the fabric is up", [&] { return ping() != Errc::ok || works(state().lanes[0].state); });
  must(origin->inject({.lane = 0}));
  ASSERT_EQ(ping(), Errc::ok);
  // No handshake brings the news by chance.
  a->run(
      "nft 'add table ip f; add chain ip f out { type filter hook output priority 0; };"
      " add rule ip f out tcp flags syn drop'");
  b->ip("address add 10.0.1.2/24 dev eth1");
  await("the late lane", [&] { return peer->address().lanes.size() == 3; });
  must(endpoint->ping(Tag{}));
  await("the fallback is hung up", [&] { return state().lanes[1].streams == 0; });
  origin->clear_faults();
  await("the fabric lane has answered, or is hung up too",
        [&] { return state().unacknowledged_operations == 0 || state().lanes[0].streams == 0; });
  a->run("nft 'flush chain ip f out; add rule ip f out oifname mgmt drop'");
  ASSERT_EQ(next_completion(origin->completions()).code, Errc::ok);
  await("it has learnt", [&] { return ping() != Errc::ok || state().peer == peer->address(); });
  EXPECT_EQ(state().peer, peer->address());
}

/// The peer's first address goes to the origin's machine, and to a node there.
class TakenFirstLane : public Addresses {
 protected:
  void take_it_from_under(const std::string& given) {
    peer = start(*b, "%eth0:7001,%eth1:7001,%eth2:7001");
    endpoint = given.empty() ? origin->connect(peer->address()) : connect(given);
    ASSERT_EQ(ping(), Errc::ok);
    await("lane 1 is up", [&] { return ping() != Errc::ok || works(state().lanes[1].state); });
    b->ip("address flush dev eth0");
    a->ip("address add 10.0.0.2/32 dev eth0");
    neighbour = start(*a, "10.0.0.2:7001,%eth1:7001");
    must(origin->inject({.action = FaultAction::kill, .lane = 0, .duration = 0us}));
  }
  /// Works until the lane has been refused so often.
  void expect_refusals(unsigned count) {
    const auto generation = [&] { return state().lanes[0].generation; };
    const auto first = generation();
    await("the lane is refused", [&] {
      return ping() != Errc::ok || (generation() > first + count &&
                                    state().lanes[0].last_error.starts_with("another node"));
    });
    EXPECT_FALSE(endpoint->error());
    EXPECT_EQ(state().peer, peer->address());
  }

  std::optional<Node> neighbour;
};
using TakenFirstLaneTimed = TakenFirstLane;

TEST_F(TakenFirstLaneTimed, DoesNotTakeAnEndpointFromAPeerThatStillAnswers) {
  take_it_from_under("");
  expect_refusals(2);
}

TEST_F(TakenFirstLaneTimed, DoesNotTakeOneThatWasGivenThatLaneAlone) {
  take_it_from_under("10.0.0.2:7001");
  expect_refusals(2);
}

TEST_F(TakenFirstLaneTimed, DoesNotTakeOneWhosePeerPausesForASecond) {
  take_it_from_under("");
  must(peer->inject({.duration = 1s}));
  EXPECT_EQ(ping(), Errc::ok);
  EXPECT_EQ(state().peer, peer->address());
}

// Expected to fail: the peer has not heard of the reset, so nothing keeps the put from landing.
TEST_F(TakenFirstLaneTimed, KnownIssueAResetSucceedsAtTheNewcomerThoughThePeerStillHoldsAPut) {
  take_it_from_under("");
  std::array<std::byte, 8> memory{};
  const Region region = must(peer->register_region(memory));
  const std::vector<std::byte> bytes = pattern(memory.size(), 1);
  must(peer->inject({}));
  must(endpoint->put(bytes, {region.handle().key, 0}, Tag{}));
  ASSERT_EQ(next_completion(origin->completions()).code, Errc::peer_failed);
  const Errc reset = reach(*endpoint);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(reset, Errc::ok), "reset");
}

TEST_F(TakenFirstLaneTimed, StaysRefusedAcrossResetsUntilThePeerHasFailed) {
  take_it_from_under("");
  for (const auto until = Clock::now() + 1500ms; Clock::now() < until && !HasFailure();)
    expect_refusals(1);
  for (int round = 0; round < 10; ++round) ASSERT_EQ(reach(*endpoint), Errc::ok);
  EXPECT_EQ(state().peer, peer->address());
  peer.reset();
  EXPECT_EQ(ping(), Errc::peer_failed);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
  EXPECT_EQ(state().peer, neighbour->address());
}

TEST_F(Addresses, AnAddressThatLacksOneCardNamesAPeerThatRestartsWithoutAnother) {
  b->ip("address flush dev eth2");
  peer = start(*b, kByInterface);
  endpoint = origin->connect(peer->address());
  peer.reset();
  b->ip("address flush dev eth0");
  b->ip("address add 10.0.2.2/24 dev eth2");
  peer = start(*b, kByInterface);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(Addresses, ARoutedFallbackThatIsGivenAloneNeedsNoFabricPort) {
  network->set("ipv4/ip_forward", 1);
  for (const char* router : {"192.168.0.254", "192.168.9.254"}) {
    network->ip(fmt::format("address add {}/24 dev net3", router));
  }
  a->ip("route add default via 192.168.0.254");
  b->ip("address flush dev mgmt");
  b->ip("address add 192.168.9.2/24 dev mgmt");
  b->ip("route add default via 192.168.9.254");
  peer = start(*b, kByInterface);
  must(peer->publish("who", "peer"));
  for (unsigned rail = 0; rail < 3; ++rail) network->break_switch(rail);

  endpoint = connect("192.168.9.2:7000");
  EXPECT_EQ(reach(*endpoint), Errc::ok);
  Node asker = start(*a, "%eth0:0,%eth1:0,%eth2:0,+%mgmt:0");
  EXPECT_EQ(must(asker.lookup(endpoint->peer(), "who")), "peer");
}

TEST_F(Addresses, ResolveLeavesOutTheLoopbackLanesOfAnotherMachine) {
  peer = start(*b, "127.0.0.1:7000,%eth0:7000,%eth1:7000,+127.0.0.4:7000");
  EXPECT_EQ(must(origin->resolve("10.0.1.2:7000")).to_string(), "10.0.0.2:7000,10.0.1.2:7000");
  peer = start(*b, "127.0.0.1:7001,+%mgmt:7001");
  EXPECT_EQ(must(origin->resolve("192.168.0.2:7001")).to_string(), "192.168.0.2:7001");
}

/// Two machines that have copies of one file.
class SharedLane : public Addresses {
 protected:
  void expect_the_holder_keeps_its_name(const std::string& lanes) {
    const EtcdServer etcd;
    const Registry registry = must(Registry::open(etcd.config()));
    Node holder = start(*a, lanes);
    Node rival = start(*b, lanes);
    const NameClaim claim = must(registry.claim(holder, "decode"));
    EXPECT_THAT(registry.claim(rival, "decode"), FailsWith(Errc::access_denied, "is alive"));
    EXPECT_EQ(must(registry.find("decode")), holder.address());
  }
};

TEST_F(SharedLane, ThatTheRivalsMachineLacksDoesNotTakeALivingNodesName) {
  expect_the_holder_keeps_its_name("%eth0:7001,+192.168.0.1:7001");
}

TEST_F(SharedLane, OnLoopbackDoesNotTakeALivingNodesName) {
  expect_the_holder_keeps_its_name("%eth0:7001,+127.0.0.4:7001");
}

TEST_F(SharedLane, OnABridgeThatEveryMachineHasDoesNotTakeALivingNodesName) {
  network->plug(*a, "docker0", 4, "172.17.0.1/16");
  network->plug(*b, "docker0", 5, "172.17.0.1/16");
  expect_the_holder_keeps_its_name("%eth0:7001,+%docker0:7001");
}

TEST_F(Addresses, ANodeThatWasRenumberedAndCannotTellEtcdStillAnswersToItsName) {
  const EtcdServer etcd;
  const Registry registry = must(Registry::open(etcd.config()));
  peer = start(*b, kByInterface);
  must(registry.claim(*peer, "decode")).release();
  registry::Etcd by_hand(etcd.config());
  must(by_hand.put_if_unchanged(
      {"/stile/decode", peer->address().to_string(), must(by_hand.grant(1h))}));
  renumber(1, "10.0.1.77");
  ASSERT_THAT(registry.connect(*origin, "decode"), Succeeds());
  EXPECT_THAT(registry.claim(*origin, "decode"), FailsWith(Errc::access_denied, "is alive"));
}

TEST_F(Addresses, ListeningOnEveryIpv4AddressDoesNotTakeTheNameOfALivingNodeOnIpv6) {
  const EtcdServer etcd;
  const Registry registry = must(Registry::open(etcd.config()));
  a->ip("address add fd00::1/64 dev eth0 nodad");
  Node holder = start(*a, "[fd00::1]:7001");
  Config config = config_of("0.0.0.0:7001");
  config.lanes.at(0).advertise = "10.0.0.1:7001";
  Node rival = a->inside([&] { return must(Node::start(config)); });
  const NameClaim claim = must(registry.claim(holder, "decode"));
  EXPECT_THAT(registry.claim(rival, "decode"), FailsWith(Errc::access_denied, "is held by"));
  EXPECT_EQ(must(registry.find("decode")), holder.address());
}

}  // namespace
}  // namespace stile::test
