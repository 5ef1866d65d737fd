#include "node/credit.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

TEST(Credit, ANodeThatKeepsUpSetsNoLimit) {
  EXPECT_EQ(credit_bytes(0), 0U);
  EXPECT_EQ(credit_bytes(12), 0U);
}

TEST(Credit, HundredsOfSendersShareAQuarterOfAGibibyte) {
  for (const std::size_t senders : {50, 200, 511}) {
    EXPECT_NEAR(static_cast<double>(senders * credit_bytes(3 * senders)), 256 << 20, 1 << 10);
  }
}

TEST(Credit, NoCrowdShutsASenderOut) {
  EXPECT_GE(credit_bytes(1'000'000), 64U << 10);
}

}  // namespace
}  // namespace stile::node
