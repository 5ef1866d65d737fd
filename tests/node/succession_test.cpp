// The lanes that an endpoint was given outlast whoever answers at some of them meanwhile.
#include <gmock/gmock.h>

#include <list>

#include "node/node_core.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

struct Succession : testing::Test {
  Errc outcome(const Status& accepted) const {
    must(accepted);
    return next_completion(origin.completions()).code;
  }
  /// With the peer's first lane, and others of its own.
  [[nodiscard]] Node start_on_first_lane(unsigned count) const {
    Address lanes = private_lanes(count);
    lanes.lanes[0].socket = address.lanes[0].socket;
    return must(Node::start(config_for(lanes)));
  }
  Errc reset_and_put(Endpoint& endpoint, Node& to) {
    const Region region = must(to.register_region(memory));
    must(endpoint.reset());
    return outcome(endpoint.put(source, region.handle().at(0), Tag{}));
  }

  std::vector<std::byte> source = pattern(8, 1);
  std::vector<std::byte> memory = std::vector<std::byte>(8);
  Node origin = must(Node::start({}));
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(4))));
  const Address address = peer->address();
};

TEST_F(Succession, ANeighboursRestartIsNoMoreThePeerThanTheNeighbourWas) {
  Endpoint endpoint = origin.connect(address);
  ASSERT_EQ(outcome(endpoint.ping(Tag{})), Errc::ok);
  peer.reset();
  std::optional<Node> neighbour = start_on_first_lane(4);
  const auto is_reset = [&] { return outcome(endpoint.reset(Tag{})) == Errc::ok; };
  await("the neighbour's answer", is_reset);
  const Config config = config_for(neighbour->address());
  neighbour.reset();
  neighbour = must(Node::start(config));
  await("its successor's answer", is_reset);
  EXPECT_EQ(outcome(endpoint.notify({}, Tag{})), Errc::peer_restarted);
  EXPECT_EQ(neighbour->notifications().size(), 0U);
}

TEST_F(Succession, ThePeerIsReachedThoughANeighbourHasAnsweredAReset) {
  Endpoint endpoint = origin.connect(address);
  ASSERT_EQ(outcome(endpoint.ping(Tag{})), Errc::ok);
  peer.reset();
  const Node neighbour = start_on_first_lane(4);
  await("the neighbour's answer", [&] { return outcome(endpoint.reset(Tag{})) == Errc::ok; });
  Address rest = address;
  rest.lanes[0] = private_lanes(4).lanes[0];
  peer = must(Node::start(config_for(rest)));
  EXPECT_EQ(reset_and_put(endpoint, *peer), Errc::ok);
}

TEST_F(Succession, ThePeerIsReachedAtTheGivenLanesAfterARunWithFewer) {
  Endpoint endpoint = origin.connect(address);
  ASSERT_EQ(outcome(endpoint.ping(Tag{})), Errc::ok);
  peer.reset();
  peer = start_on_first_lane(1);
  ASSERT_EQ(reset_and_put(endpoint, *peer), Errc::ok);
  peer.reset();
  peer = must(Node::start(config_for(address)));
  must(peer->inject({.action = FaultAction::drop, .lane = 0}));
  EXPECT_EQ(reset_and_put(endpoint, *peer), Errc::ok);
}

TEST_F(Succession, APresumedSuccessorKeepsItsLanesAcrossAReset) {
  Endpoint endpoint = origin.connect(address);
  ASSERT_EQ(outcome(endpoint.ping(Tag{})), Errc::ok);
  peer.reset();
  peer = start_on_first_lane(4);
  await("its answer", [&] { return outcome(endpoint.reset(Tag{})) == Errc::ok; });
  must(peer->inject({.action = FaultAction::drop, .lane = 0}));
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
}

TEST_F(Succession, LearntLanesOutlastTheirEndpoint) {
  const Address lone{{address.lanes.front()}, address.incarnation};
  std::optional<Endpoint> endpoint = origin.connect(lone);
  ASSERT_EQ(outcome(endpoint->ping(Tag{})), Errc::ok);
  endpoint.reset();
  await("its peer to be forgotten",
        [&] { return node::NodeCore::of(origin).context->peers.size() == 0; });
  must(peer->inject({.action = FaultAction::drop, .lane = 0}));
  endpoint = origin.connect(lone);
  EXPECT_EQ(outcome(endpoint->ping(Tag{})), Errc::ok);
}

using SuccessionTimed = Succession;

TEST_F(SuccessionTimed, ASuccessorBehindEveryRelayGetsNotificationsAfterOneReset) {
  std::list<Forwarder> relays;
  Address relayed = address;
  for (LaneAddress& lane : relayed.lanes) lane.socket = relays.emplace_back(lane.socket).front();
  Endpoint endpoint = origin.connect(relayed);
  ASSERT_EQ(outcome(endpoint.notify({}, Tag{})), Errc::ok);
  must(origin.inject({.action = FaultAction::drop}));
  ASSERT_EQ(outcome(endpoint.notify({}, Tag{})), Errc::peer_failed);
  peer.reset();
  peer = must(Node::start(config_for(address)));
  origin.clear_faults();
  ASSERT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
  EXPECT_EQ(outcome(endpoint.notify({}, Tag{})), Errc::ok);
}

}  // namespace
}  // namespace stile::test
