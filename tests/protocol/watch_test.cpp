// Promise 6: when a peer is silent, for all the endpoints that wait for it.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr Duration kVerdict = kPeerDeadline + kLastAnswer;
constexpr Watch::Lanes kAllLanes{0b1111};

/// An add waits for a peer whose kernel takes every dial, and whose threads never get to one.
class AWatchedPeer : public testing::Test, public OriginRig {
 protected:
  AWatchedPeer() { dials_every_lane = challenged = false; }
  void issue() {
    add(1);
    send();
  }
  void wait(Duration time) {
    for (const Instant until = now + time; now < until && !origin.failure(); advance(kStep)) {
      for (OriginEnd& end : ends) {
        if (connects && !end.is_closed() && !end.channel->has_connected())
          origin.handle_connected(*end.channel, now);
      }
    }
  }
  Duration fails_after() {
    wait(2 * kProgressDeadline);
    return now - began;
  }

  const Instant began = now;
  bool connects = true;
};

TEST_F(AWatchedPeer, ThatSaysNothingFailsOnTimeForFewQuestionsAndDials) {
  connects = false;
  issue();
  EXPECT_EQ(fails_after(), kVerdict);
  EXPECT_LE(questions, 24U);
  for (const unsigned lane : {0, 1, 2}) EXPECT_EQ(dials(lane), 2U) << lane;
  EXPECT_EQ(dials(3), 3U) << "a fallback may be long, and has an early last call too";
}

TEST_F(AWatchedPeer, ThatIsStoppedGetsNoMoreForItsKernelsAnswers) {
  issue();
  EXPECT_EQ(fails_after(), kVerdict);
}

TEST_F(AWatchedPeer, ThatAnswersThatItIsBehindFailsOnlyForWantOfProgress) {
  lag = 1s;
  answer_datagrams(kAllLanes);
  issue();
  EXPECT_GE(fails_after(), kProgressDeadline);
  EXPECT_TRUE(origin.failure()->stalled);
}

TEST_F(AWatchedPeer, FailsOnTimeAfterTheLastQuestionThatItAnswered) {
  Instant asked_at{};
  echo = [&](unsigned /*lane*/) -> std::optional<Duration> {
    if (now - began > 3s) return std::nullopt;
    asked_at = now;
    return 300ms;
  };
  issue();
  wait(10s);
  EXPECT_GE(now - asked_at, kVerdict);
  EXPECT_LE(now - asked_at, 2250ms);
}

TEST_F(AWatchedPeer, IsFoundByAnyLaneThatIsBackAsTheTwoSecondsEnd) {
  echo = [&](unsigned lane) {
    return lane == 2 && now - began >= kPeerDeadline ? std::optional<Duration>(90ms) : std::nullopt;
  };
  issue();
  wait(3s);
  EXPECT_FALSE(origin.failure());
}

TEST_F(AWatchedPeer, IsAskedAndDialledByEveryLaneAsATransfersPatienceEnds) {
  connects = false;
  std::array<Instant, 4> asked_at{};
  echo = [&](unsigned lane) {
    asked_at.at(lane) = now;
    return std::optional<Duration>();
  };
  issue();
  wait(500ms);
  origin.set_patience(1400ms);
  wait(850ms);
  for (unsigned at = 0; at < asked_at.size(); ++at) {
    EXPECT_GE(asked_at.at(at) - began, 1300ms) << at;
    EXPECT_GE(lane(at).channel->dial.began_at() - began, 1200ms) << at;
  }
  EXPECT_EQ(fails_after(), kVerdict) << "its own two seconds are the same";
  for (const Instant at : asked_at) EXPECT_GE(at - began, kPeerDeadline);
}

TEST_F(AWatchedPeer, ThatOnlyDatagramsReachHasNoWorkingLane) {
  connects = false;
  answer_datagrams(kAllLanes);
  issue();
  EXPECT_LE(fails_after(), 2250ms);
}

TEST_F(AWatchedPeer, ButLosesDialsOnAWayThatLosesDatagramsTooWithoutFailing) {
  connects = false;
  echo = [&, count = 0](unsigned /*lane*/) mutable {
    return ++count % 3 == 0 ? std::optional<Duration>(kStep) : std::nullopt;
  };
  issue();
  wait(10s);
  EXPECT_FALSE(origin.failure());
}

TEST_F(AWatchedPeer, IsNotKeptAliveByAnotherProcess) {
  origin.expect(kIncarnation);
  answerer = Incarnation{raw(kIncarnation) + 1};
  answer_datagrams(kAllLanes);
  issue();
  EXPECT_EQ(fails_after(), kVerdict);
}

