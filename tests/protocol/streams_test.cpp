// When a train gets extra streams, and what becomes of them.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using testing::Each;

/// A fast network, and a target whose cores can each read one connection at a modest rate.
struct CoreBoundRig : NetworkRig {
  static Tuning short_rounds(std::size_t streams) {
    Tuning tuning = miniature();
    tuning.round_bytes = 8 * kBlockBytes;
    tuning.streams = streams;
    return tuning;
  }

  explicit CoreBoundRig(std::int8_t spare_threads = 16, std::size_t streams = 0)
      : NetworkRig({}, short_rounds(streams)) {
    set_rates(kFastestLane);
    socket_bytes = 64 * kBlockBytes;
    from.origin.set_spare_threads(spare_threads);
    to.target.set_spare_threads(spare_threads);
    to.target.set_thread_load(wire::kFullLoad);
  }

  void step() {
    const auto is_busy = [](const TargetEnd& end) { return !end.is_closed(); };
    const std::size_t busy = std::ranges::count_if(to.ends, is_busy);
    if (counts_its_threads) {
      to.target.set_spare_threads(static_cast<std::int8_t>(cores - std::min(busy, cores)));
    }
    for (TargetEnd& end : to.ends) {
      // One that waits at a fence reads its share ahead, as a node's connections do.
      const std::size_t ahead_bytes =
          !reads_ahead || end.is_closed() ? 0 : end.channel->parked_bytes();
      end.readable_bytes = std::min(end.readable_bytes, ahead_bytes) +
                           core_rate.bytes_in(kStep) * cores / std::max(busy, cores);
      to.run(&end);
    }
    advance(kStep);
    widest = std::max(widest, extra_streams().size());
  }

  /// Keeps `depth` blocks under way until `done`, or for `limit`. False if it never was.
  template <typename Condition>
  bool train_until(Condition done, Duration limit = 900ms) {
    for (const Instant until = from.now + limit; from.now < until; step()) {
      if (done()) return true;
      if (handoffs - to.counter() < depth) hand_off();
    }
    return false;
  }
  /// Returns how many blocks arrived.
  std::uint64_t train(Duration time) {
    const std::uint64_t before = to.counter();
    train_until([] { return false; }, time);
    return to.counter() - before;
  }
  /// The longest time between two blocks, once those lanes have stalled. The target then has all
  /// the speed it wants, so that none of that time is spent reading what had queued up for it.
  Duration gap_after_stalling(std::initializer_list<unsigned> lanes) {
    for (const unsigned index : lanes) links[index].stalled = true;
    core_rate = kFastestLane;
    Duration longest{};
    Instant since = from.now;
    std::uint64_t count = to.counter();
    const auto watch = [&] {
      longest = std::max(longest, from.now - since);
      if (std::exchange(count, to.counter()) != to.counter()) since = from.now;
      return false;
    };
    train_until(watch, 30ms);
    return longest;
  }

  void finish() {
    for (const Instant until = from.now + 1s; !from.origin.idle() && from.now < until;) step();
    EXPECT_EQ(to.counter(), handoffs);
    EXPECT_EQ(from.succeeded().size(), handoffs);
  }

  [[nodiscard]] std::vector<OriginEnd*> extra_streams() {
    std::vector<OriginEnd*> found;
    for (OriginEnd& end : from.ends) {
      if (!end.is_closed() && end.channel->is_extra()) found.push_back(&end);
    }
    return found;
  }
  [[nodiscard]] std::vector<unsigned> streams() const {
    return {lane(0).streams, lane(1).streams, lane(2).streams};
  }
  /// Gets the train to the six streams that six cores can use.
  void widen() {
    cores = 6;
    counts_its_threads = true;
    train(200ms);
    ASSERT_THAT(streams(), Each(2));
  }
  /// An extra stream with work that has yet to leave its socket.
  OriginEnd& loaded_stream() {
    OriginEnd& stream = *extra_streams().at(0);
    stream.stalled = true;
    EXPECT_TRUE(train_until([&] { return stream.written.size() > kPieceBytes; }));
    return stream;
  }

  Rate core_rate{20'000'000};
  std::size_t cores = 16;
  bool counts_its_threads = false;  ///< Otherwise the target claims what it was told to.
  bool reads_ahead = true;
  std::uint64_t depth = 16;
  std::size_t widest = 0;
};

