// An endpoint that is given one of its peer's lanes learns the others.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/forwarder.hpp"
#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

Address only(const Address& address, unsigned lane) {
  return {{{address.lanes.at(lane).socket}}};
}

class GivenOneLane : public PairTestWith<unsigned> {
 protected:
  GivenOneLane() { endpoint = origin.connect(only(target.address(), GetParam())); }

  Errc ping() {
    must(endpoint.ping(Tag{}));
    return next().code;
  }
};

TEST_P(GivenOneLane, ItLearnsThemAllWithTheirKindsAndStripesOverTheFabric) {
  ASSERT_EQ(ping(), Errc::ok);
  ASSERT_EQ(state().peer, target.address());
  ASSERT_THAT(state().lanes, SizeIs(4));
  for (unsigned at = 0; at < 4; ++at) EXPECT_EQ(lane(at).fallback, at == kFallbackLane);
  EXPECT_EQ(endpoint.peer(), only(target.address(), GetParam()));
  use_lanes();
}

TEST_P(GivenOneLane, RedirectedItDialsTheNewAddressAndNoLongerTheOld) {
  ASSERT_EQ(ping(), Errc::ok);
  const Node moved = must(Node::start({}));
  must(endpoint.redirect(moved.address()));
  must(endpoint.reset(Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  ASSERT_EQ(ping(), Errc::ok);
  EXPECT_EQ(state().peer, moved.address());
  EXPECT_THAT(moved.snapshot().origins, SizeIs(1));
  EXPECT_EQ(endpoint.redirect({}).error().code(), Errc::invalid_argument);
  endpoint.close();
  EXPECT_EQ(endpoint.redirect(moved.address()).error().code(), Errc::closed);
}

TEST_P(GivenOneLane, TheFirstWorkGoesOverItAndIsCountedUnderItsRealNumber) {
  const LaneWatch watch = origin.watch_lanes(/*routine=*/true);
  for (unsigned at = 0; at < 4; ++at) {
    if (at != GetParam()) target.inject({.action = FaultAction::drop, .lane = at});
  }
  must(endpoint.put(block(100, 1), target.at(kSlot), Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  EXPECT_GE(lane(GetParam()).sent_bytes, 100U);
  EXPECT_GE(origin.snapshot().lanes.at(GetParam()).sent_bytes, 100U);
  const LaneChange first = watch.wait(kPatience).changes.at(0);
  EXPECT_EQ(first.lane, GetParam());
  EXPECT_EQ(first.peer, target.address().lanes[0].socket);
}

TEST_P(GivenOneLane, ThatIsOutItsWorkGoesByTheLanesThatItsNodeKnowsForTheHandlesOwner) {
  ASSERT_EQ(ping(), Errc::ok);
  target.inject({.action = FaultAction::drop, .lane = GetParam()});
  Endpoint later = origin.connect(only(target.address(), GetParam()));
  must(later.add(target.at(kCounter), 5, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 5U);
}

TEST_P(GivenOneLane, ThatIsOutSoDoesWorkWithABareKeyThatThePeerHasAccepted) {
  auto bare = target.at(kCounter);
  bare.owner = 0;
  must(endpoint.add(bare, 2, Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  target.inject({.action = FaultAction::drop, .lane = GetParam()});
  Endpoint later = origin.connect(only(target.address(), GetParam()));
  must(later.add(bare, 5, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 7U);
}

TEST_P(GivenOneLane, LosingItFailsNothingNotEvenAfterAReset) {
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  ASSERT_EQ(ping(), Errc::ok);
  handoffs.send(8);
  target.inject({.action = FaultAction::drop, .lane = GetParam()});
  handoffs.send(8);
  EXPECT_EQ(handoffs.finish(), 0U);
  must(endpoint.reset());
  EXPECT_EQ(ping(), Errc::ok);
}

TEST_P(GivenOneLane, IfItIsDownAnotherAddressTakesOverWhatIsOutstanding) {
  target.inject({.action = FaultAction::drop, .lane = GetParam()});
  must(endpoint.add(target.at(kSlot), 1));
  must(endpoint.redirect(target.address()));
  EXPECT_EQ(endpoint.peer(), only(target.address(), GetParam()));
  endpoint.fence();
  must(endpoint.fetch_add(target.at(kSlot), 1, Tag{}));
  const Completion fetched = next();
  EXPECT_EQ(fetched.code, Errc::ok);
  EXPECT_EQ(fetched.value, 1U);
}

TEST_P(GivenOneLane, RedirectingItBackAndForthInMidWorkTearsNothing) {
  const Address& whole = target.address();
  const std::array<Address, 3> addresses = {whole, Address{{whole.lanes[2], whole.lanes[1]}},
                                            only(whole, GetParam())};
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  for (unsigned round = 0; round < 24; ++round) {
    handoffs.send(2);
    must(endpoint.redirect(addresses[round % addresses.size()]));
  }
  EXPECT_EQ(handoffs.finish(), 0U);
}

TEST_P(GivenOneLane, AFaultThatNamesThePeerAndTheLaneStrikesTheFirstConnection) {
  for (unsigned at = 0; at < 4; ++at) {
    if (at != GetParam()) target.inject({.action = FaultAction::drop, .lane = at});
  }
  ASSERT_EQ(ping(), Errc::ok);
  must(origin.inject({.action = FaultAction::kill, .peer = target.address(), .lane = GetParam()}));
  ASSERT_EQ(ping(), Errc::peer_failed);
  EXPECT_THAT(std::string(endpoint.error()->message()),
              HasSubstr("lane " + std::to_string(GetParam()) + ": Connection reset"));
}

INSTANTIATE_TEST_SUITE_P(, GivenOneLane, testing::Values(0, 1, kFallbackLane),
                         testing::PrintToStringParamName());

class Learning : public testing::Test {
 protected:
  Errc ping() {
    must(endpoint->ping(Tag{}));
    return next_completion(origin.completions()).code;
  }
  [[nodiscard]] EndpointSnapshot state() const { return origin.snapshot().endpoints.at(0); }

  /// With new ports, but for the one that was lane `kept` and is now lane `as`.
  void restart(unsigned count, unsigned kept, unsigned as) {
    Address lanes = private_lanes(count);
    lanes.lanes[as].socket = peer->address().lanes[kept].socket;
    peer.reset();
    peer = must(Node::start(config_for(lanes)));
    must(endpoint->reset());
    ASSERT_EQ(ping(), Errc::ok);
    ASSERT_EQ(state().peer, peer->address());
  }
  void expect_it_goes_on_without(unsigned lane) {
    EXPECT_EQ(state().peer, peer->address());
    EXPECT_THAT(state().lanes, SizeIs(peer->address().lanes.size()));
    must(peer->inject({.action = FaultAction::kill, .lane = lane}));
    for (int round = 0; round < 2; ++round) EXPECT_EQ(ping(), Errc::ok);
  }

  Node origin = must(Node::start({}));
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(4))));
  std::optional<Endpoint> endpoint;
};

TEST_F(Learning, APeerThatRestartsWithOtherLanesIsLearntAfresh) {
  endpoint = origin.connect(only(peer->address(), 2));
  ASSERT_EQ(ping(), Errc::ok);
  restart(2, /*kept=*/2, /*as=*/1);
  expect_it_goes_on_without(1);
  restart(6, /*kept=*/1, /*as=*/4);
  expect_it_goes_on_without(4);
}

TEST_F(Learning, APredecessorsLanesAreDialledOnlyWhileItsSuccessorIsSilent) {
  endpoint = origin.connect(only(peer->address(), 2));
  ASSERT_EQ(ping(), Errc::ok);
  restart(1, /*kept=*/2, /*as=*/0);
  must(peer->inject({.action = FaultAction::stall}));
  must(endpoint->ping(Tag{}));
  await("the old lanes to be dialled", [&] { return state().peer != peer->address(); });
  peer->clear_faults();
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  EXPECT_EQ(state().peer, peer->address());
}

TEST_F(Learning, AWholeAddressFollowsAPeerThatRestartsOnItsFirstPortAlone) {
  endpoint = origin.connect(peer->address());
  ASSERT_EQ(ping(), Errc::ok);
  restart(4, /*kept=*/0, /*as=*/0);
  expect_it_goes_on_without(0);
}

TEST_F(Learning, APeerOnAWildcardIsLearntFromAHostThatItDoesNotAdvertise) {
  const LaneConfig anywhere{.listen = "0.0.0.0:0", .advertise = "127.0.0.7:0"};
  peer = must(Node::start({.lanes = {anywhere, anywhere}, .insecure = true}));
  Address given = only(peer->address(), 1);
  given.lanes[0].socket.ip.back() = 8;
  endpoint = origin.connect(given);
  ASSERT_EQ(ping(), Errc::ok);
  expect_it_goes_on_without(1);
}

TEST_F(Learning, NothingIsLearntThatWouldGoRoundARelay) {
  const Forwarder relay(peer->address().lanes[0].socket);
  const Address given{{{relay.front()}}};
  endpoint = origin.connect(given);
  ASSERT_EQ(ping(), Errc::ok);
  EXPECT_EQ(state().peer, given);
  EXPECT_THAT(state().lanes, SizeIs(1));
}

TEST_F(Learning, AChoiceOfSeveralLanesIsKeptTo) {
  const std::vector<LaneAddress>& lanes = peer->address().lanes;
  for (const Address& given : {Address{{lanes[0], lanes[2]}}, Address{{lanes[1], lanes[1]}}}) {
    endpoint = origin.connect(given);
    ASSERT_EQ(ping(), Errc::ok);
    EXPECT_EQ(state().peer, given);
  }
}

TEST_F(Learning, AGetThatAnyNodeCouldAnswerDoesNotGoByAnotherEndpointsLanes) {
  const Address given = only(peer->address(), 1);
  endpoint = origin.connect(given);
  ASSERT_EQ(ping(), Errc::ok);
  must(peer->inject({.action = FaultAction::drop, .lane = 1}));
  std::array<std::byte, 8> clock{};
  Endpoint later = origin.connect(given);
  must(later.get(clock, kNodeClock, Tag{}));
  EXPECT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
}

// Expected to fail: any node could answer a ping. This cannot be told from an address that has
// moved to a machine which has yet to answer, and that must not lead to the machine that had it.
TEST_F(Learning, KnownIssueALaneThatIsOutDoesNotLeadToTheOthersOfAPeerThatTheNodeHasMet) {
  const Address given = only(peer->address(), 1);
  endpoint = origin.connect(given);
  ASSERT_EQ(ping(), Errc::ok);
  must(peer->inject({.action = FaultAction::drop, .lane = 1}));
  endpoint = origin.connect(given);
  const Errc outcome = ping();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Errc::ok), "peer_failed");
}

TEST_F(Learning, ALaneThatTheNodeHasMetLeadsToNoNeighbourAndHidesNoSuccessor) {
  const Address old = peer->address();
  endpoint = origin.connect(only(old, 1));
  ASSERT_EQ(ping(), Errc::ok);
  peer.reset();
  const Node neighbour = must(Node::start(config_for({{old.lanes[0], old.lanes[2]}})));
  endpoint = origin.connect(only(old, 1));
  EXPECT_EQ(ping(), Errc::peer_failed);

  peer = must(Node::start(config_for({{private_lanes(1).lanes[0], old.lanes[1]}})));
  EXPECT_EQ(must(origin.resolve(only(old, 1).to_string())), peer->address());
  endpoint = origin.connect(only(old, 1));
  EXPECT_EQ(ping(), Errc::ok);
  EXPECT_EQ(state().peer, peer->address());
  EXPECT_THAT(neighbour.snapshot().origins, testing::IsEmpty());
}

}  // namespace
}  // namespace stile::test
