// Delay earns no dials, and hides no lane (journal/the-new-search.md).
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;
constexpr Watch::Lanes kAllLanes{0b1111};

class FirstContact : public OriginRig {
 public:
  FirstContact() { dials_every_lane = challenged = false; }

  void begin() {
    add(1);
    send();
  }
  void connect_after(Duration delay) {
    advance(delay);
    origin.handle_connected(*ends.front().channel, now);
  }
  /// Each step, and each datagram, takes so long.
  void finish_behind_a_queue(Duration delay) {
    answer_datagrams(kAllLanes, delay);
    begin();
    OriginEnd& end = ends.front();
    connect_after(delay);
    advance(delay);
    end.challenged = true;
    run(&end);
    advance(delay);
    tell(end, forge::welcome());
    advance(delay);
    tell(end, forge::ack(2_s));
  }
  [[nodiscard]] Watch::Lanes all_but_the_first() const {
    return Watch::Lanes(kAllLanes).reset(raw(origin.preferred_lane()));
  }
};

TEST(AFirstContactBehindAQueue, CostsOneDialAndAFewDatagramsWhateverTheDelay) {
  for (const Duration delay : {20ms, 100ms, 200ms}) {
    for (const bool resets : {false, true}) {
      FirstContact rig;
      if (resets) rig.origin.reset({});
      rig.finish_behind_a_queue(delay);
      EXPECT_THAT(rig.succeeded(), ElementsAre(1));
      EXPECT_THAT(rig.ends, SizeIs(1)) << delay / 1ms;
      EXPECT_LE(rig.questions, 2U) << delay / 1ms;
    }
  }
}

// Until something has come back, such a queue looks like a lane that passes no datagrams.
TEST(AFirstContactBehindAQueue, CostsOneSynMoreIfItIsDeeper) {
  FirstContact rig;
  rig.finish_behind_a_queue(400ms);
  EXPECT_THAT(rig.succeeded(), ElementsAre(1));
  ASSERT_THAT(rig.ends, SizeIs(2));
  EXPECT_TRUE(rig.ends.back().is_closed());
}

// The peer may be of 0.4, beside a process that is newer.
TEST(AFirstContactBehindAQueue, HasALastCallThoughItsMachineAnswersOthers) {
  using Of = QuestionBudget::Trip::Of;
  FirstContact rig;
  rig.own_budget.note_trip({}, {Of::datagram, 0, 100us}, rig.now);
  rig.own_budget.note_trip({}, {Of::fabric_connect, 0, 50ms}, rig.now);
  rig.begin();
  rig.advance(kPeerDeadline);
  for (unsigned lane = 0; lane < 4; ++lane) EXPECT_GE(rig.dials(lane), 1U) << lane;
}

// A node that makes few trips has to assume that any queue is full.
TEST(AFirstContactOnADeadLane, IsOnAnotherWithinASecondBehindAQueueThatLosesNothing) {
  using Of = QuestionBudget::Trip::Of;
  FirstContact rig;
  rig.own_budget.note_trip({}, {Of::datagram, 0, 100us}, rig.now);
  rig.own_budget.note_trip({}, {Of::fabric_connect, 0, 50ms}, rig.now);
  rig.answer_datagrams(rig.all_but_the_first(), 50ms);
  rig.begin();
  rig.advance(500ms);
  EXPECT_GE(rig.questions, 2U) << "or an outage from now on would pass for two seconds of silence";
  rig.advance(500ms);
  ASSERT_THAT(rig.ends, SizeIs(2));
  EXPECT_NE(rig.ends.back().lane, rig.ends.front().lane);
}

TEST(AFirstContactOnADeadLane, AndOnTheFallbackIfTheWholeFabricIsDead) {
  using Of = QuestionBudget::Trip::Of;
  FirstContact rig;
  rig.own_budget.note_trip({}, {Of::datagram, 0, 100us}, rig.now);
  rig.own_budget.note_trip({}, {Of::fabric_connect, 0, 50ms}, rig.now);
  rig.answer_datagrams(Watch::Lanes().set(kFallback), 50ms);
  rig.begin();
  rig.advance(800ms);
  EXPECT_EQ(rig.dials(kFallback), 1U);
}

