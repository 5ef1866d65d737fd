#include <gtest/gtest.h>

#include <memory>

#include "node/outbound/issue_times.hpp"
#include "node/peers/peers.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr Instant kDark = Instant{} + 1h;

class APeer : public testing::Test {
 protected:
  Peers peers;
  const std::shared_ptr<Peer> peer = peers.at(*Address::parse("10.0.0.1:1,10.1.0.1:1"));
};

TEST_F(APeer, OwnsTheLatestBareKeysThatItsProcessHasAcceptedAtItsOwnLanes) {
  constexpr protocol::Incarnation kProcess{7};
  constexpr auto kNobody = protocol::Incarnation::unknown;
  const SocketAddress& lane = peer->lanes().lanes[1].socket;
  peers.note_process(*peer, kProcess);
  for (std::uint64_t key = 11; key <= 15; ++key) peers.note_key(kProcess, RegionKey{key});
  EXPECT_EQ(peers.owner_of(RegionKey{11}, lane), kNobody);
  EXPECT_EQ(peers.owner_of(RegionKey{12}, lane), kProcess);
  EXPECT_EQ(peers.owner_of(RegionKey{12}, SocketAddress()), kNobody);
  peers.note_process(*peer, protocol::Incarnation{9});
  EXPECT_EQ(peers.owner_of(RegionKey{12}, lane), kNobody);
}

TEST(IssueTimes, AreThoseOfTheOldestWorkThatHasNotRetired) {
  IssueTimes times;
  times.note(0, kDark, 0);
  times.note(10, kDark + 1s, 0);
  times.note(20, kDark + 2s, 0);
  for (const std::uint64_t retired : {0, 9, 10, 19, 20}) {
    const Duration late = times.oldest(retired) - (kDark + retired / 10 * 1s);
    EXPECT_GE(late, 0s);
    EXPECT_LT(late, 20ms);
  }
}

}  // namespace
}  // namespace stile::node
