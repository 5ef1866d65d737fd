// The line that a train's streams form at its fences.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

/// Four blocks of one put each, all for one slot. The last three have come early.
class TheLineAtAFence : public testing::Test, public TargetRig {
 protected:
  TheLineAtAFence() {
    tell(second, block(2));
    tell(third, block(3));
    tell(fourth, block(4));
  }

  static Buffer block(unsigned number) {
    const Sequence put{number};
    return forge::bundle(put, {forge::put(slot(0), static_cast<char>(number)).fenced_at(put)});
  }
  TargetEnd& stream(std::uint8_t number) {
    return greet(
        {.start = Sequence::first, .era = Era{1}, .generation = Generation{1}, .stream = number});
  }

  const Duration park_for = Tuning{}.park_for;
  TargetEnd& first = connect(0);
  TargetEnd& second = stream(1);
  TargetEnd& third = stream(2);
  TargetEnd& fourth = stream(3);
};

TEST_F(TheLineAtAFence, WakesTheStreamWhoseTurnHasComeAndThenTheNextButNoOther) {
  const Buffer bytes = forge::bundle(1_s, {forge::add()});
  std::ranges::copy(bytes, target.begin_read(*first.channel, now).back().begin());
  target.end_read(*first.channel, bytes.size(), now);
  EXPECT_EQ(target.poll_wakeup(), second.channel);
  EXPECT_EQ(target.poll_wakeup(), third.channel);
  EXPECT_EQ(target.poll_wakeup(), nullptr);

  run(&second);
  EXPECT_TRUE(holds(0, 4));
  EXPECT_EQ(target.counters().staged_bytes, 0U);
}

TEST_F(TheLineAtAFence, GivesUpAsOneAndSoUncoversAReissueBehindItsLastStream) {
  tell(fourth, block(1));
  advance(park_for);
  EXPECT_TRUE(holds(0, 4));
}

TEST_F(TheLineAtAFence, MovesUpWhenItsHeadHangsUp) {
  EXPECT_TRUE(third.channel->queued);
  kill(second);
  EXPECT_FALSE(third.channel->queued);
  EXPECT_TRUE(fourth.channel->queued);
  EXPECT_TRUE(untouched(0));
}

}  // namespace
}  // namespace stile::protocol
