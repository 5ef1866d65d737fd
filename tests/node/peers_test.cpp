#include "node/peers/peers.hpp"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace stile::node {
namespace {

using protocol::Incarnation;

class ANodesPeers : public testing::Test {
 protected:
  Peers peers;
  const Address lanes = *Address::parse("10.0.0.1:1,10.1.0.1:1");
  const Address renumbered = *Address::parse("10.0.0.1:1,10.1.0.2:1");
};

TEST_F(ANodesPeers, AreSharedByTheirLanesAndGoWithTheirLastEndpoint) {
  auto first = peers.at(lanes);
  auto second = peers.at(lanes);
  EXPECT_EQ(first, second);
  EXPECT_NE(peers.at(renumbered), first);
  peers.note_process(*first, Incarnation{7});
  first.reset();
  EXPECT_EQ(peers.find(Incarnation{7}), second);
  second.reset();
  EXPECT_EQ(peers.find(Incarnation{7}), nullptr);
  EXPECT_EQ(peers.size(), 0U);
}

TEST_F(ANodesPeers, AreFoundByTheProcessThatLastToldThoseLanes) {
  const auto before = peers.at(lanes);
  auto after = peers.at(renumbered);
  peers.note_process(*after, Incarnation{7});
  peers.note_process(*before, Incarnation{7});
  after.reset();
  EXPECT_EQ(peers.find(Incarnation{7}), before);
  peers.note_process(*before, Incarnation{9});
  EXPECT_EQ(peers.find(Incarnation{7}), nullptr);
  EXPECT_EQ(peers.find(Incarnation{9}), before);
  EXPECT_EQ(peers.find(Incarnation::unknown), nullptr);
}

TEST_F(ANodesPeers, MayComeAndGoOnSeveralThreadsAtOnce) {
  std::array<std::thread, 3> threads;
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      for (int round = 0; round < 20'000; ++round) {
        const auto peer = peers.at(lanes);
        peers.note_process(*peer, Incarnation{7});
        ASSERT_EQ(peers.find(Incarnation{7}), peer);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(peers.size(), 0U);
}

}  // namespace
}  // namespace stile::node
