// When work that a living connection holds is sent again, and what that may cost.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

/// Stalls a lane under a train, and returns how long it keeps its work.
Duration time_to_hedge(NetworkRig& network, NetworkRig* neighbour = nullptr) {
  const std::uint64_t hedges = network.counters().hedges;
  const Instant began = network.from.now;
  network.links[2].stalled = true;
  while (network.counters().hedges == hedges && network.from.now - began < 1s) {
    network.stream(kStep);
    if (neighbour != nullptr) neighbour->stream(kStep);
  }
  network.links[2].stalled = false;
  EXPECT_GT(network.counters().hedges, hedges);
  return network.from.now - began;
}

TEST(Hedge, OnAPathWithRoomAStallCostsAFewRoundTrips) {
  NetworkRig network(1ms);
  network.set_rates(kFastestLane);
  Duration usual{};
  for (int block = 0; block < 40; ++block) {
    network.hand_off();
    usual = network.drain();
  }
  network.links[2].stalled = true;
  const Instant began = network.from.now;
  const std::uint64_t before = network.sent_bytes(2);
  network.hand_off();
  while (network.lane(2).state == LaneState::up && network.from.now - began < 1s) {
    network.advance(kStep);
  }
  // Its own round trip, the copy's, and one for a probe that leaves after that.
  EXPECT_LT(network.from.now - began, 4 * 2ms);
  network.drain();
  EXPECT_LT(network.from.now - began, usual + 10ms);
  EXPECT_EQ(network.counters().hedges, 1U);
  EXPECT_EQ(network.counters().reissued_bytes, network.sent_bytes(2) - before);
}

TEST(Hedge, ALaneThatCrawlsLosesItsWorkThoughItIsNeverQuiet) {
  NetworkRig network;
  network.links[2].rate = NetworkRig::kUsualRate / 400;
  network.hand_off();
  EXPECT_LT(network.drain(), 10ms);
  EXPECT_EQ(network.counters().hedges, 1U);
}

// Its pieces keep arriving, which is progress.
TEST(Hedge, SoItDoesIfItIsFastEnoughToKeepTheTimerQuiet) {
  NetworkRig network;
  network.links[2].rate = NetworkRig::kUsualRate / 20;
  network.hand_off();
  EXPECT_LT(network.drain(), 10ms);
  EXPECT_EQ(network.counters().hedges, 1U);
}

/// Lane 2 has the last piece of a block, and the target has heard nothing of it.
class Witness : public testing::Test, public OriginRig {
 protected:
  Witness() {
    connect();
    put_block(0, 'a');
    send();
    advance(kStep);
    tell(0, forge::ack(3_s));
  }

  [[nodiscard]] bool hedged() const { return origin.counters().hedges > 0; }
  /// As often as the rule could need.
  void report_unasked_on(unsigned index) {
    std::vector<wire::LaneReport> lanes;
    for (const std::uint8_t each : std::array<std::uint8_t, 3>{0, 1, 2}) {
      lanes.push_back(
          {.quiet_us = kLongQuietUs, .generation = Generation{1}, .lane = LaneId{each}});
    }
    for (int round = 0; round < 50; ++round) {
      advance(1ms);
      tell(index, forge::ack_with(3_s, {.clock = now.time_since_epoch(), .lanes = lanes}));
    }
  }

  static constexpr std::uint32_t kLongQuietUs = 1'000'000;
  const Buffer answer = forge::report(3_s, {0, 0, kLongQuietUs});
};

TEST_F(Witness, ASiblingThatAnswersAfterTheTimeoutIsOne) {
  EXPECT_TRUE(answer_probes(lane(0), answer, [&] { return hedged(); }));
}

TEST_F(Witness, ButNotAgainstBytesThatOurOwnThreadHasOnlyJustLetGo) {
  EXPECT_FALSE(answer_probes(lane(0), answer, [&] {
    lane(2).channel->excuse_lag(now);
    return hedged();
  }));
  EXPECT_TRUE(answer_probes(lane(0), answer, [&] { return hedged(); }));
}

TEST_F(Witness, OneThatBringsReportsAndDeliversNothingIsNot) {
  report_unasked_on(0);
  EXPECT_FALSE(hedged());
}

TEST_F(Witness, NorIsOneWhoseProbeLeftBeforeTheTimeoutHoweverLateItsAnswer) {
  while (lane(0).channel->probe.composed_at() == kNever) advance(kStep);
  put_block(0, 'b');
  send();
  advance(kLapse / 2);
  tell(0, forge::report(4_s, {0, kLongQuietUs, 0}));
  EXPECT_FALSE(hedged());
}

/// Lane 0 has the first piece of a block, which trickles in. The other two pieces have arrived.
class TricklingLane : public testing::Test, public OriginRig {
 protected:
  static constexpr Duration kInterval = 10ms;

