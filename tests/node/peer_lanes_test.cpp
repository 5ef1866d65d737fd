// Whether a newcomer may answer for a peer at which a write may yet land.
#include "node/peer_lanes.hpp"

#include <gtest/gtest.h>

#include "support/checks.hpp"

namespace stile::test {
namespace {

bool is_taken(std::string_view given, std::string_view told, lanes::Recognition recognition,
              bool outgrown) {
  const Address address = must(Address::parse(given));
  lanes::Answerer newcomer{
      .address = must(Address::parse(told)), .recognition = recognition, .outgrown = outgrown};
  newcomer.key.fill(lanes::PublicKey::value_type{7});
  return node::PeerLanes(address)
      .vet_successor(protocol::LaneId{0}, newcomer, {.may_yet_write = true}, {})
      .has_value();
}

TEST(WriteInDoubt, KeepsOutANodeThatBeganWithThePeersFirstAddressAlone) {
  EXPECT_FALSE(is_taken("10.0.0.2:7000,10.0.1.2:7000", "10.0.0.2:7000,10.0.1.3:7000",
                        lanes::Recognition::advertised, true));
}

TEST(WriteInDoubt, LetsInANodeAtTheOneHostThatWasDialledWhateverItAdvertises) {
  EXPECT_TRUE(is_taken("127.0.0.1:7000,127.0.0.1:7001", "10.0.0.2:7000,10.0.1.2:7001",
                       lanes::Recognition::bound, false));
}

/// The peer hung with a write in doubt, and its third lane has connected and said nothing.
class HungPeer : public testing::Test {
 protected:
  static constexpr auto kWhole = "10.0.0.2:7000,10.0.1.2:7000,10.0.2.2:7000";
  static constexpr Instant kHungAt = Instant() + std::chrono::hours(1);

  /// They all run in one network namespace.
  static lanes::Answerer process(std::uint8_t key, std::string_view address,
                                 const lanes::PortIds& ids) {
    lanes::Answerer it{.address = must(Address::parse(address)),
                       .recognition = lanes::Recognition::advertised,
                       .port_id = ids[0],
                       .port_ids = ids,
                       .host = {.machine = 1, .boot = 1, .network = 1}};
    it.key.fill(lanes::PublicKey::value_type{key});
    return it;
  }
  void SetUp() override {
    peer_.note_met(protocol::LaneId{0}, process(1, kWhole, {11, 13, 15}));
    peer_.note_connected(protocol::LaneId{2}, kHungAt, kHungAt);
  }
  bool takes(const lanes::Answerer& newcomer, Duration after) {
    const node::PeerLanes::Predecessor old{.may_yet_write = true, .silent_since = kHungAt};
    return peer_.vet_successor(protocol::LaneId{0}, newcomer, old, kHungAt + after).has_value();
  }

 private:
  node::PeerLanes peer_{must(Address::parse(kWhole))};
};

TEST_F(HungPeer, HasRestartedOnceAnotherProcessThereHasTwoOfItsSockets) {
  EXPECT_TRUE(takes(process(2, "10.0.0.2:7000,10.0.1.2:7000", {11, 13}), {}));
}

TEST_F(HungPeer, MayHaveGivenUpOneAndStillLive) {
  EXPECT_FALSE(takes(process(2, "10.0.0.2:7000", {11}), std::chrono::seconds(1)));
}

/// The endpoint was given a second lane, which the peer does not list. Its container is made anew.
class UnlistedLane : public HungPeer {
 protected:
  static lanes::Answerer with_one_lane(std::uint8_t key, std::uint32_t id) {
    lanes::Answerer it = process(key, "10.0.0.2:7000", {id});
    it.host.network = key;
    return it;
  }
  void SetUp() override { given.note_met(protocol::LaneId{0}, with_one_lane(1, 11)); }
  bool takes_a_newcomer(std::uint32_t id) {
    const node::PeerLanes::Predecessor old{.may_yet_write = true, .silent_since = kHungAt};
    const Instant now = kHungAt + std::chrono::seconds(1);
    return given.vet_successor(protocol::LaneId{0}, with_one_lane(2, id), old, now).has_value();
  }