/// The fabric is dead, and a dozen siblings' trains overflow the fallback's queue.
class AFirstContactBesideTrains : public testing::Test, public FirstContact {
 protected:
  static constexpr Duration kQueue = 20ms;

  AFirstContactBesideTrains() {
    own_budget.note_trip({}, {Of::fallback_connect, kFallback, 100us}, now);
    answer_datagrams(Watch::Lanes().set(kFallback), kQueue);
    for (Watch::Member& sibling : siblings) {
      sibling.turn_to(watch, 0, {});
      sibling.stand({.since = now, .asking_since = now, .lanes = 0b1111}, now);
    }
    advance(300ms);
    for (int step = 0; step < 1000; ++step) carry();
  }
  void overflow() {
    own_budget.note_trip({}, {Of::fallback_connect, kFallback, kQueue}, now);
    own_budget.note_loss({}, now, now);
  }
  /// For a millisecond, at 100 Mbit/s.
  void carry() {
    overflow();
    siblings.front().note_carried(12'500, now);
    siblings.front().note_proof(LaneId{kFallback}, kIncarnation, now);
    advance(1ms);
  }
  Duration time_to_dial_the_fallback(bool trains_move) {
    const Instant began = now;
    begin();
    while (dials(kFallback) == 0 && now - began < 10s) trains_move ? carry() : advance(1ms);
    return now - began;
  }

  using Of = QuestionBudget::Trip::Of;
  std::array<Watch::Member, 12> siblings;
};

TEST_F(AFirstContactBesideTrains, IsNotKeptFromAskingByTheirSigns) {
  EXPECT_LT(time_to_dial_the_fallback(/*trains_move=*/true), 250ms);
}

TEST_F(AFirstContactBesideTrains, DoesNotRestForAllThatWaitWithIt) {
  EXPECT_LT(time_to_dial_the_fallback(/*trains_move=*/false), 250ms);
}

TEST_F(AFirstContactBesideTrains, NorAfterSecondsInWhichNothingWasCarried) {
  for (int step = 0; step < 40; ++step, advance(100ms)) overflow();
  EXPECT_LT(time_to_dial_the_fallback(/*trains_move=*/false), 500ms);
}

TEST_F(AFirstContactBesideTrains, AsksAgainIfTheQueueLosesItsQuestion) {
  echo = [losses = 1](unsigned lane) mutable {
    return lane == kFallback && losses-- <= 0 ? std::optional(kQueue) : std::nullopt;
  };
  EXPECT_LT(time_to_dial_the_fallback(/*trains_move=*/true), 500ms);
}

TEST(AFirstContactOnADeadLane, PassesOverALaneWithAQueueWhicheverAnswersLast) {
  FirstContact rig;
  ASSERT_EQ(raw(rig.origin.preferred_lane()), 1);
  rig.begin();
  rig.advance(kStep);
  // Both answers are in before it next looks.
  Watch::Member sibling;
  sibling.turn_to(rig.watch, 0, {});
  sibling.stand({.since = rig.now, .lanes = 0b1111}, rig.now);
  const Instant asked_at = rig.now;
  sibling.ask(kAllLanes, asked_at);
  rig.keep_watch();
  rig.advance(30ms);
  sibling.ask(Watch::Lanes().set(kFallback), rig.now);
  rig.keep_watch();
  rig.watch.handle_answer({2, kIncarnation, asked_at}, rig.now);
  rig.watch.handle_answer({kFallback, kIncarnation, rig.now}, rig.now);
  rig.advance(100ms);
  ASSERT_GE(rig.ends.size(), 2U);
  EXPECT_EQ(rig.ends.at(1).lane, kFallback);
}

TEST(AFirstContactOnALongWay, ReachesTheOneLaneThatPassesTcp) {
  constexpr Duration kTrip = 50ms;
  for (unsigned sound = 0; sound < 4; ++sound) {
    FirstContact rig;
    const Instant began = rig.now;
    // The first packets on a lane wait for ARP.
    rig.echo = [&](unsigned /*lane*/) { return rig.now - began < kTrip ? 2 * kTrip : kTrip; };
    const auto has_connected = [&](const OriginEnd& end) {
      return end.lane == sound && !end.is_closed() &&
             rig.now - end.channel->dial.began_at() >= 2 * kTrip;
    };
    rig.begin();
    while (std::ranges::none_of(rig.ends, has_connected) && rig.now - began < 10s) rig.advance(1ms);
    EXPECT_LT(rig.now - began, 1500ms) << sound;
  }
}

TEST(AFirstContactOnALongWay, DialsAFallbackWithoutDatagramsIfTheFabricPassesOnlySmallPackets) {
  constexpr Duration kTrip = 50ms;
  FirstContact rig;
  rig.challenged = true;
  rig.answer_datagrams(Watch::Lanes(kAllLanes).reset(kFallback), kTrip);
  rig.put(0, 'a');
  rig.send();
  for (const Instant until = rig.now + 4s; rig.now < until && rig.dials(kFallback) == 0;) {
    rig.advance(kTrip);
    for (std::size_t at = 0; at < rig.ends.size(); ++at) {
      OriginEnd& end = rig.ends[at];
      if (end.is_closed() || rig.now - end.channel->dial.began_at() < kTrip) continue;
      if (!end.channel->is_up()) {
        rig.tell(end, forge::welcome());
        // Its first probe leaves ahead of the work, and all else is stuck behind that.
      } else if (end.channel->probe.composed_at() < end.channel->dial.began_at() + 3 * kTrip) {
        rig.tell(end, forge::report(1_s, {0, 0, 0, 0}));
      }
    }
  }
  EXPECT_GT(rig.dials(kFallback), 0U);
}

TEST(WorkInAJam, IsLeftToTcpUnlessSomeLaneHasNoQueue) {
  for (const bool is_clear : {false, true}) {
    FirstContact rig;
    rig.origin.set_grace(3s);
    // It has met the machine, or the grace would be all that it knows of the way.
    rig.own_budget.note_trip({}, {QuestionBudget::Trip::Of::datagram, 0, 100us}, rig.now);
    rig.answer_datagrams(rig.all_but_the_first(), is_clear ? kStep : 100ms);
    rig.begin();
    rig.advance(1s);
    EXPECT_EQ(rig.ends.size() > 1, is_clear);
  }
}

/// Its node makes many trips through a queue, which loses nothing.
class AContactBehindAStandingQueue : public testing::Test, public FirstContact {
 protected:
  static constexpr Duration kQueue = 130ms;

