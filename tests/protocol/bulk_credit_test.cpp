// An origin keeps to the credits that its target gives for bulk bytes.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

/// Its first piece has gone unasked, and has been acknowledged. Eight more wait.
class Metered : public testing::Test, public OriginRig {
 protected:
  Metered() {
    connect();
    give(0);
    for (int piece = 0; piece < 9; ++piece) put(0, 'a');
    send();
    EXPECT_THAT(take_sent(), ElementsAre(1));
    floor = 2_s;
    report(0);
  }

  void give(std::uint64_t up_to_piece, std::uint32_t quantum_bytes = kPieceBytes,
            std::uint16_t lanes = 0) {
    const wire::BulkCredit credit{up_to_piece * kPieceBytes, quantum_bytes, lanes};
    tell(0, forge::frame(wire::FrameType::credit, bytes_of(credit)));
  }

  void report(unsigned on_lane) {
    std::vector<wire::LaneReport> lanes;
    for (std::uint8_t index = 0; index < 3; ++index) {
      lanes.push_back({.arrived_bytes = lane(index).channel->progress.written_bytes(),
                       .generation = lane(index).channel->generation,
                       .lane = LaneId{index}});
    }
    const bool probed = lane(on_lane).channel->probe.composed_at() != kNever;
    tell(on_lane, forge::ack_with(floor, {now.time_since_epoch(), lanes, probed}));
  }

  void answer_for(Duration time) {
    for (const Instant until = now + time; now < until; advance(5ms)) {
      for (const unsigned index : {0, 1, 2}) {
        if (lane(index).channel->probe.composed_at() != kNever) report(index);
      }
    }
  }

  Sequence floor{};
};

TEST_F(Metered, SendsAsFarAsItsHighestCredit) {
  give(4);
  give(2);
  EXPECT_THAT(take_sent(), ElementsAre(2, 3, 4));
}

TEST_F(Metered, SharesItsPiecesAmongItsLanes) {
  give(3);
  for (const unsigned index : {0, 1, 2})
    EXPECT_EQ(origin.sent_bytes(LaneId{static_cast<std::uint8_t>(index)}), kPieceBytes);
}

TEST_F(Metered, SpendsACreditOnTheLaneThatItNames) {
  const std::uint64_t before = origin.sent_bytes(LaneId{2});
  give(3, kPieceBytes, 1U << 2U);
  EXPECT_EQ(origin.sent_bytes(LaneId{2}) - before, 2 * kPieceBytes);
}

TEST_F(Metered, OrOnAnotherIfThatOneIsDead) {
  kill(lane(2));
  std::ignore = take_sent();
  give(3, kPieceBytes, 1U << 2U);
  EXPECT_THAT(take_sent(), ElementsAre(2, 3));
}

TEST_F(Metered, SendsTheRestOnceCreditsAreOver) {
  give(0, 0);
  EXPECT_THAT(take_sent(), ElementsAre(2, 3, 4, 5, 6, 7, 8, 9));
}

TEST_F(Metered, WaitsForALivePeerHoweverLongAndDialsNothing) {
  answer_for(kProgressDeadline + 5s);
  EXPECT_FALSE(origin.failure());
  EXPECT_TRUE(origin.awaits_bulk_credit());
  EXPECT_EQ(dials(0) + dials(1) + dials(2) + dials(3), 3U);
}

TEST_F(Metered, FailsADeadPeerOnTime) {
  answer_for(500ms);
  challenged = false;
  advance(kPeerDeadline + kSlowestTick);
  EXPECT_TRUE(origin.failure());
}

TEST_F(Metered, NeedsNoCreditToSendAgainWhatADeadLaneHad) {
  give(2);
  EXPECT_THAT(take_sent(), ElementsAre(2));
  for (const unsigned index : {0, 1, 2}) {
    if (lane(index).channel->flights.empty()) continue;
    kill(lane(index));
    break;
  }
  EXPECT_THAT(take_sent(), ElementsAre(2));
}

}  // namespace
}  // namespace stile::protocol
