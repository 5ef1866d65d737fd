// Members that are many, and all speak at once. Each is told its share of the target's memory.
#include <deque>

#include "hostile/victim.hpp"
#include "protocol/tuning.hpp"
#include "support/checks.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

using namespace protocol;

/// What each origin of three connections gets, where there are so many connections.
constexpr std::size_t share_among(std::size_t connections) {
  return 256 * kMiB * 3 / connections;
}

class Crowd : public testing::Test {
 protected:
  void grow_to(std::size_t connections) {
    while (members.size() < connections) {
      RawPeer& member = members.emplace_back(target.address().lanes[0].socket);
      ASSERT_TRUE(member.shake_hands(key) && member.say_hello());
    }
  }

  static void probe(RawPeer& member) {
    ByteQueue frame;
    wire::append_frame(frame, wire::FrameType::probe, wire::Probe{Sequence::first});
    member.send(frame.bytes());
  }

  wire::Room room_for_one() {
    probe(members.front());
    return members.front().receive_ack().value().room;
  }

  /// The target finds a probe on every connection when it next runs.
  std::size_t least_window_in_a_rush() {
    target.stop();
    for (RawPeer& member : members) probe(member);
    target.resume();
    std::size_t least = SIZE_MAX;
    for (RawPeer& member : members) {
      const std::size_t bytes = member.receive_ack().value().room.window_bytes;
      if (bytes != 0) least = std::min(least, bytes);
    }
    return least;
  }

  const ClusterKey key = ClusterKey::generate();
  PeerProcess target{{.key = key}};
  std::deque<RawPeer> members;
};

TEST_F(Crowd, AllThatAreConnectedShareAQuarterOfAGibibyteToOpenWith) {
  for (const std::size_t connections : {3, 150, 300}) {
    grow_to(connections);
    EXPECT_EQ(room_for_one().opening_bytes, share_among(connections));
  }
  members.resize(30);
  EXPECT_TRUE(eventually([&] { return room_for_one().opening_bytes == share_among(30); }));
}

TEST_F(Crowd, WhileItIsIdleItCostsNobodyAnyOfTheLargestWindow) {
  grow_to(150);
  EXPECT_GE(room_for_one().window_bytes, 4 * Tuning().window_bytes);
}

TEST_F(Crowd, ThoseThatWaitForAThreadShareAsMuchUntilTheTargetHasCaughtUp) {
  constexpr std::size_t kConnections = 150;
  grow_to(kConnections);
  std::size_t least = 0;
  // How many are seen to wait depends on how the target's threads wake.
  EXPECT_TRUE(eventually([&] { return (least = least_window_in_a_rush()) <= share_among(24); }));
  EXPECT_GE(least, share_among(kConnections));
  EXPECT_EQ(least, share_among(share_among(1) / least));
  EXPECT_TRUE(eventually([&] { return room_for_one().window_bytes == share_among(1); }));
}

TEST(OverItsCap, ATargetGivesADistantPeerTimeForItsFirstOperationToArrive) {
  const Node target = Node::start({.max_connections = 1}).value();
  const SocketAddress port = target.address().lanes[0].socket;
  RawPeer distant(port);
  await("it is challenged", [&] { return distant.has_unread_bytes(); });
  std::this_thread::sleep_for(500ms);  // Its round trip.
  ASSERT_TRUE(distant.shake_hands({}) && distant.say_hello());

  RawPeer near(port);
  ASSERT_TRUE(near.shake_hands({}) && near.say_hello());
  await("the cap is kept", [&] { return near.was_hung_up_on() || distant.was_hung_up_on(); });
  EXPECT_FALSE(distant.was_hung_up_on());
}

}  // namespace
}  // namespace stile::test
