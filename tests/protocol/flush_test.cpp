// The fence without send-ahead: a queue, a flush, and the weak fence.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::FrameType;

class Flush : public testing::Test, public OriginRig {
 protected:
  Flush() : OriginRig(small_pieces(/*send_ahead=*/false)) { connect(); }

  /// A piece on each of the first lanes, a fence, and an add.
  void hand_off(unsigned pieces) {
    put(0, 'a', pieces * kPieceBytes);
    origin.fence();
    add(1);
    send();
  }
};

TEST_F(Flush, FencedWorkWaitsInTheQueueUntilAllEarlierWorkIsAcknowledged) {
  hand_off(3);
  EXPECT_THAT(take_sent(), ElementsAre(1, 2, 3));
  tell(0, forge::ack(2_s));
  EXPECT_THAT(take_sent(), IsEmpty());
  EXPECT_EQ(state().queued_operations, 1U);
  tell(1, forge::ack(4_s));
  EXPECT_THAT(take_sent(), ElementsAre(4));
}

TEST_F(Flush, SendsNoFrameOfItsOwnButMarksTheLastBundle) {
  hand_off(3);
  for (const unsigned index : {0, 1, 2}) {
    const Transcript sent = lane(index).take();
    ASSERT_THAT(sent.types, ElementsAre(FrameType::bundle));
    EXPECT_EQ(sent.bundles[0].flush, sent.bundles[0].range.end == 4_s);
  }
}

TEST_F(Flush, ALaneThatCarriedNothingIsNeitherAskedNorWaitedFor) {
  hand_off(2);
  tell(0, forge::ack(3_s));
  tell(0, forge::ack(4_s));
  EXPECT_THAT(succeeded(), ElementsAre(1));
  EXPECT_THAT(lane(2).take().types, IsEmpty());
}

TEST_F(Flush, AFenceBehindSettledWorkCostsNothing) {
  put_block(0, 'a');
  send();
  tell(0, forge::ack(4_s));
  take_sent();
  origin.fence();
  put_block(0, 'b');
  send();
  EXPECT_THAT(take_sent(), ElementsAre(4, 5, 6));
}

TEST_F(Flush, EachOfSeveralFencesWaitsForItsOwnEpoch) {
  for (const char fill : {'a', 'b', 'c'}) {
    put_block(0, fill);
    origin.fence();
  }
  send();
  take_sent();
  tell(0, forge::ack(4_s));
  EXPECT_THAT(take_sent(), ElementsAre(4, 5, 6));
}

TEST_F(Flush, ALostLaneIsNotAFlushedLane) {
  put_block(0, 'a');
  origin.fence();
  put_block(3, 'b');
  send();
  const auto lost = lane(2).take().sequences();
  take_sent();
  tell(0, forge::ack(3_s));
  kill(lane(2));
  EXPECT_EQ(take_sent(), lost);
}

TEST_F(Flush, AReleaseWaitsForItLikeAFencedOperation) {
  put_block(0, 'a');
  release_add(1);
  send();
  EXPECT_THAT(take_sent(), ElementsAre(1, 2, 3));
  tell(0, forge::ack(4_s));
  EXPECT_THAT(take_sent(), ElementsAre(4));
}

using WeakFence = Flush;

TEST_F(WeakFence, ASmallOperationFollowsAtOnceOnTheOneConnectionThatCarriesAllEarlierWork) {
  hand_off(1);
  const Transcript sent = lane(0).take();
  ASSERT_THAT(sent.sequences(), ElementsAre(1, 2));
  EXPECT_EQ(sent.bundles.back().barriers.back(), 2_s);
}

TEST_F(WeakFence, ItAlsoServesOnceAllButOneConnectionsShareIsAcknowledged) {
  hand_off(3);
  take_sent();
  tell(0, forge::ack(2_s, {{3_s, 4_s}}));
  EXPECT_THAT(lane(1).take().sequences(), ElementsAre(4));
}

