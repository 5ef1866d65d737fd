// What an origin comes to believe of its lanes, and how it shares work among them.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class Network : public testing::Test, public NetworkRig {
 protected:
  /// How a rate compares with what so many lanes of the usual kind can carry.
  static double part_of(double lanes, Rate rate) {
    return static_cast<double>(rate.bytes_per_second()) / lanes /
           static_cast<double>(kUsualRate.bytes_per_second());
  }
  /// The lane's part of what is sent while `work` runs.
  double share_of(unsigned index, const auto& work) {
    const auto all = [&] { return sent_bytes(0) + sent_bytes(1) + sent_bytes(2); };
    const std::uint64_t own_before = sent_bytes(index);
    const std::uint64_t all_before = all();
    work();
    return static_cast<double>(sent_bytes(index) - own_before) /
           static_cast<double>(all() - all_before);
  }
  void repeat_for(Duration time, const auto& issue) {
    for (const Instant until = from.now + time; from.now < until; drain()) issue();
  }
  void make_slow(unsigned index) {
    links.at(index).rate = kUsualRate / 50;
    stream(2s);
    ASSERT_EQ(lane(index).state, LaneState::slow);
  }
  void TearDown() override { EXPECT_FALSE(from.origin.failure()); }
};

using Estimate = Network;

TEST_F(Estimate, ALaneForWhichBytesQueueShowsItsRate) {
  links[1].rate = kUsualRate / 4;
  stream(300ms);
  EXPECT_THAT(part_of(0.25, Rate(lane(1).bytes_per_second)), AllOf(Ge(0.6), Le(2.1)));
}

TEST_F(Estimate, ATargetThatIsSlowToReadMakesNoLaneSlow) {
  set_rates(kFastestLane);
  for (int round = 0; round < 100; ++round) {
    to.asleep = true;
    stream(10ms);
    to.asleep = false;
    for (TargetEnd& end : to.ends) to.run(&end);
  }
  for (const unsigned index : {0, 1, 2}) EXPECT_EQ(lane(index).bytes_per_second, 0U);
  EXPECT_EQ(counters().reissued_operations, 0U);
}

TEST_F(Estimate, NorDoesAnOriginThatIsSlowToReadTheReports) {
  set_rates(kFastestLane);
  for (int round = 0; round < 20; ++round) {
    origin_reads = round == 0;
    for (int block = 0; block < 3; ++block) {
      hand_off(1, kBlockBytes / 4);
      advance(2 * kStep);
    }
    origin_reads = true;
    advance(kStep);
    for (const unsigned index : {0, 1, 2}) ASSERT_EQ(lane(index).bytes_per_second, 0U);
  }
  EXPECT_EQ(counters().reissued_operations, 0U);
}

TEST_F(Estimate, NorAPauseBetweenTwoTrains) {
  for (int train = 0; train < 20; ++train) {
    hand_off(4 + train % 3, kBlockBytes - train * 1000);
    EXPECT_LT(drain(), kUsualRate.time_for(6 * kBlockBytes) / 2) << train;
    advance(1s);
  }
}

TEST_F(Estimate, AClockThatIsHoursOutAndDriftsChangesNothing) {
  for (const Duration gain : {50ns, -50ns}) {
    NetworkRig skewed;
    skewed.to.now += 1000h;
    skewed.drift = gain;
    skewed.links[1].rate = kUsualRate / 50;
    skewed.stream(1s);
    EXPECT_GE(part_of(2, skewed.stream(1s)), 0.9);
  }
}

TEST_F(Estimate, AClockThatLeapsAheadLeavesStallsNoticed) {
  stream(100ms);
  to.now += 1000h;
  stream(1s);
  drain();
  links[1].stalled = true;
  hand_off();
  EXPECT_LT(drain(), 2 * kQueueTime);
}

