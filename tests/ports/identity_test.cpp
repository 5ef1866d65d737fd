// Who a node is, when its addresses change or are spelt like another machine's.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <array>
#include <thread>

#include "lanes/socket.hpp"
#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "stile/transfers.hpp"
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

  Node start(const Machine& machine, const std::string& lanes) {
    return start_as(machine, config_of(lanes));
  }
  Node start_as(const Machine& machine, const Config& config) {
    return machine.inside([&] { return must(Node::start(config)); });
  }
  /// The machine gets that card of the peer's, with its IP and hardware addresses.
  void hand_over(const Machine& to, const std::string& card, unsigned rail,
                 const std::string& host) {
    network->plug(to, card, rail, host + "/24");
    const std::string old = b->ip("link show dev " + card);
    const std::string hardware = old.substr(old.find("link/ether ") + 11, 17);
    b->ip(fmt::format("link set dev {} address 02:00:00:00:00:01", card));
    to.ip(fmt::format("link set dev {} address {}", card, hardware));
    a->ip("neighbour flush all");
  }
  /// From now on, what the origin dials at one host goes to another.
  void relay(const std::string& from, const std::string& to) {
    a->run("nft 'add table ip n; add chain ip n out { type nat hook output priority 0; }'");
    a->run(fmt::format("nft insert rule ip n out ip daddr {} dnat to {}", from, to));
  }
  void await_the_fabric() {
    await("every fabric lane is up", [&] {
      return ping() != Errc::ok || std::ranges::all_of(state().lanes, [](const auto& each) {
               return each.fallback || works(each.state);
             });
    });
  }
  /// The peer falls silent with a put under way, and so hears nothing of a reset.
  void stall_a_put() {
    region_ = must(peer->register_region(memory_));
    must(peer->inject({}));
    must(endpoint->put(bytes_, region_->handle().at(0), Tag{}));
  }
  void lose_a_put(Errc outcome = Errc::peer_failed) {
    stall_a_put();
    ASSERT_EQ(next_completion(origin->completions()).code, outcome);
  }
  void expect_a_put_to_land_in(Node& node) {
    std::array<std::byte, 8> memory{};
    Region region = must(node.register_region(memory));
    must(endpoint->put(bytes_, region.handle().at(0), Tag{}));
    EXPECT_EQ(next_completion(origin->completions()).code, Errc::ok);
    region.revoke();
    EXPECT_TRUE(same(memory, bytes_));
  }
  void expect_it_to_be_taken(Node& node) {
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    EXPECT_EQ(endpoint->peer_incarnation(), node.incarnation());
    expect_a_put_to_land_in(node);
  }
  /// The put is in its socket. Nothing tells when it has been read and set aside.
  void wake_the_peer_and_expect_nothing_to_land() {
    peer->clear_faults();
    std::this_thread::sleep_for(200ms);
    region_->revoke();
    EXPECT_THAT(memory_, testing::Each(std::byte{0}));
  }
  void expect_a_reset_to_end_the_doubt(Node& newcomer) {
    expect_it_to_be_taken(newcomer);
    wake_the_peer_and_expect_nothing_to_land();
  }
  /// The endpoint has work for a process that is no more.
  void expect_a_write_to_meet_the_restart() {
    must(endpoint->add({}, 1, Tag{}));
    EXPECT_EQ(next_completion(origin->completions()).code, Errc::peer_restarted);
    expect_it_to_be_taken(*peer);
  }
  void end_the_peer() {
    region_.reset();
    peer.reset();
  }
  void TearDown() override { endpoint.reset(); }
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

 private:
  std::array<std::byte, 8> memory_{};
  std::vector<std::byte> bytes_ = pattern(8, 1);
  std::optional<Region> region_;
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

TEST_F(Addresses, AConnectedEndpointThatIsRedirectedToOneLaneLearnsTheRestAgain) {
  peer = start(*b, kByInterface);
  endpoint = origin->connect(peer->address());
  await("lane 0 is up", [&] { return ping() != Errc::ok || works(state().lanes[0].state); });
  must(endpoint->redirect(must(Address::parse("10.0.0.2:7000"))));
  ASSERT_EQ(ping(), Errc::ok);
  network->break_switch(0);
  EXPECT_EQ(ping(), Errc::ok);
}

TEST_F(Addresses, APeerIsNotItsOwnNeighbourWhenTheOtherOfTwoLanesGivenIsRenumbered) {
  peer = start(*b, kByInterface);
  endpoint = connect("10.0.0.2:7000,10.0.1.2:7000");
  await("lane 1 is up", [&] { return ping() != Errc::ok || works(state().lanes[1].state); });
  renumber(1, "10.0.1.9");
  must(origin->inject({.action = FaultAction::kill, .lane = 0, .duration = 0us}));
  EXPECT_EQ(ping(), Errc::ok);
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

/// The peer restarts with its second card alone, and its third then gets a new address.
class LateStarterTimed : public Addresses {
 protected:
  void restart_late(const std::string& given) {
    peer = start(*b, kByInterface);
    address = peer->address();
    endpoint = given.empty() ? origin->connect(address) : connect(given);
    ASSERT_EQ(ping(), Errc::ok);
    peer.reset();
    for (const char* card : {"eth0", "eth2", "mgmt"}) b->ip(fmt::format("address flush {}", card));
    peer = start(*b, kByInterface);
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    b->ip("address add 10.0.2.9/24 dev eth2");
    await("the late lane", [&] { return peer->address().lanes.size() == 2; });
  }
  void expect_it_to_be_kept() {
    EXPECT_EQ(ping(), Errc::ok);
    EXPECT_EQ(reach(*endpoint), Errc::ok);
  }

  Address address;
};

TEST_F(LateStarterTimed, KeepsAnEndpointThatHasMetItWhichLearnsTheNewLane) {
  restart_late("");
  expect_it_to_be_kept();
  network->break_switch(1);
  EXPECT_EQ(ping(), Errc::ok);
}

TEST_F(LateStarterTimed, KeepsOneThatWasGivenAChoiceOfLanesWhichTakesNoOtherNodeThere) {
  restart_late("10.0.0.2:7000,10.0.1.2:7000,+192.168.0.2:7000,10.0.2.2:7000");
  expect_it_to_be_kept();
  peer.reset();
  peer = start(*b, "%eth2:7000,%eth1:7000");
  EXPECT_EQ(reach(*endpoint), Errc::peer_failed);
}

// Expected to fail: so would a neighbour look that had been given the peer's second address.
TEST_F(LateStarterTimed, KnownIssueANewEndpointDoesNotReachItByItsOldAddress) {
  restart_late("");
  endpoint = origin->connect(address);
  const Errc outcome = ping();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Errc::ok), "outcome");
}

TEST_F(LateStarterTimed, OneWithItsHandleDoes) {
  restart_late("");
  endpoint = origin->connect(address);
  expect_a_put_to_land_in(*peer);
}

/// The lane that an endpoint was given first leaves the peer's address, and no other takes its
/// place.
class GivenUpLane : public Addresses {
 protected:
  void expect_the_others_to_be_followed(const std::string& given, unsigned lost, unsigned other) {
    peer = start(*b, kByInterface);
    endpoint = given.empty() ? origin->connect(peer->address()) : connect(given);
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    network->plug(*b, "spare", 4);
    b->ip(fmt::format("address flush dev eth{}", lost));
    b->ip(fmt::format("address add 10.0.{}.2/32 dev spare", lost));
    await("the lane is given up", [&] { return peer->address().lanes.size() == 3; });
    b->ip(fmt::format("address flush dev eth{}", other));
    b->ip(fmt::format("address add 10.0.{}.9/24 dev eth{}", other, other));
    const std::string renumbered = fmt::format("10.0.{}.9", other);
    await("the new address",
          [&] { return peer->address().to_string().find(renumbered) != std::string::npos; });
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    for (const unsigned rail : {2, 3}) network->break_switch(rail);
    ASSERT_EQ(reach(*endpoint), Errc::ok);

    // It is still dialled: a successor may have no other.
    peer.reset();
    b->ip("address flush dev spare");
    b->ip(fmt::format("address add 10.0.{0}.2/24 dev eth{0}", lost));
    a->ip("neighbour flush all");
    peer = start(*b, fmt::format("%eth{}:7000", lost));
    EXPECT_EQ(reach(*endpoint), Errc::ok);
  }
};