TEST_F(AWatchedPeer, NorByItsOwnAnswersIfItRefusesTheEndpoint) {
  origin.set_awaited(kIncarnation, kAllLanes);
  answer_datagrams(kAllLanes);
  issue();
  EXPECT_EQ(fails_after(), kVerdict);
}

TEST_F(AWatchedPeer, ThatDiesKeepsItsSignsThoughItsHostThenRefusesEveryLane) {
  origin.set_awaited(kIncarnation, {});
  lag = 1s;
  answer_datagrams(kAllLanes);
  issue();
  wait(1200ms);
  answer_datagrams({});
  wait(kLapse);
  origin.set_awaited(kIncarnation, kAllLanes);
  const Duration took = fails_after() - 1200ms;
  EXPECT_GE(took, kPeerDeadline);
  EXPECT_LE(took, 2250ms);
}

TEST_F(AWatchedPeer, NorByCopiesOfAnOldAnswerOrOneToNoQuestion) {
  issue();
  wait(10ms);
  const Instant asked_at = now;
  for (int copy = 0; copy < 30; ++copy) {
    watch.handle_answer({3, kIncarnation, began + 1ms}, now);
    watch.handle_answer({3, kIncarnation, now + 1h}, now);
    watch.handle_answer({kMaxLanes, kIncarnation, now}, now);
    wait(100ms);
  }
  EXPECT_TRUE(origin.failure());
  EXPECT_LE(now - asked_at, kVerdict);
}

TEST_F(AWatchedPeer, IsNotBlamedForAStopOfOurOwnProcessAndThatIsExcusedOnce) {
  issue();
  wait(500ms);
  now += 3s;
  const Duration took = fails_after() - 3s;
  EXPECT_GE(took, kPeerDeadline);
  EXPECT_LE(took, kVerdict);
}

TEST_F(AWatchedPeer, IsNotFailedByDatagramsAloneWhileOurThreadHasYetToDialIt) {
  add(1);
  origin.handle_issued(now);
  for (const Instant until = now + 5s; now < until; now += 1ms) keep_watch();
  EXPECT_FALSE(origin.failure());
}

/// Endpoints of one node, to one peer.
class SharedWatch : public testing::Test {
 protected:
  OriginRig& issue(bool is_held = false, Instant issued_at = kNever) {
    OriginRig& rig = rigs.emplace_back(small_pieces(), &watch);
    rig.dials_every_lane = rig.challenged = false;
    rig.now = now;
    rig.echo = [this](unsigned /*lane*/) {
      return now < lives_until || now >= back_at ? trip : std::nullopt;
    };
    rig.add(1);
    if (is_held) rig.origin.hold();
    if (issued_at != kNever) rig.origin.handle_issued(now, issued_at);
    rig.send();
    spans.emplace_back(std::min(now, issued_at), kNever);
    return rig;
  }
  void wait(Duration time) {
    for (const Instant until = now + time; now < until;) {
      now += 1ms;
      for (std::size_t at = 0; at < rigs.size(); ++at) {
        OriginRig& rig = rigs[at];
        rig.now = now;
        rig.keep_watch();
        if (rig.origin.must_dial() && rig.origin.release()) rig.origin.handle_issued(now);
        rig.origin.handle_timeout(now);
        rig.run();
        if (rig.origin.failure()) spans[at].second = std::min(spans[at].second, now);
      }
    }
  }
  [[nodiscard]] std::size_t count(std::size_t (*of)(const OriginRig&)) const {
    std::size_t sum = 0;
    for (const OriginRig& rig : rigs) sum += of(rig);
    return sum;
  }
  [[nodiscard]] std::size_t dials() const {
    return count([](const OriginRig& rig) { return rig.ends.size(); });
  }

  Instant now = Instant{} + 1h;
  Instant lives_until{};
  Instant back_at = kNever;
  std::optional<Duration> trip = 1ms;
  QuestionBudget budget;
  Watch watch{4, budget};
  std::deque<OriginRig> rigs;
  std::vector<std::pair<Instant, Instant>> spans;  ///< From each one's issue to its failure.
};

TEST_F(SharedWatch, AsksADeadPeerNoMoreForAHundredEndpointsThanForOne) {
  for (int count = 0; count < 100; ++count) issue();
  wait(kVerdict + 1ms);
  EXPECT_LE(dials(), 100U + 9);
  EXPECT_LE(count([](const OriginRig& rig) { return rig.questions; }), 24U);
  for (const auto& [issued_at, failed_at] : spans) EXPECT_LE(failed_at - issued_at, kVerdict + 1ms);
}