TEST_F(Estimate, OneThatLeapsBackFailsNothing) {
  stream(100ms);
  drain();
  to.now -= 10min;
  stream(100ms);
  links[1].stalled = true;
  drain();
  EXPECT_THAT(from.succeeded(), SizeIs(handoffs));
}

class Gets : public Network {
 protected:
  Gets() {
    for (Link& link : links) link.back_rate = kUsualRate;
  }
  /// Reads one block after another for two seconds.
  Rate pull() {
    std::uint64_t blocks = 0;
    const Instant began = from.now;
    repeat_for(2s, [&] {
      from.get(0, kBlockBytes, ++blocks);
      from.send();
    });
    return Rate::of(blocks * kBlockBytes, from.now - began);
  }
};

TEST_F(Gets, AreNotSentTwiceWhereAllLanesAreAlike) {
  pull();
  const std::uint64_t while_cold = counters().reissued_bytes;
  EXPECT_GE(part_of(3, pull()), 0.8);
  EXPECT_LE(while_cold, kBlockBytes);
  EXPECT_EQ(counters().reissued_bytes, while_cold);
}

TEST_F(Gets, GoRoundALaneWhoseRepliesCrawl) {
  for (const unsigned times_slower : {5, 20, 500}) {
    links[1].back_rate = kUsualRate / times_slower;
    pull();
    EXPECT_GE(part_of(2, pull()), 0.85) << times_slower;
  }
  EXPECT_EQ(lane(1).state, LaneState::slow);
}

TEST_F(Gets, LeaveASlowLaneThatTookThemAllWhileItWasTheOnlyOne) {
  constexpr std::size_t kSmallBytes = 1500;
  constexpr std::size_t kGets = 4 * kBlockBytes / kSmallBytes;
  pull();
  const std::uint64_t before = sent_bytes(1);
  links[1].back_rate = kUsualRate / 100;
  for (const unsigned index : {0, 2}) from.kill(from.lane(index));
  for (std::size_t get = 0; get < kGets; ++get) from.get(0, kSmallBytes, get);
  from.send();
  ASSERT_GE(sent_bytes(1) - before, kBlockBytes / 2);
  // Left there, its part alone would take longer than this.
  EXPECT_LT(drain(), links[1].back_rate.time_for(kBlockBytes / 2));
}

TEST_F(Gets, DoNotWaitForASlowLaneToReportThatOneOfThemFailed) {
  constexpr unsigned kNoSuchSlot = 1 << 20;
  links[1].back_rate = kUsualRate / 1000;
  from.get(0, kBlockBytes / 2, 1);
  from.send();
  from.get(kNoSuchSlot, 8, 2);
  from.get(0, kBlockBytes / 2, 3);
  from.send();
  ASSERT_GE(sent_bytes(1), kBlockBytes / 8);
  EXPECT_LT(drain(), links[1].back_rate.time_for(kBlockBytes / 32));
  ASSERT_TRUE(from.origin.failure());
  EXPECT_EQ(from.origin.failure()->code, Errc::out_of_bounds);
  from.origin.reset(std::nullopt);
}

/// Puts have shown that the network is full, and something of the lanes that is untrue of replies.
class GetsBehindQueues : public Gets {
 protected:
  static constexpr Rate kBackRate = kUsualRate / 100;

  GetsBehindQueues() {
    for (Link& link : links) link.back_rate = kBackRate;
    links[0].rate = links[2].rate = kUsualRate / 10;
    stream(1s);
    drain();
  }
  /// The longest that any of these batches took, as a multiple of its time on so many lanes.
  double slowest_batch(double lanes, int batches = 4) {
    Duration longest{};
    for (int batch = 0; batch < batches; ++batch) {
      const Instant began = from.now;
      for (int block = 0; block < 2; ++block) from.get(0, kBlockBytes, 0);
      from.send();
      while (!from.origin.idle()) advance(1ms);
      longest = std::max(longest, from.now - began);
    }
    return lanes * longest / kBackRate.time_for(2 * kBlockBytes);
  }
};

