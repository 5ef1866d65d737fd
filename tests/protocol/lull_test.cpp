// On a path with queues, a sound lane can be quiet for many round trips. Both ends wait that out.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

class Path : public testing::Test, public NetworkRig {
 protected:
  static constexpr Duration kBlockTime = 12ms;

  Path() : NetworkRig(1ms) {}

  /// Sends a block, and returns the lull that its bundles name.
  Duration named_lull() {
    drain();
    advance(kQueueTime);
    for (OriginEnd& end : from.ends) end.room_bytes = SIZE_MAX;
    hand_off();
    Duration lull{};
    for (const OriginEnd& end : from.ends) {
      for (const auto& sent : Transcript(end.written).bundles)
        lull = std::max<Duration>(lull, sent.lull);
    }
    return lull;
  }

  void fill_queues() {
    set_rates(Rate::of(kBlockBytes, kBlockTime) / 3);
    stream(500ms);
  }
};

TEST_F(Path, BundlesTellTheTargetHowLongABlockTakesWhereTheNetworkIsTheLimit) {
  fill_queues();
  EXPECT_THAT(named_lull(),
              testing::AllOf(testing::Ge(kBlockTime - 1ms), testing::Le(kBlockTime + 1ms)));
}

TEST_F(Path, ThereALaneKeepsItsWorkForALullAndTwiceWhatACopyWouldTake) {
  fill_queues();
  drain();
  links[2].stalled = true;
  const Instant began = from.now;
  hand_off();
  while (lane(2).state == LaneState::up && from.now - began < 1s) advance(kStep);
  EXPECT_GE(from.now - began, 3 * kBlockTime);
  EXPECT_LT(from.now - began, 3 * kBlockTime * 10 / 7);  // Probes come ever more seldom.
}

TEST_F(Path, ItIsForgottenWhenTheQueuesHaveGone) {
  fill_queues();
  set_rates(kFastestLane);
  stream(1s);
  EXPECT_EQ(named_lull(), 0ms);
}

TEST_F(Path, LongWaitsForABusyPeerTeachNoPatience) {
  set_rates(kFastestLane);
  for (int round = 0; round < 40; ++round) {
    to.asleep = true;
    stream(7ms);
    to.asleep = false;
    for (TargetEnd& end : to.ends) to.run(&end);
  }
  EXPECT_EQ(named_lull(), 0ms);
}

TEST_F(Path, NorDoesALaneThatKeepsStalling) {
  set_rates(kFastestLane);
  for (int stall = 0; stall < 20; ++stall) {
    links[2].stalled = true;
    stream(10ms);
    links[2].stalled = false;
    stream(5ms);
  }
  ASSERT_GT(counters().hedges, 0U);
  EXPECT_EQ(named_lull(), 0ms);
}

TEST_F(Path, AThreadThatLosesItsCoreAfterAWriteDoesNotMakeItLookShort) {
  from.add(1);
  from.origin.handle_issued(from.now);
  OriginChannel& writer = *from.origin.poll_wakeup();
  const std::size_t count = total_size(from.origin.begin_write(writer, from.now));
  from.now += 7ms;
  from.origin.end_write(writer, count, from.now);
  from.now += 5us;
  from.tell(0, forge::ack(2_s));
  EXPECT_GE(lane(raw(writer.lane)).round_trip, 2ms);
}

class Lull : public testing::Test, public TargetRig {
 protected:
  static constexpr auto kLull = 20ms;

  Lull() { tell(b, bundle(2_s, {forge::put(slot(0), 'b').fenced_at(2_s)}, {.lull = kLull})); }

  [[nodiscard]] bool staged() const { return target.counters().staged_bytes > 0; }

  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(Lull, AnEarlyPutStaysParkedForThatLongAndNoLonger) {
  advance(kLull - 1ms);
  EXPECT_FALSE(staged());
  advance(1ms);
  EXPECT_TRUE(staged());
}

TEST_F(Lull, ItIsCountedFromTheStartOfABundleOnAnotherLane) {
  Buffer start = bundle(1_s, {forge::put(slot(0), 'a')}, {.lull = kLull});
  std::ignore = cut_off(start, 100);
  advance(kLull / 2);
  tell(a, start);
  advance(kLull - 1ms);
  EXPECT_FALSE(staged());
  advance(1ms);
  EXPECT_TRUE(staged());
}

TEST_F(Lull, ALaneThatCrawlsThroughItsBundleDoesNotProlongIt) {
  Buffer start = bundle(1_s, {forge::put(slot(0), 'a')}, {.lull = kLull});
  Buffer more = cut_off(start, 200);
  std::ignore = cut_off(more, 100);
  tell(a, start);
  advance(kLull / 2);
  tell(a, more);
  advance(kLull / 2);
  EXPECT_TRUE(staged());
}

TEST_F(Lull, ProbesOnAnotherLaneDoNotProlongIt) {
  advance(kLull / 2);
  tell(a, forge::probe());
  advance(kLull / 2);
  EXPECT_TRUE(staged());
}

TEST_F(Lull, ItEndsAtOnceWhenALaneDies) {
  kill(a);
  EXPECT_TRUE(staged());
}

}  // namespace
}  // namespace stile::protocol
