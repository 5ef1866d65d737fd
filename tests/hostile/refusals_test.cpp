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

}  // namespace
}  // namespace stile::test
