// A target that says that it lags is asked no sooner than it could answer.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

class ATargetThatLags : public testing::Test, public OriginRig {
 protected:
  void learn_of(Duration behind) {
    connect();
    challenged = false;
    add(1);
    send();
    const wire::Ack ack{
        .floor = 2_s, .rejected = Sequence::none, .spare_threads = TargetLag::encode(4, behind)};
    tell(lane(0), forge::frame(wire::FrameType::ack, bytes_of(ack)));
    for (OriginEnd& end : ends) static_cast<void>(end.take());
  }
  std::size_t probes_within(Duration time) {
    add(2);
    send();
    advance(time);
    std::size_t probes = 0;
    for (unsigned index = 0; index < 3; ++index)
      probes += std::ranges::count(ends.at(index).take().types, wire::FrameType::probe);
    return probes;
  }
};

TEST_F(ATargetThatLags, IsNeitherProbedNorDialledWhileItsAnswerIsNotOverdue) {
  learn_of(500ms);
  answer_datagrams(Watch::Lanes().set());
  EXPECT_EQ(probes_within(900ms), 0U);
  EXPECT_THAT(ends, SizeIs(3));
}

TEST_F(ATargetThatLags, IsAskedOnEveryLaneBeforeItIsFailed) {
  learn_of(10s);
  EXPECT_EQ(probes_within(kPeerDeadline - 1ms), 3U);
  EXPECT_GT(dials(3), 0U);
  advance(kLastAnswer + 1ms);
  EXPECT_TRUE(origin.failure());
}

TEST_F(ATargetThatLags, IsLookedForOnItsFallbackAsSoonAsDatagramsShowItsFabricDark) {
  learn_of(400ms);
  answer_datagrams(1U << 3U);
  probes_within(kLongestDoubt + kSlowestTick);
  EXPECT_EQ(dials(3), 1U);
}

TEST_F(ATargetThatLags, AndWithoutThemOnceItsProbesAreOverdue) {
  learn_of(400ms);
  probes_within(800ms);
  EXPECT_THAT(ends, SizeIs(3));
  advance(260ms);
  EXPECT_EQ(dials(3), 1U);
}

TEST_F(ATargetThatLags, IsTakenForPromptAgainAfterAPause) {
  learn_of(500ms);
  advance(5s);
  EXPECT_EQ(probes_within(10ms), 3U);
}

}  // namespace
}  // namespace stile::protocol
