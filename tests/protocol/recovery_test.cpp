// Finding a lane that works in time: over long paths, and past lanes that only seem to work.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;

/// Here a dial takes one round trip to connect, and another until the target speaks.
class LongLanes : public NetworkRig {
 public:
  LongLanes(Duration fabric_rtt, Duration fallback_rtt) : NetworkRig(fabric_rtt / 2) {
    links[kFallback].delay = fallback_rtt / 2;
    from.challenged = false;
  }
  LongLanes(Unmet unmet, Duration rtt) : NetworkRig(unmet, rtt / 2) { from.challenged = false; }

  /// Keeps one add going.
  void work(Duration time) {
    for (const Instant until = from.now + time; from.now < until && !from.origin.failure();) {
      if (from.origin.idle()) {
        from.add(++handoffs);
        from.send();
      }
      advance(kStep);
      shake_hands();
    }
  }
  /// The connections that there are will not get through in time, whatever becomes of their lanes.
  void stall_connections() {
    for (OriginEnd& end : from.ends) end.stalled = true;
  }
  void cut(std::initializer_list<unsigned> lanes, bool is_cut = true) {
    for (const unsigned index : lanes) links.at(index).stalled = is_cut;
  }
  /// Every lane goes dark, and this one is back so long before the deadline.
  void lose_all_until(unsigned lane, Duration left) {
    drain();
    stall_connections();
    cut({0, 1, 2, 3});
    work(kPeerDeadline - left);
    cut({lane}, false);
  }
  [[nodiscard]] bool recovers(Duration within = 3s) {
    const std::uint64_t before = to.counter();
    work(within);
    return !from.origin.failure() && to.counter() > before + 1;
  }

  bool only_connects = false;  ///< The target's kernel answers a dial, and its process does not.

 private:
  void shake_hands() {
    for (std::size_t at = 0, count = from.ends.size(); at < count; ++at) {
      OriginEnd& end = from.ends[at];
      if (end.is_closed() || end.channel->state != OriginChannel::State::dialling) continue;
      if (!end.has_descriptor) continue;
      const Link& link = links.at(end.lane);
      end.stalled |= link.stalled;
      const Duration age = from.now - end.channel->dial.began_at();
      if (end.stalled || age < 2 * link.delay) continue;
      if (end.channel->heard.at() == Instant{})
        from.origin.handle_connected(*end.channel, from.now);
      end.challenged = age >= 4 * link.delay && !only_connects;
      if (end.challenged) from.run(&end);
    }
  }
};

TEST(LongLane, AStuckFallbackIsReplacedBesideAShortFabric) {
  LongLanes network(200us, 90ms);
  network.cut({0, 1, 2});
  ASSERT_TRUE(network.recovers());
  network.stall_connections();
  EXPECT_TRUE(network.recovers());
}

TEST(LongLane, SoIsOneOfAQuarterOfASecond) {
  LongLanes network(250ms, 250ms);
  network.cut({0, 1, 2});
  ASSERT_TRUE(network.recovers());
  network.stall_connections();
  EXPECT_TRUE(network.recovers());
}

TEST(LongLane, AndOnesThatAreLongerStill) {
  for (const Duration round_trip : {450ms, 600ms}) {
    LongLanes network(round_trip, round_trip);
    ASSERT_TRUE(network.recovers());
    network.stall_connections();
    EXPECT_TRUE(network.recovers(5s)) << round_trip / 1ms;
  }
}

TEST(LongLane, ThatIsTheOnlyOneLeftIsFoundWithoutDatagrams) {
  for (const Duration round_trip : {50ms, 100ms, 200ms, 300ms}) {
    for (const unsigned left : {0, 1, 2, 3}) {
      LongLanes network(NetworkRig::Unmet{}, round_trip);
      network.from.dials_every_lane = false;
      network.from.answer_datagrams({});
      ASSERT_TRUE(network.recovers());
      network.stall_connections();
      network.cut({0, 1, 2, 3});
      network.cut({left}, false);
      EXPECT_TRUE(network.recovers(5s)) << round_trip / 1ms << " ms, lane " << left;
    }
  }
}

TEST(LongLane, ToAStoppedProcessPutsNoFailureOffByItsKernelsAnswers) {
  for (const Duration round_trip : {60ms, 150ms, 300ms}) {
    for (const bool passes_datagrams : {true, false}) {
      LongLanes network(NetworkRig::Unmet{}, round_trip);
      network.from.dials_every_lane = false;
      if (!passes_datagrams) network.from.answer_datagrams({});
      ASSERT_TRUE(network.recovers());
      network.drain();
      network.to.asleep = network.only_connects = true;
      const Instant began = network.from.now;
      network.work(5s);
      EXPECT_LE(network.from.now - began, 2250ms) << round_trip / 1ms << " " << passes_datagrams;
    }
  }
}

