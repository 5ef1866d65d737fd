// One process follows another at an address. Both are real, and their memory is the judge.
#include <gmock/gmock.h>

#include "support/checks.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

class Succession : public testing::Test {
 protected:
  Errc outcome(const Status& issued) {
    must(issued);
    return next_completion(origin.completions()).code;
  }
  Errc add_at(const PeerProcess& process) { return outcome(endpoint.add(process.at(0), 1, Tag{})); }
  /// It has the first lane of the old one, which must be dead, and others of its own.
  [[nodiscard]] PeerProcess::Options on_the_first_port() const {
    Address lanes = private_lanes(4);
    lanes.lanes[0] = old.address().lanes[0];
    return {.size_bytes = kMiB, .listen = lanes, .key = key};
  }

  const ClusterKey key = ClusterKey::generate();
  PeerProcess old{{.size_bytes = kMiB, .key = key}};
  Node origin = must(Node::start({.key = key}));
  const Address address = old.address();
  Endpoint endpoint = origin.connect(address);
};

TEST_F(Succession, ARestartOnTheSamePortsAnswersANewEndpointAtTheOldAddress) {
  ASSERT_NE(address.incarnation, 0U);
  old.restart();
  EXPECT_EQ(outcome(endpoint.ping(Tag{})), Errc::ok);
  EXPECT_EQ(add_at(old), Errc::ok);
  EXPECT_EQ(old.counter(0), 1U);
}

TEST_F(Succession, ANewPodOnTheFirstPortIsReportedAndThenAnswersAReset) {
  ASSERT_EQ(add_at(old), Errc::ok);
  old.kill();
  const PeerProcess pod(on_the_first_port());
  EXPECT_EQ(add_at(old), Errc::peer_restarted);
  ASSERT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
  EXPECT_EQ(add_at(pod), Errc::ok);
  EXPECT_EQ(pod.counter(0), 1U);
}

TEST_F(Succession, ItsHandleReachesItByTheOldAddressWithNoReset) {
  old.kill();
  const PeerProcess pod(on_the_first_port());
  EXPECT_EQ(add_at(pod), Errc::ok);
  EXPECT_EQ(pod.counter(0), 1U);
}

TEST_F(Succession, ItAnswersNoLookupByTheOldAddressAndGetsNoneOfTheOldWork) {
  old.kill();
  PeerProcess pod(on_the_first_port());
  pod.publish_memory();
  EXPECT_FALSE(origin.lookup(address, peer::kMemoryName));
  EXPECT_NE(add_at(old), Errc::ok);
  EXPECT_TRUE(untouched(pod.memory()));
}

TEST_F(Succession, APodOnNewPortsIsReachedByItsOwnAddress) {
  ASSERT_EQ(add_at(old), Errc::ok);
  old.kill();
  const PeerProcess pod({.size_bytes = kMiB, .key = key});
  endpoint = origin.connect(must(origin.resolve(pod.address().lanes[0].socket.to_string())));
  EXPECT_EQ(add_at(pod), Errc::ok);
  EXPECT_EQ(pod.counter(0), 1U);
}

/// The address's first lane leads to a standby.
class Standby : public Succession {
 protected:
  Standby() { connect_with_first_lane(standby.address().lanes[0].socket); }

  void connect_with_first_lane(const SocketAddress& socket) {
    Address shared = address;
    shared.lanes[0].socket = socket;
    endpoint = origin.connect(shared);
  }
  void resume_the_peer_and_expect_it_to_apply_nothing() {
    old.resume();
    await("it has read its connections to their ends",
          [&] { return old.origins().connections == 0; });
    EXPECT_EQ(old.counter(0), 1U);
  }

  PeerProcess standby{{.size_bytes = kMiB, .key = key}};
};

TEST_F(Standby, GetsNothingWhileThePeerLives) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
    ASSERT_EQ(add_at(old), Errc::ok);
  }
  EXPECT_EQ(old.counter(0), 20U);
  EXPECT_EQ(standby.counter(0), 0U);
}

TEST_F(Standby, ThatGetsALaneTakesOverFromAStoppedPeerWhichThenAppliesNothing) {
  Forwarder relay(address.lanes[0].socket);
  connect_with_first_lane(relay.front());
  ASSERT_EQ(add_at(old), Errc::ok);
  old.stop();
  relay.lead_to(standby.address().lanes[0].socket);
  ASSERT_EQ(add_at(old), Errc::peer_restarted);
  ASSERT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
  resume_the_peer_and_expect_it_to_apply_nothing();
  EXPECT_EQ(add_at(standby), Errc::ok);
  EXPECT_EQ(old.counter(0), 1U);
  EXPECT_EQ(standby.counter(0), 1U);
}

TEST_F(Standby, ThatHadItAllAlongTakesOverOnlyForItsHandle) {
  ASSERT_EQ(add_at(old), Errc::ok);
  old.stop();
  ASSERT_EQ(add_at(old), Errc::peer_failed);
  must(endpoint.reset());
  ASSERT_EQ(add_at(standby), Errc::ok);
  resume_the_peer_and_expect_it_to_apply_nothing();
  EXPECT_EQ(standby.counter(0), 1U);
}

}  // namespace
}  // namespace stile::test
