// An endpoint talks to the node that its address names, whoever else has come by its ports.
#include <gmock/gmock.h>

#include <list>

#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Identity : public testing::Test {
 protected:
  /// A lane of the new node, and the lane of `old` whose port it gets.
  using Inheritance = std::pair<unsigned, unsigned>;

  /// Its other lanes are on hosts of its own, so it gets no more of `old` by chance.
  Node start(const char* name, std::initializer_list<Inheritance> ports) const {
    Address lanes = private_lanes(4);
    for (const auto& [own, olds] : ports) lanes.lanes[own].socket = old.lanes[olds].socket;
    return start(name, config_for(lanes));
  }
  static Node start(const char* name, const Config& config) {
    Node node = must(Node::start(config));
    must(node.publish("who", name));
    return node;
  }

  Errc ping(Endpoint& endpoint) {
    must(endpoint.ping(Tag{}));
    return next_completion(origin.completions()).code;
  }
  Errc notify(Endpoint& endpoint) {
    must(endpoint.notify({}, Tag{}));
    return next_completion(origin.completions()).code;
  }
  [[nodiscard]] LaneSnapshot lane(unsigned index) const {
    return origin.snapshot().endpoints.at(0).lanes.at(index);
  }
  /// Lanes are only dialled while work waits.
  template <typename Condition>
  void ping_until(Endpoint& endpoint, std::string_view what, Condition condition) {
    await(what, [&] {
      if (ping(endpoint) != Errc::ok) must(Status(tl::unexpected(*endpoint.error())));
      return condition();
    });
  }
  /// `address` with a forwarder in front of each of those lanes.
  Address forwarded(Address address, std::initializer_list<unsigned> lanes) {
    for (const unsigned at : lanes) {
      address.lanes[at].socket = forwarders.emplace_back(address.lanes[at].socket).front();
    }
    return address;
  }
  void expect_every_fabric_lane_comes_up(const Address& address) {
    Endpoint endpoint = origin.connect(address);
    ping_until(endpoint, "every fabric lane to be up", [&] {
      return std::ranges::all_of(origin.snapshot().endpoints.at(0).lanes, [](const auto& each) {
        return each.fallback || each.state == LaneState::up;
      });
    });
  }

  Node origin = must(Node::start({}));
  const Address of_a_dead_node = must(Node::start(config_for(private_lanes(4)))).address();
  const Address old{of_a_dead_node.lanes};  ///< As typed text.
  std::list<Forwarder> forwarders;
};

TEST_F(Identity, ANeighbourWithARestartedPeersOldPortNeverAnswersForIt) {
  const Node neighbour = start("neighbour", {{1, 1}});
  const Node peer = start("peer", {{0, 0}});
  for (int round = 0; round < 200; ++round) ASSERT_EQ(must(origin.lookup(old, "who")), "peer");
  EXPECT_THAT(neighbour.snapshot().origins, IsEmpty());
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(must(origin.resolve(old.to_string())), peer.address());
  }
}

TEST_F(Identity, TheNeighboursLaneIsDownAndSaysWhoAnswersAndTheEndpointGoesOn) {
  Node neighbour = start("neighbour", {{2, 1}});
  LaneWatch watch = neighbour.watch_lanes();
  const Node peer = start("peer", {{0, 0}});
  Endpoint endpoint = origin.connect(old);
  const std::string reason = neighbour.address().lanes[0].socket.to_string() + ", answers at";
  ping_until(endpoint, "the reason",
             [&] { return lane(1).last_error.find(reason) != std::string::npos; });

  EXPECT_EQ(lane(0).state, LaneState::up);
  EXPECT_THAT(neighbour.snapshot().origins, IsEmpty());
  EXPECT_THAT(watch.wait(kPatience).changes.at(0).reason,
              HasSubstr("looking for " + old.lanes[0].socket.to_string()));
}

TEST_F(Identity, NeighboursWithEveryPortTheFirstIncludedAreNotThePeer) {
  const Node one = start("one", {{1, 0}, {2, 2}, {3, 3}});
  const Node other = start("other", {{0, 1}});
  EXPECT_THAT(origin.lookup(old, "who"), FailsWith(Errc::peer_failed, "answers at this port"));
  EXPECT_THAT(one.snapshot().origins, IsEmpty());
  EXPECT_THAT(other.snapshot().origins, IsEmpty());
}

TEST_F(Identity, ANeighbourWithAllButTheFirstPortIsNotThePeerBeforeAResetOrAfter) {
  std::optional<Node> peer = start("peer", config_for(old));
  Endpoint endpoint = origin.connect(old);
  ASSERT_EQ(ping(endpoint), Errc::ok);
  peer.reset();
  const Node neighbour = start("neighbour", {{1, 1}, {2, 2}, {3, 3}});
  EXPECT_EQ(ping(endpoint), Errc::peer_failed);

  peer = start("peer", {{0, 0}});
  must(endpoint.reset(Tag{}));
  EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
  EXPECT_EQ(ping(endpoint), Errc::ok);
  EXPECT_THAT(neighbour.snapshot().origins, IsEmpty());
}

