// A lane breaks while a train has extra streams on it.
#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class WideTrain : public PairTestWith<FaultAction> {
 protected:
  /// Long enough for the streams to open, and then to carry most of it.
  static constexpr std::size_t kLongBlockBytes = 64 * kMiB;
  static constexpr unsigned kLane = 1;

  WideTrain() : PairTestWith({.size_bytes = kSlot + 2 * kLongBlockBytes, .streams = 2}) {}

  /// Returns in mid-block.
  void send_until_the_lane_has_extra_streams() {
    await("the lane has extra streams", [&] {
      handoffs_.send();
      ++sent_;
      const auto deadline = Clock::now() + kPatience;
      while (target.counter(kCounter) < sent_ && Clock::now() < deadline) {
        if (lane(kLane).streams > 1) return true;
        std::this_thread::sleep_for(100us);
      }
      return false;
    });
  }

  Handoffs handoffs_{
      endpoint, origin.completions(), target, {.block_bytes = kLongBlockBytes, .slots = 2}};
  std::uint64_t sent_ = 0;
};

TEST_P(WideTrain, TearsNoBlockAndItsStreamsCloseOnceItIsOver) {
  send_until_the_lane_has_extra_streams();
  must(origin.inject({.action = GetParam(), .lane = kLane}));
  handoffs_.send(2);
  EXPECT_EQ(handoffs_.finish(), 0U);

  // What a stall has held back now arrives, when its slots have been used again.
  origin.clear_faults();
  handoffs_.send(2);
  EXPECT_EQ(handoffs_.finish(), 0U);
  EXPECT_GT(counters().streams_opened, 0U);
  EXPECT_EQ(counters().errors, 0U);

  await("no extra stream is left at either end", [&] {
    unsigned connections = 0;
    for (const LaneSnapshot& each : state().lanes) {
      if (each.streams > 1) return false;
      connections += each.streams;
    }
    return target.origins().connections == connections;
  });
}

INSTANTIATE_TEST_SUITE_P(, WideTrain, every_fault_action(), action_name);

}  // namespace
}  // namespace stile::test