TEST(LongLane, IsReachedWithOneDescriptor) {
  for (const Duration round_trip : {140ms, 200ms, 300ms}) {
    LongLanes network(round_trip, round_trip);
    network.from.limit_descriptors(1);
    ASSERT_TRUE(network.recovers());
    network.stall_connections();
    EXPECT_TRUE(network.recovers()) << round_trip / 1ms;
  }
}

TEST(LongLane, AFallbackIsReachedWithOneDescriptorBesideAShortFabric) {
  for (const Duration round_trip : {140ms, 200ms}) {
    LongLanes network(200us, round_trip);
    network.from.limit_descriptors(1);
    ASSERT_TRUE(network.recovers());
    network.cut({0, 1, 2});
    network.stall_connections();
    EXPECT_TRUE(network.recovers()) << round_trip / 1ms;
  }
}

TEST(LongLane, AllowingForOneDoesNotMakeAFirstContactWithOneDescriptorMissItsOnlyLane) {
  for (Duration outage = 200ms; outage <= 900ms; outage += 100ms) {
    for (const unsigned lane : {0, 1, 2, 3}) {
      LongLanes network(NetworkRig::Unmet{}, 200us);
      network.from.limit_descriptors(1);
      network.cut({0, 1, 2, 3});
      network.work(outage);
      network.cut({lane}, false);
      EXPECT_TRUE(network.recovers()) << outage / 1ms << " ms, lane " << lane;
    }
  }
}

TEST(LongLane, AFirstContactWithOneDescriptorReachesAFarPeer) {
  for (const Duration round_trip : {300ms, 450ms}) {
    LongLanes network(NetworkRig::Unmet{}, round_trip);
    network.from.limit_descriptors(1);
    EXPECT_TRUE(network.recovers()) << round_trip / 1ms;
  }
}

// See journal/bugs/far-peer-fails-with-1024-descriptors.md.
TEST(LongLane, KnownIssueWithOneConnectionAndNoSiblingAFartherPeerIsMissed) {
  LongLanes network(NetworkRig::Unmet{}, 600ms);
  network.from.limit_descriptors(1);
  EXPECT_FALSE(network.recovers());
}

TEST(LongLane, AndAFarFallbackThatHasNeverBeenUsed) {
  for (const Duration round_trip : {300ms, 400ms}) {
    LongLanes network(200us, round_trip);
    network.from.limit_descriptors(1);
    ASSERT_TRUE(network.recovers());
    network.cut({0, 1, 2});
    network.stall_connections();
    EXPECT_TRUE(network.recovers()) << round_trip / 1ms;
  }
}

TEST(LongLane, AFallbackThatHasNeverBeenMeasuredIsFoundAfterAnOutage) {
  for (Duration outage = 1100ms; outage <= 1600ms; outage += 50ms) {
    LongLanes network(200us, 95ms);
    network.cut({0, 1, 2, 3});
    network.work(outage);
    network.cut({kFallback}, false);
    EXPECT_TRUE(network.recovers()) << outage / 1ms;
  }
}

TEST(LongLane, AnOutageIsOutlivedIfItLeavesTimeForADialAndTwoRoundTrips) {
  constexpr Duration kRoundTrip = 90ms;
  for (Duration outage = 1400ms; outage <= 2s - 200ms - 2 * kRoundTrip; outage += 20ms) {
    LongLanes network(kRoundTrip, kRoundTrip);
    network.stall_connections();
    network.cut({0, 1, 2, 3});
    network.work(outage);
    network.cut({0, 1, 2, 3}, false);
    EXPECT_TRUE(network.recovers()) << outage / 1ms;
  }
}

/// What a timer's precision adds to the two round trips that promise 6 excuses.
constexpr Duration kMoment = 10ms;

TEST(ReturningLane, NeedsOnlyTwoRoundTrips) {
  for (const Duration round_trip : std::array<Duration, 5>{200us, 20ms, 90ms, 160ms, 250ms}) {
    for (const Duration spare : {0ms, 40ms, 110ms}) {
      LongLanes network(round_trip, round_trip);
      network.lose_all_until(1, 2 * round_trip + kMoment + spare);
      EXPECT_TRUE(network.recovers()) << round_trip / 1ms << " ms, and " << spare / 1ms;
    }
  }
}