TEST_F(GetsBehindQueues, UseEveryLane) {
  EXPECT_LT(slowest_batch(3), 1.25);
}

TEST_F(GetsBehindQueues, AreNotHeldUpByALaneThatIsFastOnlyForPuts) {
  links[1].back_rate = kBackRate / 10;
  EXPECT_LT(slowest_batch(2), 1.25);
}

TEST_F(GetsBehindQueues, ComeBackToALaneThatWasLeftOut) {
  links[1].back_rate = kBackRate / 100;
  slowest_batch(2);
  links[1].back_rate = kBackRate;
  for (const Instant until = from.now + 8s; from.now < until;) slowest_batch(3);
  EXPECT_LT(slowest_batch(3), 1.25);
}

TEST_F(Gets, ComeBackToItOnceItIsMended) {
  links[1].back_rate = kUsualRate / 20;
  pull();
  links[1].back_rate = kUsualRate;
  pull();
  EXPECT_GE(share_of(1, [&] { pull(); }), 0.25);
}

TEST(SmallSocket, ALaneShowsItsRateInTheMiddleOfOneLongBundle) {
  constexpr std::size_t kBytesPerMs = 1000;
  OriginRig rig(miniature());
  rig.connect();
  for (OriginEnd& end : rig.ends) end.room_bytes = 4 * kBytesPerMs;
  rig.put(0, 'a', NetworkRig::kBlockBytes);
  rig.send();
  for (std::uint64_t ms = 1; ms <= 10; ++ms) {
    rig.now += 1ms;
    const std::vector<wire::LaneReport> lanes{
        {.arrived_bytes = ms * kBytesPerMs, .generation = Generation{1}, .lane = LaneId{0}}};
    const Buffer report = forge::ack_with(1_s, {.clock = ms * 1ms, .lanes = lanes});
    // The socket has always been topped up since the report was made.
    rig.now += ms == 1 ? 0us : 10us;
    rig.lane(0).room_bytes = kBytesPerMs;
    rig.tell(0, report);
  }
  EXPECT_GT(rig.state().lanes[0].bytes_per_second, 0U);
}

TEST(SmallSocket, ALaneThatCrawlsThroughOneLongBundleIsHedged) {
  constexpr std::size_t kBytesPerStep = 1000;
  OriginRig rig(miniature());
  rig.connect();
  rig.lane(0).room_bytes = 2 * kBytesPerStep;
  rig.put(0, 'a', 3 * kPieceBytes);
  rig.send();
  for (std::uint64_t step = 1; step <= 9; ++step) {
    // The socket takes a little just before each report.
    rig.advance(kLapse);
    rig.lane(0).room_bytes = kBytesPerStep;
    rig.run(&rig.lane(0));
    std::vector<wire::LaneReport> lanes;
    for (const std::uint8_t lane : std::array<std::uint8_t, 3>{0, 1, 2}) {
      lanes.push_back({.arrived_bytes = lane == 0 ? step * kBytesPerStep : 0,
                       .generation = Generation{1},
                       .lane = LaneId{lane}});
    }
    const wire::Report report{.clock = step * kLapse, .lanes = lanes, .answers_probe = true};
    rig.tell(rig.ends.at(1), forge::ack_with(1_s, report));
  }
  EXPECT_EQ(rig.state().lanes[0].state, LaneState::silent);
}

// Each put that lands is progress, so the origin sends no probe that would ask for one.
TEST(Trickle, TheHeartbeatsOfABundleThatCrawlsBringReports) {
  TargetRig rig(Tuning{});
  TargetEnd& end = rig.connect(0);
  Buffer bundle = forge::bundle(
      1_s, {forge::put(slot(0), 'a'), forge::put(slot(1), 'b'), forge::put(slot(2), 'c')});
  Buffer rest = cut_off(bundle, 2 * kPieceBytes + 1);
  std::ignore = cut_off(rest, kPieceBytes);
  rig.tell(end, bundle);
  rig.advance(kHeartbeat);
  rig.tell(end, rest);
  const Transcript said = end.take();
  ASSERT_THAT(said.acks, SizeIs(1));
  EXPECT_THAT(said.acks[0].reports, SizeIs(1));
}