TEST_F(GivenUpLane, DoesNotKeepAnEndpointFromLearningNewAddresses) {
  expect_the_others_to_be_followed("", 0, 1);
}

TEST_F(GivenUpLane, NorOneThatWasGivenALaterLaneAlone) {
  expect_the_others_to_be_followed("10.0.1.2:7000", 1, 0);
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
    await_the_fabric();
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

TEST_F(TakenFirstLaneTimed, AResetThereEndsTheDoubtAboutAPut) {
  take_it_from_under("");
  lose_a_put(Errc::peer_restarted);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(TakenFirstLaneTimed, SoDoesOneAtANodeWithTwoAddressesOfAPausedPeer) {
  take_it_from_under("");
  lose_a_put(Errc::peer_restarted);
  neighbour.reset();
  b->ip("address flush dev eth1");
  a->ip("address add 10.0.1.2/32 dev eth1");
  neighbour = start(*a, "10.0.0.2:7001,10.0.1.2:7001");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(TakenFirstLaneTimed, AlsoIfThatPeerIsCutOffAtItsThird) {
  take_it_from_under("");
  lose_a_put(Errc::peer_restarted);
  neighbour.reset();
  network->break_switch(2);
  b->ip("address flush dev eth1");
  a->ip("address add 10.0.1.2/32 dev eth1");
  neighbour = start(*a, "10.0.0.2:7001,10.0.1.2:7001");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

/// Both machines have a container bridge, so the peer's first lane leads to the origin's neighbour.
class BystanderTimed : public TakenFirstLane {
 protected:
  static constexpr auto kLanes = "172.17.0.1:7001,%eth1:7001,+%mgmt:7001";

  void SetUp() override {
    TakenFirstLane::SetUp();
    if (IsSkipped()) return;
    a->ip("address add 172.17.0.1/16 dev eth0");
    b->ip("address add 172.17.0.1/16 dev eth0");
    origin = start(*a, "172.17.0.1:7002,%eth1:7002,+%mgmt:7002");
    neighbour = start(*a, kLanes);
    peer = start(*b, kLanes);
    endpoint = origin->connect(peer->address());
  }
  void expect_only_the_peer_to_be_notified() {
    EXPECT_EQ(peer->notifications().size(), 1U);
    EXPECT_EQ(neighbour->notifications().size(), 0U);
  }
  void expect_the_peer_to_be_reached() {
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    must(endpoint->notify({}, Tag{}));
    EXPECT_EQ(next_completion(origin->completions()).code, Errc::ok);
    expect_only_the_peer_to_be_notified();
    expect_a_put_to_land_in(*peer);
  }
  void expect_a_transfer_to_ride_out_a_pause(const Address& address) {
    std::vector<std::byte> bytes = pattern(8, 2);
    std::array<std::byte, 8> memory{};
    Region region = must(peer->register_region(memory));
    Transfers transfers(*origin);
    must(peer->inject({.duration = 5s}));
    must(must(transfers.push(address, Pages(bytes), {region.handle().at(0), bytes.size()},
                             {.notify = stile::Bytes(bytes), .deadline = 15s}))
             .wait(kPatience));
    region.revoke();
    EXPECT_TRUE(same(memory, bytes));
    expect_only_the_peer_to_be_notified();
  }
};

TEST_F(BystanderTimed, DoesNotSucceedAPeerThatIsPaused) {
  expect_a_put_to_land_in(*peer);
  lose_a_put();
  EXPECT_EQ(reach(*endpoint), Errc::peer_failed);
  peer->clear_faults();
  expect_the_peer_to_be_reached();
}

TEST_F(BystanderTimed, NorOneThatWasPausedBeforeTheyMet) {
  lose_a_put();
  EXPECT_EQ(reach(*endpoint), Errc::peer_failed);
  peer->clear_faults();
  expect_the_peer_to_be_reached();
}

TEST_F(BystanderTimed, NorOneThatIsSlowToRestart) {
  expect_refusals(1);
  expect_a_put_to_land_in(*peer);
  peer.reset();
  EXPECT_EQ(reach(*endpoint), Errc::peer_failed);
  peer = start(*b, kLanes);
  expect_the_peer_to_be_reached();
}

TEST_F(BystanderTimed, DoesNotKeepALookupFromARestartEvenIfItIsTheAsker) {
  peer.reset();
  peer = start(*b, kLanes);
  must(peer->publish("who", "peer"));
  must(neighbour->publish("who", "neighbour"));
  for (Node* asker : {&*origin, &*neighbour})
    EXPECT_EQ(asker->lookup(endpoint->peer(), "who").value_or("nobody"), "peer");
}

TEST_F(BystanderTimed, DoesNotEndATransferToAPeerThatIsPaused) {
  expect_a_transfer_to_ride_out_a_pause(peer->address());
}

TEST_F(BystanderTimed, NorDoesOneBehindARelayThatLeadsAstray) {
  relay("10.0.1.50", "10.0.1.1");
  relay("10.0.1.51", "10.0.1.2");
  expect_a_transfer_to_ride_out_a_pause(must(Address::parse("10.0.1.50:7001,10.0.1.51:7001")));
}

/// The peer's first card goes to a machine of the same name, whose node so has the same port id.
class MovedCardTimed : public TakenFirstLane {
 protected:
  void SetUp() override {
    TakenFirstLane::SetUp();
    if (IsSkipped()) return;
    peer = start(*b, "%eth0:7001,%eth1:7001,%eth2:7001");
    endpoint = origin->connect(peer->address());
    await_the_fabric();
  }
  void move_it() { move_it_to(other); }
  void move_it_to(const Machine& machine) {
    b->ip("address flush dev eth0");
    hand_over(machine, "eth0", 0, "10.0.0.2");
    neighbour = start(machine, "%eth0:7001");
  }
  void reset_with_the_peer_cut_off_and_its_card_in(const Machine& machine) {
    lose_a_put();
    for (const unsigned rail : {1, 2}) network->break_switch(rail);
    move_it_to(machine);
    expect_a_reset_to_end_the_doubt(*neighbour);
  }

  Machine other{"c"};
};

TEST_F(MovedCardTimed, DoesNotTakeAnEndpointFromAPeerThatStillAnswers) {
  move_it();
  must(origin->inject({.action = FaultAction::kill, .lane = 0, .duration = 0us}));
  expect_refusals(2);
}

TEST_F(MovedCardTimed, NorFromOneThatIsCutOffForASecond) {
  move_it();
  must(peer->inject({.action = FaultAction::drop, .duration = 1s}));
  expect_a_put_to_land_in(*peer);
}

TEST_F(MovedCardTimed, AResetThereEndsTheDoubtAboutAPutAtThePausedPeer) {
  lose_a_put();
  move_it();
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, ItIsNotTakenWhileThatPutStillWaits) {
  move_it();
  lose_a_put(Errc::peer_restarted);
  EXPECT_EQ(state().peer, peer->address());
}

TEST_F(MovedCardTimed, TheDoubtEndsIfThePeersOnlyOtherLaneHasNeverBeenUsed) {
  network->break_switch(3);
  peer = start(*b, "%eth0:7002,+%mgmt:7002");
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  network->mend_switch(3);
  lose_a_put();
  move_it();
  neighbour = start(other, "%eth0:7002,+%mgmt:7002");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsIfThatCardIsBehindARelay) {
  relay("10.0.0.50", "10.0.0.2");
  endpoint = connect("10.0.0.50:7001,10.0.1.2:7001,10.0.2.2:7001");
  await_the_fabric();
  lose_a_put();
  move_it();
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsAtACloneOfItsMachineIfThePeerIsCutOff) {
  reset_with_the_peer_cut_off_and_its_card_in(other);
}

TEST_F(MovedCardTimed, TheDoubtEndsIfThePeersOtherLanesAreBehindRelays) {
  relay("10.0.1.50", "10.0.1.2");
  relay("10.0.2.50", "10.0.2.2");
  endpoint = connect("10.0.0.2:7001,10.0.1.50:7001,10.0.2.50:7001");
  await_the_fabric();
  lose_a_put();
  move_it();
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsIfALaneThatIsCutOffLeadsToThePeersWildcard) {
  Config config = config_of("0.0.0.0:7002");
  config.lanes.at(0).advertise = "10.0.0.2:7002";
  network->break_switch(1);
  peer = start_as(*b, config);
  endpoint = connect("10.0.0.2:7002,+10.0.1.2:7002");
  await_the_fabric();
  lose_a_put();
  move_it();
  neighbour = start_as(other, config);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsIfThatPeerHasThirteenLanes) {
  Config config = config_of("0.0.0.0:7002");
  config.lanes.clear();
  for (unsigned port = 7002; port < 7002 + 13; ++port)
    config.lanes.push_back({fmt::format("0.0.0.0:{}", port), "10.0.0.2:0"});
  network->break_switch(1);
  peer = start_as(*b, config);
  endpoint = connect(lanes_of(peer->address()) + ",+10.0.1.2:7002");
  ASSERT_EQ(ping(), Errc::ok);
  lose_a_put();
  move_it();
  neighbour = start_as(other, config);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsIfItLeadsByARelayToThePeersLoopback) {
  network->break_switch(1);
  peer = start(*b, "%eth0:7002,127.0.0.1:7003");
  endpoint = connect("10.0.0.2:7002,+10.0.1.2:7003");
  await_the_fabric();
  lose_a_put();
  move_it();
  neighbour = start(other, "%eth0:7002,127.0.0.1:7003");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsAfterARedirectToThePeersOwnAddress) {
  lose_a_put();
  must(endpoint->redirect(peer->address()));
  move_it();
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(MovedCardTimed, TheDoubtEndsAtACloneIfOnlyAnAdvertisedRelayLeadsToThePeer) {
  Config config = config_of("%eth0:7001,%eth1:7001,%eth2:7001");
  config.lanes.at(2).advertise = "10.0.2.50:7001";
  relay("10.0.2.50", "10.0.2.2");
  peer.reset();
  peer = start_as(*b, config);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  lose_a_put();
  network->break_switch(1);
  const Machine clone("d");
  move_it_to(clone);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

/// The peer's first card is renumbered, and the peer hangs and is cut off. The card then gets its
/// old address back, beside the new one, and another node on that machine listens there.
class VacatedSocketTimed : public Addresses {
 protected:
  static constexpr auto kVacated = "10.0.0.2:7001";

  /// The relay hides from the origin that the peer has moved.
  void start_behind_a_relay() {
    Config config = config_of("%eth1:7002,%eth0:7001");
    config.lanes.at(1).advertise = "10.0.0.50:7001";
    relay("10.0.0.50", "10.0.0.2");
    peer = start_as(*b, config);
    endpoint = origin->connect(peer->address());
    await_the_fabric();
  }
  void move_to(unsigned host) {
    const std::string ip = fmt::format("10.0.0.{}", host);
    b->ip("address flush dev eth0");
    b->ip(fmt::format("address add {}/24 dev eth0", ip));
    await("the new address", [&] {
      return peer->snapshot().ports.at(1).address == must(SocketAddress::parse(ip + ":7001"));
    });
    await("the old socket is closed", [&] {
      return b->inside([] {
                return lanes::Socket::listen_ahead(must(SocketAddress::parse(kVacated)));
              }).has_value() != (host == 2);
    });
  }
  void reset_beside(const Config& config) {
    lose_a_put();
    network->break_switch(1);
    b->ip("address add 10.0.0.2/24 dev eth0");
    neighbour = start_as(*b, config);
    expect_a_reset_to_end_the_doubt(*neighbour);
  }

  std::optional<Node> neighbour;
};

TEST_F(VacatedSocketTimed, AResetThereEndsTheDoubt) {
  start_behind_a_relay();
  move_to(9);
  ASSERT_EQ(reach(*endpoint), Errc::ok);
  reset_beside(config_of(kVacated));
}

TEST_F(VacatedSocketTimed, SoDoesOneAtAWildcardThatHasTwoOfWhichTheOriginHasNotHeard) {
  peer = start(*b, "%eth0:7001,%eth1:7002,%eth2:7003");
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  lose_a_put();
  // A bridge has the hardware address of its card.
  for (const unsigned rail : {0, 1}) {
    b->ip(fmt::format("address flush dev eth{}", rail));
    b->ip(fmt::format("link add name bridge{} up type bridge", rail));
    b->ip(fmt::format("link set dev eth{0} master bridge{0}", rail));
    b->ip(fmt::format("address add 10.0.{0}.2/24 dev bridge{0}", rail));
  }
  Config config = config_of("0.0.0.0:7001,0.0.0.0:7002");
  for (const unsigned rail : {0, 1})
    config.lanes.at(rail).advertise = fmt::format("10.0.{}.2:0", rail);
  await("the peer has let go",
        [&] { return b->inside([&] { return Node::start(config); }).has_value(); });
  neighbour = start_as(*b, config);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(VacatedSocketTimed, APeerThatHasGotItBackIsKnownByItAfterARestart) {
  start_behind_a_relay();
  move_to(9);
  move_to(2);
  await("the relay leads to it again", [&] {
    return reach(*endpoint) != Errc::ok || ping() != Errc::ok || works(state().lanes[1].state);
  });
  lose_a_put();
  network->break_switch(1);
  end_the_peer();
  peer = start(*b, kVacated);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(VacatedSocketTimed, TheDoubtEndsThoughThePeerHasGivenUpManySince) {
  start_behind_a_relay();
  for (unsigned moves = 0; moves <= kMaxLanes; ++moves) move_to(9 + moves);
  reset_beside(config_of(kVacated));
}

/// The peer's second address goes to another machine, whose node has the same ports.
class TakenSecondLaneTimed : public Addresses {
 protected:
  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    peer = start(*b, kLanes);
    must(peer->publish("who", "peer"));
    address = peer->address();
    renumber(1, "10.0.1.9");
    network->plug(other, "eth1", 1, "10.0.1.2/24");
  }
  void give_it_its_other_cards() {
    network->plug(other, "eth0", 0, "10.0.0.3/24");
    network->plug(other, "eth2", 2, "10.0.2.3/24");
  }
  std::string who() { return origin->lookup(address, "who").value_or("nobody"); }
  void expect_the_peer_to_answer_though_it_is_slower() {
    must(neighbour->publish("who", "neighbour"));
    must(peer->inject({.duration = 100ms}));
    EXPECT_EQ(who(), "peer");
  }
  void expect_nobody_to_answer_for_a_dead_peer() {
    must(neighbour->publish("who", "neighbour"));
    peer.reset();
    EXPECT_EQ(who(), "nobody");
  }

  static constexpr auto kLanes = "%eth0:7000,%eth1:7000,%eth2:7000";
  Machine other{"c"};
  Address address;
  std::optional<Node> neighbour;
};

TEST_F(TakenSecondLaneTimed, ANodeWithNoOtherCardYetDoesNotPassForALivingPeer) {
  neighbour = start(other, kLanes);
  expect_the_peer_to_answer_though_it_is_slower();
}

TEST_F(TakenSecondLaneTimed, NorForADeadOneWhoseMachineRefuses) {
  neighbour = start(other, kLanes);
  expect_nobody_to_answer_for_a_dead_peer();
}

TEST_F(TakenSecondLaneTimed, NorForOneThatIsPaused) {
  neighbour = start(other, kLanes);
  must(neighbour->publish("who", "neighbour"));
  must(peer->inject({}));
  EXPECT_EQ(who(), "nobody");
}

TEST_F(TakenSecondLaneTimed, ButANewEndpointReachesItOnceNoMachineHasTheOtherAddresses) {
  neighbour = start(other, kLanes);
  peer.reset();
  endpoint = origin->connect(address);
  ASSERT_EQ(ping(), Errc::peer_restarted);
  for (const char* card : {"eth0", "eth2"}) b->ip(fmt::format("address flush {}", card));
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(TakenSecondLaneTimed, ItDoesNotPassForOneWhoseMachineIsSilent) {
  neighbour = start(other, kLanes);
  for (const unsigned rail : {0, 2}) network->break_switch(rail);
  expect_nobody_to_answer_for_a_dead_peer();
}

TEST_F(TakenSecondLaneTimed, ItPassesForNobodyOnceItHasAddressesOfItsOwn) {
  neighbour = start(other, kLanes);
  give_it_its_other_cards();
  await("its late lanes", [&] { return neighbour->address().lanes.size() == 3; });
  expect_nobody_to_answer_for_a_dead_peer();
}

TEST_F(TakenSecondLaneTimed, NorDoesOneThatListensOnEveryAddress) {
  give_it_its_other_cards();
  Config config = config_of("0.0.0.0:7000");
  config.lanes.at(0).advertise = "10.0.0.3:7000";
  neighbour = other.inside([&] { return must(Node::start(config)); });
  expect_nobody_to_answer_for_a_dead_peer();
}

class PutInDoubtTimed : public TakenFirstLane {
 protected:
  void SetUp() override {
    TakenFirstLane::SetUp();
    if (IsSkipped()) return;
    take_it_from_under("");
  }
  void take_too(unsigned rail) {
    neighbour.reset();
    b->ip(fmt::format("address flush dev eth{}", rail));
    a->ip(fmt::format("address add 10.0.{0}.2/32 dev eth{0}", rail));
  }
};

TEST_F(PutInDoubtTimed, ThePeerIsReachedAgainByItsAddress) {
  lose_a_put(Errc::peer_restarted);
  peer->clear_faults();
  must(peer->inject({.duration = 100ms}));
  must(endpoint->redirect(peer->address()));
  expect_it_to_be_taken(*peer);
}

TEST_F(PutInDoubtTimed, ThePeerIsReachedAgainByItsHandleAfterResetsAtTheNewcomer) {
  lose_a_put(Errc::peer_restarted);
  ASSERT_EQ(reach(*endpoint), Errc::ok);
  expect_a_reset_to_end_the_doubt(*neighbour);
  for (Node* owner : {&*peer, &*neighbour, &*peer}) {
    ASSERT_EQ(reach(*endpoint), Errc::ok);
    expect_a_put_to_land_in(*owner);
    EXPECT_EQ(state().peer, owner->address());
  }
}

TEST_F(PutInDoubtTimed, AlsoIfThatHandleFollowsTheResetAtOnce) {
  lose_a_put(Errc::peer_restarted);
  expect_a_reset_to_end_the_doubt(*neighbour);
  must(endpoint->reset());
  expect_a_put_to_land_in(*peer);
}

TEST_F(PutInDoubtTimed, TheResetThatCancelsItCompletesOnlyOnceItHasExpired) {
  stall_a_put();
  await("the put has left", [&] { return state().unacknowledged_operations > 0; });
  must(endpoint->reset(Tag{}));
  ASSERT_EQ(next_completion(origin->completions()).code, Errc::cancelled);
  ASSERT_EQ(next_completion(origin->completions()).code, Errc::ok);
  wake_the_peer_and_expect_nothing_to_land();
}

TEST_F(PutInDoubtTimed, TheDoubtEndsIfTheConnectionsAreLostAndThePeerIsCutOff) {
  stall_a_put();
  await("the put has left", [&] { return state().unacknowledged_operations > 0; });
  for (const unsigned rail : {1, 2}) network->break_switch(rail);
  must(origin->inject({.action = FaultAction::kill, .duration = 0us}));
  EXPECT_EQ(next_completion(origin->completions()).code, Errc::peer_restarted);
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(PutInDoubtTimed, AndAtANodeThatHasTwoOfThePeersAddresses) {
  lose_a_put(Errc::peer_restarted);
  take_too(1);
  neighbour = start(*a, "10.0.0.2:7001,10.0.1.2:7001");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(PutInDoubtTimed, AndAtOneThatHasThemAll) {
  lose_a_put(Errc::peer_restarted);
  for (const unsigned rail : {1, 2}) take_too(rail);
  neighbour = start(*a, "10.0.0.2:7001,10.0.1.2:7001,10.0.2.2:7001");
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(PutInDoubtTimed, TheNewcomerIsTakenOnceThePeersOtherPortsRefuse) {
  lose_a_put(Errc::peer_restarted);
  end_the_peer();
  EXPECT_EQ(reach(*endpoint), Errc::ok);
  EXPECT_EQ(state().peer, neighbour->address());
}

TEST_F(PutInDoubtTimed, TheCallerMaySayThatTheNewcomerIsThePeer) {
  lose_a_put(Errc::peer_restarted);
  must(endpoint->redirect(neighbour->address()));
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(PutInDoubtTimed, TheDoubtEndsAfterARedirectToOneOfThePeersOwnLanes) {
  lose_a_put(Errc::peer_restarted);
  must(endpoint->redirect(must(Address::parse("10.0.0.2:7001"))));
  expect_a_reset_to_end_the_doubt(*neighbour);
}

TEST_F(AddressesTimed, TheDoubtEndsAtANodeThatHasOnlyTheLaneThatAnEndpointKeepsTo) {
  peer = start(*b, "%eth0:7001,%eth1:7001");
  endpoint = connect("10.0.0.2:7001,10.0.0.2:7001");
  ASSERT_EQ(ping(), Errc::ok);
  lose_a_put();
  b->ip("address flush dev eth0");
  a->ip("address add 10.0.0.2/32 dev eth0");
  Node newcomer = start(*a, "10.0.0.2:7001");
  expect_a_reset_to_end_the_doubt(newcomer);
}

TEST_F(AddressesTimed, AStandbyWithTwoOfThreeFloatingAddressesEndsTheDoubt) {
  const auto floating = [](unsigned rail) { return fmt::format("10.0.{}.7", rail); };
  Config config = config_of("0.0.0.0:7001,0.0.0.0:7002,0.0.0.0:7003");
  for (unsigned rail = 0; rail < 3; ++rail) config.lanes.at(rail).advertise = floating(rail) + ":0";
  peer = start_as(*b, config);
  for (unsigned rail = 0; rail < 3; ++rail)
    b->ip(fmt::format("address add {}/32 dev eth{}", floating(rail), rail));
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  lose_a_put();
  network->break_switch(2);
  for (const unsigned rail : {0, 1}) {
    b->ip(fmt::format("address delete {}/32 dev eth{}", floating(rail), rail));
    a->ip(fmt::format("address add {}/32 dev eth{}", floating(rail), rail));
  }
  config.lanes.pop_back();
  Node standby = start_as(*a, config);
  expect_a_reset_to_end_the_doubt(standby);
}

/// The peer listens on a wildcard and advertises its card, but is dialled at a floating address.
class FloatingAliasTimed : public Addresses {
 protected:
  static Config at(const std::string& host, unsigned count) {
    Config config = config_of("0.0.0.0:7001,0.0.0.0:7002");
    config.lanes.resize(count);
    for (LaneConfig& lane : config.lanes) lane.advertise = host + ":0";
    return config;
  }
  void lose_a_put_by(const std::string& given, unsigned count) {
    b->ip("address add 10.0.0.7/24 dev eth0");
    peer = start_as(*b, at("10.0.0.2", count));
    endpoint = connect(given);
    ASSERT_EQ(ping(), Errc::ok);
    lose_a_put();
  }
  void give_it_to(const Machine& machine, const std::string& own) {
    b->ip("address flush dev eth0");
    network->plug(machine, "eth0", 0, own + "/24");
    machine.ip("address add 10.0.0.7/24 dev eth0");
    a->ip("neighbour flush all");
  }

  Machine other{"c"};
};

TEST_F(FloatingAliasTimed, AStandbyThatGetsThatEndsTheDoubt) {
  lose_a_put_by("10.0.0.7:7001", 1);
  give_it_to(other, "10.0.0.3");
  Node standby = start_as(other, at("10.0.0.3", 1));
  expect_a_reset_to_end_the_doubt(standby);
}

TEST_F(FloatingAliasTimed, AlsoIfEveryLaneIsGivenByIt) {
  lose_a_put_by("10.0.0.7:7001,10.0.0.7:7002", 2);
  give_it_to(other, "10.0.0.3");
  Node standby = start_as(other, at("10.0.0.3", 2));
  expect_a_reset_to_end_the_doubt(standby);
}

/// One of its lanes advertises a floating address, and the other its second card.
class PartlyFloatingTimed : public FloatingAliasTimed {
 protected:
  void reset_at_a_standby(const std::string& given, const std::string& floating) {
    Config config = at(floating, 2);
    config.lanes.at(1).advertise = "10.0.1.2:0";
    b->ip("address add 10.0.0.7/24 dev eth0");
    peer = start_as(*b, config);
    endpoint = connect(given);
    EXPECT_EQ(ping(), Errc::ok);
    lose_a_put();
    give_it_to(other, "10.0.0.2");
    network->plug(other, "eth1", 1, "10.0.1.3/24");
    config.lanes.at(1).advertise = "10.0.1.3:0";
    Node standby = start_as(other, config);
    expect_a_reset_to_end_the_doubt(standby);
  }
};

TEST_F(PartlyFloatingTimed, AStandbyThatHasTheOneAddressDialledEndsTheDoubt) {
  reset_at_a_standby("10.0.0.7:7001,10.0.0.7:7002", "10.0.0.7");
}

TEST_F(PartlyFloatingTimed, AlsoIfOnlyTheUnlistedSocketWasGiven) {
  reset_at_a_standby("10.0.0.7:7002", "10.0.0.7");
}

TEST_F(PartlyFloatingTimed, AlsoIfItAlsoHasThePeersFirstAddress) {
  reset_at_a_standby("10.0.0.7:7001,10.0.0.7:7002", "10.0.0.2");
}

TEST_F(FloatingAliasTimed, AlsoIfThePeerHasSixteenLanes) {
  const auto wide = [](const std::string& host) {
    Config config = at(host, 0);
    for (unsigned port = 7001; port <= 7000 + kMaxLanes; ++port)
      config.lanes.push_back({fmt::format("0.0.0.0:{}", port), host + ":0"});
    return config;
  };
  b->ip("address add 10.0.0.7/24 dev eth0");
  peer = start_as(*b, wide("10.0.0.2"));
  endpoint = connect("10.0.0.7:7001,10.0.0.7:7002");
  ASSERT_EQ(ping(), Errc::ok);
  lose_a_put();
  give_it_to(other, "10.0.0.3");
  Node standby = start_as(other, wide("10.0.0.3"));
  expect_a_reset_to_end_the_doubt(standby);
}

/// The address that the peer advertises is a relay's, or a public one.
class FloatingBehindNatTimed : public FloatingAliasTimed {
 protected:
  void reset_at_a_standby_behind(const std::string& relay) {
    b->ip("address add 10.0.0.7/24 dev eth0");
    peer = start_as(*b, at("192.0.2.2", 1));
    endpoint = connect("10.0.0.7:7001");
    EXPECT_EQ(ping(), Errc::ok);
    lose_a_put();
    give_it_to(other, "10.0.0.3");
    Node standby = start_as(other, at(relay, 1));
    expect_a_reset_to_end_the_doubt(standby);
  }
};

TEST_F(FloatingBehindNatTimed, AStandbyThatAdvertisesAnotherEndsTheDoubt) {
  reset_at_a_standby_behind("192.0.2.3");
}

TEST_F(FloatingBehindNatTimed, SoDoesOneThatAdvertisesTheSame) {
  reset_at_a_standby_behind("192.0.2.2");
}

TEST_F(FloatingAliasTimed, TheStandbyOfADeadPeerIsTaken) {
  lose_a_put_by("10.0.0.7:7001", 1);
  end_the_peer();
  give_it_to(other, "10.0.0.3");
  Node standby = start_as(other, at("10.0.0.3", 1));
  expect_it_to_be_taken(standby);
}

TEST_F(FloatingAliasTimed, AContainerThatIsMadeAnewWithBothAddressesIsTaken) {
  lose_a_put_by("10.0.0.7:7001", 1);
  end_the_peer();
  give_it_to(other, "10.0.0.2");
  const Node anew = start_as(other, at("10.0.0.2", 1));
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

// Expected to fail: so would a neighbour look that had the peer's later ports.
TEST_F(AddressesTimed, KnownIssueAFirstLaneThatIsARelayAndIsDownBarsTheDirectOnes) {
  peer = start(*b, kByInterface);
  endpoint = connect("10.0.0.2:8000,10.0.1.2:7000,10.0.2.2:7000");
  const Errc outcome = ping();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Errc::ok), "peer_failed");
}

TEST_F(AddressesTimed, ItDoesNotBarThemToWorkWithAHandle) {
  peer = start(*b, kByInterface);
  endpoint = connect("10.0.0.2:8000,10.0.1.2:7000,10.0.2.2:7000");
  expect_a_put_to_land_in(*peer);
}

/// The peer and a standby list the same three floating addresses, and the peer has them.
class SameConfigTimed : public Addresses {
 protected:
  static std::string floating(unsigned rail) { return fmt::format("10.0.{}.7", rail); }
  void begin(bool on_wildcards) {
    config_ = config_of("0.0.0.0:7001,0.0.0.0:7002,0.0.0.0:7003");
    for (unsigned rail = 0; rail < 3; ++rail) {
      LaneConfig& lane = config_.lanes.at(rail);
      (on_wildcards ? lane.advertise : lane.listen) =
          fmt::format("{}:{}", floating(rail), 7001 + rail);
      b->ip(fmt::format("address add {}/24 dev eth{}", floating(rail), rail));
      network->plug(other_, fmt::format("eth{}", rail), rail, fmt::format("10.0.{}.3/24", rail));
    }
    peer = start_as(*b, config_);
    endpoint = origin->connect(peer->address());
    await_the_fabric();
  }
  void move(unsigned rail) {
    b->ip(fmt::format("address delete {}/24 dev eth{}", floating(rail), rail));
    other_.ip(fmt::format("address add {}/24 dev eth{}", floating(rail), rail));
    a->ip("neighbour flush all");
    if (!standby) standby = start_as(other_, config_);
  }
  void reset_at_a_standby_with(unsigned count) {
    lose_a_put();
    network->break_switch(2);
    for (unsigned rail = 0; rail < count; ++rail) move(rail);
    expect_a_reset_to_end_the_doubt(*standby);
  }

  std::optional<Node> standby;

 private:
  Machine other_{"c"};
  Config config_;
};

TEST_F(SameConfigTimed, AStandbyThatHasOneOfThemEndsTheDoubt) {
  begin(false);
  reset_at_a_standby_with(1);
}

TEST_F(SameConfigTimed, SoDoesOneThatHasTwo) {
  begin(false);
  reset_at_a_standby_with(2);
}

TEST_F(SameConfigTimed, AlsoIfTheyListenOnWildcards) {
  begin(true);
  reset_at_a_standby_with(1);
}

TEST_F(SameConfigTimed, AlsoWithTwoOnWildcards) {
  begin(true);
  reset_at_a_standby_with(2);
}

TEST_F(SameConfigTimed, AStandbyWithOneOfThemDoesNotAnswerForAPeerThatIsSlower) {
  begin(false);
  move(2);
  must(peer->publish("who", "peer"));
  must(standby->publish("who", "standby"));
  must(peer->inject({.duration = 100ms}));
  EXPECT_EQ(origin->lookup(peer->address(), "who").value_or("nobody"), "peer");
  must(peer->inject({.duration = 100ms}));
  EXPECT_EQ(reach(*endpoint), Errc::ok);
  EXPECT_EQ(endpoint->peer_incarnation(), peer->incarnation());
}

TEST_F(SameConfigTimed, ItTakesNoNewEndpointFromAPeerThatIsPaused) {
  begin(false);
  move(2);
  must(peer->inject({}));
  endpoint = origin->connect(peer->address());
  EXPECT_EQ(ping(), Errc::peer_restarted);
  EXPECT_THAT(standby->snapshot().origins, testing::IsEmpty());
}

TEST_F(SameConfigTimed, EvenTypedTextPrefersAPeerThatIsOnlySlower) {
  begin(false);
  move(2);
  must(peer->publish("who", "peer"));
  must(peer->inject({.duration = 100ms}));
  EXPECT_EQ(origin->lookup({peer->address().lanes}, "who").value_or("nobody"), "peer");
}

TEST_F(AddressesTimed, ANewcomerEndsTheDoubtWhileARelayToThePeersWildcardIsDown) {
  Config config = config_of("%eth0:7001,0.0.0.0:7002");
  config.lanes.at(1).advertise = "10.0.1.50:7002";
  peer = start_as(*b, config);
  relay("10.0.1.50", "10.0.1.1");  // Nothing listens there.
  endpoint = origin->connect(peer->address());
  ASSERT_EQ(ping(), Errc::ok);
  lose_a_put();
  b->ip("address flush dev eth0");
  a->ip("address add 10.0.0.2/32 dev eth0");
  Node newcomer = start(*a, "10.0.0.2:7001");
  expect_a_reset_to_end_the_doubt(newcomer);
}

/// The peer advertises a relay for each lane, and one of those is dark when it dies with a put in
/// doubt.
class AllAdvertisedTimed : public Addresses {
 protected:
  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    for (const unsigned rail : {0, 1}) {
      config.lanes.at(rail).advertise = fmt::format("10.0.{}.50:0", rail);
      relay(fmt::format("10.0.{}.50", rail), fmt::format("10.0.{}.2", rail));
    }
    peer = start_as(*b, config);
    endpoint = origin->connect(peer->address());
    await_the_fabric();
    lose_a_put();
    network->break_switch(1);
    end_the_peer();
  }

  Config config = config_of("0.0.0.0:7001,0.0.0.0:7002");
};

TEST_F(AllAdvertisedTimed, ItsRestartIsTaken) {
  peer = start_as(*b, config);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AllAdvertisedTimed, SoIsAContainerThatIsMadeAnew) {
  const Machine anew("d");
  for (const unsigned rail : {0, 1}) {
    b->ip(fmt::format("address flush dev eth{}", rail));
    network->plug(anew, fmt::format("eth{}", rail), rail, fmt::format("10.0.{}.2/24", rail));
  }
  a->ip("neighbour flush all");
  peer = start_as(anew, config);
  expect_it_to_be_taken(*peer);
}

TEST_F(AddressesTimed, ANewcomerEndsTheDoubtWhileThePeersOtherRelayIsDown) {
  peer = start(*b, "%eth0:7001,%eth1:7001");
  Node newcomer = start(*a, "%eth0:7001");
  relay("10.0.0.50", "10.0.0.2");
  relay("10.0.1.50", "10.0.1.2");
  endpoint = connect("10.0.0.50:7001,10.0.1.50:7001");
  await_the_fabric();
  lose_a_put();
  relay("10.0.0.50", "10.0.0.1");
  relay("10.0.1.50", "10.0.1.1");  // Nothing listens there.
  expect_a_reset_to_end_the_doubt(newcomer);
}

TEST_F(AddressesTimed, AResetBehindOneOfTwoRelaysEndsTheDoubtBehindTheOther) {
  peer = start(*b, "%eth0:7001,%eth1:7001");
  Node newcomer = start(*a, "%eth0:7001");
  relay("10.0.0.50", "10.0.0.2");
  relay("10.0.1.50", "10.0.1.2");
  endpoint = connect("10.0.0.50:7001,10.0.1.50:7001");
  await_the_fabric();
  lose_a_put();
  relay("10.0.0.50", "10.0.0.1");
  expect_a_reset_to_end_the_doubt(newcomer);
}

/// The peer's third lane is a relay that it advertises. It comes back without that card, and the
/// relay then connects and says nothing.
class AdvertisedRelayTimed : public Addresses {
 protected:
  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    Config config = config_of("%eth0:7001,%eth1:7001,%eth2:7001");
    config.lanes.at(2).advertise = "10.0.2.50:7001";
    relay("10.0.2.50", "10.0.2.2");
    peer = start_as(*b, config);
    endpoint = origin->connect(peer->address());
    await_the_fabric();
    lose_a_put();
    end_the_peer();
    mute_ = a->inside(
        [] { return must(lanes::Socket::listen(must(SocketAddress::parse("10.0.2.1:7001")))); });
    relay("10.0.2.50", "10.0.2.1");
  }

 private:
  std::optional<lanes::Socket> mute_;
};

TEST_F(AdvertisedRelayTimed, DoesNotHideARestart) {
  peer = start(*b, "%eth0:7001,%eth1:7001");
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AdvertisedRelayTimed, NorAReboot) {
  const Machine booted("c");
  for (const unsigned rail : {0, 1}) {
    b->ip(fmt::format("address flush dev eth{}", rail));
    hand_over(booted, fmt::format("eth{}", rail), rail, fmt::format("10.0.{}.2", rail));
  }
  peer = start(booted, "%eth0:7001,%eth1:7001");
  expect_it_to_be_taken(*peer);
}

/// The peer listens on no card, but behind a relay on each, of which one is dark.
class ProxiedTimed : public Addresses {
 protected:
  static void proxy(const Machine& machine, const std::string& host) {
    machine.set("ipv4/conf/all/route_localnet", 1);
    machine.run(
        "nft 'add table ip n; add chain ip n in { type nat hook prerouting priority 0; };"
        " add rule ip n in ip protocol tcp dnat to " +
        host + "'");
  }
  void restart_with_a_put_in_doubt(const std::string& host) {
    proxy(*b, host);
    const std::string lanes = fmt::format("{0}:7000,{0}:7001", host);
    peer = start(*b, lanes);
    endpoint = connect("10.0.0.2:7000,10.0.1.2:7001");
    await_the_fabric();
    network->break_switch(1);
    lose_a_put();
    end_the_peer();
    peer = start(*b, lanes);
  }
};

TEST_F(ProxiedTimed, APeerOnLoopbackIsTakenAfterARestart) {
  restart_with_a_put_in_doubt("127.0.0.1");
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(ProxiedTimed, SoIsOneAtAnotherAddressThatIsOnNoCard) {
  b->ip("address add 172.16.0.2/32 dev lo");
  restart_with_a_put_in_doubt("172.16.0.2");
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(ProxiedTimed, SoIsOneThatHasRebooted) {
  restart_with_a_put_in_doubt("127.0.0.1");
  const Machine booted("c");
  b->ip("address flush dev eth0");
  hand_over(booted, "eth0", 0, "10.0.0.2");
  proxy(booted, "127.0.0.1");
  peer = start(booted, "127.0.0.1:7000,127.0.0.1:7001");
  expect_it_to_be_taken(*peer);
}

/// The peer's addresses are on no interface when it starts.
class FloatingAddressesTimed : public Addresses {
 protected:
  static std::string floating(unsigned rail) { return fmt::format("172.16.{}.7", rail); }
  static Config lanes_at(unsigned count, bool on_wildcards) {
    Config config = config_of("0.0.0.0:7001,0.0.0.0:7002");
    config.lanes.resize(count);
    for (unsigned rail = 0; rail < count; ++rail) {
      LaneConfig& lane = config.lanes[rail];
      (on_wildcards ? lane.advertise : lane.listen) =
          fmt::format("{}:{}", floating(rail), 7001 + rail);
    }
    return config;
  }
  void give(const std::string& how) {
    for (const unsigned rail : {0, 1}) {
      b->ip(fmt::format("{} {}/32 dev lo", how, floating(rail)));
      a->ip(fmt::format("route add {} via 10.0.{}.2", floating(rail), rail));
    }
  }
  void restart_without_its_second_lane_and_with_a_put_in_doubt(bool on_wildcards) {
    endpoint = origin->connect(peer->address());
    await_the_fabric();
    network->break_switch(1);
    lose_a_put();
    end_the_peer();
    peer = start_as(*b, lanes_at(1, on_wildcards));
  }
};

TEST_F(FloatingAddressesTimed, ThatCameAfterItsStartDoNotHideARestart) {
  peer = start_as(*b, lanes_at(2, true));
  give("address add");
  restart_without_its_second_lane_and_with_a_put_in_doubt(true);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(FloatingAddressesTimed, NorDoThoseThatItHasByLocalRoutes) {
  give("route add local");
  peer = start_as(*b, lanes_at(2, true));
  restart_without_its_second_lane_and_with_a_put_in_doubt(true);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(FloatingAddressesTimed, NorIfItListensAtThoseThemselves) {
  give("route add local");
  peer = start_as(*b, lanes_at(2, false));
  restart_without_its_second_lane_and_with_a_put_in_doubt(false);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(FloatingAddressesTimed, TheDoubtEndsWhereOneSuchRouteHasMoved) {
  give("route add local");
  peer = start_as(*b, lanes_at(2, true));
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  network->break_switch(1);
  lose_a_put();
  a->ip(fmt::format("route add local {}/32 dev lo", floating(0)));
  Node standby = start_as(*a, lanes_at(1, true));
  expect_a_reset_to_end_the_doubt(standby);
}

TEST_F(AddressesTimed, AContainerThatIsMadeAnewIsTakenAtAddressesThatItDoesNotAdvertise) {
  Config config = config_of("0.0.0.0:7000,0.0.0.0:7001");
  config.lanes.at(0).advertise = "172.16.0.2:7000";
  config.lanes.at(1).advertise = "172.16.0.2:7001";
  const auto run = [&] { return b->inside([&] { return must(Node::start(config)); }); };
  peer = run();
  endpoint = connect("10.0.0.2:7000,10.0.1.2:7001");
  await_the_fabric();
  lose_a_put();
  end_the_peer();
  for (const unsigned rail : {0, 1})
    b->ip(fmt::format("link set dev eth{0} address 02:00:00:00:00:0{0}", rail));
  a->ip("neighbour flush all");
  peer = run();
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AddressesTimed, ANewcomerEndsTheDoubtThoughALaneRefusedOnceAndAcceptsAgain) {
  peer = start(*b, "%eth0:7001,%eth1:7001");
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  b->run(
      "nft 'add table ip f; add chain ip f in { type filter hook input priority 0; };"
      " add rule ip f in iifname eth1 tcp flags syn reject with tcp reset'");
  lose_a_put();
  b->run("nft flush chain ip f in");
  ASSERT_EQ(reach(*endpoint), Errc::peer_failed);
  b->ip("address flush dev eth0");
  a->ip("address add 10.0.0.2/32 dev eth0");
  Node newcomer = start(*a, "10.0.0.2:7001");
  expect_a_reset_to_end_the_doubt(newcomer);
}

TEST_F(TakenFirstLaneTimed, AFailedReadDoesNotKeepTheNewcomerOut) {
  take_it_from_under("");
  must(peer->inject({}));
  ASSERT_EQ(ping(), Errc::peer_restarted);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

/// The peer's machine loses power while the endpoint is idle, so no connection is reset.
class RebootTimed : public Addresses {
 protected:
  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    peer = start(*b, "%eth0:7000,%eth1:7000,%eth2:7000");
    endpoint = origin->connect(peer->address());
    await_the_fabric();
    for (const char* card : {"eth0", "eth1", "eth2"}) network->pull_cable(*b, card);
    peer.reset();
  }
  /// It has none of the old one's sockets.
  void boot_with_old_card(unsigned rail) {
    hand_over(booted, fmt::format("eth{}", rail), rail, fmt::format("10.0.{}.2", rail));
  }

  Machine booted{"c"};
};

TEST_F(RebootTimed, APeerWhoseOtherCardsHaveNewAddressesHasRestarted) {
  boot_with_old_card(0);
  network->plug(booted, "eth1", 1, "10.0.1.9/24");
  peer = start(booted, "%eth0:7000,%eth1:0");
  expect_a_write_to_meet_the_restart();
}

TEST_F(RebootTimed, APeerWhoseOtherCardsAreNotUpYetHasRestarted) {
  boot_with_old_card(0);
  peer = start(booted, "%eth0:7000,%eth1:0,%eth2:0");
  expect_a_write_to_meet_the_restart();
}

TEST_F(RebootTimed, APeerWhoseFirstCardIsDeadHasRestarted) {
  boot_with_old_card(1);
  peer = start(booted, "%eth0:7000,%eth1:7000,%eth2:7000");
  expect_a_write_to_meet_the_restart();
}

TEST_F(RebootTimed, APeerWithOneNewCardAtItsFirstAddressHasRestarted) {
  network->plug(booted, "eth0", 0, "10.0.0.2/24");
  a->ip("neighbour flush all");
  peer = start(booted, "%eth0:7000");
  expect_a_write_to_meet_the_restart();
}

TEST_F(AddressesTimed, APeerThatRebootsWithOnlyAFallbackThatWasNeverUsedHasRestarted) {
  // So no slow moment can open it.
  network->break_switch(3);
  peer = start(*b, kByInterface);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  for (const char* card : {"eth0", "eth1", "eth2", "mgmt"}) network->pull_cable(*b, card);
  peer.reset();
  network->mend_switch(3);
  const Machine booted("c");
  hand_over(booted, "mgmt", 3, "192.168.0.2");
  peer = start(booted, kByInterface);
  must(endpoint->add({}, 1, Tag{}));
  EXPECT_EQ(next_completion(origin->completions()).code, Errc::peer_restarted);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AddressesTimed, SoHasOneThatAdvertisesARelayForThatFallback) {
  network->break_switch(3);
  Config config = config_of("%eth0:7000,+%mgmt:7000");
  config.lanes.at(1).advertise = "192.168.0.50:7000";
  relay("192.168.0.50", "192.168.0.2");
  peer = start_as(*b, config);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  for (const char* card : {"eth0", "mgmt"}) network->pull_cable(*b, card);
  peer.reset();
  network->mend_switch(3);
  const Machine booted("c");
  hand_over(booted, "mgmt", 3, "192.168.0.2");
  peer = start_as(booted, config);
  expect_a_write_to_meet_the_restart();
}

TEST_F(AddressesTimed, APeerBehindRelaysThatRebootsWithOnlyItsFallbackHasRestarted) {
  network->break_switch(3);
  peer = start(*b, "%eth0:7000,%eth1:7000,+%mgmt:7000");
  for (const std::string net : {"10.0.0", "10.0.1", "192.168.0"}) relay(net + ".50", net + ".2");
  endpoint = connect("10.0.0.50:7000,10.0.1.50:7000,+192.168.0.50:7000");
  await_the_fabric();
  for (const char* card : {"eth0", "eth1", "mgmt"}) network->pull_cable(*b, card);
  peer.reset();
  network->mend_switch(3);
  const Machine booted("c");
  hand_over(booted, "mgmt", 3, "192.168.0.2");
  peer = start(booted, "%eth0:7000,%eth1:7000,+%mgmt:7000");
  must(endpoint->add({}, 1, Tag{}));
  EXPECT_EQ(next_completion(origin->completions()).code, Errc::peer_restarted);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(RebootTimed, AContainerThatIsMadeAnewWithACardMissingHasRestarted) {
  const Machine anew("d");
  hand_over(anew, "eth0", 0, "10.0.0.2");
  peer = start(anew, "%eth0:7000");
  expect_a_write_to_meet_the_restart();
}

TEST_F(AddressesTimed, AContainerThatIsMadeAnewNeedsNoCardThatTheLastOneLacked) {
  constexpr auto kLanes = "%eth0:7000,%eth1:7000";
  peer = start(*b, kLanes);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  peer.reset();
  b->ip("address flush dev eth0");
  peer = start(*b, kLanes);
  ASSERT_EQ(reach(*endpoint), Errc::ok);
  lose_a_put();
  end_the_peer();
  const Machine anew("d");
  b->ip("address flush dev eth1");
  hand_over(anew, "eth1", 1, "10.0.1.2");
  peer = start(anew, kLanes);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AddressesTimed, APeerOfSixteenLanesThatRestartsWithoutACardIsTaken) {
  std::string lanes = "%eth0:7000";
  for (unsigned at = 1; at < kMaxLanes; ++at) lanes += fmt::format(",%eth{}:{}", at % 2, 7000 + at);
  peer = start(*b, lanes);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  lose_a_put();
  b->ip("address flush dev eth1");
  end_the_peer();
  peer = start(*b, lanes);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(AddressesTimed, APeerThatRebootsWithACardMissingAndAPutInDoubtIsTaken) {
  const Machine first("c");
  const Machine booted("d");
  constexpr auto kCard = "link set dev eth0 address 02:00:00:00:00:07";
  network->plug(first, "eth0", 0, "10.0.0.3/24");
  network->plug(first, "eth1", 1, "10.0.1.3/24");
  first.ip(kCard);
  peer = start(first, "%eth0:7000,%eth1:7000");
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  lose_a_put();
  for (const char* card : {"eth0", "eth1"}) network->pull_cable(first, card);
  end_the_peer();
  network->plug(booted, "eth0", 0, "10.0.0.3/24");
  booted.ip(kCard);
  peer = start(booted, "%eth0:7000,%eth1:7000");
  expect_it_to_be_taken(*peer);
}

TEST_F(AddressesTimed, APeerWithOnlyALaterCardIsReachedWhoeverHasItsFirstAddress) {
  const Machine stranger("c");
  b->ip("address flush dev eth0");
  network->plug(stranger, "eth0", 0, "10.0.0.2/24");
  peer = start(*b, "%eth0:7000,%eth1:7000");
  endpoint = connect("10.0.0.2:7000,10.0.1.2:7000");
  EXPECT_EQ(ping(), Errc::ok);
  expect_a_put_to_land_in(*peer);
}

TEST_F(RebootTimed, APeerWhoseOldSecondAddressIsNowANeighboursHasRestarted) {
  boot_with_old_card(0);
  const Machine other("d");
  network->plug(other, "eth0", 0, "10.0.0.3/24");
  network->plug(other, "eth1", 1, "10.0.1.2/24");
  const Node neighbour = start(other, "%eth0:7000,%eth1:7000");
  peer = start(booted, "%eth0:7000");
  expect_a_write_to_meet_the_restart();
}

TEST_F(AddressesTimed, APeerThatHangsAndComesBackWithOneCardHasRestarted) {
  peer = start(*b, kByInterface);
  endpoint = origin->connect(peer->address());
  await_the_fabric();
  stall_a_put();
  ASSERT_FALSE(origin->completions().wait(400ms));
  b->run("sh -c 'for card in eth1 eth2 mgmt; do ip address flush dev $card; done'");
  end_the_peer();
  peer = start(*b, kByInterface);
  EXPECT_EQ(next_completion(origin->completions()).code, Errc::peer_restarted);
  expect_it_to_be_taken(*peer);
}

/// The peer listens on wildcards. It loses its first card's address, and only then gets its second.
class LostAddressTimed : public Addresses {
 protected:
  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    Config config = config_of("0.0.0.0:7000,0.0.0.0:7001,%eth0:7002");
    for (LaneConfig& lane : config.lanes) lane.advertise = "172.16.0.2:0";
    b->ip("address flush dev eth1");
    peer = start_as(*b, config);
    b->ip("address flush dev eth0");
    await("it has noticed", [&] { return !peer->snapshot().ports.at(2).up; });
    b->ip("address add 10.0.1.2/24 dev eth1");
    endpoint = connect("10.0.0.2:7000,10.0.1.2:7001");
  }
};

TEST_F(LostAddressTimed, DoesNotKeepWorkWithAHandleFromIt) {
  expect_a_put_to_land_in(*peer);
}

// Expected to fail: so would a neighbour look that had the same port numbers.
TEST_F(LostAddressTimed, KnownIssueTypedTextThatBeginsWithItDoesNotMatch) {
  const Errc outcome = ping();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Errc::ok), "peer_failed");
}

TEST_F(AddressesTimed, ADarkLaneDoesNotHideARestart) {
  peer = start(*b, "%eth0:7000,%eth1:0,%eth2:0");
  endpoint = origin->connect(peer->address());
  await("lane 2 is up", [&] { return ping() != Errc::ok || works(state().lanes[2].state); });
  network->break_switch(2);
  peer.reset();
  peer = start(*b, "%eth0:7000,%eth1:0,%eth2:0");
  must(endpoint->add({}, 1, Tag{}));
  const Errc outcome = next_completion(origin->completions()).code;
  EXPECT_EQ(outcome, Errc::peer_restarted);
  EXPECT_EQ(reach(*endpoint), Errc::ok);
}

TEST_F(RebootTimed, APeerWithNewCardsAtTheOldAddressesHasRestarted) {
  for (unsigned rail = 0; rail < 3; ++rail)
    network->plug(booted, fmt::format("eth{}", rail), rail, fmt::format("10.0.{}.2/24", rail));
  a->ip("neighbour flush all");
  peer = start(booted, "%eth0:7000,%eth1:0,%eth2:0");
  expect_a_write_to_meet_the_restart();
}

TEST_F(TakenFirstLaneTimed, StaysRefusedAcrossResetsUntilThePeerHasFailed) {
  take_it_from_under("");
  for (const auto until = Clock::now() + 1500ms; Clock::now() < until && !HasFailure();)
    expect_refusals(1);
  for (int round = 0; round < 10; ++round) ASSERT_EQ(reach(*endpoint), Errc::ok);
  EXPECT_EQ(state().peer, peer->address());
  peer.reset();
  EXPECT_EQ(ping(), Errc::peer_restarted);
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
  EXPECT_EQ(lanes_of(must(origin->resolve("10.0.1.2:7000"))), "10.0.0.2:7000,10.0.1.2:7000");
  peer = start(*b, "127.0.0.1:7001,+%mgmt:7001");
  EXPECT_EQ(lanes_of(must(origin->resolve("192.168.0.2:7001"))), "192.168.0.2:7001");
}

/// Both machines have one address on a bridge of their own, and it is their nodes' first lane.
class PrivateFirstLane : public Addresses {
 protected:
  static constexpr auto kLanes = "%docker0:7001,%eth0:7001";

  void SetUp() override {
    Addresses::SetUp();
    if (IsSkipped()) return;
    network->plug(*a, "docker0", 4, "172.17.0.1/16");
    network->plug(*b, "docker0", 5, "172.17.0.1/16");
    origin = start(*a, kLanes);
    must(origin->publish("who", "sender"));
    peer = start(*b, kLanes);
    must(peer->publish("who", "peer"));
  }
};

TEST_F(PrivateFirstLane, DoesNotLeadToTheSender) {
  for (int round = 0; round < 20; ++round) {
    const Address resolved = must(origin->resolve("10.0.0.2:7001"));
    for (const Address& address : {resolved, Address{resolved.lanes}}) {
      ASSERT_EQ(must(origin->lookup(address, "who")), "peer");
      endpoint = origin->connect(address);
      expect_a_put_to_land_in(*peer);
    }
  }
}

TEST_F(PrivateFirstLane, NorDoesTheSenderSucceedAPeerThatRestarts) {
  endpoint = origin->connect(peer->address());
  ASSERT_EQ(ping(), Errc::ok);
  peer.reset();
  peer = start(*b, kLanes);
  expect_a_write_to_meet_the_restart();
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
  // It holds the name, but its renewals never reach the etcd that the others ask.
  const EtcdServer elsewhere;
  const Registry its_registry = must(Registry::open(elsewhere.config()));
  const NameClaim claim = must(its_registry.claim(*peer, "decode"));
  registry::Etcd by_hand(etcd.config());
  must(by_hand.put_if_unchanged(
      {"/stile/decode", peer->address().to_string(), must(by_hand.grant(1h))}));
  const auto record = must(registry::Etcd(elsewhere.config()).get("/stile/decode claim")).value();
  must(by_hand.put_if_unchanged({record.key, record.value}));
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
