#include "protocol/multipath/rtt_estimator.hpp"

#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class Rtt : public testing::Test, public RttEstimator {
 protected:
  void settle_at(Duration rtt) {
    for (int sample = 0; sample < 100; ++sample) observe(rtt);
  }
};

TEST_F(Rtt, OneSampleLeavesRoomForDoubt) {
  observe(10ms);
  EXPECT_EQ(minimum(), 10ms);
  EXPECT_EQ(smoothed(), 10ms);
  EXPECT_THAT(timeout(), AllOf(Ge(15ms), Le(50ms)));
}

TEST_F(Rtt, OnASteadyPathTheTimeoutComesDownToAboutTheRoundTrip) {
  settle_at(10ms);
  EXPECT_THAT(timeout(), AllOf(Ge(10ms), Le(15ms)));
}

TEST_F(Rtt, OnAJitteryOneItCoversTheLongerTrips) {
  for (int sample = 0; sample < 100; ++sample) observe(sample % 2 == 0 ? 20ms : 2ms);
  EXPECT_GT(timeout(), 20ms);
}

TEST_F(Rtt, ItFollowsAQueueThatComesAndGoesAndTheMinimumDoesNot) {
  settle_at(1ms);
  settle_at(50ms);
  EXPECT_THAT(smoothed(), AllOf(Ge(45ms), Le(50ms)));
  EXPECT_EQ(minimum(), 1ms);
  settle_at(1ms);
  EXPECT_LT(smoothed(), 2ms);
  EXPECT_LT(timeout(), 2ms);
}

TEST_F(Rtt, ATimeoutThatWasTooShortBacksOffByStepsHoweverLongTheStall) {
  settle_at(2ms);
  for (int stall = 0; stall < 3; ++stall) {
    const Duration before = timeout();
    observe(10s);
    EXPECT_THAT(timeout(), AllOf(Ge(before * 5 / 4), Le(before * 4))) << stall;
  }
}

TEST_F(Rtt, ItBacksOffFromNothingToo) {
  settle_at(0ns);
  for (int sample = 0; sample < 10; ++sample) observe(20ms);
  EXPECT_GE(timeout(), 20ms);
}

TEST_F(Rtt, ItLeavesTimeToFailOverBeforeTheDeadline) {
  for (int sample = 0; sample < 100; ++sample) {
    observe(10s);
    ASSERT_LE(timeout(), kPeerDeadline / 4);
  }
  EXPECT_LE(minimum(), kLongestRtt);
}

TEST_F(Rtt, AMinimumThatIsForgottenIsLearntAfresh) {
  settle_at(1ms);
  forget_minimum();
  EXPECT_EQ(minimum(), 0ns);
  observe(20ms);
  EXPECT_EQ(minimum(), 20ms);
  EXPECT_GE(timeout(), 20ms);
}

TEST_F(Rtt, LongWaitsDoNotMakeAPathLongUnlessTheyAreAllAlike) {
  settle_at(1ms);
  for (int round = 0; round < 20; ++round) {
    for (const Duration wait : {300ms, 310ms, 500ms, 290ms}) observe(wait);
  }
  EXPECT_EQ(least_ever(), 1ms);
  settle_at(200ms);
  EXPECT_EQ(least_ever(), 200ms);
  observe(2ms);
  EXPECT_EQ(least_ever(), 2ms);
}

TEST(RttSample, AThreadThatLosesItsCoreAfterAWriteDoesNotMakeItLookShort) {
  NetworkRig network(1ms);
  OriginRig& from = network.from;
  from.add(1);
  from.origin.handle_issued(from.now);
  OriginChannel& writer = *from.origin.poll_wakeup();
  const std::size_t count = total_size(from.origin.begin_write(writer, from.now));
  from.now += 7ms;
  from.origin.end_write(writer, count, from.now);
  from.now += 5us;
  from.tell(0, forge::ack(2_s));
  EXPECT_GE(network.lane(raw(writer.lane)).round_trip, 2ms);
}

}  // namespace
}  // namespace stile::protocol