TEST(ReturningLane, SoDoesAFallbackThatHasNeverBeenUsed) {
  for (const Duration round_trip : std::array<Duration, 5>{200us, 5ms, 30ms, 90ms, 200ms}) {
    for (const Duration spare : {0ms, 40ms, 110ms}) {
      LongLanes network(200us, round_trip);
      network.lose_all_until(kFallback, 2 * round_trip + kMoment + spare);
      EXPECT_TRUE(network.recovers()) << round_trip / 1ms << " ms, and " << spare / 1ms;
    }
  }
}

TEST(ReturningLane, IsFoundWithOneConnectionIfThereIsTimeToTryEachLane) {
  for (const unsigned lane : {0, 1, 2, 3}) {
    for (const Duration left : {30ms, 200ms, 600ms}) {
      LongLanes network(200us, 200us);
      network.from.limit_descriptors(1);
      network.work(100ms);
      network.lose_all_until(lane, left);
      EXPECT_TRUE(network.recovers()) << "lane " << lane << ", " << left / 1ms << " ms";
    }
  }
}

TEST(ReturningLane, WithOneConnectionItNeedsOnlyTwoRoundTrips) {
  bool all_are_found = true;
  for (const unsigned lane : {0, 1, 2}) {
    LongLanes network(90ms, 90ms);
    network.from.limit_descriptors(1);
    network.lose_all_until(lane, 2 * 90ms + kMoment);
    all_are_found &= network.recovers();
  }
  EXPECT_TRUE(all_are_found);
}

TEST(ReturningLane, WithOneConnectionALongFallbackThatIsNewIsFound) {
  LongLanes network(200us, 90ms);
  network.from.limit_descriptors(1);
  network.lose_all_until(kFallback, 300ms);
  EXPECT_TRUE(network.recovers());
}

TEST(WideFabric, HasEveryLaneTriedWithOneDescriptor) {
  OriginRig rig;
  rig.origin.reset({});
  rig.send();
  rig.advance(200us);
  rig.tell(0, forge::welcome());
  rig.challenged = false;
  rig.origin.handle_lanes(std::vector<bool>(kMaxLanes), rig.now);
  rig.limit_descriptors(1);
  rig.add(1);
  rig.send();
  while (!rig.origin.failure()) rig.advance(1ms);
  for (unsigned lane = 0; lane < kMaxLanes; ++lane) EXPECT_GE(rig.dials(lane), 1U) << lane;
}

TEST(LongLane, ADeadPeerIsReportedOnceTheLastAnswerIsOverdue) {
  for (const bool has_one_descriptor : {false, true}) {
    for (const Duration round_trip : std::array<Duration, 3>{200us, 90ms, 450ms}) {
      LongLanes network(round_trip, round_trip);
      if (has_one_descriptor) network.from.limit_descriptors(1);
      network.stall_connections();
      network.cut({0, 1, 2, 3});
      const Instant began = network.from.now;
      network.work(3s);
      EXPECT_EQ(network.from.now - began, kPeerDeadline + kLastAnswer);
    }
  }
}

TEST(LongLane, HandshakesThatLeadToNothingPutTheDeadlineOffOnlyALittle) {
  LongLanes network(90ms, 90ms);
  network.from.answer_datagrams({});
  const Instant began = network.from.now;
  while (!network.from.origin.failure()) {
    for (OriginEnd& end : network.from.ends) end.stalled |= end.channel && end.channel->is_up();
    network.work(kStep);
  }
  EXPECT_LE(network.from.now - began, 2250ms + kStep);
}

// See journal/bugs/handshakes-on-a-long-lane-put-off-failure.md.
TEST(LongLane, KnownIssueOnALongerOneTheyPutItOffByMoreThanIsPromised) {
  constexpr Duration kRoundTrip = 300ms;
  LongLanes network(kRoundTrip, kRoundTrip);
  network.from.answer_datagrams({});
  const Instant began = network.from.now;
  while (!network.from.origin.failure()) {
    for (OriginEnd& end : network.from.ends) end.stalled |= end.channel && end.channel->is_up();
    network.work(kStep);
  }
  EXPECT_GT(network.from.now - began, 2250ms + kStep);
  EXPECT_LE(network.from.now - began, kPeerDeadline + 4 * kRoundTrip);
}