  /// The target is busy at first. So the siblings prove to be slow too, and the timeout is long.
  TricklingLane() {
    connect();
    put_block(0, 'a');
    send();
    for (int round = 0; round < 20; ++round) report([](unsigned) { return Entry{0, true}; });
  }

  /// Lane 0 brings so many bytes between reports. Gives up before it would count as mute.
  bool is_hedged(std::size_t bytes, bool caught_being_read) {
    for (unsigned round = 1; round <= 50; ++round) {
      const bool busy = caught_being_read && round > 10 && round % 8 != 0;
      report([&](unsigned index) {
        return index == 0 ? Entry{round * bytes, busy}
                          : Entry{lane(index).channel->progress.written_bytes()};
      });
      if (origin.counters().hedges > 0) return true;
    }
    return false;
  }

 private:
  struct Entry {
    std::uint64_t arrived_bytes = 0;
    bool busy = false;
  };

  /// Lane 1 bears them, and answers its probes.
  void report(const std::function<Entry(unsigned)>& entry_of) {
    advance(kInterval);
    std::vector<wire::LaneReport> lanes;
    for (const std::uint8_t each : std::array<std::uint8_t, 3>{0, 1, 2}) {
      lanes.push_back({.arrived_bytes = entry_of(each).arrived_bytes,
                       .generation = Generation{1},
                       .lane = LaneId{each},
                       .busy = entry_of(each).busy});
    }
    const bool probed = lane(1).channel->probe.composed_at() != kNever;
    tell(1, forge::ack_with(
                1_s, {.clock = now.time_since_epoch(), .lanes = lanes, .answers_probe = probed}));
  }
};

TEST_F(TricklingLane, IsNotExcusedByReportsThatCatchTheTargetReadingIt) {
  EXPECT_TRUE(is_hedged(kPieceBytes / 128, true));
}

// What they have proved is under eight times its rate, and they get nothing more to do better with.
TEST_F(TricklingLane, IsMeasuredAgainstIdleSiblingsThoughTheirWorkIsUnsettledBehindIt) {
  EXPECT_TRUE(is_hedged(kPieceBytes / 128, false));
}

struct Way {
  const char* name;
  Direction direction;
};

/// Blocks have gone one at a time over lanes that are alike.
class LateLane : public testing::TestWithParam<Way>, public NetworkRig {
 protected:
  LateLane() {
    for (Link& link : links) link.back_rate = kUsualRate;
    for (int block = 0; block < 40; ++block) usual = move_block();
    before = counters();
  }

  Duration move_block() {
    if (GetParam().direction == Direction::out) {
      hand_off();
    } else {
      from.get(0, kBlockBytes, 0);
      from.send();
    }
    return drain();
  }
  void set_rate(unsigned index, Rate rate) {
    (GetParam().direction == Direction::out ? links[index].rate : links[index].back_rate) = rate;
  }
  void expect_one_cheap_hedge() {
    const std::uint64_t before_bytes = sent_bytes(2);
    EXPECT_LT(move_block(), 10 * usual);
    EXPECT_EQ(counters().hedges, before.hedges + 1);
    EXPECT_LE(counters().reissued_bytes - before.reissued_bytes, sent_bytes(2) - before_bytes);
    EXPECT_EQ(lane(2).state, LaneState::silent);
  }

  Duration usual{};
  Counters before;
};

TEST_P(LateLane, OneThatStopsLosesItsWork) {
  set_rate(2, Rate(0));
  expect_one_cheap_hedge();
}

TEST_P(LateLane, SoDoesOneThatCrawls) {
  set_rate(2, kUsualRate / 100);
  expect_one_cheap_hedge();
}

TEST_P(LateLane, OneThatIsOnlySomewhatSlowerKeepsIt) {
  set_rate(2, kUsualRate / 3);
  for (int block = 0; block < 20; ++block) move_block();
  EXPECT_EQ(counters().hedges, before.hedges);
}

INSTANTIATE_TEST_SUITE_P(, LateLane,
                         testing::Values(Way{"Puts", Direction::out}, Way{"Gets", Direction::in}),
                         [](const auto& each) { return each.param.name; });

/// A train has been going over a path with room.
struct QuietRig : NetworkRig {
  QuietRig() : NetworkRig(1ms) {
    set_rates(kFastestLane);
    stream(500ms);
  }
};

class Timeout : public testing::Test, public QuietRig {
 protected:
  static constexpr Duration kBlockTime = 12ms;

  static Duration usual() {
    QuietRig fresh;
    return time_to_hedge(fresh);
  }
  void fill_queues() {
    set_rates(Rate::of(kBlockBytes, kBlockTime) / 3);
    stream(500ms);
  }
};

