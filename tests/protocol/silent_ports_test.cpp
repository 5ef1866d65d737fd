// How many of a crowd's rivals are really dialled.
#include "protocol/search/silent_ports.hpp"

#include <gtest/gtest.h>

namespace stile::protocol {
namespace {

using namespace std::chrono_literals;

class Rivals : public testing::Test {
 protected:
  /// How many are admitted, of so many in each millisecond.
  int dial(const SocketAddress& to, int each_millisecond, Duration time) {
    int admitted = 0;
    for (const Instant until = now + time; now < until; now += 1ms) {
      for (int each = 0; each < each_millisecond; ++each) admitted += pace.admit(to, now) ? 1 : 0;
    }
    return admitted;
  }

  SilentPorts pace;
  Instant now = Instant{} + 1h;
  const SocketAddress silent = SocketAddress::parse("10.0.0.1:7000").value();
  const SocketAddress other = SocketAddress::parse("10.0.0.1:7001").value();
};

TEST_F(Rivals, ToAPortThatAnswersNoneAreFewButKeepComing) {
  dial(silent, 20, 100ms);
  EXPECT_NEAR(dial(silent, 20, 1s), 500, 5);
}

TEST_F(Rivals, AllGoOnceThePortHasSpoken) {
  dial(silent, 20, 500ms);
  pace.heard(silent, 1ms, now);
  EXPECT_EQ(dial(silent, 20, 100ms), 2000);
}

TEST_F(Rivals, OrOnceItConnectsAgainWhichIsNewsForAll) {
  dial(silent, 20, 500ms);
  pace.connected(silent, 1ms, now);
  EXPECT_EQ(pace.news_of(silent).back_at, now);
  EXPECT_EQ(pace.news_of(other).back_at, Instant{});
  EXPECT_EQ(dial(silent, 20, 100ms), 2000);
}

TEST_F(Rivals, ButNotIfItKeepsConnectingAndSaysNothing) {
  int admitted = 0;
  for (int round = 0; round < 20; ++round) {
    pace.connected(silent, 1ms, now);
    admitted = dial(silent, 20, 50ms);
  }
  EXPECT_NEAR(admitted, 25, 1);
}

TEST_F(Rivals, ToAStoppedProcessDoNotFillItsBacklog) {
  int admitted = dial(silent, 1, 1ms);
  for (const Instant until = now + 30s; now < until; now += 15ms) {
    if (!(now.time_since_epoch() % 2ms == 0ms ? pace.admit(silent, now)
                                              : pace.admit_first(silent, now)))
      continue;
    ++admitted;
    pace.connected(silent, 1ms, now);
  }
  EXPECT_LT(admitted, 400);
  pace.heard(silent, 1ms, now);
  EXPECT_EQ(dial(silent, 20, 100ms), 2000);
}

TEST_F(Rivals, ToAPortWhereAnotherProcessAnswersAreNotSlowed) {
  for (const Instant until = now + 5s; now < until; now += 15ms) {
    ASSERT_TRUE(pace.admit(silent, now));
    pace.connected(silent, 1ms, now);
    pace.answered(silent);
  }
}

TEST_F(Rivals, OfOneEndpointAllGoHoweverLongThatLasts) {
  for (int silence = 0; silence < 100; ++silence) {
    for (const Duration gap : {400ms, 400ms, 400ms, 400ms, 100ms, 152ms, 76ms, 38ms, 19ms, 15ms}) {
      ASSERT_TRUE(pace.admit(silent, now));
      pace.connected(silent, 1ms, now);
      now += gap;
    }
  }
}

TEST_F(Rivals, ToAnotherPortAreNotHeldBack) {
  dial(silent, 20, 500ms);
  EXPECT_EQ(dial(other, 20, 100ms), 2000);
}

TEST_F(Rivals, OfAFewEndpointsAllGo) {
  for (int round = 0; round < 20; ++round, now += 150ms) EXPECT_EQ(dial(silent, 30, 1ms), 30);
}

}  // namespace
}  // namespace stile::protocol