TEST_F(Identity, ANewcomerThatAnswersAResetIsNotifiedOnlyOnceTheApplicationNamesIt) {
  Node newcomer = start("newcomer", {{0, 0}});
  std::uint64_t word = 0;
  const Region region = must(newcomer.register_region(std::as_writable_bytes(std::span(&word, 1))));
  for (const bool by_handle : {false, true}) {
    Endpoint endpoint = origin.connect(of_a_dead_node);
    for (const bool waits_for_the_reset : {false, true, false}) {
      must(endpoint.reset(waits_for_the_reset ? OptionalTag(Tag{}) : OptionalTag()));
      if (waits_for_the_reset) {
        ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
      }
      ASSERT_EQ(notify(endpoint), Errc::peer_restarted);
      EXPECT_THAT(endpoint.error()->message(), HasSubstr("only some of the peer's lanes"));
      EXPECT_EQ(newcomer.notifications().size(), 0U);
    }
    must(endpoint.reset());
    must(by_handle ? endpoint.add(region.handle().at(0), 1)
                   : endpoint.redirect(newcomer.address()));
    EXPECT_EQ(notify(endpoint), Errc::ok);
    EXPECT_TRUE(newcomer.notifications().poll());
  }
}

TEST_F(Identity, ARestartOnEveryLaneThatWasGivenIsNotifiedAfterABareReset) {
  for (const bool lone : {false, true}) {
    std::optional<Node> peer = start("peer", config_for(old));
    Endpoint endpoint = origin.connect(lone ? Address{{old.lanes[0]}} : peer->address());
    ASSERT_EQ(notify(endpoint), Errc::ok);
    peer.reset();
    peer = lone ? start("restart", {{0, 0}}) : start("restart", config_for(old));
    must(endpoint.reset());
    EXPECT_EQ(notify(endpoint), Errc::ok);
    EXPECT_EQ(peer->notifications().size(), 1U);
  }
}

TEST_F(Identity, AnySelectionOfANodesLanesNamesIt) {
  const Node peer = start("peer", config_for(old));
  expect_every_fabric_lane_comes_up({{old.lanes[2], old.lanes[1]}});
  for (const LaneAddress& each : old.lanes) {
    EXPECT_EQ(must(origin.lookup({{{each.socket}}}, "who")), "peer");
  }
}

TEST_F(Identity, ResolveDoesNotGiveANeighbourThatHasOneOfThePortsGiven) {
  const Node neighbour = start("neighbour", {{1, 1}});
  EXPECT_THAT(origin.resolve(old.to_string()),
              FailsWith(Errc::peer_failed, "answers at this port"));
}

TEST_F(Identity, ANewcomerOnADeadNodesFirstPortAnswersForTypedTextAlone) {
  const Node newcomer = start("newcomer", {{0, 0}});
  EXPECT_THAT(origin.lookup(of_a_dead_node, "who"), FailsWith(Errc::peer_restarted, "resolve"));
  EXPECT_THAT(newcomer.snapshot().origins, IsEmpty());
  EXPECT_EQ(must(origin.lookup(old, "who")), "newcomer");
}

TEST_F(Identity, ResolveIgnoresAnIncarnationAndGivesThatOfTheNodeThatItAsked) {
  const Node peer = start("peer", {{0, 0}});
  EXPECT_EQ(peer.address().incarnation, peer.incarnation());
  for (const Address& given : {of_a_dead_node, forwarded({{old.lanes[0]}}, {0})})
    EXPECT_EQ(must(origin.resolve(given.to_string())).incarnation, peer.incarnation());
}

TEST_F(Identity, TheProcessThatAnAddressNamesAnswersWhateverItsOtherLanesAre) {
  const Node peer = start("peer", {});
  const Node other = start("other", {});
  const Address mixed{{other.address().lanes[0], peer.address().lanes[2]}, peer.incarnation()};
  for (int round = 0; round < 50; ++round) ASSERT_EQ(must(origin.lookup(mixed, "who")), "peer");
  EXPECT_THAT(other.snapshot().origins, IsEmpty());
}

