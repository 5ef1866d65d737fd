#include "node/peers/partners.hpp"

#include <gtest/gtest.h>

#include <array>

#include "protocol/origin.hpp"

namespace stile::node {
namespace {

TEST(Partners, ADialIsBoundToItsCardUnlessTheLastWasAndHeardNothing) {
  const protocol::Tuning tuning;
  protocol::Debts debts;
  const protocol::Origin origin({}, {false, false}, tuning, debts);
  Partners partners;
  partners.update(std::array<ports::Partner, 2>{0, 1}, origin);

  EXPECT_TRUE(partners.begin_trial(0));
  EXPECT_TRUE(partners.begin_trial(1));
  partners.note_heard(1);
  EXPECT_TRUE(partners.begin_trial(1));
  EXPECT_FALSE(partners.begin_trial(0));
  EXPECT_TRUE(partners.begin_trial(0));
}

}  // namespace
}  // namespace stile::node