TEST_F(Timeout, OnSlowLinksALaneKeepsItsWorkForAsLongAgainAsItsSiblingsTook) {
  fill_queues();
  drain();
  links[2].stalled = true;
  hand_off();
  advance(2 * kBlockTime);
  EXPECT_EQ(lane(2).state, LaneState::up);
  EXPECT_LT(drain(), 8 * kBlockTime);
}

TEST_F(Timeout, ItIsAsShortAsEverOnceTheQueuesHaveGone) {
  fill_queues();
  set_rates(kFastestLane);
  stream(1s);
  EXPECT_LE(time_to_hedge(*this), usual() * 3 / 2);
}

TEST_F(Timeout, ALaneThatKeepsStallingDoesNotMakeItsNextStallDear) {
  for (int stall = 0; stall < 20; ++stall) {
    links[2].stalled = true;
    stream(10ms);
    links[2].stalled = false;
    stream(5ms);
  }
  ASSERT_GT(counters().hedges, 0U);
  stream(kLongestRest);
  EXPECT_LE(time_to_hedge(*this), usual() * 3 / 2);
}

TEST_F(Timeout, NorDoLongWaitsForABusyPeer) {
  for (int round = 0; round < 40; ++round) {
    to.asleep = true;
    stream(7ms);
    to.asleep = false;
    for (TargetEnd& end : to.ends) to.run(&end);
  }
  EXPECT_LE(time_to_hedge(*this), usual() * 3 / 2);
}

// Whatever a node's origins come to share, these two must be given it.
TEST_F(Timeout, ItOwesNothingToANeighbourThatIsBehindASlowFullLink) {
  const Duration alone = usual();
  NetworkRig neighbour;
  neighbour.set_rates(kUsualRate / 100);
  neighbour.stream(from.now - neighbour.from.now);
  ASSERT_GT(neighbour.lane(0).bytes_per_second, 0U);
  EXPECT_EQ(time_to_hedge(*this, &neighbour), alone);
}

/// Every lane is full, and a block takes several milliseconds.
class Congestion : public testing::Test, public NetworkRig {
 protected:
  static constexpr Rate kRate = kUsualRate / 8;

  Congestion() {
    set_rates(kRate);
    stream(500ms);
  }

  /// Other senders' bytes keep even a probe waiting.
  void share_queues() {
    for (Link& link : links) link.delay = 1ms;
  }
  void stall_for(unsigned index, Duration time) {
    links.at(index).stalled = true;
    stream(time);
    links.at(index).stalled = false;
  }
  [[nodiscard]] std::size_t fabric_dials() const {
    return from.dials(0) + from.dials(1) + from.dials(2);
  }
};

TEST_F(Congestion, NothingIsSentTwiceOrRedialled) {
  EXPECT_EQ(counters().reissued_operations, 0U);
  EXPECT_EQ(fabric_dials(), 3U);
}

TEST_F(Congestion, ALaneMayBeQuietForAsLongAsABlockTakes) {
  const Duration block_time = (kRate * 3).time_for(kBlockBytes);
  for (unsigned round = 0; round < 30; ++round) {
    stall_for(round % 3, block_time / 2);
    stream(20ms);
  }
  EXPECT_EQ(counters().reissued_operations, 0U);
}

TEST_F(Congestion, OneThatStaysQuietIsHedged) {
  stall_for(1, 100ms);
  EXPECT_EQ(counters().hedges, 1U);
}

TEST_F(Congestion, SoItIsThoughItsSiblingsQueueButItKeepsItsConnectionWhileTcpMayYetRecover) {
  share_queues();
  stall_for(1, 100ms);
  EXPECT_EQ(counters().hedges, 1U);
  stall_for(1, kTcpRecovery / 2);
  drain();
  EXPECT_EQ(counters().hedges, 1U);
  EXPECT_EQ(fabric_dials(), 3U);
}

TEST_F(Congestion, WorkOnAConnectionThatHasEndedIsSentAgain) {
  from.kill(from.lane(1));
  EXPECT_LT(drain(), kTcpRecovery / 2);
  EXPECT_GT(counters().reissued_operations, 0U);
}

TEST_F(Congestion, LanesThatAllComeToACrawlAreNeitherHedgedMuchNorReplaced) {
  set_rates(kRate / 100);
  stream(5s);
  EXPECT_LE(counters().reissued_bytes, kBlockBytes);
  EXPECT_EQ(counters().lanes_replaced, 0U);
  EXPECT_FALSE(from.origin.failure());
}

TEST(SlowNetwork, LanesHoldNoMoreThanAReissueCanWaitBehind) {
  constexpr Rate kRate{30'000};
  NetworkRig network;
  network.set_rates(kRate);
  network.stream(4s);
  const std::size_t bytes = network.from.state().unacknowledged_operations * kPieceBytes;
  EXPECT_LT((kRate * 3).time_for(bytes), kTcpRecovery);
}

}  // namespace
}  // namespace stile::protocol
