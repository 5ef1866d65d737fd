#include "protocol/search/lag_watch.hpp"

#include <gtest/gtest.h>

namespace stile::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart = Instant{} + 1h;
constexpr Incarnation kPeer{7};

class ALagWatch : public testing::Test {
 protected:
  ALagWatch() { watch.note_lag(500ms, kStart); }

  LagWatch watch;
};

TEST_F(ALagWatch, KeepsTheLongestWaitUntilItsTaskIsDueAgain) {
  watch.note_lag(30ms, kStart + 400ms);
  EXPECT_EQ(watch.saturation(kPeer, kStart + 400ms).lag, 500ms);
  watch.note_lag(30ms, kStart + 600ms);
  EXPECT_EQ(watch.saturation(kPeer, kStart + 600ms).lag, 30ms);
  EXPECT_EQ(watch.saturation(kPeer, kStart + 800ms).lag, 0ms);
}

TEST_F(ALagWatch, NamesOnlyTheLanesThatAreStillAnswering) {
  watch.note_answer(0, kPeer, kStart, kStart);
  watch.note_answer(3, kPeer, kStart + 150ms, kStart);
  EXPECT_EQ(watch.saturation(kPeer, kStart + 200ms).answering, 0b1000);
  const Saturation later = watch.saturation(kPeer, kStart + 500ms);
  EXPECT_TRUE(later.answering.none());
  EXPECT_EQ(later.answered_at, kStart + 150ms);
}

TEST_F(ALagWatch, LetsNoLateBurstPutOffASiblingsFailure) {
  const auto after_an_answer = [&](Duration at, Duration asked_at) {
    watch.note_lag(500ms, kStart + at);
    watch.note_answer(0, kPeer, kStart + at, kStart + asked_at);
    return watch.saturation(kPeer, kStart + at).answered_at - kStart;
  };
  EXPECT_EQ(after_an_answer(0ms, 0ms), 0ms);
  EXPECT_EQ(after_an_answer(1s, 0ms), 0ms);
  EXPECT_EQ(after_an_answer(1900ms, 0ms), 100ms) << "it leaves time for the next";
  EXPECT_EQ(after_an_answer(1950ms, 1900ms), 1950ms);
}

TEST_F(ALagWatch, DoesNotLetOneProcessAnswerForAnother) {
  watch.note_answer(0, kPeer, kStart, kStart);
  watch.note_answer(1, Incarnation{9}, kStart, kStart);
  EXPECT_EQ(watch.saturation(kPeer, kStart).answered_at, Instant{});
  EXPECT_EQ(watch.saturation(Incarnation::unknown, kStart).answering, 0b0010);
}

TEST_F(ALagWatch, GivesTurnsToAskForAsLongAsASilenceLasts) {
  int turns = 0;
  for (Instant now = kStart; now < kStart + 2s; now += 100us) {
    ASSERT_TRUE(watch.lags(now));
    turns += watch.take_turn_to_ask(now) ? 1 : 0;
  }
  EXPECT_EQ(turns, 500);
}

}  // namespace
}  // namespace stile::protocol
