// A member that asks for bytes on many connections, and reads none.
#include <deque>

#include "hostile/victim.hpp"
#include "node/node_core.hpp"

namespace stile::test {
namespace {

using namespace protocol;

// To fill the room by connections would take thousands, and gigabytes of the kernel's.
class UnreadAnswers : public Victim {
 protected:
  UnreadAnswers() {
    for (std::uint8_t each = 1; each <= 32; ++each) {
      auto& hog = hogs.emplace_back(*node::NodeCore::of(victim).context->staging,
                                    SocketAddress{.port = each}, node::StagingArea::Host{each});
      for (std::size_t bytes = 1 << 30; bytes > 0; bytes /= 2)
        taken_bytes += hog.borrow_for_answers(bytes) ? bytes : 0;
    }
  }

  std::deque<node::StagingArea::Share> hogs;
  std::size_t taken_bytes = 0;
};

TEST_F(UnreadAnswers, BeyondTheNodesRoomTheyCostTheirConnection) {
  EXPECT_LE(taken_bytes, 768U << 20);
  std::vector gets(1000, wire::Descriptor{wire::Opcode::get, {}, 0, 65'536, bait.handle().key});
  for (std::uint16_t at = 0; at < static_cast<std::uint16_t>(gets.size()); ++at)
    gets[at].barrier_distance = at;
  ByteQueue frames;
  append_bundle(frames, {Sequence::first, Sequence::first}, gets);
  RawPeer peer = insider();
  peer.send(frames.bytes());
  EXPECT_TRUE(eventually([&] { return victim.snapshot().origins.at(0).connections == 0; }));
  EXPECT_EQ(refused(), 0U);
}

TEST_F(UnreadAnswers, APeerThatReadsIsServedMeanwhile) {
  std::ranges::fill(bait_memory, std::byte{7});
  Endpoint endpoint = honest.connect(victim.address());
  ASSERT_THAT(endpoint.get(block, bait.handle().at(0), Tag{}), Succeeds());
  EXPECT_TRUE(honest.completions().wait(std::chrono::minutes(1)).value().ok());
  EXPECT_EQ(block, bait_memory);
}

}  // namespace
}  // namespace stile::test
