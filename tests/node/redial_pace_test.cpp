#include "node/redial_pace.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

int admitted_of_511(RedialPace& pace, Instant now) {
  int admitted = 0;
  for (int peer = 0; peer < 511; ++peer) admitted += pace.admit(now) ? 1 : 0;
  return admitted;
}

TEST(RedialPace, AFewDialAtOnceAndTheRestTwoAMillisecond) {
  RedialPace pace;
  const Instant start = Instant() + 1h;
  EXPECT_EQ(admitted_of_511(pace, start), 33);
  EXPECT_EQ(admitted_of_511(pace, start + 5ms), 10);
  EXPECT_EQ(admitted_of_511(pace, start + 1min), 33);
}

}  // namespace
}  // namespace stile::node