class Streams : public testing::Test, public CoreBoundRig {};

TEST_F(Streams, SpreadEvenlyOverTheFabricAndMakeTheTrainFaster) {
  CoreBoundRig narrow(0);
  widen();
  EXPECT_GT(train(300ms), narrow.train(300ms) * 3 / 2);
  EXPECT_THAT(streams(), Each(2));
  EXPECT_EQ(from.dials(3), 0U);
  finish();
}

TEST_F(Streams, NeverMakeMoreThanSixteenConnections) {
  cores = 64;
  const auto make_every_step_pay = [&] {
    core_rate = Rate(10'000'000 * (3 + extra_streams().size()));
    return widest > 12;
  };
  ASSERT_TRUE(train_until(make_every_step_pay));
  core_rate = core_rate * 2;
  train(60ms);
  EXPECT_EQ(3 + widest, 16U);
  finish();
}

TEST_F(Streams, OpenWhenEitherEndsThreadsAreFullAndCloseWhenBothEndsMostlySleep) {
  for (const bool origin : {true, false}) {
    CoreBoundRig rig;
    const auto set_load = [&](std::uint8_t load) {
      rig.from.origin.set_thread_load(origin ? load : 0);
      rig.to.target.set_thread_load(origin ? 0 : load);
    };
    set_load(wire::kFullLoad / 2);
    rig.train(200ms);
    EXPECT_EQ(rig.counters().streams_opened, 0U);
    set_load(wire::kFullLoad);
    ASSERT_TRUE(rig.train_until([&] { return rig.widest == 3; }, kLapse));
    set_load(0);
    EXPECT_TRUE(rig.train_until([&] { return rig.extra_streams().empty(); }, kLapse));
    rig.train(200ms);
    EXPECT_EQ(rig.counters().streams_opened, 3U);
    rig.finish();
  }
}

TEST_F(Streams, DoNotOpenForOneBlockAtATime) {
  depth = 1;
  EXPECT_GT(train(500ms), 64U);
  EXPECT_EQ(counters().streams_opened, 0U);
}

TEST_F(Streams, AreClosedASecondAfterTheTrainHasCaughtUpWithItsCaller) {
  ASSERT_TRUE(train_until([&] { return widest > 0; }));
  finish();
  depth = 1;
  train(kStableAfter + kLapse);
  EXPECT_TRUE(extra_streams().empty());
  finish();
}

TEST_F(Streams, ThatAreOpenCarryABacklogFromItsStartAndNothingOfLess) {
  widen();
  finish();
  ASSERT_FALSE(extra_streams().empty());
  hand_off(2);
  step();
  for (const OriginEnd* stream : extra_streams()) EXPECT_TRUE(stream->channel->flights.empty());
  EXPECT_FALSE(from.origin.idle());
  finish();
  hand_off(4);
  step();
  for (const OriginEnd* stream : extra_streams()) EXPECT_FALSE(stream->channel->flights.empty());
  finish();
}

TEST_F(Streams, OpenOnlyIfBothEndsHaveThreadsToSpareAndNoMoreThanThat) {
  from.origin.set_spare_threads(0);
  train(200ms);
  to.target.set_spare_threads(0);
  train(10ms);
  from.origin.set_spare_threads(16);
  train(200ms);
  EXPECT_EQ(counters().streams_opened, 0U);

  to.target.set_spare_threads(1);
  ASSERT_TRUE(train_until([&] { return widest > 0; }));
  EXPECT_EQ(counters().streams_opened, 1U);
}

TEST_F(Streams, AreGivenUpWhenEitherEndIsStarved) {
  for (const bool origin : {true, false}) {
    CoreBoundRig rig;
    rig.widen();
    rig.counts_its_threads = false;
    origin ? rig.from.origin.set_spare_threads(-1) : rig.to.target.set_spare_threads(-1);
    EXPECT_TRUE(rig.train_until([&] { return rig.extra_streams().empty(); }, 200ms));
    rig.finish();
  }
}

// Each connection gets the rate, so they would even help.
TEST_F(Streams, DoNotOpenOnACongestedNetwork) {
  set_rates(Rate(10'000'000));
  EXPECT_GT(train(900ms), 64U);
  EXPECT_EQ(counters().streams_opened, 0U);
}