  AContactBehindAStandingQueue() {
    using Of = QuestionBudget::Trip::Of;
    for (unsigned lane = 0; lane < 4; ++lane) {
      own_budget.note_trip({}, {Of::fabric_connect, lane, 100us}, now);
      for (int trip = 0; trip < 16; ++trip)
        own_budget.note_trip({}, {Of::fabric_connect, lane, kQueue}, now);
    }
  }
  /// Its TCP connects, and no more is heard by it.
  void connect_the_last() {
    advance(kQueue);
    origin.handle_connected(*ends.back().channel, now, kQueue);
  }
  Duration time_to_dial() {
    const Instant began = now;
    for (const std::size_t before = ends.size(); ends.size() == before && now - began < 10s;)
      advance(1ms);
    return now - began;
  }
};

TEST_F(AContactBehindAStandingQueue, LeavesASecondLaneThatFailsAsSoonAsTheFirst) {
  answer_datagrams(all_but_the_first(), kQueue);
  begin();
  time_to_dial();
  answer_datagrams(all_but_the_first().reset(ends.back().lane), kQueue);
  connect_the_last();
  EXPECT_LT(time_to_dial(), 1s);
}

TEST_F(AContactBehindAStandingQueue, WaitsForOnlyTheFirstQuestionOnItsOwnLane) {
  constexpr unsigned kSound = 2;
  int own_questions = 0;
  Instant answered_at = kNever;
  // It answers what is asked between the first two of those.
  echo = [&](unsigned lane) -> std::optional<Duration> {
    if (lane == ends.front().lane) ++own_questions;
    if (lane != kSound || own_questions == 0) return std::nullopt;
    answered_at = std::min(answered_at, now + kQueue);
    return kQueue;
  };
  begin();
  connect_the_last();
  while (dials(kSound) == 0 && !origin.failure()) advance(1ms);
  EXPECT_GE(own_questions, 2);
  EXPECT_LT(now - answered_at, kQueue / 2);
}

TEST_F(AContactBehindAStandingQueue, FindsALaneThatHasComeBackThoughOthersAnswer) {
  const Instant began = now;
  bool has_asked = false;
  echo = [&](unsigned lane) -> std::optional<Duration> {
    has_asked |= lane == 0 && now - began > 1s;
    return lane == 0 ? std::nullopt : std::optional(kQueue);
  };
  Watch::Member waiting;
  waiting.turn_to(watch, 0, {});
  waiting.stand({.since = now, .asking_since = now, .lanes = 0b1111}, now);
  advance(4s);
  EXPECT_TRUE(has_asked);
}

TEST(AFirstContactOnADeadLane, IsNotHeldBackByAnothersQueue) {
  for (const unsigned slow : {0, 2}) {
    FirstContact rig;
    ASSERT_EQ(raw(rig.origin.preferred_lane()), 1);
    rig.echo = [&](unsigned lane) {
      return lane == 1 ? std::nullopt : std::optional<Duration>(lane == slow ? 600ms : kStep);
    };
    rig.begin();
    rig.advance(4ms);
    ASSERT_THAT(rig.ends, SizeIs(2));
    EXPECT_EQ(rig.ends.back().lane, 2 - slow);
  }
}

// See journal/bugs/first-contact-without-its-fallback-is-slow.md.
TEST(AFirstContactOnADeadLane, KnownIssueWaitsAQuarterOfASecondIfItsFallbackIsDeadToo) {
  FirstContact rig;
  rig.answer_datagrams(rig.all_but_the_first().reset(kFallback));
  rig.begin();
  rig.advance(240ms);
  EXPECT_THAT(rig.ends, SizeIs(1));
  rig.advance(20ms);
  EXPECT_GT(rig.dials(0) + rig.dials(2), 0U);
}

TEST(AFirstContactOnADeadLane, DialsOneOtherOfTheFabricWithinMilliseconds) {
  for (const bool has_connected : {false, true}) {
    FirstContact rig;
    rig.answer_datagrams(rig.all_but_the_first());
    rig.begin();
    if (has_connected) rig.connect_after(kStep);
    rig.advance(4ms);
    ASSERT_THAT(rig.ends, SizeIs(2));
    EXPECT_NE(rig.ends.back().lane, kFallback);
    EXPECT_NE(rig.ends.back().lane, rig.ends.front().lane);
  }
}

TEST(AFirstContactOnADeadFabric, DialsTheFallbackWithinMilliseconds) {
  FirstContact rig;
  rig.answer_datagrams(1U << kFallback);
  rig.begin();
  rig.advance(4ms);
  ASSERT_THAT(rig.ends, SizeIs(2));
  EXPECT_EQ(rig.ends.back().lane, kFallback);
}

TEST(AFabricThatPassesOnlyDatagrams, KeepsNoWorkFromAFallbackThatPassesNone) {
  for (const bool connects : {false, true}) {
    FirstContact rig;
    rig.answer_datagrams(0b0111);
    const Instant began = rig.now;
    for (rig.begin(); rig.dials(kFallback) == 0 && !rig.origin.failure(); rig.advance(kStep)) {
      OriginChannel& newest = *rig.ends.back().channel;
      if (connects && !newest.has_connected()) rig.origin.handle_connected(newest, rig.now);
    }
    EXPECT_LE(rig.now - began, 300ms);
    const OriginEnd& fallback = rig.lane(kFallback);
    rig.advance(300ms);
    EXPECT_FALSE(fallback.is_closed()) << "it may be long";
  }
}

TEST(AFabricThatPassesOnlyDatagrams, IsSoonLeftForAFallbackThatPassesThemToo) {
  OriginRig rig;
  rig.connect();
  rig.challenged = false;
  rig.advance(1ms);
  rig.answer_datagrams(kAllLanes);
  rig.add(1);
  rig.send();
  rig.advance(5ms);
  EXPECT_EQ(rig.dials(kFallback), 1U);
}

TEST(AFirstContactThatTakesAnyProcess, KeepsTheSignsOfOthersOnceOneHasWelcomedIt) {
  FirstContact rig;
  rig.answerer = Incarnation{raw(kIncarnation) + 1};
  rig.answer_datagrams(kAllLanes);
  rig.add(1);
  rig.origin.hold();
  rig.send();
  rig.advance(3s);
  rig.answer_datagrams({});
  rig.challenged = true;
  ASSERT_TRUE(rig.origin.release());
  rig.send();
  rig.tell(rig.ends.back(), forge::welcome());
  rig.advance(1500ms);
  EXPECT_FALSE(rig.origin.failure());
}

TEST(AFirstContactThatIsTurnedAway, TriesEachLaneAtOnceAndOneAtATime) {
  FirstContact rig;
  rig.begin();
  for (std::size_t count = 1; count < 4; ++count) {
    ASSERT_THAT(rig.ends, SizeIs(count));
    rig.kill(rig.ends.back());
  }
  for (const unsigned lane : {0, 1, 2, 3}) EXPECT_EQ(rig.dials(lane), 1U);
  EXPECT_EQ(rig.ends.back().lane, kFallback);
}

TEST(AFirstContactThatIsTurnedAway, WaitsForNoLaneThatDatagramsHaveShownDark) {
  FirstContact rig;
  rig.answer_datagrams(1U << kFallback);
  rig.begin();
  rig.advance(4ms);
  for (std::size_t round = 1; round <= 5; ++round) {
    ASSERT_EQ(rig.dials(kFallback), round);
    rig.kill(rig.lane(kFallback));
    // One round takes 40 ms, and the others none. A wait for a dark lane takes 250 ms.
    for (int step = 0; rig.dials(kFallback) == round; rig.advance(1ms)) ASSERT_LT(++step, 50);
  }
}

TEST(AFirstContactWithoutDatagrams, TriesTheFallbackSecondAndEveryLaneWithinASecond) {
  FirstContact rig;
  rig.begin();
  rig.advance(240ms);
  EXPECT_THAT(rig.ends, SizeIs(1));
  rig.advance(20ms);
  EXPECT_EQ(rig.dials(kFallback), 1U);
  rig.advance(740ms);
  for (const unsigned lane : {0, 1, 2, 3}) EXPECT_EQ(rig.dials(lane), 1U);
}

TEST(AFirstContactWithATargetThatLags, WaitsForItsTurnThere) {
  FirstContact rig;
  rig.lag = 400ms;
  rig.answer_datagrams(kAllLanes);
  rig.begin();
  rig.connect_after(kStep);
  rig.advance(800ms);
  EXPECT_THAT(rig.ends, SizeIs(1));
  rig.advance(100ms);
  EXPECT_GT(rig.ends.size(), 1U);
}

TEST(AFirstContactThatWaitsForASuccessor, KeepsTryingTheLaneThatHasYetToShowWhereItLeads) {
  FirstContact rig;
  rig.begin();
  rig.advance(300ms);
  rig.origin.await_lanes(0b100, rig.now);
  const std::size_t before = rig.dials(2);
  rig.advance(1s);
  EXPECT_GE(rig.dials(2) - before, 20U);
}

TEST(AFirstContactThatWaitsForASuccessor, AndGivesThatDialUpForNoOther) {
  FirstContact rig;
  rig.begin();
  rig.advance(20ms);
  rig.origin.await_lanes(0b100, rig.now);
  while (rig.dials(2) == 0) rig.advance(kStep);
  rig.connect_after(kStep);
  EXPECT_FALSE(rig.lane(2).is_closed());
}

class ALastCall : public testing::Test, public FirstContact {
 protected:
  ALastCall() {
    begin();
    advance(kPeerDeadline - kLapse + kStep);
  }
  void connect() { origin.handle_connected(*last().channel, now); }
  void speak() {
    last().challenged = true;
    run(&last());
  }
  OriginEnd& last() { return ends.back(); }
  Duration fails_after() {
    while (!origin.failure()) advance(kStep);
    return now - began;
  }

