// What the origin records of how long its fences wait.
#include <numeric>

#include "rigs.hpp"

namespace stile::protocol {
namespace {

class FenceWaits : public testing::Test, public OriginRig {
 protected:
  FenceWaits() { connect(); }

  void hand_off() {
    put(0, 'a');
    origin.fence();
    add(1);
  }

  [[nodiscard]] std::uint64_t count() const {
    const auto counts = state().fence_waits.counts;
    return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  }
  [[nodiscard]] double total_us() const { return state().fence_waits.total.count() * 1e6; }
};

TEST_F(FenceWaits, LastUntilWhatCameBeforeIsAcknowledged) {
  hand_off();
  send();
  advance(300us);
  EXPECT_EQ(count(), 0U);
  tell(0, forge::ack(2_s));
  EXPECT_EQ(count(), 1U);
  EXPECT_NEAR(total_us(), 300, 0.001);
}

TEST_F(FenceWaits, AreEachTimedFromTheirOwnStart) {
  hand_off();
  send();
  advance(400us);
  hand_off();
  send();
  advance(100us);
  tell(0, forge::ack(4_s));
  EXPECT_EQ(count(), 2U);
  EXPECT_NEAR(total_us(), 500 + 100, 0.001);
}

TEST_F(FenceWaits, AreNothingBehindSettledWorkAndNotCountedBehindNone) {
  add(1);
  send();
  tell(0, forge::ack(2_s));
  advance(1s);
  origin.fence();
  origin.fence();
  add(2);
  send();
  EXPECT_EQ(count(), 1U);
  EXPECT_EQ(total_us(), 0);
}

TEST_F(FenceWaits, AreAllCountedThoughFewAreTimed) {
  for (int fences = 0; fences < 100; ++fences) {
    add(1);
    origin.fence();
  }
  send();
  advance(100us);
  tell(0, forge::ack(65_s));
  EXPECT_EQ(count(), 64U);
  advance(100us);
  tell(0, forge::ack(101_s));
  EXPECT_EQ(count(), origin.counters().fences);
  EXPECT_NEAR(total_us(), 64 * 100 + 36 * 200, 0.001);
}

TEST_F(FenceWaits, IncludeReleases) {
  put(0, 'a');
  release_add(1);
  send();
  tell(0, forge::ack(2_s));
  EXPECT_EQ(count(), 1U);
}

TEST_F(FenceWaits, LeaveOutFencesThatFailed) {
  hand_off();
  send();
  origin.cancel();
  hand_off();
  origin.reset({});
  send();
  EXPECT_EQ(count(), 0U);
}

TEST(WaitHistogram, CountsAWaitUnderTheFirstBoundThatItDoesNotExceed) {
  WaitHistogram waits;
  waits.record(10us, 1);
  waits.record(10us + 1ns, 2);
  waits.record(1h, 3);
  EXPECT_EQ(waits.counts[0], 1U);
  EXPECT_EQ(waits.counts[1], 2U);
  EXPECT_EQ(waits.counts.back(), 3U);
}

}  // namespace
}  // namespace stile::protocol
