#include "node/movers/gathering.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using Move = Task::Move;

class AConnectionThatLends : public testing::Test {
 protected:
  /// Gives where the last of those turns sends it.
  Move lend(unsigned turns) {
    Move move = Move::stay;
    for (unsigned turn = 0; turn < turns; ++turn) {
      gathering_.note_lending();
      move = gathering_.end_turn(false, false);
    }
    return move;
  }

  Gathering gathering_;
};

TEST_F(AConnectionThatLends, JoinsTheOthersOnlyOnceItHasLongDoneNothingElse) {
  EXPECT_EQ(lend(Gathering::kAfterTurns - 1), Move::stay);
  EXPECT_EQ(gathering_.end_turn(false, false), Move::stay) << "a turn that only reads an ack";
  EXPECT_EQ(lend(1), Move::gather);
  EXPECT_EQ(lend(1000), Move::gather);
}

TEST_F(AConnectionThatLends, LeavesThemAtItsFirstLargeCopy) {
  lend(Gathering::kAfterTurns);
  EXPECT_EQ(gathering_.end_turn(true, false), Move::home);
  EXPECT_EQ(gathering_.end_turn(true, false), Move::stay);
  lend(Gathering::kAfterTurns);
  EXPECT_EQ(gathering_.end_turn(true, true), Move::out);
}

TEST_F(AConnectionThatLends, NeverMovesIfItCopiesInBetween) {
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(lend(Gathering::kAfterTurns / 2), Move::stay);
    ASSERT_EQ(gathering_.end_turn(true, false), Move::stay);
  }
}

}  // namespace
}  // namespace stile::node