TEST(HostileReport, NoFiguresInItKeepWorkFromLeaving) {
  OriginRig rig(miniature());
  rig.connect();
  for (OriginEnd& end : rig.ends) end.room_bytes = kPieceBytes;
  rig.put(0, 'a', NetworkRig::kBlockBytes);
  rig.send();
  for (const Duration clock : {0ns, 1ns, Duration::max(), Duration::max(), 0ns}) {
    std::vector<wire::LaneReport> lanes;
    for (const std::uint8_t lane : std::array<std::uint8_t, 4>{0, 1, 2, 255}) {
      lanes.push_back({.arrived_bytes = lane == 2 ? UINT64_MAX : 1,
                       .quiet_us = lane == 1 ? UINT32_MAX : 0,
                       .generation = Generation{1},
                       .lane = LaneId{lane}});
    }
    rig.now += 10ms;
    rig.tell(0, forge::ack_with(1_s, {.clock = clock, .lanes = lanes}));
  }
  for (OriginEnd& end : rig.ends) end.room_bytes = SIZE_MAX;
  for (OriginEnd& end : rig.ends) rig.run(&end);
  EXPECT_THAT(rig.take_sent(), testing::Contains(32));
}

using Striping = Network;

TEST_F(Striping, LanesThatAreAlikeAreAllFilledAndNothingIsSentTwice) {
  EXPECT_GE(part_of(3, stream(1s)), 0.95);
  EXPECT_EQ(counters().reissued_operations, 0U);
  EXPECT_EQ(counters().lanes_replaced, 0U);
}

TEST_F(Striping, UnequalLanesCarryNearlyTheirSum) {
  links[0].rate = kUsualRate / 5;
  links[1].rate = kUsualRate / 2;
  stream(200ms);
  EXPECT_GE(part_of(1.7, stream(1s)), 0.85);
}

TEST_F(Striping, ALaneOfAnyRateIsHardlyWorseThanNone) {
  for (const unsigned slower : {2, 10, 100, 1000}) {
    NetworkRig network;
    network.links[1].rate = kUsualRate / slower;
    network.stream(200ms);
    EXPECT_GE(part_of(2, network.stream(1s)), 0.9) << slower;
  }
}

TEST_F(Striping, NorIsOneThatHasBecomeTwentyMillisecondsLonger) {
  links[1].delay = 10ms;
  stream(500ms);
  EXPECT_GE(part_of(2, stream(1s)), 0.9);
}

class OneRoute : public testing::Test, public NetworkRig {
 protected:
  OneRoute() {
    for (OriginEnd& end : from.ends) end.channel->route = 1;
  }
  unsigned lanes_in_use() {
    stream(1s);
    const std::array before{sent_bytes(0), sent_bytes(1), sent_bytes(2)};
    stream(500ms);
    unsigned count = 0;
    for (const unsigned index : {0, 1, 2}) count += sent_bytes(index) > before.at(index) ? 1 : 0;
    return count;
  }
};

TEST_F(OneRoute, OneConnectionIsEnoughWhereItIsSlow) {
  set_rates(kUsualRate / 20);
  EXPECT_EQ(lanes_in_use(), 1U);
}

TEST_F(OneRoute, AllAreUsedWhereACoreMayBeTheLimit) {
  EXPECT_EQ(lanes_in_use(), 3U);
}