/// A rival has just won, half a second into a silence.
class NewConnection : public testing::Test, public OriginRig {
 protected:
  NewConnection() { connect(); }
  OriginEnd& win() {
    send();
    advance(500ms);
    answer_datagrams(1U << 0U);
    for (int step = 0; step < 500 && dials(0) == 1; ++step) advance(1ms);
    OriginEnd& rival = lane(0);
    rival.take();
    tell(rival, forge::welcome());
    return rival;
  }
  void expect_the_probe_to_go_alone() {
    OriginEnd& rival = win();
    advance(100ms);
    EXPECT_THAT(rival.take().types, ElementsAre(wire::FrameType::probe));
    tell(rival, forge::report(1_s, {0, 0, 0}));
    EXPECT_THAT(rival.take().sequences(), ElementsAre(1));
  }
};

TEST_F(NewConnection, SendsNoPutsUntilItsProbeIsAnswered) {
  put(0, 'a');
  expect_the_probe_to_go_alone();
}

TEST_F(NewConnection, NorAsksForRepliesThatTheAnswerWouldShareAPacketWith) {
  get(0, kPieceBytes, 1);
  expect_the_probe_to_go_alone();
}

TEST_F(NewConnection, ButSmallWorkDoesNotWait) {
  add(1);
  EXPECT_THAT(win().take().sequences(), ElementsAre(1));
}

/// The fabric passes handshakes and probes. The fallback is sound, and a little longer.
class FalseLanes : public NetworkRig {
 public:
  explicit FalseLanes(Duration rtt) : NetworkRig(rtt / 2) { links[kFallback].delay = 2 * rtt / 3; }

  /// Keeps one put going, and calls `spoil` on each fabric connection that has taken it. Returns
  /// how long each put took.
  std::vector<Duration> put_for(Duration time, const std::function<void(OriginEnd&)>& spoil) {
    std::vector<Duration> waits;
    for (const Instant until = from.now + time; from.now < until && !from.origin.failure();) {
      const Instant began = from.now;
      hand_off(1, kPieceBytes);
      for (; !from.origin.idle(); advance(kStep)) {
        for (std::size_t at = 0; at < from.ends.size(); ++at) {
          OriginEnd& end = from.ends[at];
          if (end.lane == kFallback || end.is_closed() || end.channel->flights.empty()) continue;
          end.stalled = true;
          spoil(end);
        }
      }
      waits.push_back(from.now - began);
    }
    return waits;
  }
};

TEST(FalseFabric, WhoseConnectionsKeepEndingDoesNotKeepWorkFromTheFallback) {
  // They end slowly enough for one always to be back before the last has ended.
  constexpr Duration kRoundTrip = 60ms;
  FalseLanes network(kRoundTrip);
  const auto waits = network.put_for(3s, [&](OriginEnd& end) {
    if (network.from.now - end.channel->flights.front().sent_at >= kRoundTrip)
      network.from.kill(end);
  });
  EXPECT_FALSE(network.from.origin.failure());
  EXPECT_LT(std::ranges::max(waits), 1s);
}

TEST(FalseFabric, WhichLosesLargePacketsHoldsTheWorkUpOnceAndNotForLong) {
  FalseLanes network(6ms);
  const auto waits = network.put_for(8s, [](OriginEnd&) {});
  EXPECT_LT(std::ranges::max(waits), 1s);
  EXPECT_LE(std::ranges::count_if(waits, [](Duration wait) { return wait > kLongestTimeout; }), 1);
}

TEST(FalseFabric, WithOneLaneLeftDoesNotKeepWorkFromAFarFallback) {
  for (Duration way = 100ms; way <= 200ms; way += 10ms) {
    FalseLanes network(1ms);
    network.links[kFallback].delay = way;
    for (const unsigned dead : {0U, 1U})
      network.links.at(dead).stalled = network.links.at(dead).mute = true;
    const auto waits = network.put_for(1ms, [](OriginEnd&) {});
    EXPECT_LT(waits.front(), 5s) << way / 1ms;
    EXPECT_FALSE(network.from.origin.failure());
  }
}

TEST(FalseFabric, HasAllTheWorkBackOnceItIsMended) {
  FalseLanes network(6ms);
  network.put_for(3s, [](OriginEnd&) {});
  network.stream(3s);
  const std::uint64_t before = network.sent_bytes(kFallback);
  network.stream(100ms);
  EXPECT_EQ(network.sent_bytes(kFallback), before);
}

TEST(ALaneThatHasBecomeLong, IsFoundWhenItComesBackInTime) {
  LongLanes network(400us, 400us);
  network.work(100ms);
  for (NetworkRig::Link& link : network.links) link.delay = 100ms;
  ASSERT_TRUE(network.recovers(5s));
  network.lose_all_until(0, 420ms);
  EXPECT_TRUE(network.recovers());
}

}  // namespace
}  // namespace stile::protocol
