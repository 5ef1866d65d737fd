// A target names a rest while its link is crowded, and origins keep to it.
#include "protocol/incast.hpp"

#include "rigs.hpp"

namespace stile::protocol {
namespace {

class CrowdOnALink : public testing::Test {
 protected:
  /// The link carries a piece every 5 ms, and the first so many members trickle all the while.
  void trickle(std::size_t count, Duration time) {
    for (const Instant until = now + time; now < until;) {
      now += 5ms;
      crowd.observe_bytes(kPieceBytes, now);
      for (Incast::Member& member : std::span(members).first(count)) {
        member.trickles_from = now - 5ms;
        crowd.observe_trickle(member, kPieceBytes, now);
      }
    }
  }

  void spread_over(std::size_t machines) {
    for (std::size_t at = 0; at < members.size(); ++at)
      members.at(at).machine = static_cast<std::uint16_t>(at % machines);
  }

  Incast crowd;
  std::array<Incast::Member, 400> members;
  Instant now = Instant{} + 1h;
};

TEST_F(CrowdOnALink, AFewSlowSendersAreNone) {
  trickle(kMostTrickling - 1, 10s);
  EXPECT_LT(crowd.pacing_delay(now), 5ms);
}

TEST_F(CrowdOnALink, ItsRestGrowsNoFasterThanTimePassesAndEndsWithIt) {
  trickle(400, 1s);
  EXPECT_THAT(crowd.pacing_delay(now), testing::AllOf(testing::Gt(900ms), testing::Lt(1300ms)));
  trickle(0, 1300ms);
  EXPECT_EQ(crowd.pacing_delay(now), 0ns);
}

TEST_F(CrowdOnALink, ItsRestOutlastsAnOutageThatItsMembersWould) {
  trickle(400, 1s);
  const Duration before = crowd.pacing_delay(now);
  now += kPeerDeadline;
  EXPECT_EQ(crowd.pacing_delay(now), before);
  EXPECT_EQ(crowd.pacing_delay(now + 1s), 0ns);
  trickle(0, 100ms);
  EXPECT_EQ(crowd.pacing_delay(now), before - 95ms);
}

TEST_F(CrowdOnALink, ButNotThePausesOfOneWhoStaysOn) {
  trickle(400, 1s);
  for (int pause = 0; pause < 5; ++pause) crowd.observe_bytes(1, now += 500ms);
  EXPECT_EQ(crowd.pacing_delay(now), 0ns);
}

TEST_F(CrowdOnALink, ThoseWhoTrickleRegardlessLeaveOthersAnEvenShare) {
  trickle(40, 60s);
  EXPECT_THAT(crowd.pacing_delay(now), testing::AllOf(testing::Gt(190ms), testing::Le(201ms)));
}

TEST_F(CrowdOnALink, MachinesThatAreAsBusyAsEachOtherRestAlike) {
  for (const std::size_t machines : {1, 4, 50, 200, 400}) {
    spread_over(machines);
    trickle(400, 20s);
    for (const Incast::Member& member : members)
      ASSERT_EQ(crowd.pacing_delay_of(member, now), crowd.pacing_delay(now)) << machines;
  }
}

TEST_F(CrowdOnALink, AQuietMachineRestsForOnePieceOfEachBusyOne) {
  spread_over(4);
  members.back().machine = 99;
  trickle(400, 20s);
  EXPECT_THAT(crowd.pacing_delay_of(members.back(), now),
              testing::AllOf(testing::Gt(15ms), testing::Le(21ms)));
  EXPECT_EQ(crowd.pacing_delay_of(members.front(), now), crowd.pacing_delay(now));
}

TEST_F(CrowdOnALink, AMachineThatHasLeftMakesRoomForAnother) {
  spread_over(400);
  trickle(400, 20s);
  spread_over(1);
  trickle(400, 20s);
  EXPECT_LE(crowd.pacing_delay_of({.machine = 99}, now), 6ms);
}

/// Others trickle in by the same link, and so there is a rest of a second or so.
class BesideACrowd : public CrowdOnALink, public testing::WithParamInterface<int> {
 protected:
  struct Rig : TargetRig {
    Incast* incast(const TargetChannel& /*channel*/) override { return link; }
    Incast* link = nullptr;
  };

  BesideACrowd() {
    trickle(400, 3s);
    to.link = &crowd;
    to.now = now;
    end.channel->round_trip = std::chrono::duration_cast<decltype(end.channel->round_trip)>(trip);
  }

