// Rates, whose figures may come from a peer.
#include "protocol/rate.hpp"

#include <gtest/gtest.h>

namespace stile::protocol {
namespace {

using namespace std::chrono_literals;

TEST(Rate, TurnsBytesIntoTimeAndBack) {
  EXPECT_EQ(Rate(2'000'000).time_for(1000), 500us);
  EXPECT_EQ(Rate(2'000'000).bytes_in(500us), 1000U);
  EXPECT_NEAR(static_cast<double>(Rate::of(1000, 500us).bytes_per_second()), 2'000'000, 10);
}

TEST(Rate, IsNeverZeroSoThatEverythingTakesAFiniteTime) {
  EXPECT_EQ(Rate::of(0, 1s).time_for(3), 3s);
  EXPECT_EQ((Rate(1) / 8).time_for(3), 3s);
}

TEST(Rate, TakesATimeThatRunsBackwardsForNone) {
  EXPECT_EQ(Rate(1000).bytes_in(-1s), 0U);
  EXPECT_EQ(Rate::of(5, Duration::min()), Rate::of(5, 0s));
}

TEST(Rate, WeighsWhatItRemembersAgainstASampleByTheirTimes) {
  EXPECT_NEAR(static_cast<double>(Rate(1000).followed_by(5000, 1s, 3s).bytes_per_second()), 2000,
              1);
}

TEST(Rate, SaturatesWithRoomToSpareForSums) {
  const Rate highest = Rate::of(UINT64_MAX, 0s);
  EXPECT_EQ(highest + highest, highest);
  EXPECT_EQ(highest * 1000, highest);
  EXPECT_LT(highest.bytes_in(Duration::max()), UINT64_MAX / 1000);
  EXPECT_GT(Rate(1).time_for(UINT64_MAX), 24h);
  EXPECT_LT(Rate(1).time_for(UINT64_MAX), Duration::max() / 1000);
}

}  // namespace
}  // namespace stile::protocol
