// What a node's heap holds for its peers. Both nodes are in this process, so an endpoint
// and its session together are what one peer costs a node that sends to it and hears from it.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "support/heap.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kPeers = 100;

class Memory : public testing::Test {
 protected:
  static Node start_node() { return must(Node::start({.io_threads = 2})); }

  Memory() { connect(kPeers); }

  void connect(std::size_t peers) {
    while (endpoints.size() < peers) endpoints.push_back(origin.connect(target.address()));
  }

  /// Each of the first peers has a slot of its own, behind the counter.
  void hand_off(std::size_t peer, ConstBytes block) {
    must(endpoints[peer].put(block, region.handle().at((1 + peer % kPeers) * kSlotBytes)));
    endpoints[peer].fence();
    must(endpoints[peer].fetch_add(region.handle().at(0), 1, Tag{}));
  }

  void complete(std::size_t handoffs) const {
    while (handoffs-- > 0) ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  }

  /// Too small to be shared between lanes, so that the others are connected and never used.
  void hand_off_a_piece_from_each_in_turn() {
    for (std::size_t peer = 0; peer < endpoints.size(); ++peer) {
      must(endpoints[peer].reset());
      must(endpoints[peer].ping(Tag{}));  // That dials every lane.
      hand_off(peer, ConstBytes(source).first(kPieceBytes));
      complete(2);
    }
  }

  [[nodiscard]] std::int64_t bytes_for_each_peer() const {
    return (heap_bytes() - heap_before) / std::ssize(endpoints);
  }

  static constexpr std::size_t kSlotBytes = 512 * kKiB;
  const std::vector<std::byte> source = pattern(2 * kSlotBytes, 1);
  std::vector<std::byte> memory = std::vector<std::byte>((1 + kPeers) * kSlotBytes);
  Node target = start_node();
  Node origin = start_node();
  Region region = must(target.register_region(memory));
  const std::int64_t heap_before = heap_bytes();
  std::vector<Endpoint> endpoints;
};

TEST_F(Memory, AnIdlePeerKeepsNoBufferOnAnyLane) {
  // TSan's heap rounds sizes further up than glibc's.
  const std::int64_t most_bytes = heap_is_a_sanitizers() ? 12 << 10 : 11'900;
  // So many that the 70 KiB of freed blocks in glibc's thread caches are not taken for theirs.
  connect(4 * kPeers);
  hand_off_a_piece_from_each_in_turn();
  await("the buffers to be given back", [&] { return bytes_for_each_peer() <= most_bytes; });
  const auto is_up = [](const LaneSnapshot& lane) { return lane.state == LaneState::up; };
  std::size_t lanes = 0;
  for (const auto& each : origin.snapshot().endpoints)
    lanes += std::ranges::count_if(each.lanes, is_up);
  // One that was still being dialled when its endpoint fell idle has been hung up.
  EXPECT_GT(lanes, 2 * endpoints.size());
}

TEST_F(Memory, PeersThatLendPagesDoNotEachKeepABufferToCheckThemIn) {
  hand_off_a_piece_from_each_in_turn();
  EXPECT_LT(bytes_for_each_peer(), 96 << 10);
}

TEST_F(Memory, TrainsArriveWholeThroughBuffersThatManyPeersShare) {
  constexpr std::size_t kBlocks = 3;
  const auto block = [&](std::size_t peer, std::size_t number) {
    return ConstBytes(source).subspan(kPeers * number + peer, kSlotBytes - peer);
  };
  for (std::size_t peer = 0; peer < kPeers; ++peer) {
    for (std::size_t number = 0; number < kBlocks; ++number) hand_off(peer, block(peer, number));
    complete(kBlocks);
    const ConstBytes last = block(peer, kBlocks - 1);
    EXPECT_TRUE(same(ConstBytes(memory).subspan((1 + peer) * kSlotBytes, last.size()), last));
  }
}

}  // namespace
}  // namespace stile::test