TEST_F(Identity, ARelayThatLeadsToAnotherNodeAnswersNoQuestionWhileTheFirstLaneIsOut) {
  Node peer = start("peer", config_for(old));
  const Node other = start("other", {});
  const Address address = forwarded({{old.lanes[0], other.address().lanes[1]}}, {1});
  for (int round = 0; round < 50; ++round) ASSERT_EQ(must(origin.lookup(address, "who")), "peer");
  must(peer.inject({.action = FaultAction::drop, .lane = 0}));
  EXPECT_THAT(origin.lookup(address, "who"), FailsWith(Errc::peer_failed, "relay"));
  EXPECT_THAT(origin.resolve(address.to_string()), FailsWith(Errc::peer_failed, "relay"));
}

TEST_F(Identity, ResolveKeepsToARelayBehindWhichThePeersLanesMayMeanAnotherNode) {
  const Node peer = start("peer", config_for(old));
  for (const Address& given : {forwarded({{old.lanes[0]}}, {0}), forwarded(old, {0, 1, 2, 3})}) {
    EXPECT_EQ(must(origin.resolve(given.to_string())), given);
  }
}

TEST_F(Identity, BehindRelaysTwoLanesDoForAQuestionWithoutTheFirstAndOneForWork) {
  Node peer = start("peer", config_for(old));
  const Address address = forwarded(old, {0, 1, 2, 3});
  for (const unsigned at : {0, 1}) must(peer.inject({.action = FaultAction::drop, .lane = at}));
  EXPECT_EQ(must(origin.lookup(address, "who")), "peer");
  must(peer.inject({.action = FaultAction::drop, .lane = 2}));
  Endpoint endpoint = origin.connect(address);
  EXPECT_EQ(ping(endpoint), Errc::ok);
}

TEST_F(Identity, AnEndpointTellsTheIncarnationOfTheProcessThatLastAnsweredIt) {
  Endpoint endpoint = origin.connect(old);
  EXPECT_EQ(endpoint.peer_incarnation(), 0U);
  std::optional<Node> peer = start("peer", config_for(old));
  const std::uint64_t first = peer->incarnation();
  EXPECT_NE(first, 0U);
  EXPECT_NE(first, origin.incarnation());
  ASSERT_EQ(ping(endpoint), Errc::ok);
  EXPECT_EQ(endpoint.peer_incarnation(), first);

  peer.reset();
  ASSERT_EQ(ping(endpoint), Errc::peer_failed);
  EXPECT_EQ(endpoint.peer_incarnation(), first);
  must(endpoint.reset(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
  EXPECT_EQ(endpoint.peer_incarnation(), first);

  peer = start("successor", config_for(old));
  EXPECT_NE(peer->incarnation(), first);
  must(endpoint.reset());
  ASSERT_EQ(ping(endpoint), Errc::ok);
  EXPECT_EQ(endpoint.peer_incarnation(), peer->incarnation());
}

TEST_F(Identity, AlsoIfThatIsBehindARelay) {
  const Node peer = start("peer", config_for(old));
  Endpoint endpoint = origin.connect(forwarded({{old.lanes[0]}}, {0}));
  ASSERT_EQ(ping(endpoint), Errc::ok);
  EXPECT_NE(peer.incarnation(), 0U);
  EXPECT_EQ(endpoint.peer_incarnation(), peer.incarnation());
}

TEST_F(Identity, APeerMayBeBehindRelaysThatItKnowsNothingOf) {
  const Node peer = start("peer", config_for(old));
  expect_every_fabric_lane_comes_up(forwarded(old, {0, 1, 2, 3}));
  expect_every_fabric_lane_comes_up(forwarded(old, {1}));
  expect_every_fabric_lane_comes_up(forwarded(old, {0}));
}

TEST_F(Identity, APeerOnAWildcardIsKnownByWhatItAdvertisesAndByAnyHostOfItsOwn) {
  const LaneConfig anywhere{.listen = "0.0.0.0:0", .advertise = "127.0.0.7:0"};
  const Node peer = start("peer", {.lanes = {anywhere, anywhere}, .insecure = true});
  Address address = peer.address();
  expect_every_fabric_lane_comes_up(address);
  for (LaneAddress& each : address.lanes) each.socket.ip.back() = 8;
  must(origin.inject({.action = FaultAction::kill, .lane = 0}));
  EXPECT_EQ(must(origin.lookup(address, "who")), "peer");
}

TEST_F(Identity, ANeighbourOnAWildcardIsNotThePeerForHavingTheSamePortNumbers) {
  const LaneConfig anywhere{.listen = "0.0.0.0:0", .advertise = "127.0.0.7:0"};
  const Node neighbour = start("neighbour", {.lanes = {anywhere, anywhere}, .insecure = true});
  Address address{neighbour.address().lanes};
  address.lanes[0].socket.ip.back() = 8;  // Another host, which does not answer.
  must(origin.inject({.action = FaultAction::kill, .lane = 0}));
  EXPECT_THAT(origin.lookup(address, "who"), FailsWith(Errc::peer_failed, "answers at this port"));
}

}  // namespace
}  // namespace stile::test