TEST_F(WeakFence, ItDoesNotUseAnotherLaneWhenThatConnectionIsFull) {
  lane(0).room_bytes = 10;
  put(0, 'a');
  send();
  origin.fence();
  add(1);
  send();
  EXPECT_EQ(state().queued_operations, 1U);
  lane(0).room_bytes = SIZE_MAX;
  run(&lane(0));
  EXPECT_THAT(lane(0).take().sequences(), ElementsAre(1, 2));
}

TEST_F(WeakFence, ABulkPutMayNotUseIt) {
  add(1);
  origin.fence();
  put(0, 'a');
  send();
  EXPECT_THAT(take_sent(), ElementsAre(1));
}

TEST_F(WeakFence, TheTargetKeepsTheOrderWhenTheConnectionIsLostAndItsWorkIsSplit) {
  TargetRig far;
  TargetEnd& a = far.connect(0);
  TargetEnd& b = far.connect(1);
  far.tell(b, forge::bundle(2_s, {forge::add().fenced_at(2_s)}));
  EXPECT_EQ(far.counter(), 0U);
  far.tell(a, forge::bundle(1_s, {forge::put(slot(0), 'a')}));
  EXPECT_EQ(far.counter(), 1U);
}

TEST(FlushAtTheTarget, OneAckGoesBackOnTheLaneThatFinishesLast) {
  TargetRig rig;
  TargetEnd& a = rig.connect(0);
  TargetEnd& b = rig.connect(1);
  TargetEnd& c = rig.connect(2);
  rig.tell(a, forge::bundle(1_s, {forge::put(slot(0), 'a')}, {.flush = false}));
  rig.tell(c, forge::bundle(3_s, {forge::put(slot(2), 'a')}, {.flush = true}));
  rig.tell(b, forge::bundle(2_s, {forge::put(slot(1), 'a')}, {.flush = false}));
  EXPECT_THAT(a.take().types, IsEmpty());
  EXPECT_THAT(c.take().types, IsEmpty());
  const Transcript heard = b.take();
  ASSERT_THAT(heard.acks, SizeIs(1));
  EXPECT_EQ(heard.acks[0].floor, 4_s);
}

TEST(FlushUnderFaults, FollowsItsOperationsThroughTwoReplacementsOfEveryLane) {
  PairRig rig(small_pieces(/*send_ahead=*/false));
  rig.stall_new_connections = true;
  rig.stall(2);
  rig.from.put_block(0, 'a');
  rig.from.origin.fence();
  rig.from.put_block(3, 'b');
  rig.from.add(1);
  rig.send();
  rig.stall(0);
  rig.stall(1);

  const auto carried = [&] {
    std::uint64_t sum = 0;
    for (const LaneSnapshot& lane : rig.from.state().lanes) sum += lane.unacknowledged_operations;
    return sum;
  };
  for (std::uint32_t generation = 2; generation <= 3; ++generation) {
    for (const unsigned lane : {0, 1, 2}) rig.kill(lane);
    rig.advance(3ms);
    EXPECT_GT(carried(), 0U) << "a lane has taken the work over";
    const auto is_replaced = [&](unsigned lane) { return rig.from.dials(lane) == generation; };
    for (int step = 0; !std::ranges::all_of(std::array{0, 1, 2}, is_replaced); rig.advance(1ms))
      ASSERT_LT(++step, 1500);
    const EndpointSnapshot state = rig.from.state();
    for (const unsigned lane : {0, 1, 2}) ASSERT_EQ(state.lanes[lane].generation, generation);
    EXPECT_GT(carried(), 0U);
    EXPECT_EQ(state.queued_operations, 4U);
    EXPECT_TRUE(rig.to.untouched(2));
  }

  rig.resume_all();
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
  EXPECT_TRUE(rig.to.holds(2, 'a') && rig.to.holds(5, 'b'));
  EXPECT_EQ(rig.to.counter(), 1U);
}

}  // namespace
}  // namespace stile::protocol
