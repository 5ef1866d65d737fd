#include "protocol/multipath/width.hpp"

#include <gtest/gtest.h>

#include "protocol/ids.hpp"

namespace stile::protocol {
namespace {

class AWidth : public testing::Test {
 protected:
  /// The width after a round at that rate, on three lanes.
  std::size_t after(std::uint64_t megabytes_per_second, std::size_t most = kMaxStreams) {
    width_.observe_round(Rate(megabytes_per_second * 1'000'000), 3, most, now_ += 1ms);
    return width_.streams();
  }

  Width width_;
  Instant now_ = Instant{} + 1h;
};

TEST_F(AWidth, GrowsByOneForEachLaneWhileThatPaysAndNoFurtherThanItMay) {
  EXPECT_EQ(after(100, 3), 0U);
  EXPECT_EQ(after(100), 6U);
  EXPECT_EQ(after(200), 9U);
  EXPECT_EQ(after(300, 10), 10U);
  EXPECT_EQ(after(400, 10), 10U);
}

TEST_F(AWidth, KeepsAStepThatGainsAnEighthEvenIfOnlyInItsThirdRound) {
  after(800, 6);
  EXPECT_EQ(after(500, 6), 6U);
  EXPECT_EQ(after(500, 6), 6U);
  EXPECT_EQ(after(900, 6), 6U);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(after(500, 6), 6U);
}

TEST_F(AWidth, TakesBackAStepThatGainsLessAndRestsLongerEachTime) {
  after(800);
  for (const auto rest : {100ms, 200ms, 400ms, 800ms, 1600ms, 3200ms, 3200ms}) {
    EXPECT_EQ(after(899), 6U);
    EXPECT_EQ(after(899), 6U);
    EXPECT_EQ(after(899), 0U);
    now_ += rest - 2ms;
    EXPECT_EQ(after(800), 0U);
    EXPECT_EQ(after(800), 6U);
  }
}

TEST_F(AWidth, TakesBackOnlyTheStepThatFailed) {
  after(100);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(after(200), 9U);
  EXPECT_EQ(after(200), 6U);
}

TEST_F(AWidth, MeasuresAStepAgainstTheBestRoundBeforeIt) {
  after(800, 3);
  after(100);
  after(800);
  after(800);
  EXPECT_EQ(after(800), 0U);
}

TEST_F(AWidth, GoesBackAStepAfterASecondToSeeWhetherItStillPays) {
  after(100, 9);
  after(200, 9);
  after(300, 9);
  now_ += kStableAfter - 2ms;
  EXPECT_EQ(after(300, 9), 9U);
  EXPECT_EQ(after(300, 9), 6U);
  EXPECT_EQ(after(200, 9), 9U);
}

TEST_F(AWidth, GivesUpAStepEachRoundWhileOthersWantTheCores) {
  after(100);
  after(200);
  EXPECT_EQ(after(300, 0), 6U);
  EXPECT_EQ(after(300, 0), 0U);
  EXPECT_EQ(after(300), 0U);
  now_ += kLapse;
  EXPECT_EQ(after(300), 6U);
}

}  // namespace
}  // namespace stile::protocol
