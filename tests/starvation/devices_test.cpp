// Memory runs out while blocks go from one device to another, and back.
#include "devices/scene.hpp"
#include "shortage.hpp"

namespace stile::test {
namespace {

class StarvedDevices : public testing::TestWithParam<bool>, public Heap {
 protected:
  static constexpr std::size_t kBytes = 3 * kPieceBytes;

  /// Whether the block, the add and the get all succeeded.
  bool hand_off_and_get() {
    std::size_t issued = peer.put(from, slot.handle().at(0), Tag{}) ? 1 : 0;
    peer.fence();
    issued += peer.add(word.handle().at(0), 1, Tag{}) ? 1 : 0;
    issued += peer.get(back, slot.handle().at(0), Tag{}) ? 1 : 0;
    bool whole = issued == 3;
    for (; issued > 0; --issued) whole &= next_completion(origin.completions()).ok();
    return whole;
  }

  std::uint64_t counter = 0;
  const Bytes from = allocate(kBytes);
  const Bytes to = allocate(kBytes);
  const Bytes back = allocate(kBytes);
  Threads of_origin;
  Threads of_target;
  Node origin = noting_threads(of_origin, [] { return must(Node::start({})); });
  Node target = noting_threads(of_target, [] { return must(Node::start({})); });
  const Region slot = must(target.register_region(to));
  const Region word = must(target.register_region(std::as_writable_bytes(std::span(&counter, 1))));
  Endpoint peer = origin.connect(target.address());
};

INSTANTIATE_TEST_SUITE_P(, StarvedDevices, testing::Bool(),
                         [](const auto& each) { return each.param ? "Origin" : "Target"; });

TEST_P(StarvedDevices, NoShortageAnnouncesATornBlockOrLeavesWorkStuck) {
  const bool at_origin = GetParam();
  ASSERT_TRUE(hand_off_and_get());
  std::int64_t struck = 0;
  for (std::int64_t round = 0; round < 160; ++round) {
    const std::uint64_t before = read_counter(counter);
    write(from, pattern(kBytes, round));
    const Shortage shortage(at_origin ? of_origin : of_target, round / 2, 1 + round % 2 * 2);
    const bool whole = hand_off_and_get();
    struck += Shortage::failures();
    Shortage::end();

    must(peer.reset(Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok) << round;
    const std::uint64_t added = read_counter(counter) - before;
    ASSERT_TRUE(whole ? added == 1 && holds(back, round) : at_origin && added <= 1) << round;
    ASSERT_TRUE(added == 0 || holds(to, round)) << round;
  }
  EXPECT_GT(struck, 0);
}

}  // namespace
}  // namespace stile::test
