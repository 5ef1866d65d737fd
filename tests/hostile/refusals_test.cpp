// What comes of handshakes that are refused.
#include "hostile/victim.hpp"

namespace stile::test {
namespace {

TEST(Refusals, AStrangersBadChecksumIsNotReportedAsDamageOfTheLane) {
  const Node victim = Node::start({.key = ClusterKey::generate()}).value();
  RawPeer stranger(victim.address().lanes[0].socket);
  stranger.send(bytes_of(lanes::Handshake::Opening{}));
  stranger.receive_to_end();
  const auto changes = victim.snapshot().lanes[0].changes;
  EXPECT_EQ(changes[static_cast<std::size_t>(LaneEvent::damaged)], 0U);
  EXPECT_EQ(changes[static_cast<std::size_t>(LaneEvent::refused)], 1U);
}

// Each would dial some 500 times a second, and their deadlines would wait behind that.
TEST(Refusals, EndpointsWithTheWrongKeyShareALimitOnDials) {
  constexpr int kEndpoints = 50;
  constexpr double kDialsPerSecond = 2000;
  const Node victim = Node::start({.key = ClusterKey::generate()}).value();
  Node node = Node::start({.key = ClusterKey::generate()}).value();
  const auto began = std::chrono::steady_clock::now();
  std::vector<Endpoint> endpoints;
  for (int count = 0; count < kEndpoints; ++count) {
    ASSERT_THAT(endpoints.emplace_back(node.connect(victim.address())).ping(Tag{}), Succeeds());
  }
  for (int count = 0; count < kEndpoints; ++count) {
    EXPECT_EQ(node.completions().wait(std::chrono::minutes(1)).value().code, Errc::peer_failed);
  }
  const auto refused = static_cast<double>(victim.snapshot().counters.connections_refused);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  EXPECT_LT(refused, kDialsPerSecond * took.count() + 32 * kEndpoints);
  for (const Endpoint& each : endpoints) {
    EXPECT_THAT(std::string(each.error()->message()), testing::HasSubstr("cluster key"));
  }
}

}  // namespace
}  // namespace stile::test
