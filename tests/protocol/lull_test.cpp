// On a path with queues, a sound lane can be quiet for many round trips. Both ends wait that out.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

class Path : public testing::Test, public OriginRig {
 protected:
  void connect_after(Duration round_trip) {
    origin.reset({});
    send();
    advance(round_trip);
    for (const unsigned index : {0, 1, 2}) tell(index, forge::welcome());
  }

  /// Sends a piece on each lane, and returns the lull that the first names.
  Duration send_block() {
    take_sent();
    put_block(0, 'a');
    origin.flush({});
    send();
    floor_ = floor_ + 3;
    return lane(0).take().bundles.at(0).lull;
  }

  /// The clock jumps, so that no probe is sent meanwhile.
  void hand_off_blocks(Duration wait) {
    for (int block = 0; block < 40; ++block) {
      send_block();
      now += wait;
      tell(0, forge::ack(floor_));
    }
  }

  /// Lane 2 delivers nothing of a block, while lane 0 answers each probe at once.
  /// Returns how long it takes to lose its work.
  Duration stall_a_lane() {
    const Instant began = now;
    send_block();
    while (state().lanes.at(2).state == LaneState::up && now - began < 1s) {
      advance(100us);
      if (lane(0).take().types.empty()) continue;
      const auto quiet_us = static_cast<std::uint32_t>((now - began) / 1us);
      tell(0, forge::report(Sequence{raw(floor_) - 3}, {0, 0, quiet_us}));
    }
    return now - began;
  }

  void end_stall() {
    tell(0, forge::ack(floor_));
    tell(2, forge::report(floor_, {0, 0, 0}));
  }

  Sequence floor_ = Sequence::first;
};

TEST_F(Path, WithoutQueuesItHasNoLullsAndAStallCostsAFewRoundTrips) {
  connect_after(2ms);
  hand_off_blocks(2ms);
  EXPECT_LT(stall_a_lane(), 5ms);
}

TEST_F(Path, WithQueuesALaneKeepsItsWorkForSeveralTimesWhatTheyAdd) {
  connect_after(2ms);
  hand_off_blocks(7ms);
  const Duration kept_for = stall_a_lane();
  EXPECT_GE(kept_for, 14ms);
  EXPECT_LT(kept_for, 20ms);
}

TEST_F(Path, BundlesTellTheTargetOfIt) {
  connect_after(2ms);
  hand_off_blocks(7ms);
  EXPECT_EQ(send_block(), 14ms);
}

TEST_F(Path, ItIsForgottenWhenTheQueuesHaveGone) {
  connect_after(2ms);
  hand_off_blocks(7ms);
  hand_off_blocks(2ms);
  EXPECT_EQ(send_block(), 0ms);
}

TEST_F(Path, IfItIsShortThenLongWaitsArePutDownToABusyPeer) {
  connect_after(100us);
  hand_off_blocks(7ms);
  EXPECT_EQ(send_block(), 0ms);
}

TEST_F(Path, ALaneThatKeepsStallingTeachesNoPatience) {
  connect_after(2ms);
  for (int stall = 0; stall < 20; ++stall) {
    stall_a_lane();
    now += 5ms;
    end_stall();
  }
  EXPECT_EQ(send_block(), 0ms);
}

TEST_F(Path, AThreadThatLosesItsCoreAfterAWriteDoesNotMakeItLookShort) {
  connect_after(2ms);
  hand_off_blocks(7ms);
  add(1);
  origin.handle_issued(now);
  OriginChannel& writer = *origin.poll_wakeup();
  const std::size_t count = total_size(origin.begin_write(writer, now));
  now += 7ms;
  origin.end_write(writer, count, now);
  now += 5us;
  floor_ = floor_ + 1;
  tell(0, forge::ack(floor_));
  EXPECT_EQ(send_block(), 14ms);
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

TEST_F(Lull, ItIsCountedFromTheLastBytesOfABundleOnAnotherLane) {
  Buffer start = bundle(1_s, {forge::put(slot(0), 'a')}, {.lull = kLull});
  std::ignore = cut_off(start, 100);
  advance(kLull / 2);
  tell(a, start);
  advance(kLull - 1ms);
  EXPECT_FALSE(staged());
  advance(1ms);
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
