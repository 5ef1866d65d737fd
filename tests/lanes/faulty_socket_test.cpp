// Several faults on one connection, and the end of a stall.
#include <gtest/gtest.h>

#include "lanes/sealed_pair.hpp"
#include "support/checks.hpp"

namespace stile::lanes {
namespace {

using namespace std::chrono_literals;

class TwoFaults : public testing::Test, public SealedPair {
 protected:
  void inject(Fault fault) {
    fault.direction = FaultDirection::received;
    faults.add(fault, test::Clock::now());
  }

  /// Sends so many bytes, and reads what the faults let through.
  std::size_t pass(std::size_t count) {
    Buffer bytes(count);
    const Bytes all(bytes);
    const std::size_t waiting = receiving->socket().unread_bytes();
    EXPECT_EQ(sending->write({&all, 1}).bytes, count);
    test::await("the bytes", [&] { return receiving->socket().unread_bytes() == waiting + count; });
    const MutableBytes room(bytes);
    return receiving->read({&room, 1}).bytes;
  }
};

TEST_F(TwoFaults, AStallHoldsWhileADropHasYetToBegin) {
  inject({.action = FaultAction::drop, .after_bytes = 1000});
  inject({.action = FaultAction::stall});
  EXPECT_EQ(pass(10), 0U);
  faults.clear();
  EXPECT_EQ(pass(10), 10U);
}

TEST_F(TwoFaults, ALaterOneWithALesserAllowanceDoesNotLiftOneThatHasBegun) {
  inject({.action = FaultAction::stall, .after_bytes = 100});
  EXPECT_EQ(pass(200), 100U);
  inject({.action = FaultAction::stall, .after_bytes = 50});
  EXPECT_EQ(pass(200), 0U);
}

TEST_F(TwoFaults, TheOneThatLastsKeepsItsCountWhenTheOtherEnds) {
  inject({.action = FaultAction::stall, .after_bytes = 100});
  EXPECT_EQ(pass(60), 60U);
  inject({.action = FaultAction::stall, .duration = 100ms});
  const auto over_by = test::Clock::now() + 100ms;
  EXPECT_EQ(receiving->service(), 0);
  test::await("its end", [&] { return test::Clock::now() > over_by; });
  EXPECT_EQ(pass(200), 40U);
}

TEST(Stall, SaysOnceThatItHasLetItsBytesGo) {
  SealedPair pair;
  pair.faults.add({.action = FaultAction::stall, .direction = FaultDirection::sent},
                  test::Clock::now());
  const Buffer bytes(10);
  const Bytes all(bytes);
  EXPECT_EQ(pair.sending->write({&all, 1}).bytes, all.size());
  EXPECT_EQ(pair.sending->service(), 0);
  EXPECT_FALSE(pair.sending->take_release());

  pair.faults.clear();
  EXPECT_EQ(pair.sending->service(), 0);
  EXPECT_TRUE(pair.sending->take_release());
  EXPECT_EQ(pair.sending->write({&all, 1}).bytes, all.size());
  EXPECT_FALSE(pair.sending->take_release());
}

}  // namespace
}  // namespace stile::lanes
