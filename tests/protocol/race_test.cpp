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

class ARaceBehindAnyQueue : public ARaceOfLanes, public testing::WithParamInterface<int> {};

TEST_P(ARaceBehindAnyQueue, CancelsNoFallbackForAFabricThatHasPassedNoData) {
  advance(4ms);
  for (; now - began < kPeerDeadline + 100ms; advance(5ms)) {
    OriginEnd& end = lane(0);
    if (end.is_closed()) continue;
    if (!end.challenged) {
      connect(end);
      speak(end);
      tell(end, forge::welcome());
    }
    if (end.channel->probe.composed_at() != kNever) tell(end, forge::report(1_s, {0}));
  }
  ASSERT_FALSE(origin.failure());
  for (std::size_t at = ends.size(); at-- > 0;) {
    if (!ends[at].is_closed()) kill(ends[at]);
  }
  while (lane(0).is_closed() || lane(kFallback).is_closed()) advance(kStep);
  advance(20ms);
  OriginEnd& fallback = lane(kFallback);
  ASSERT_FALSE(fallback.is_closed());
  for (std::uint8_t at = 0; at <= kFallback; ++at)
    origin.set_queue(LaneId{at}, {.delay = GetParam() * 1ms, .is_fresh = true});
  connect(lane(0));
  EXPECT_FALSE(fallback.is_closed());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ARaceBehindAnyQueue, testing::Values(0, 12));

TEST_F(ARaceOfLanes, CancelsNoDialThatASuccessorWaitsFor) {
  advance(20ms);
  OriginEnd& slow = lane(2);
  origin.await_lanes(0b100, now);
  connect(lane(0));
  EXPECT_FALSE(slow.is_closed());
}

TEST_F(ARaceOfLanes, AndThatLaneWaitsForNoTurn) {
  advance(300ms);
  origin.await_lanes(0b100, now);
  const std::size_t awaited = dials(2);
  const std::size_t other = dials(1);
  advance(1s);
  EXPECT_THAT(dials(2) - awaited, testing::AllOf(testing::Ge(60U), testing::Le(70U)));
  EXPECT_LE(dials(1) - other, 3U);
}

TEST_F(ARaceOfLanes, AndItsEarlierDialsAreGivenTimeToRetransmit) {
  advance(5ms);
  origin.await_lanes(0b100, now);
  advance(kLongestTimeout);
  EXPECT_GE(dials(2), 18U);
  for (const OriginEnd& end : ends) EXPECT_FALSE(end.lane == 2 && end.is_closed());
}

TEST_F(ARaceOfLanes, ButBehindAQueueOnEveryLaneItIsGivenTimeToAnswer) {
  for (std::uint8_t at = 0; at <= kFallback; ++at) origin.set_queue(LaneId{at}, {.delay = 100ms});
  advance(5ms);
  origin.await_lanes(0b100, now);
  advance(1s);
  EXPECT_THAT(dials(2), testing::AllOf(testing::Ge(3U), testing::Le(5U)));
}

TEST_F(ARaceOfLanes, GivesWayToBulkWhichNeedsThemAll) {
  advance(20ms);
  connect(lane(0));
  put_block(0, 'a');
  send();
  for (unsigned index = 0; index < kFallback; ++index) EXPECT_FALSE(lane(index).is_closed());
}

TEST_F(ARaceOfLanes, StillTriesEachLaneAtTheLastMoment) {
  OriginEnd& leader = next_dial_after(kPeerDeadline - 100ms);
  connect(leader);
  speak(leader);
  ASSERT_TRUE(lane((leader.lane + 1) % kFallback).is_closed());
  advance(began + kPeerDeadline - 1ms - now);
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

TEST_F(ARaceOfLanes, ButALateWelcomeEarnsNoOvertime) {
  OriginEnd& last = next_dial_after(1450ms);
  connect(last);
  advance(30ms);
  speak(last);
  advance(began + kPeerDeadline - 1ms - now);
  tell(last, forge::welcome());
  while (!origin.failure()) advance(kStep);
  EXPECT_EQ(now - began, kPeerDeadline);
}

/// A first contact in an outage. When that ends, one lane takes dials only so far.
class AFalseLeader : public OriginRig {
 public:
  struct Scene {
    Duration outage;
    std::array<Duration, 4> round_trips;  ///< kProgressDeadline for a lane that stays dark.
    bool speaks = false;                  ///< Lane 0 gets as far as the target's opening.
  };

  /// True if the target speaks on another lane before the endpoint has failed.
  [[nodiscard]] bool finds_a_sound_lane(const Scene& scene) {
    dials_every_lane = challenged = false;
    const Instant back_at = now + scene.outage;
    add(1);
    for (send(); !origin.failure(); run()) {
      now += 1ms;
      for (std::size_t at = 0; now >= back_at && at < ends.size(); ++at) {
        OriginEnd& end = ends[at];
        if (end.is_closed() || end.channel->dial.began_at() < back_at) continue;
        const auto trips = (now - end.channel->dial.began_at()) / scene.round_trips.at(end.lane);
        if (trips >= 2 && end.lane != 0) return true;
        if (trips >= 1 && !end.channel->has_connected()) origin.handle_connected(*end.channel, now);
        end.challenged = trips >= 2 && scene.speaks;
        run(&end);
      }
      origin.handle_timeout(now);
    }
    return false;
  }
};

TEST(AFalseLeaderNearTheDeadline, HidesNoLaneThatDiallingThemAllWouldFind) {
  constexpr Duration kDark = kProgressDeadline;
  std::vector<AFalseLeader::Scene> scenes;
  for (Duration outage = 1100ms; outage < 1900ms; outage += 47ms) {
    for (const Duration trip : {1ms, 20ms, 50ms, 100ms, 200ms}) {
      scenes.push_back({outage, {trip, trip, trip, trip}});
      scenes.push_back({outage, {1ms, trip, kDark, kDark}});
      scenes.push_back({outage, {trip, kDark, trip, kDark}, true});
      scenes.push_back({outage, {1ms, kDark, kDark, trip}, true});
    }
  }
  std::size_t compared = 0;
  for (const auto& scene : scenes) {
    AFalseLeader wide;
    wide.origin.widen();
    if (!wide.finds_a_sound_lane(scene)) continue;
    ++compared;
    EXPECT_TRUE(AFalseLeader().finds_a_sound_lane(scene)) << "scene " << &scene - scenes.data();
  }
  EXPECT_GT(compared, scenes.size() * 3 / 4);
}

}  // namespace
}  // namespace stile::protocol
