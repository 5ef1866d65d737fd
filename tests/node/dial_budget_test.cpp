#include "node/peers/dial_budget.hpp"

#include <gtest/gtest.h>

#include <array>
#include <span>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

class TheDialBudget : public testing::Test {
 protected:
  int spares_admitted_of_511(Duration later) {
    int admitted = 0;
    for (int peer = 0; peer < 511; ++peer) admitted += budget.admit_spare(now + later) ? 1 : 0;
    return admitted;
  }

  void tick(std::size_t unheard, Duration time) {
    for (const Instant until = now + time; now < until; now += 20ms) {
      for (auto& peer : std::span(peers).first(unheard)) budget.note_unheard(peer, now);
    }
  }

  DialBudget budget;
  std::array<DialBudget::Member, 258> peers;
  Instant now = Instant() + 1h;
};

TEST_F(TheDialBudget, LetsAFewSpareLanesDialAtOnceAndTheRestTwoAMillisecond) {
  EXPECT_EQ(spares_admitted_of_511(0ms), 33);
  EXPECT_EQ(spares_admitted_of_511(5ms), 10);
  EXPECT_EQ(spares_admitted_of_511(1min), 33);
}

TEST_F(TheDialBudget, HoldsNobodyBackWhileFewPeersAreUnheard) {
  tick(8, 1s);
  EXPECT_EQ(budget.redial_gap(now), 0ms);
}

TEST_F(TheDialBudget, IsSharedAmongThoseThatStillHaveWork) {
  tick(258, 1s);
  EXPECT_EQ(budget.redial_gap(now), 500ms);
  tick(18, 300ms);
  EXPECT_EQ(budget.redial_gap(now), 20ms);
  EXPECT_EQ(budget.redial_gap(now + 1s), 0ms);
}

TEST_F(TheDialBudget, IsLiftedForAMomentWhenOneComesBackButNotForEach) {
  tick(258, 1s);
  budget.note_heard(peers[257], now);
  EXPECT_EQ(budget.redial_gap(now + 20ms), 0ms);
  tick(257, 100ms);
  budget.note_heard(peers[256], now);
  EXPECT_GT(budget.redial_gap(now), 400ms);
}

}  // namespace
}  // namespace stile::node