  const Instant began = now;
};

TEST_F(ALastCall, IsWaitedForThoughAQueueGrowsDuringItsHandshake) {
  advance(50ms);
  connect();
  advance(200ms);
  ASSERT_FALSE(origin.failure());
  speak();
  EXPECT_LE(fails_after(), 2250ms);
}

TEST_F(ALastCall, EarnsNoMoreByALateWelcome) {
  connect();
  speak();
  advance(300ms);
  tell(last(), forge::welcome());
  EXPECT_LE(fails_after(), 2250ms);
}

/// A first contact in an outage. When that ends, lane 0 takes dials only so far.
struct FalseLeader {
  Duration outage;
  std::array<Duration, 4> round_trips;  ///< kProgressDeadline for a lane that stays dark.
  bool speaks = false;                  ///< Lane 0 gets as far as the target's opening.

  /// True if the target speaks on another lane before the endpoint has failed.
  [[nodiscard]] bool hides_no_lane(bool passes_datagrams) const {
    FirstContact rig;
    const Instant back_at = rig.now + outage;
    rig.echo = [&](unsigned lane) {
      const bool passes = passes_datagrams && rig.now >= back_at && lane < round_trips.size();
      return passes ? std::optional(round_trips.at(lane)) : std::nullopt;
    };
    for (rig.begin(); !rig.origin.failure(); rig.advance(1ms)) {
      for (std::size_t at = 0; at < rig.ends.size(); ++at) {
        OriginEnd& end = rig.ends[at];
        if (end.is_closed() || end.channel->dial.began_at() < back_at) continue;
        const auto trips = (rig.now - end.channel->dial.began_at()) / round_trips.at(end.lane);
        if (trips >= 2 && end.lane != 0) return true;
        if (trips >= 1 && !end.channel->has_connected())
          rig.origin.handle_connected(*end.channel, rig.now);
        end.challenged = trips >= 2 && speaks;
        rig.run(&end);
      }
    }
    return false;
  }
};

TEST(ALaneThatOnlySeemsToWorkAfterAnOutage, HidesNoneThatDoes) {
  constexpr Duration kDark = kProgressDeadline;
  for (Duration outage = 1100ms; outage < 1900ms; outage += 47ms) {
    for (const Duration trip : {1ms, 20ms, 50ms, 100ms, 190ms}) {
      for (const FalseLeader& scene : {FalseLeader{outage, {trip, trip, trip, trip}},
                                       {outage, {1ms, trip, kDark, kDark}},
                                       {outage, {trip, kDark, trip, kDark}, true},
                                       {outage, {1ms, kDark, kDark, trip}, true}}) {
        for (const bool passes_datagrams : {true, false}) {
          if (!passes_datagrams && trip > 100ms) continue;  // The known issue below.
          EXPECT_TRUE(scene.hides_no_lane(passes_datagrams))
              << outage / 1ms << " ms, trips of " << scene.round_trips[0] / 1ms << " "
              << scene.round_trips[1] / 1ms << " " << scene.round_trips[2] / 1ms << " "
              << scene.round_trips[3] / 1ms << ", datagrams " << passes_datagrams;
        }
      }
    }
  }
}

// See journal/bugs/far-first-contact-without-datagrams-misses-a-return.md.
TEST(AFirstContactWithoutDatagrams, KnownIssueMissesAFarPeerThatIsBackInTime) {
  constexpr Duration kTrip = 350ms;
  EXPECT_FALSE(
      (FalseLeader{1100ms, {kTrip, kTrip, kTrip, kProgressDeadline}}.hides_no_lane(false)));
}

TEST(AFabricThatHasPassedNoData, HasNoDialOfTheFallbackGivenUpForItsSake) {
  FirstContact rig;
  const Instant began = rig.now;
  rig.begin();
  for (; rig.now - began < kPeerDeadline + 100ms; rig.advance(5ms)) {
    OriginEnd& end = rig.ends.front();
    if (!std::exchange(end.challenged, true)) {
      rig.run(&end);
      rig.tell(end, forge::welcome());
    }
    if (end.channel->probe.composed_at() != kNever) rig.tell(end, forge::report(1_s, {0, 0, 0}));
  }
  ASSERT_FALSE(rig.origin.failure());
  OriginEnd& fallback = rig.lane(kFallback);
  OriginEnd& fabric = rig.lane((rig.ends.front().lane + 1) % kFallback);
  rig.kill(rig.ends.front());
  rig.advance(20ms);
  ASSERT_FALSE(fallback.is_closed() || fabric.is_closed());
  rig.origin.handle_connected(*fabric.channel, rig.now);
  rig.run();
  EXPECT_FALSE(fallback.is_closed());
}

}  // namespace
}  // namespace stile::protocol
