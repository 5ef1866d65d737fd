#include "protocol/multipath/width.hpp"

#include <gtest/gtest.h>

#include "protocol/ids.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFull = wire::kFullLoad;
constexpr unsigned kHalf = kFull / 2;

class AWidth : public testing::Test {
 protected:
  /// The width after a round with that load, on three lanes.
  std::size_t after(unsigned load, std::size_t most = kMaxStreams, Duration round = 25ms) {
    width_.observe_round(load, 3, most, now_ += round);
    return width_.streams();
  }

  Width width_;
  Instant now_ = Instant{} + 1h;
};

TEST_F(AWidth, DoublesWhileItsThreadsAreFullAndNoFurtherThanItMay) {
  EXPECT_EQ(after(kFull, 3), 0U);
  EXPECT_EQ(after(kFull), 6U);
  EXPECT_EQ(after(kFull, 10), 10U);
  EXPECT_EQ(after(kFull, 10), 10U);
  EXPECT_EQ(after(kFull), 16U);
}

TEST_F(AWidth, StaysForAnyTimeWhileItsThreadsAreHalfFull) {
  EXPECT_EQ(after(kHalf), 0U);
  after(kFull);
  for (int round = 0; round < 200; ++round) ASSERT_EQ(after(kHalf), 6U);
}

TEST_F(AWidth, DoesNotGrowTwiceByOneLoad) {
  after(kFull);
  EXPECT_EQ(after(kFull, kMaxStreams, 1ms), 6U);
  EXPECT_EQ(after(kFull), 12U);
}

TEST_F(AWidth, GivesUpOneOnEachLaneWhileItsThreadsMostlySleep) {
  after(kFull);
  after(kFull, 9);
  EXPECT_EQ(after(0), 6U);
  EXPECT_EQ(after(0, kMaxStreams, 1ms), 6U);
  EXPECT_EQ(after(0), 0U);
}

TEST_F(AWidth, IsKeptThroughTheColdStartOfAnotherTrain) {
  after(kFull);
  width_.observe_start(now_ += 500ms);
  EXPECT_EQ(after(0, kMaxStreams, 2ms), 6U);
}

TEST_F(AWidth, GivesUpAStepAtATimeWhileOthersWantTheCores) {
  after(kFull);
  after(kFull, 9);
  EXPECT_EQ(after(kFull, 0, 1ms), 9U);
  EXPECT_EQ(after(kFull, 0), 6U);
  EXPECT_EQ(after(kFull, 0), 0U);
  EXPECT_EQ(after(kFull), 0U);
  now_ += kLapse;
  EXPECT_EQ(after(kFull), 6U);
}

}  // namespace
}  // namespace stile::protocol
