// What a search by dials alone did sooner (journal/dials-that-answers-earn.md). Each test has its
// bound, and passes only while that is missed.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;

TEST(ALoneConnectionThatFallsSilent, KnownIssueKeepsItsWorkForOverThreeMilliseconds) {
  NetworkRig network(NetworkRig::Unmet{}, 100us);
  network.from.dials_every_lane = false;
  const auto add = [&] {
    network.from.add(++network.handoffs);
    network.from.send();
    return network.drain();
  };
  add();
  network.links.at(network.from.ends.front().lane).stalled = true;
  EXPECT_GE(add(), 3ms);
}

/// An add waits for a peer that answers no datagram, and has stopped answering by TCP.
class WithoutDatagrams : public testing::Test, public OriginRig {
 protected:
  WithoutDatagrams() {
    connect();
    advance(1ms);
    challenged = false;
    add(1);
    send();
  }
};

TEST_F(WithoutDatagrams, KnownIssueTheFallbackIsNotDialledWithin200Milliseconds) {
  advance(kLongestDoubt);
  EXPECT_EQ(dials(kFallback), 0U);
}

TEST_F(WithoutDatagrams, KnownIssueNorAsTheLastFabricLaneIsReset) {
  for (const unsigned index : {0, 1, 2}) kill(lane(index));
  EXPECT_EQ(dials(kFallback), 0U);
}

TEST_F(WithoutDatagrams, KnownIssueALaneCanGoUndialledForOver750Milliseconds) {
  advance(1050ms);
  const std::size_t before = dials(0) + dials(1) + dials(2);
  advance(kTcpRecovery);
  EXPECT_LT(dials(0) + dials(1) + dials(2), before + 3);
}

TEST_F(WithoutDatagrams, KnownIssueOneThatWasNeverReachedHasNoDialInTheLastTenMilliseconds) {
  advance(kPeerDeadline - 10ms);
  const std::size_t before = dials(kFallback);
  advance(10ms);
  EXPECT_EQ(dials(kFallback), before);
}

}  // namespace
}  // namespace stile::protocol
