// A member that opens all the extra streams that it can.
#include "hostile/victim.hpp"

namespace stile::test {
namespace {

using namespace protocol;

class GreedyForStreams : public Victim {
 protected:
  /// True if it was welcomed.
  bool open_stream(std::uint8_t lane, std::uint8_t stream) {
    hello_.lane = LaneId{lane};
    hello_.stream = stream;
    RawPeer& peer = peers_.emplace_back(port(lane));
    return peer.shake_hands(key) && peer.say_hello(hello_);
  }

  wire::Hello hello_ = new_hello();
  std::deque<RawPeer> peers_;
};

TEST_F(GreedyForStreams, KeepsFifteenWhicheverLanesAndGenerationsItNames) {
  for (std::uint8_t lane = 0; lane < 4; ++lane) {
    // The same generation again, or a new one which asks to keep the last.
    if (lane % 2 == 0) hello_.keep = std::exchange(hello_.generation, successor(hello_.generation));
    for (std::uint8_t stream = 1; stream <= 15; ++stream) ASSERT_TRUE(open_stream(lane, stream));
  }
  ASSERT_TRUE(eventually([&] { return victim.snapshot().origins.at(0).connections == 15; }));
  for (; peers_.size() > 15; peers_.pop_front()) peers_.front().receive_to_end();
  expect_a_newcomer_is_served();
}

TEST_F(GreedyForStreams, IsRefusedASixteenth) {
  EXPECT_FALSE(open_stream(0, 16));
  EXPECT_FALSE(open_stream(0, 255));
  EXPECT_TRUE(victim.snapshot().origins.empty());
}

TEST(ExtraStreams, ThatBringNoWorkStartNoThreads) {
  const Node target = Node::start({.io_threads = 64}).value();
  std::vector<RawPeer> streams(100);
  for (RawPeer& stream : streams) {
    stream.connect(target.address().lanes[0].socket);
    ASSERT_TRUE(stream.shake_hands({}));
  }
  for (RawPeer& stream : streams) {
    protocol::wire::Hello hello = new_hello();
    hello.stream = 1;
    ASSERT_TRUE(stream.say_hello(hello));
  }
  EXPECT_LE(target.snapshot().io_threads_started, 3U) << "one for each fabric lane";
}

}  // namespace
}  // namespace stile::test