TEST_F(Streams, AreGivenUpWhenTheNetworkBecomesCongested) {
  widen();
  set_rates(Rate(10'000'000));
  EXPECT_TRUE(train_until([&] { return extra_streams().empty(); }, 200ms));
  finish();
}

TEST_F(Streams, CarryNothingOnceTheBacklogIsGoneAndCloseWhenTheEndpointTrims) {
  widen();
  finish();
  const OriginChannel& stream = *extra_streams().at(0)->channel;
  const std::uint64_t before_bytes = stream.progress.written_bytes();
  depth = 1;
  train(50ms);
  finish();
  ASSERT_THAT(extra_streams(), SizeIs(3));
  EXPECT_LT(stream.progress.written_bytes() - before_bytes, kPieceBytes);

  from.origin.trim();
  from.run();
  step();
  EXPECT_THAT(streams(), Each(1));
  EXPECT_EQ(to.state().connections, 3U);
}

TEST_F(Streams, MoveToTheOtherLanesWhenOneDies) {
  widen();
  links[1].stalled = true;
  EXPECT_TRUE(train_until([&] { return lane(0).streams == 3 && lane(2).streams == 3; }, 300ms));
  for (const OriginEnd* stream : extra_streams()) EXPECT_NE(stream->lane, 1U);
  finish();
}

TEST_F(Streams, OneThatStallsIsHedgedAndClosedAndItsLaneIsNotBlamed) {
  widen();
  const std::uint64_t hedges = counters().hedges;
  const OriginEnd& stream = loaded_stream();
  EXPECT_TRUE(train_until([&] { return stream.is_closed(); }, 20ms));
  EXPECT_EQ(counters().hedges, hedges + 1);
  EXPECT_EQ(lane(stream.lane).state, LaneState::up);
  EXPECT_EQ(lane(stream.lane).generation, 1U);
  finish();
}

TEST_F(Streams, TheWorkOfOneThatEndsIsSentAgain) {
  widen();
  from.kill(loaded_stream());
  finish();
  EXPECT_GT(counters().reissued_operations, 0U);
}

/// With a target that reads ahead, and with one that cannot, as when streams share a thread.
class StalledStreams : public testing::TestWithParam<bool>, public CoreBoundRig {
 protected:
  StalledStreams() { narrow.reads_ahead = reads_ahead = GetParam(); }

  CoreBoundRig narrow{0};
};

INSTANTIATE_TEST_SUITE_P(, StalledStreams, testing::Bool());

TEST_P(StalledStreams, ALaneThatStallsWithThemFailsOverAsQuicklyAsOneWithout) {
  narrow.train(200ms);
  widen();
  const Duration usual = narrow.gap_after_stalling({1});
  EXPECT_LT(usual, 10ms);
  EXPECT_LE(gap_after_stalling({1}), usual);
  finish();
}

TEST_P(StalledStreams, DoNotKeepTheFallbackFromTheWorkWhenTheWholeFabricStalls) {
  narrow.train(200ms);
  widen();
  const Duration usual = narrow.gap_after_stalling({0, 1, 2});
  EXPECT_LT(usual, 20ms);
  EXPECT_LE(gap_after_stalling({0, 1, 2}), usual);
  EXPECT_THAT(extra_streams(), IsEmpty());
  finish();
}

/// Four connections on each lane, and a target that keeps up with them.
class TwelveStreams : public testing::Test, public CoreBoundRig {
 protected:
  TwelveStreams() : CoreBoundRig(16, 4) {
    core_rate = Rate(60'000'000);
    depth = 32;
    train(300ms);
  }
};

TEST_F(TwelveStreams, LeaveEachLanesOwnConnectionClearOfEarlyPuts) {
  ASSERT_THAT(streams(), Each(4));
  const auto is_parked = [](const TargetEnd& end) {
    return !end.is_closed() && end.channel->hello.stream == 0 && end.channel->is_waiting();
  };
  EXPECT_FALSE(train_until([&] { return std::ranges::any_of(to.ends, is_parked); }, 50ms));
  finish();
}

