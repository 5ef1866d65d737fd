// A lane that is slow or flaps, and one that the node's other endpoints have found dead.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using Kind = LaneFinding::Kind;

/// Blocks come one at a time, so each waits for its slowest lane.
struct LoneBlocks : NetworkRig {
  static constexpr Duration kApart = 10ms;

  LoneBlocks() { longest_in(100ms); }

  Duration block() {
    hand_off();
    const Duration took = drain();
    advance(kApart - std::min(took, kApart));
    return took;
  }
  Duration longest_in(Duration time) {
    Duration longest{};
    for (const Instant end = from.now + time; from.now < end;) longest = std::max(longest, block());
    return longest;
  }
  /// Until it has its share of a block, and not of copies.
  Duration time_to_return(unsigned index) {
    for (const Instant began = from.now;;) {
      const std::uint64_t before = sent_bytes(index) - counters().reissued_bytes;
      block();
      const bool is_back =
          sent_bytes(index) - counters().reissued_bytes - before >= kBlockBytes / 4;
      if (is_back || from.now - began > 5s) return from.now - began;
    }
  }
  /// As the node would, before the next block.
  void hand_off_after(std::initializer_list<Kind> findings) {
    LaneRecord record;
    for (const Kind kind : findings) record.note({.kind = kind, .since = from.now}, from.now);
    from.put(0, 'a', kBlockBytes);
    from.origin.heed_record(LaneId{1}, record, from.now);
    from.origin.fence();
    from.add(++handoffs);
    from.send();
  }
  std::optional<Kind> finding() {
    const auto found = from.origin.poll_finding();
    return found ? std::optional(found->second.kind) : std::nullopt;
  }
};

class BadLane : public testing::Test, public LoneBlocks {
 protected:
  static Duration with_a_dead_lane() {
    LoneBlocks rig;
    rig.links[1].stalled = true;
    rig.longest_in(100ms);
    return rig.longest_in(500ms);
  }
  void TearDown() override { EXPECT_EQ(to.counter(), handoffs); }
};

TEST_F(BadLane, ALaneAtATenthOfItsRateCostsNoMoreThanADeadOneAndIsNamed) {
  links[1].rate = kUsualRate / 10;
  longest_in(1s);
  EXPECT_LE(longest_in(2s), with_a_dead_lane() + kStep);
  EXPECT_EQ(lane(1).state, LaneState::slow);
  links[1].rate = kUsualRate;
  EXPECT_LT(time_to_return(1), kLongestRest);
}

TEST_F(BadLane, NorDoesOneThatFlaps) {
  const auto flap = [&] {
    links[1].stalled = true;
    const Duration longest = longest_in(100ms);
    links[1].stalled = false;
    return std::max(longest, longest_in(200ms));
  };
  for (int first = 0; first < 3; ++first) flap();
  const Duration usual = with_a_dead_lane();
  for (int later = 0; later < 8; ++later) EXPECT_LE(flap(), usual + kStep);
  EXPECT_LT(200ms + time_to_return(1), kStableAfter);
}

TEST_F(BadLane, ALaneThatHasStalledOnceIsNotTried) {
  links[1].stalled = true;
  longest_in(50ms);
  const std::uint64_t copied_bytes = counters().reissued_bytes;
  links[1].stalled = false;
  EXPECT_LE(time_to_return(1), kLongestRest);
  longest_in(200ms);
  EXPECT_EQ(counters().reissued_bytes, copied_bytes);
}

TEST_F(BadLane, ALaneAtAThirdOfTheRatePassesItsTrials) {
  links[1].rate = kUsualRate / 3;
  hand_off_after({Kind::slow, Kind::slow});
  drain();
  longest_in(1s);
  const std::uint64_t copied_bytes = counters().reissued_bytes;
  const std::uint64_t before = sent_bytes(1);
  stream(300ms);
  drain();
  EXPECT_GT(sent_bytes(1) - before, 10 * kBlockBytes);
  EXPECT_LT(counters().reissued_bytes - copied_bytes, kBlockBytes);
}

TEST_F(BadLane, ALaneOnProbationTakesTheWorkWhenTheOthersDie) {
  links[1].rate = kUsualRate / 10;
  longest_in(1s);
  links[0].stalled = links[2].stalled = links[3].stalled = true;
  EXPECT_LT(block(), kLapse);
}

TEST_F(BadLane, ALongTrainUsesALaneThatIsOnProbation) {
  hand_off_after({Kind::slow, Kind::slow, Kind::passed, Kind::slow});
  stream(kLapse);
  const std::uint64_t before = sent_bytes(1);
  const std::uint64_t copied_bytes = counters().reissued_bytes;
  stream(50ms);
  EXPECT_GT(sent_bytes(1) - before, 8 * kBlockBytes);
  EXPECT_EQ(counters().reissued_bytes, copied_bytes);
  drain();
}

TEST_F(BadLane, GetsUseALaneWhosePutsAreOnProbation) {
  hand_off_after({Kind::slow, Kind::slow});
  drain();
  advance(kApart);
  const std::uint64_t before = sent_bytes(1);
  for (unsigned get = 0; get < 4; ++get) from.get(0, kBlockBytes, 100 + get);
  from.send();
  drain();
  EXPECT_GT(sent_bytes(1), before);
}

TEST_F(BadLane, AnEndpointThatIsToldOfADeadPortLosesNothingToIt) {
  links[1].stalled = true;
  hand_off_after({Kind::stalled});
  EXPECT_LE(drain(), with_a_dead_lane() + kStep);
  EXPECT_EQ(counters().reissued_bytes, 0U);
  longest_in(100ms);
  links[1].stalled = false;
  EXPECT_LE(time_to_return(1), kLongestRest);
}

TEST_F(BadLane, OneThatIsToldWronglySaysSoAndHasTheLaneBackInARoundTrip) {
  hand_off_after({Kind::stalled});
  advance(2 * kStep);
  EXPECT_EQ(finding(), Kind::answered);
  drain();
  EXPECT_EQ(time_to_return(1), kApart);
  EXPECT_EQ(lane(1).state, LaneState::up);
}

TEST_F(BadLane, ItTellsOfALaneThatStallsAndOfNothingElse) {
  EXPECT_EQ(finding(), std::nullopt);
  links[1].stalled = true;
  block();
  EXPECT_EQ(finding(), Kind::stalled);
  EXPECT_EQ(finding(), std::nullopt);
}

}  // namespace
}  // namespace stile::protocol
