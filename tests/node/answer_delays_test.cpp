#include "node/peers/answer_delays.hpp"

#include <gtest/gtest.h>

#include <random>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

class AnswerDelaysTest : public testing::Test {
 protected:
  void answer(Duration delay, int times = 1) {
    while (times-- > 0) delays.observe(delay, now += 50ms);
  }

  AnswerDelays delays;
  Instant now = Instant() + 1h;
};

TEST_F(AnswerDelaysTest, FewAnswersAreLaterThanUsualThoughTheirTailIsLong) {
  std::minstd_rand random(1);
  int late = 0;
  for (int count = 0; count < 10'000; ++count) {
    const Duration delay = random() % 10 == 0 ? 20ms : 2ms;
    late += delay > delays.usual(now) ? 1 : 0;
    answer(delay);
  }
  EXPECT_LT(late, 400);
}

TEST_F(AnswerDelaysTest, OneStallAtMostDoublesTheWaitForADeadLane) {
  answer(100us, 10);
  EXPECT_LE(delays.usual(now), 1ms);
  answer(1s);
  EXPECT_LE(delays.usual(now), 2ms);
}

TEST_F(AnswerDelaysTest, TheWaitIsBoundedAndFallsAgainOnceAnswersArePrompt) {
  answer(1s, 100);
  EXPECT_EQ(delays.usual(now), 50ms);
  answer(100us, 600);
  EXPECT_LE(delays.usual(now), 1ms);
}

TEST_F(AnswerDelaysTest, APauseInDiallingForgetsThem) {
  answer(1s, 100);
  now += 3s;
  EXPECT_EQ(delays.usual(now), 0ms);
  answer(100us);
  EXPECT_LE(delays.usual(now), 1ms);
}

}  // namespace
}  // namespace stile::node
