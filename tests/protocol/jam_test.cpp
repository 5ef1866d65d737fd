// A socket that is full in mid-frame cannot take a probe, and perhaps nothing that it carries
// is due. Its lane must not keep the fallback from the work for that.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;
constexpr std::uint32_t kLongQuietUs = 1'000'000;
constexpr auto kUp = LaneState::up;
constexpr auto kSilent = LaneState::silent;

/// Lane 0 has the first piece. Lanes 1 and 2 are stuck in their shares of a block
/// that is fenced behind it. None is heard from, so the fallback has been dialled.
class Jam : public testing::Test, public OriginRig {
 protected:
  Jam() {
    connect();
    for (const unsigned index : {1, 2}) lane(index).room_bytes = kPieceBytes / 2;
    put(0, 'a');
    origin.fence();
    put_block(1, 'b');
    send();
    answer_datagrams(1U << kFallback);
    advance(5ms);
    lane(kFallback).take();
    tell(kFallback, forge::welcome());
  }

  /// Waits for the lane's next probe, and answers it.
  void report(unsigned on_lane, const std::vector<std::uint32_t>& quiet_us, Sequence floor = 1_s) {
    advance(3ms);
    tell(on_lane, forge::report(floor, quiet_us));
  }
  void report_fabric_quiet(Sequence floor = 1_s) {
    report(kFallback, {kLongQuietUs, kLongQuietUs, kLongQuietUs, 0}, floor);
  }

  [[nodiscard]] std::vector<LaneState> fabric() const {
    const auto lanes = state().lanes;
    return {lanes[0].state, lanes[1].state, lanes[2].state};
  }
  [[nodiscard]] std::vector<std::uint64_t> sent_on(unsigned index) {
    return lane(index).take().sequences();
  }
};

TEST_F(Jam, WhenItIsAllThatIsLeftOfTheFabricTheFallbackTakesTheWork) {
  report_fabric_quiet();
  report_fabric_quiet();
  EXPECT_THAT(fabric(), ElementsAre(kSilent, kSilent, kSilent));
  EXPECT_THAT(sent_on(kFallback), ElementsAre(1, 2, 3, 4));
}

TEST_F(Jam, SoItDoesWhenAllThatTheFullSocketsCarryIsSettled) {
  report_fabric_quiet(5_s);
  add(1);
  send();
  report_fabric_quiet(5_s);
  report_fabric_quiet(5_s);
  EXPECT_THAT(sent_on(kFallback), ElementsAre(5));
}

TEST_F(Jam, AndWhenTheOtherLanesHaveNoConnectionAtAll) {
  challenged = false;
  for (const unsigned index : {0, 1}) kill(lane(index));
  report_fabric_quiet();
  EXPECT_THAT(sent_on(kFallback), ElementsAre(1, 2, 3, 4));
}

TEST(SilentFabric, ItIsLeftForTheFallbackInALapseThoughProbesQueue) {
  NetworkRig network;
  network.stream(100ms);
  for (const unsigned index : {0, 1, 2}) network.links.at(index).stalled = true;
  const Instant began = network.from.now;
  while (network.sent_bytes(kFallback) == 0 && network.from.now < began + kPeerDeadline) {
    if (network.lane(kFallback).state == kUp) network.links[kFallback].delay = 2ms;
    network.stream(kStep);
  }
  EXPECT_LT(network.from.now - began, kLapse);
}

TEST_F(Jam, OneThatTheTargetIsReceivingFromKeepsItsWorkAndTheFallbackOut) {
  for (int round = 0; round < 3; ++round) report(kFallback, {kLongQuietUs, kLongQuietUs, 0, 0});
  EXPECT_THAT(fabric(), ElementsAre(kSilent, kSilent, kUp));
  EXPECT_THAT(sent_on(kFallback), IsEmpty());
}

TEST_F(Jam, SoDoesOneThatIsDraining) {
  for (int round = 0; round < 3; ++round) {
    advance(3ms);
    // All that it had taken arrived long ago, and we have been slow to write more.
    const std::array lanes{
        wire::LaneReport{.arrived_bytes = lane(2).channel->progress.written_bytes(),
                         .quiet_us = kLongQuietUs,
                         .generation = Generation{1},
                         .lane = LaneId{2}}};
    lane(2).room_bytes = 1;
    run(&lane(2));
    tell(kFallback, forge::ack_with(1_s, {.lanes = lanes, .answers_probe = true}));
  }
  EXPECT_THAT(fabric(), ElementsAre(kSilent, kSilent, kUp));
  EXPECT_THAT(sent_on(kFallback), IsEmpty());
}

TEST_F(Jam, ButNotForEverIfNothingThatItTakesArrives) {
  const std::array fallback_alone{
      wire::LaneReport{.generation = Generation{1}, .lane = LaneId{kFallback}, .busy = true}};
  const Instant began = now;
  ASSERT_EQ(fabric()[2], kUp);
  while (fabric()[2] == kUp && now - began < 2 * kTcpRecovery) {
    advance(kSlowestTick);
    lane(2).room_bytes = 1;
    run(&lane(2));
    tell(kFallback,
         forge::ack_with(1_s,
                         {.clock = now - began, .lanes = fallback_alone, .answers_probe = true}));
  }
  EXPECT_LE(now - began, kLongestDoubt + 2 * kSlowestTick);
}

TEST_F(Jam, OneThatHasRoomWhichNobodyHadNoticedIsAcquitted) {
  advance(3ms);
  for (const unsigned index : {1, 2}) lane(index).room_bytes = 1;
  tell(kFallback, forge::report(1_s, {kLongQuietUs, kLongQuietUs, kLongQuietUs, 0}));
  EXPECT_THAT(fabric(), ElementsAre(kSilent, kUp, kUp));
}

}  // namespace
}  // namespace stile::protocol
