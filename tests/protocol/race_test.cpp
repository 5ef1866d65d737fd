// When every lane is late, the first dial to get anywhere leads, and the others are cancelled.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

class ARaceOfLanes : public testing::Test, public OriginRig {
 protected:
  static constexpr unsigned kFallback = 3;

  ARaceOfLanes() {
    dials_every_lane = challenged = false;
    add(1);
    add(2);
    send();
  }

  void connect(OriginEnd& end, Duration round_trip = Duration::max()) {
    origin.handle_connected(*end.channel, now, round_trip);
    run();
  }
  void speak(OriginEnd& end) {
    end.challenged = true;
    run(&end);
  }
  OriginEnd& next_dial_after(Duration time) {
    advance(time);
    const std::size_t before = ends.size();
    while (ends.size() == before) advance(kStep);
    return ends.at(before);
  }
  [[nodiscard]] std::ptrdiff_t open_ends() const {
    return std::ranges::count(ends, false, &OriginEnd::is_closed);
  }

  const Instant began = now;
};

TEST_F(ARaceOfLanes, BehindAQueueCostsOneHandshake) {
  OriginEnd& first = ends.front();
  advance(80ms);
  ASSERT_EQ(open_ends(), 4);
  connect(first);
  advance(80ms);
  speak(first);
  advance(80ms);
  tell(first, forge::welcome());
  advance(80ms);
  tell(first, forge::report(2_s, {0}));
  advance(10ms);
  EXPECT_THAT(succeeded(), ElementsAre(1));
  EXPECT_THAT(ends, SizeIs(4));
  EXPECT_EQ(open_ends(), 1);
}

TEST_F(ARaceOfLanes, AndSoDoesOneToABusyTarget) {
  advance(4ms);
  for (OriginEnd& end : ends) connect(end);
  advance(40ms);
  ASSERT_EQ(open_ends(), 4);
  speak(lane(2));
  EXPECT_EQ(open_ends(), 1);
  EXPECT_THAT(lane(2).take().hellos, SizeIs(1));
}

TEST_F(ARaceOfLanes, BeginsAgainIfItsLeaderStopsAndIsThenRunToTheEnd) {
  advance(20ms);
  connect(lane(0));
  advance(3 * 20ms + kSlowestTick);
  ASSERT_EQ(open_ends(), 4);
  advance(20ms);
  connect(lane(1));
  EXPECT_EQ(open_ends(), 4);
}

TEST_F(ARaceOfLanes, BeginsAgainAtOnceIfItsLeaderIsLost) {
  advance(20ms);
  connect(lane(0));
  kill(lane(0));
  EXPECT_GE(open_ends(), 3);
}

TEST_F(ARaceOfLanes, HasNoLeaderIfOneOfThemIsPrompt) {
  advance(4ms);
  connect(ends.at(1));
  EXPECT_EQ(open_ends(), 4);
}

TEST_F(ARaceOfLanes, NorIfOnlyOurOwnThreadWasLate) {
  advance(80ms);
  connect(ends.front(), 50us);
  EXPECT_EQ(open_ends(), 4);
}

TEST_F(ARaceOfLanes, IsNotLedByAFallbackThatIsALittleFaster) {
  advance(20ms);
  connect(lane(kFallback));
  EXPECT_EQ(open_ends(), 4);
}

TEST_F(ARaceOfLanes, GivesWayToBulkWhichNeedsThemAll) {
  advance(20ms);
  connect(lane(0));
  put_block(0, 'a');
  send();
  for (unsigned index = 0; index < kFallback; ++index) EXPECT_FALSE(lane(index).is_closed());
}

TEST_F(ARaceOfLanes, StillTriesEachLaneAtTheLastMoment) {
  advance(kPeerDeadline - 60ms);
  connect(lane(0));
  advance(30ms);
  ASSERT_EQ(open_ends(), 1);
  advance(29ms);
  for (unsigned index = 0; index <= kFallback; ++index) {
    ASSERT_FALSE(lane(index).is_closed());
    EXPECT_GT(lane(index).channel->dial.began_at(), began + kPeerDeadline - 10ms);
  }
}

TEST_F(ARaceOfLanes, AHandshakeThatKeepsItsPaceIsNotDialledAgain) {
  origin.widen();
  advance(100ms);
  connect(lane(0));
  advance(100ms);
  speak(lane(0));
  advance(200ms);
  EXPECT_EQ(dials(0), 1U);
  advance(kLongestTimeout);
  EXPECT_GT(dials(0), 1U);
}

TEST_F(ARaceOfLanes, AHandshakeIsWaitedForThoughAQueueGrowsDuringIt) {
  OriginEnd& last = next_dial_after(kPeerDeadline - 50ms);
  connect(last);
  advance(100ms);
  ASSERT_FALSE(origin.failure());
  speak(last);
  while (!origin.failure()) advance(kStep);
  EXPECT_LE(now - began, 2250ms);
}

TEST_F(ARaceOfLanes, AndSoIsItsFirstAnswer) {
  OriginEnd& last = next_dial_after(1450ms);
  connect(last);
  advance(30ms);
  speak(last);
  advance(began + kPeerDeadline - 1ms - now);
  tell(last, forge::welcome());
  advance(80ms);
  EXPECT_FALSE(origin.failure());
  while (!origin.failure()) advance(kStep);
  EXPECT_LE(now - began, 2250ms);
}

}  // namespace
}  // namespace stile::protocol