  /// Its second half comes so long after its first. Returns the rest that is then named.
  Duration bring_piece(Duration time) {
    Buffer first = forge::bundle(Sequence{++pieces}, {forge::put(slot(0), 'a')});
    const Buffer second = cut_off(first, kPieceBytes / 2);
    to.tell(end, first);
    trickle(400, time);
    to.now = now;
    to.tell(end, second);
    end.take();
    to.tell(end, forge::probe());
    return 1ms * end.take().acks.at(0).reports.at(0).pacing_delay_ms;
  }

  const Duration trip = 1ms * GetParam();
  const Duration late = 4 * (kTrickleTime + 2 * trip);
  Rig to;
  TargetEnd& end = to.connect(0);
  std::uint64_t pieces = 0;
};

TEST_P(BesideACrowd, OneWhosePiecesComePromptlyIsNamedNoRest) {
  for (int piece = 0; piece < 8; ++piece) EXPECT_EQ(bring_piece(2 * trip), 0ns);
}

TEST_P(BesideACrowd, OneWhosePiecesComeLateRestsThoughOneIsPromptByLuck) {
  EXPECT_GT(bring_piece(late), 500ms);
  EXPECT_GT(bring_piece(0ms), 500ms);
}

TEST_P(BesideACrowd, AHiccupIsForgivenButNotAQueue) {
  for (int piece = 0; piece < 16; ++piece) bring_piece(0ms);
  EXPECT_EQ(bring_piece(late), 0ns);
  for (int piece = 0; piece < 8; ++piece) bring_piece(late);
  EXPECT_GT(bring_piece(late), 500ms);
}

TEST_P(BesideACrowd, OneThatIsSlowByItselfWaitsForOnePieceOfABusyMachine) {
  end.channel->member.machine = 1;
  for (int piece = 0; piece < 8; ++piece) EXPECT_EQ(bring_piece(late) / 4ms, 1);
}

// A slow link of its own looks the same as the crowd's queue.
TEST_P(BesideACrowd, KnownIssueOneThatIsSlowByItselfRestsWithACrowdOfManyMachines) {
  spread_over(400);
  trickle(400, 20s);
  to.now = now;
  end.channel->member.machine = 999;
  EXPECT_GT(bring_piece(late), 500ms);
}

INSTANTIATE_TEST_SUITE_P(, BesideACrowd, testing::Values(0, 10, 100));

/// Each lane has delivered one piece of a train, and has been told to rest for a second.
class Resting : public testing::Test, public OriginRig {
 protected:
  Resting() {
    origin.reset({});
    send();
    for (const unsigned index : {0, 1, 2}) welcome(index);
    for (int piece = 0; piece < 9; ++piece) put(0, 'a');
    send();
    EXPECT_THAT(take_sent(), ElementsAre(1, 2, 3));
    advance(kTrickleTime);
    floor = 4_s;
    report(0);
  }

  void welcome(unsigned on_lane) {
    const wire::Welcome body{
        .incarnation = kIncarnation, .session = kSession, .pacing_delay_ms = pacing_delay_ms};
    tell(on_lane, forge::frame(wire::FrameType::welcome, bytes_of(body)));
  }

  void report(unsigned on_lane) {
    std::vector<wire::LaneReport> lanes;
    for (std::uint8_t index = 0; index < 3; ++index) {
      lanes.push_back({.arrived_bytes = lane(index).channel->progress.written_bytes(),
                       .generation = lane(index).channel->generation,
                       .lane = LaneId{index},
                       .pacing_delay_ms = pacing_delay_ms});
    }
    const bool probed = lane(on_lane).channel->probe.composed_at() != kNever;
    tell(on_lane, forge::ack_with(floor, {now.time_since_epoch(), lanes, probed}));
  }

  /// Returns how many probes it has answered.
  int answer_for(Duration time) {
    int probes = 0;
    for (const Instant until = now + time; now < until; advance(kStep)) {
      for (const unsigned index : {0, 1, 2}) {
        if (lane(index).channel->probe.composed_at() == kNever) continue;
        report(index);
        ++probes;
      }
    }
    return probes;
  }