TEST_F(TwelveStreams, FailOverWithNothingStagedAndOneVerdictForTheLane) {
  const std::uint64_t staged_bytes = to.target.counters().staged_bytes;
  EXPECT_LE(gap_after_stalling({1}), 5ms);
  EXPECT_EQ(to.target.counters().staged_bytes, staged_bytes);
  EXPECT_THAT(streams(), ElementsAre(4, 1, 4));
  finish();
}

/// Three on each lane, where the load would open or keep none: both ends are starved, and the
/// target has one core.
class SetStreams : public testing::Test, public CoreBoundRig {
 protected:
  SetStreams() : CoreBoundRig(-1, 3) { cores = 1; }
};

TEST_F(SetStreams, OpenOnEachFabricLaneAndStayThoughTheyDoNotHelp) {
  train(3 * kStableAfter);
  EXPECT_THAT(streams(), Each(3));
  EXPECT_EQ(counters().streams_opened, 6U);
  EXPECT_EQ(from.dials(3), 0U);
  for (const OriginEnd* stream : extra_streams()) {
    EXPECT_GT(stream->channel->progress.written_bytes(), kBlockBytes);
  }
  finish();
}

TEST_F(SetStreams, OpenOnASlowLaneAndOnACongestedNetwork) {
  set_rates(Rate(10'000'000));
  links[1].rate = Rate(2'000'000);
  cores = 16;
  train(900ms);
  EXPECT_THAT(streams(), Each(3));
  finish();
}

TEST_F(SetStreams, DoNotOpenForOneBlockAtATime) {
  depth = 1;
  EXPECT_GT(train(900ms), 16U);
  EXPECT_EQ(counters().streams_opened, 0U);
}

TEST_F(SetStreams, CloseASecondAfterTheBacklog) {
  ASSERT_TRUE(train_until([&] { return widest == 6; }));
  finish();
  depth = 1;
  train(kStableAfter - kLapse);
  EXPECT_THAT(streams(), Each(3));
  train(2 * kLapse);
  EXPECT_THAT(streams(), Each(1));
}

TEST_F(SetStreams, OneThatEndsIsReplacedAndThoseOfADeadLaneAreNot) {
  train(300ms);
  from.kill(loaded_stream());
  train(300ms);
  EXPECT_THAT(streams(), Each(3));

  links[1].stalled = true;
  train(900ms);
  EXPECT_EQ(lane(0).streams, 3U);
  EXPECT_EQ(lane(2).streams, 3U);
  EXPECT_THAT(extra_streams(), SizeIs(4));
  finish();
}

TEST_F(SetStreams, DoNotOpenOnTheFallback) {
  for (const unsigned index : {0, 1, 2}) links[index].stalled = true;
  EXPECT_GT(train(900ms), 32U);
  EXPECT_EQ(counters().streams_opened, 0U);
  finish();
}

TEST(StreamsSetTo, SixteenMakeSixteenConnectionsInAll) {
  CoreBoundRig rig(0, 16);
  rig.train(300ms);
  EXPECT_THAT(rig.streams(), testing::UnorderedElementsAre(5, 5, 6));
  EXPECT_EQ(3 + rig.widest, 16U);
  rig.finish();
}

TEST(StreamsSetTo, SixteenLeaveRoomForTheConnectionOfALaneThatIsSilent) {
  CoreBoundRig rig(0, 16);
  rig.train(300ms);
  rig.links[1].stalled = true;
  rig.train(300ms);
  EXPECT_EQ(3 + rig.widest, 16U);
}

TEST(StreamsSetTo, OneNeverOpenThoughTheyWouldHelp) {
  CoreBoundRig rig(16, 1);
  rig.train(300ms);
  EXPECT_EQ(rig.counters().streams_opened, 0U);
}

TEST(StreamsOfALaneThatIsGone, AreClosedWithIt) {
  CoreBoundRig rig(16, /*streams=*/3);
  const auto beyond_the_first = [&] {
    return std::ranges::count_if(rig.extra_streams(), [](const auto* stream) {
      return stream->lane != 0 && !stream->channel->is_closed();
    });
  };
  ASSERT_TRUE(rig.train_until([&] { return beyond_the_first() > 0; }));
  rig.from.origin.handle_lanes({false}, rig.from.now);
  EXPECT_EQ(beyond_the_first(), 0);
}

}  // namespace
}  // namespace stile::protocol
