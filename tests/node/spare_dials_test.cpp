#include "node/peers/spare_dials.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

TEST(SpareDials, AFewGoAtOnceAndTheRestTwoAMillisecond) {
  SpareDials dials;
  const auto admitted_of_511 = [&](Duration later) {
    int admitted = 0;
    for (int peer = 0; peer < 511; ++peer) admitted += dials.admit(Instant() + 1h + later) ? 1 : 0;
    return admitted;
  };
  EXPECT_EQ(admitted_of_511(0ms), 33);
  EXPECT_EQ(admitted_of_511(5ms), 10);
  EXPECT_EQ(admitted_of_511(1min), 33);
}

}  // namespace
}  // namespace stile::node