  Sequence floor{};
  std::uint16_t pacing_delay_ms = 1000;
};

TEST_F(Resting, ALaneTakesOnePieceAfterEachRest) {
  answer_for(990ms);
  EXPECT_THAT(take_sent(), IsEmpty());
  answer_for(30ms);
  EXPECT_THAT(take_sent(), ElementsAre(4, 5, 6));
}

TEST_F(Resting, IsNoTroubleSoItAsksSeldomAndDialsNothing) {
  const std::size_t dialled = ends.size();
  EXPECT_LE(answer_for(990ms), 3 * 11);
  EXPECT_EQ(ends.size(), dialled);
}

TEST_F(Resting, EndsAsSoonAsTheCrowdHasGone) {
  pacing_delay_ms = 0;
  answer_for(kLapse + kSlowestTick);
  EXPECT_THAT(take_sent(), SizeIs(6));
}

TEST_F(Resting, DoesNotHoldUpSmallWork) {
  pacing_delay_ms = 0;
  answer_for(kLapse + kSlowestTick);
  take_sent();
  pacing_delay_ms = 1000;
  floor = 10_s;
  report(0);
  add(1);
  send();
  EXPECT_THAT(take_sent(), ElementsAre(10));
}

// Otherwise a whole crowd would send at once, and the queue would drop the handshakes of the last.
TEST_F(Resting, LanesThatComeBackFromAnOutageSendAtDifferentTimesWithinARest) {
  for (const unsigned index : {0, 1, 2}) kill(lane(index));
  challenged = false;
  advance(1500ms);
  challenged = true;
  advance(kAskAgain);
  for (const unsigned index : {0, 1, 2}) welcome(index);
  EXPECT_THAT(take_sent(), IsEmpty());
  std::size_t pieces = 0;
  for (int step = 0; step < 100; ++step) {
    answer_for(10ms);
    const std::size_t more = take_sent().size();
    EXPECT_LT(more, 3U);
    pieces += more;
  }
  EXPECT_GE(pieces, 3U);
}

// Otherwise four losses of one piece would use up the time that the work has to move.
TEST_F(Resting, APieceThatIsLostAgainAndAgainStopsRestingInTime) {
  pacing_delay_ms = 8000;
  report(0);
  const Instant until = now + kProgressDeadline * 2 / 3;
  int tries = 0;
  while (now < until) {
    answer_for(kLapse);
    const std::vector<std::uint64_t> sent = take_sent();
    if (std::ranges::count(sent, 4U) == 0) continue;
    ++tries;
    for (const unsigned index : {0, 1, 2}) kill(lane(index));
    advance(kLongestBackoff + kSlowestTick);
    for (const unsigned index : {0, 1, 2}) welcome(index);
  }
  EXPECT_GT(tries, 25);
  EXPECT_FALSE(origin.failure());
}

// On a link that is far too full, most of a crowd has waited that long.
TEST_F(Resting, ButWhatFollowsThatPieceStillRests) {
  pacing_delay_ms = 8000;
  report(0);
  std::ptrdiff_t later = 0;
  for (const Instant until = now + kProgressDeadline * 2 / 3; now < until;) {
    const bool pressing = until - now < 4s;
    answer_for(kLapse);
    const std::vector<std::uint64_t> sent = take_sent();
    later += pressing ? std::ranges::count_if(sent, [](auto piece) { return piece > 4; }) : 0;
    if (sent.empty()) continue;
    for (const unsigned index : {0, 1, 2}) kill(lane(index));
    advance(kLongestBackoff + kSlowestTick);
    for (const unsigned index : {0, 1, 2}) welcome(index);
    advance(kTrickleTime);
  }
  EXPECT_LE(later, 6);
}

// A full queue drops probes too, and would end the rests that are to empty it.
TEST_F(Resting, GoesOnThoughItsProbesAreLost) {
  advance(900ms);
  EXPECT_THAT(take_sent(), IsEmpty());
}

TEST_F(Resting, DoesNotKeepWorkFromTheFallbackWhenTheFabricDies) {
  pacing_delay_ms = 8000;
  report(0);
  challenged = false;
  answer_datagrams(1U << 3U);
  advance(kLapse + kLongestDoubt + kSlowestTick);
  pacing_delay_ms = 0;
  OriginEnd& fallback = lane(3);
  fallback.challenged = true;
  run(&fallback);
  welcome(3);
  const wire::LaneReport alone{.generation = fallback.channel->generation, .lane = LaneId{3}};
  for (const Instant until = now + kLongestTimeout; now < until; advance(kStep)) {
    if (fallback.channel->probe.composed_at() == kNever) continue;
    tell(fallback, forge::ack_with(floor, {now.time_since_epoch(), {&alone, 1}, true}));
  }
  EXPECT_THAT(take_sent(), testing::Contains(4));
}

// Any longer would count as our own delay in asking, and be added to the deadline.
TEST_F(Resting, AsksAgainAfterALapseThoughThatIsBetweenTicks) {
  advance(kLapse + kSlowestTick + kSlowestTick / 4);
  for (const unsigned index : {0, 1, 2}) report(index);
  advance(kLapse + kSlowestTick / 10);
  EXPECT_NE(lane(0).channel->probe.composed_at(), kNever);
}

TEST_F(Resting, DoesNotPutOffTheDeadlineOfADeadPeer) {
  pacing_delay_ms = 8000;
  answer_for(500ms);
  challenged = false;
  advance(kPeerDeadline + kSlowestTick);
  EXPECT_TRUE(origin.failure());
}

}  // namespace
}  // namespace stile::protocol
