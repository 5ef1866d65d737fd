// How work is shared out, and lateness judged, where even the best lane trickles.
#include <gtest/gtest.h>

#include "protocol/multipath/loss_detector.hpp"
#include "protocol/multipath/striper.hpp"

namespace stile::protocol {
namespace {

constexpr Tuning kTuning;
constexpr std::size_t kPiece = kTuning.piece_bytes;

/// Two lanes that are up and idle. Nothing is known of either.
class SlowPaths : public testing::Test {
 protected:
  SlowPaths() {
    for (const std::uint8_t each : std::array<std::uint8_t, 2>{0, 1}) {
      lane(each).current = &paths.add_channel(LaneId{each}, Generation{1}, start);
      lane(each).current->state = OriginChannel::State::up;
    }
  }

  Path& lane(std::uint8_t index) { return paths[LaneId{index}]; }
  Striper striper() const { return {paths, kTuning, Direction::out}; }

  void prove(std::uint8_t index, Duration piece_time) {
    lane(index)[Direction::out].observe_delivery(kPiece, piece_time, 0);
  }
  void measure(std::uint8_t index, Duration piece_time) {
    prove(index, piece_time);
    lane(index)[Direction::out].observe_behind(kPiece, piece_time, 0);
  }
  void give(std::uint8_t index, std::size_t bytes) {
    OriginChannel& channel = *lane(index).current;
    channel.progress.note_write(bytes, start);
    channel.progress.note_composed(channel.progress.written_bytes());
    channel.flights.push({.bytes = bytes,
                          .end_bytes = channel.progress.composed_bytes(),
                          .composed_at = start,
                          .sent_at = start,
                          .written_at = start});
  }

  /// Both have a backlog, and bring a piece in so long. Lane 1 answers probes. It lasts two
  /// seconds.
  bool is_lane_0_ever_late(Duration own_piece_time, Duration siblings_piece_time) {
    measure(1, siblings_piece_time);
    give(0, 1000 * kPiece);
    give(1, 1000 * kPiece);
    LossDetector detector(paths, kTuning);
    for (Duration elapsed = 10ms; elapsed <= 2s; elapsed += 10ms) {
      const auto entry = [&](std::uint8_t index, Duration piece_time) {
        return wire::LaneReport{.arrived_bytes = Rate::of(kPiece, piece_time).bytes_in(elapsed),
                                .generation = Generation{1},
                                .lane = LaneId{index}};
      };
      const std::array entries{entry(0, own_piece_time), entry(1, siblings_piece_time)};
      OriginChannel& bearer = *lane(1).current;
      bearer.probe.note_composed(start + elapsed - 5ms);
      detector.handle_report({.clock = elapsed, .lanes = entries, .answers_probe = true}, bearer,
                             start + elapsed);
      if (lane(0).current->is_suspect()) return true;
    }
    return false;
  }

  const Instant start = Instant() + 1000s;
  PathSet paths{{false, false}};
};

TEST_F(SlowPaths, OneThatIsPresumedFastLeavesWorkForAnIdleSiblingThatHasProvedAsMuch) {
  prove(0, 100ms);
  measure(1, 100ms);
  give(0, 2 * kPiece);
  EXPECT_GT(striper().allotment(lane(1), 2 * kPiece, 0b11), 0U);
}

TEST_F(SlowPaths, ButOneThatHasProvedFastLeavesNone) {
  prove(0, 1ms);
  measure(1, 100ms);
  give(0, 2 * kPiece);
  EXPECT_EQ(striper().allotment(lane(1), 2 * kPiece, 0b11), 0U);
}

TEST_F(SlowPaths, AnUntriedOneBesideASlowOneTakesOnePieceUntilThatHasArrived) {
  EXPECT_GT(striper().headroom(lane(0)), kPiece);
  measure(1, 100ms);
  EXPECT_EQ(striper().headroom(lane(0)), kPiece);
  EXPECT_FALSE(striper().is_full(lane(0)));
  give(0, kPiece);
  EXPECT_TRUE(striper().is_full(lane(0)));
  prove(0, 1ms);
  EXPECT_FALSE(striper().is_full(lane(0)));
}

TEST_F(SlowPaths, EvenIfThatWasAReissueWhichProvesNothing) {
  measure(1, 100ms);
  give(0, kPiece);
  lane(0).current->progress.note_arrived(kPiece);
  give(0, kPiece);
  EXPECT_FALSE(striper().is_full(lane(0)));
}

TEST_F(SlowPaths, AnIdleOneIsStarvedUnlessItIsFarWorseOrAnotherIsFast) {
  measure(0, 100ms);
  measure(1, 500ms);
  give(0, 4 * kPiece);
  EXPECT_TRUE(striper().starved().none());
  prove(1, 150ms);
  EXPECT_EQ(striper().starved(), 0b10);
  prove(0, 10ms);
  prove(1, 10ms);
  EXPECT_TRUE(striper().starved().none());
}

TEST_F(SlowPaths, ATrialDoesNotLengthenItsBursts) {
  measure(0, 100ms);
  RateEstimator& estimator = lane(0)[Direction::out];
  estimator.begin_trial(kFastestLane, 1ms, start);
  EXPECT_EQ(estimator.sober_rate(kPiece), estimator.proven());
  prove(0, 1ms);
  EXPECT_EQ(estimator.sober_rate(kPiece), estimator.rate());
}

TEST_F(SlowPaths, OneThatCrawlsIsLateThoughItHasOverAnEighthOfItsSiblingsRate) {
  EXPECT_TRUE(is_lane_0_ever_late(700ms, 100ms));
}

TEST_F(SlowPaths, ButNotIfItBringsAPieceWithinTheLongestTimeout) {
  EXPECT_FALSE(is_lane_0_ever_late(280ms, 40ms));
}

TEST_F(SlowPaths, NorIfItsSiblingCrawlsToo) {
  EXPECT_FALSE(is_lane_0_ever_late(700ms, 400ms));
}

}  // namespace
}  // namespace stile::protocol
