// How an endpoint dials, and when it fails, while its node's thread is far behind.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr Duration kLag = 600ms;

/// A cold endpoint with one add. No new connection is spoken on unless a test says so.
class OnASaturatedThread : public testing::Test, public OriginRig {
 protected:
  OnASaturatedThread() {
    challenged = dials_every_lane = false;
    add(1);
  }

  [[nodiscard]] Saturation answering(unsigned lanes) const {
    return {.lag = kLag, .answered_at = now, .answering = lanes};
  }
  void tick(const Saturation& saturation, Duration worked = kLag) {
    origin.set_saturation(saturation);
    origin.handle_timeout(now, worked);
    run();
  }
  [[nodiscard]] std::vector<unsigned> open_lanes() const {
    std::vector<unsigned> lanes;
    for (const OriginEnd& end : ends) {
      if (!end.is_closed()) lanes.push_back(end.lane);
    }
    return lanes;
  }
  void answer(OriginEnd& end) {
    end.challenged = true;
    run(&end);
    tell(end, forge::welcome());
    tell(end, forge::ack(2_s));
  }
  Duration fails_after() {
    const Instant from = now;
    while (!origin.failure()) advance(kStep);
    return now - from;
  }
};

TEST_F(OnASaturatedThread, NoDialIsAddedToOneThatHasYetToLeave) {
  send();
  ends.front().channel->dial.await_thread();
  for (int round = 0; round < 3; ++round) {
    now += kLag;
    tick({.lag = kLag});
  }
  EXPECT_THAT(ends, SizeIs(1));
}

TEST_F(OnASaturatedThread, AnEndpointOutlastsItsTwoSecondsWhileThePeerAnswersOthers) {
  send();
  advance(1500ms);
  const std::size_t in_the_outage = ends.size();
  for (int round = 0; round < 8; ++round) {
    now += kLag;
    tick(answering(0b1111));
    ASSERT_FALSE(origin.failure());
  }
  ASSERT_THAT(ends, SizeIs(in_the_outage + 1));
  answer(ends.back());
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

TEST_F(OnASaturatedThread, ItFailsTwoSecondsAfterTheLastAnswerToAnyOfThem) {
  send();
  now += kLag;
  tick(answering(0b0001));
  origin.set_saturation({});
  EXPECT_EQ(fails_after(), 2s);
}

TEST_F(OnASaturatedThread, OneThatNeverGetsThroughFailsForWantOfProgress) {
  send();
  const Instant began = now;
  while (!origin.failure() && now < began + 2 * kProgressDeadline) {
    now += kLag;
    tick(answering(0b0001));
  }
  EXPECT_EQ(now - began, kProgressDeadline);
}

TEST_F(OnASaturatedThread, AResetDialsOneLaneThatWorksForOthers) {
  origin.reset({});
  origin.set_saturation(answering(0b1100));
  send();
  EXPECT_THAT(open_lanes(), ElementsAre(2));
}

TEST_F(OnASaturatedThread, WhichIsTheFallbackIfNoOtherDoes) {
  origin.set_saturation(answering(0b1000));
  send();
  ASSERT_THAT(open_lanes(), ElementsAre(3));
  answer(lane(3));
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

TEST_F(OnASaturatedThread, AnOverdueEndpointFollowsTheOthersToTheFallbackAtOnce) {
  send();
  ends.front().challenged = true;
  run(&ends.front());
  tell(ends.front(), forge::welcome());
  now += kLapse;
  tick(answering(0b1000));
  EXPECT_EQ(dials(3), 1U);
}

TEST_F(OnASaturatedThread, ADialOfTheFallbackIsNotDroppedForAnswersThatAreOlder) {
  const Saturation earlier = answering(0b0111);
  send();
  while (dials(3) == 0) advance(kStep);
  origin.set_saturation(earlier);
  origin.handle_dialling(*lane(3).channel, now);
  run();
  EXPECT_THAT(open_lanes(), testing::Contains(3));
}

TEST_F(OnASaturatedThread, ALaneThatTurnsItAwayDoesNotKeepItFromTheRest) {
  origin.set_saturation(answering(0b0100));
  send();
  kill(lane(2));
  EXPECT_THAT(open_lanes(), testing::IsSupersetOf({0, 1}));
}

TEST_F(OnASaturatedThread, OfTheDialsThatAnOutageLeftWaitingOnlyTheFirstLeaves) {
  origin.widen();
  send();
  for (OriginEnd& end : ends) end.channel->dial.await_thread();
  origin.set_saturation(answering(0b0111));
  for (OriginEnd& end : ends) origin.handle_dialling(*end.channel, now);
  run();
  EXPECT_THAT(open_lanes(), ElementsAre(0));
}

TEST_F(OnASaturatedThread, ASilentPeerIsLeftToThoseWhoAreAskingUntilAPortComesBack) {
  const Saturation silent{.lag = kLag, .others_are_asking = true};
  origin.set_saturation(silent);
  send();
  now += kLag;
  tick(silent);
  EXPECT_THAT(ends, IsEmpty());
  now += kLag;
  origin.handle_news(LaneId{2}, {.back_at = now, .spoke_at = now}, now);
  tick(silent);
  EXPECT_THAT(open_lanes(), testing::Contains(2));
}

TEST_F(OnASaturatedThread, AnothersSlowHandshakeAsAnOutageBeginsDoesNotPutTheFailureOff) {
  send();
  const Instant began = now;
  const PortNews news{.back_at = now + 1ms,
                      .round_trip = 1s,
                      .spoke_at = now + 2ms,
                      .time_to_speak = 1700ms,
                      .least_round_trip = 100us};
  while (!origin.failure()) {
    advance(kStep);
    origin.handle_news(LaneId{2}, news, now);
  }
  EXPECT_EQ(now - began, kPeerDeadline);
}

TEST_F(OnASaturatedThread, ATimerThatHasMissedTheLastMomentTriesEveryLaneOnceMore) {
  send();
  advance(1450ms);
  const std::array before{dials(0), dials(1), dials(2), dials(3)};
  now += kLag;
  tick({.lag = kLag});
  for (unsigned at = 0; at < before.size(); ++at) EXPECT_GT(dials(at), before.at(at));
  ASSERT_FALSE(origin.failure());
  now += kLag;
  tick({.lag = kLag});
  EXPECT_TRUE(origin.failure());
}

}  // namespace
}  // namespace stile::protocol