TEST_F(OneRoute, TheOthersTakeOverIfTheOneInUseStalls) {
  set_rates(kUsualRate / 20);
  ASSERT_EQ(lanes_in_use(), 1U);
  for (const unsigned index : {0, 1, 2}) {
    links.at(index).stalled = lane(index).unacknowledged_operations > 0;
  }
  EXPECT_LT(drain(), kTcpRecovery);
}

// The one in use may have no room for it.
TEST_F(OneRoute, AReissueMayTakeAnyOfThem) {
  set_rates(kUsualRate / 20);
  ASSERT_EQ(lanes_in_use(), 1U);
  unsigned used = 0;
  while (lane(used).unacknowledged_operations == 0) ++used;
  from.kill(from.lane(used));
  for (const unsigned other : {(used + 1) % 3, (used + 2) % 3}) {
    EXPECT_GT(lane(other).unacknowledged_operations, 0U) << other;
  }
}

TEST(BusyTarget, ALaneThatIsALittleLongerIsUsedWhereTheWaitIsForAThread) {
  NetworkRig network;
  network.set_rates(kFastestLane);
  // A hedge makes it forget the round trip that it had.
  network.links[1].stalled = true;
  network.stream(20ms);
  network.links[1] = {.rate = kFastestLane, .delay = 1ms};
  network.stream(100ms);
  network.drain();
  ASSERT_GE(network.lane(1).round_trip, 2ms);
  const auto sent_in_rounds = [&] {
    const std::uint64_t before = network.sent_bytes(1);
    for (int round = 0; round < 30; ++round) {
      network.to.asleep = true;
      network.stream(50ms);
      network.to.asleep = false;
      for (TargetEnd& end : network.to.ends) network.to.run(&end);
      network.stream(kStep);
    }
    return network.sent_bytes(1) - before;
  };
  sent_in_rounds();
  EXPECT_GE(sent_in_rounds(), 5 * NetworkRig::kBlockBytes);
}

using SlowLane = Network;

TEST_F(SlowLane, ItAloneIsCalledSlowAndItIsNotRedialled) {
  make_slow(1);
  for (const unsigned index : {0, 2}) EXPECT_EQ(lane(index).state, LaneState::up);
  EXPECT_EQ(counters().lanes_replaced, 0U);
}

TEST_F(SlowLane, OneStallDoesNotEarnTheName) {
  links[1].stalled = true;
  stream(50ms);
  links[1].stalled = false;
  for (int look = 0; look < 200; ++look) {
    stream(10ms);
    ASSERT_NE(lane(1).state, LaneState::slow);
  }
}

TEST_F(SlowLane, OneThatStopsAltogetherIsCalledSilent) {
  make_slow(1);
  links[1].stalled = true;
  from.challenged = false;
  stream(2s);
  EXPECT_EQ(lane(1).state, LaneState::silent);
}

/// A lane that was slow, and is no longer.
class MendedLane : public Network {
 protected:
  void SetUp() override {
    make_slow(1);
    drain();
    links[1].rate = kUsualRate;
  }

  void expect_full_use_within_a_second(const auto& work_for) {
    work_for(1s);
    EXPECT_GE(share_of(1, [&] { work_for(500ms); }), 0.25);
    EXPECT_EQ(lane(1).state, LaneState::up);
  }
};

TEST_F(MendedLane, ItIsInFullUseWithinASecond) {
  expect_full_use_within_a_second([&](Duration time) { stream(time); });
}

TEST_F(MendedLane, SoItIsIfBlocksAreSmallAndComeOneAtATime) {
  expect_full_use_within_a_second(
      [&](Duration time) { repeat_for(time, [&] { hand_off(1, 12 * kPieceBytes); }); });
}

TEST_F(MendedLane, AndIfAllTheWorkIsGets) {
  expect_full_use_within_a_second([&](Duration time) {
    repeat_for(time, [&] {
      from.buffers.clear();
      from.get(0, kBlockBytes, 0);
      from.send();
      advance(1ms);
    });
  });
}

}  // namespace
}  // namespace stile::protocol