  node::PeerLanes given{must(Address::parse("10.0.0.2:7000,10.0.1.2:7000"))};
};

TEST_F(UnlistedLane, DoesNotHideARestartOnThePeersCard) {
  EXPECT_FALSE(takes_a_newcomer(21));
  EXPECT_TRUE(takes_a_newcomer(11));
}

TEST_F(UnlistedLane, CountsIfThePeerHasAnsweredThere) {
  lanes::Answerer there = with_one_lane(1, 11);
  there.port_id = 13;
  given.note_met(protocol::LaneId{1}, there);
  EXPECT_FALSE(takes_a_newcomer(11));
}

// So a successor that has all that such a peer had is kept out: a late write would be worse.
TEST_F(UnlistedLane, OrIfThePeerIsTooOldToTellOfAWildcard) {
  lanes::Answerer old = with_one_lane(1, 11);
  old.port_ids = {};
  old.host = {};
  given.note_met(protocol::LaneId{0}, old);
  EXPECT_FALSE(takes_a_newcomer(11));
}

TEST_F(UnlistedLane, KnownIssueKeepsOutTheSuccessorOfAPeerOnAWildcard) {
  lanes::Answerer peer = with_one_lane(1, 11);
  peer.on_wildcard = true;
  given.note_met(protocol::LaneId{0}, peer);
  EXPECT_FALSE(takes_a_newcomer(11));
}

TEST_F(UnlistedLane, OrIfItConnects) {
  given.note_connected(protocol::LaneId{1}, kHungAt, kHungAt);
  EXPECT_FALSE(takes_a_newcomer(11));
}

/// It is of version 7, and its verdict has no room to say which lanes are relays. The last refuses,
/// and another machine has the address of the rest.
class WidePeer : public HungPeer {
 protected:
  static bool takes_that_machine(unsigned count, const ports::HostIds& host) {
    std::string text;
    for (unsigned at = 1; at < count; ++at) text += "10.0.0.2:" + std::to_string(7000 + at) + ",";
    lanes::Answerer it = process(1, text + "10.0.1.2:7000", {11});
    it.host = host;
    node::PeerLanes peer(it.address);
    peer.note_met(protocol::LaneId{0}, it);
    peer.note_refused(peer.lane(count - 1), kHungAt, kHungAt);
    const node::PeerLanes::Predecessor old{.may_yet_write = true, .silent_since = kHungAt};
    return peer.vet_successor(protocol::LaneId{0}, process(2, "10.0.0.2:7001", {21}), old, kHungAt)
        .has_value();
  }
};

TEST_F(WidePeer, IsNotTakenForDeadBecauseWhatMayBeARelayRefuses) {
  EXPECT_FALSE(takes_that_machine(kMaxLanes, {}));
}

// Expected to fail: the same, if that lane was its own and it is dead.
TEST_F(WidePeer, KnownIssueKeepsOutAStandby) {
  EXPECT_FALSE(takes_that_machine(kMaxLanes - 1, {.machine = 1, .boot = 1, .network = 1}));
}

// Expected to fail: that lane may be a relay, but such a peer tells no ids however few its lanes.
TEST_F(WidePeer, KnownIssueOneOfVersion6IsTakenForDead) {
  EXPECT_TRUE(takes_that_machine(2, {}));
}

/// It gives up the first two of its four sockets, and then hangs with a write in doubt.
class ShrunkenPeer : public HungPeer {
 protected:
  static bool takes_whoever_has_those(std::string_view given, lanes::Recognition recognition) {
    node::PeerLanes peer(must(Address::parse(given)));
    lanes::Answerer it = process(1, std::string(kWhole) + ",10.0.3.2:7000", {11, 13, 15, 17});
    peer.note_met(protocol::LaneId{0}, it);
    it.port_id = 13;
    peer.note_met(protocol::LaneId{1}, it);
    peer.note_met(protocol::LaneId{2}, process(1, "10.0.2.2:7000,10.0.3.2:7000", {15, 17}));
    lanes::Answerer newcomer = process(2, "10.0.0.2:7000,10.0.1.2:7000", {11, 13});
    newcomer.recognition = recognition;
    const node::PeerLanes::Predecessor old{.may_yet_write = true, .silent_since = kHungAt};
    return peer.vet_successor(protocol::LaneId{0}, newcomer, old, kHungAt + std::chrono::seconds(1))
        .has_value();
  }
};

TEST_F(ShrunkenPeer, IsNotReplacedByWhoeverTakesThemThoughTheEndpointKeepsToAChoice) {
  EXPECT_FALSE(takes_whoever_has_those(kWhole, lanes::Recognition::advertised));
}

TEST_F(ShrunkenPeer, NorIfRelaysLeadThere) {
  EXPECT_FALSE(takes_whoever_has_those("10.0.0.50:7000,10.0.1.50:7000,10.0.2.2:7000",
                                       lanes::Recognition::translated));
}

}  // namespace
}  // namespace stile::test