TEST_F(SharedWatch, CountsTheWaitForABusyThreadWhileASiblingAskedInVain) {
  issue();
  wait(500ms);
  for (const bool is_held : {false, true}) issue(is_held, now - 400ms);
  wait(kVerdict);
  for (const auto& [issued_at, failed_at] : spans) {
    EXPECT_GE(failed_at - issued_at, kPeerDeadline);
    EXPECT_LE(failed_at - issued_at, kVerdict + 1ms);
  }
}

TEST_F(SharedWatch, ButNoneOfItInWhichNobodyAsked) {
  const Instant issued_at = now;
  wait(400ms);
  const Instant asked_at = now;
  issue(/*is_held=*/false, issued_at);
  wait(200ms);
  issue(/*is_held=*/false, issued_at);
  wait(kVerdict);
  for (const auto& span : spans) EXPECT_EQ(span.second - asked_at, kVerdict);
}

TEST_F(SharedWatch, LetsEveryResetFindTheOneLaneThatWorksThoughNoDatagramPasses) {
  for (int count = 0; count < 16; ++count) {
    OriginRig& rig = rigs.emplace_back(small_pieces(), &watch);
    rig.dials_every_lane = rig.challenged = false;
    rig.now = now;
    rig.origin.reset(Tag{1});
    rig.send();
    spans.emplace_back(now, kNever);
  }
  for (const Instant until = now + 1s; now < until; wait(1ms)) {
    for (OriginRig& rig : rigs) {
      OriginEnd& end = rig.ends.back();
      if (end.lane != 3 || end.is_closed() || std::exchange(end.challenged, true)) continue;
      rig.run(&end);
      rig.tell(end, forge::welcome());
    }
  }
  for (OriginRig& rig : rigs) EXPECT_THAT(rig.succeeded(), ElementsAre(1));
}

TEST_F(SharedWatch, FailsHeldWorkTwoSecondsAfterItsIssueThoughNoneHasAPlace) {
  for (int count = 0; count < 60; ++count) {
    issue(/*is_held=*/true);
    wait(70ms);
  }
  wait(2250ms);
  for (const auto& [issued_at, failed_at] : spans) {
    EXPECT_GE(failed_at - issued_at, kPeerDeadline);
    EXPECT_LE(failed_at - issued_at, 2250ms);
  }
}

TEST_F(SharedWatch, KeepsHeldWorkWithoutADialForAsLongAsItsPeerAnswers) {
  lives_until = now + 40s;
  issue(/*is_held=*/true);
  wait(40s);
  EXPECT_EQ(dials(), 0U);
  EXPECT_EQ(spans[0].second, kNever);
  wait(kVerdict);
  EXPECT_NE(spans[0].second, kNever);
}

TEST_F(SharedWatch, KeepsHeldWorkThroughAnyOutageOfUnderTwoSeconds) {
  for (Duration calm = 1s; calm < 2500ms; calm += 37ms) {
    lives_until = now + calm;
    back_at = lives_until + 1990ms;
    OriginRig& rig = issue(/*is_held=*/true);
    wait(back_at - now + 300ms);
    ASSERT_EQ(spans.back().second, kNever) << calm / 1ms;
    rig.origin.cancel();
  }
}

TEST_F(SharedWatch, AndFailsItOnTimeWheneverItsPeerDies) {
  for (Duration calm = 1s; calm < 1300ms; calm += 37ms) {
    lives_until = now + calm;
    issue(/*is_held=*/true);
    wait(calm + 2250ms);
    EXPECT_NE(spans.back().second, kNever) << calm / 1ms;
  }
}

TEST_F(SharedWatch, ReleasesHeldWorkToMeetAnotherProcessThatAnswersForItsPeer) {
  back_at = now;
  OriginRig& rig = issue(/*is_held=*/true);
  rig.origin.set_awaited(Incarnation{raw(kIncarnation) + 1}, {});
  rig.origin.handle_issued(now);
  wait(600ms);
  EXPECT_GE(dials(), 1U);
}

TEST_F(SharedWatch, ReleasesHeldWorkToDialAPeerThatHasNeverAnsweredADatagram) {
  for (int count = 0; count < 20; ++count) issue(/*is_held=*/true);
  wait(kPeerDeadline);
  EXPECT_GE(dials(), 1U);
  EXPECT_LE(dials(), 12U);
}

}  // namespace
}  // namespace stile::protocol
