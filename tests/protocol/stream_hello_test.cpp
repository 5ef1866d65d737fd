// What a target makes of the hello of an extra stream.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

class AStreamsHello : public testing::Test, public TargetRig {
 protected:
  static wire::Hello of_stream(std::uint8_t stream, std::uint32_t generation,
                               std::uint8_t lane = 0) {
    return {.start = Sequence::first,
            .era = Era{1},
            .generation = Generation{generation},
            .lane = LaneId{lane},
            .stream = stream};
  }
};

TEST_F(AStreamsHello, IsWelcomedBesideItsLaneAndOtherStreamsAndItsWorkIsApplied) {
  const TargetEnd& own = connect(0);
  const TargetEnd& sibling = greet(of_stream(2, 1));
  TargetEnd& stream = greet(of_stream(1, 2));
  EXPECT_THAT(stream.take().welcomes, SizeIs(1));
  EXPECT_FALSE(own.is_closed() || sibling.is_closed());
  tell(stream, forge::bundle(1_s, {forge::put(slot(0), 'a')}));
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(AStreamsHello, ReplacesAnOlderOneWithItsNumberOnWhicheverLane) {
  const TargetEnd& old = greet(of_stream(1, 1, 0));
  EXPECT_FALSE(greet(of_stream(1, 2, 2)).is_closed());
  EXPECT_TRUE(old.is_closed());
}

TEST_F(AStreamsHello, CannotKeepTheOneThatItReplaces) {
  const TargetEnd& old = greet(of_stream(1, 1));
  wire::Hello greedy = of_stream(1, 2);
  greedy.keep = Generation{1};
  greet(greedy);
  EXPECT_TRUE(old.is_closed());
}

TEST_F(AStreamsHello, ThatWasHeldUpDoesNotEvictItsSuccessor) {
  const TargetEnd& successor = greet(of_stream(1, 2, 2));
  TargetEnd& late = greet(of_stream(1, 1, 0));
  EXPECT_TRUE(late.is_closed());
  EXPECT_THAT(late.take().welcomes, IsEmpty());
  EXPECT_FALSE(successor.is_closed());
}

TEST_F(AStreamsHello, ThatComesTwiceLeavesOneConnection) {
  const TargetEnd& first = greet(of_stream(1, 1));
  const TargetEnd& second = greet(of_stream(1, 1));
  EXPECT_NE(first.is_closed(), second.is_closed());
}

TEST_F(AStreamsHello, NeitherOutdatesItsLanesNextHelloNorIsReplacedByIt) {
  const TargetEnd& old = connect(0);
  const TargetEnd& stream = greet(of_stream(1, 100));
  EXPECT_FALSE(connect(0).is_closed());
  EXPECT_TRUE(old.is_closed());
  EXPECT_FALSE(stream.is_closed());
}

TEST_F(AStreamsHello, CountsForNothingAfterAReset) {
  const TargetEnd& stream = greet(of_stream(1, 1));
  wire::Hello reset = hello(1);
  reset.era = Era{2};
  greet(reset);
  EXPECT_TRUE(stream.is_closed());
  EXPECT_TRUE(greet(of_stream(1, 2)).is_closed());
}

TEST_F(AStreamsHello, IsMalformedIfItsNumberIsPastFifteen) {
  const auto is_valid = [](std::uint8_t stream) {
    const Buffer frame = forge::frame(wire::FrameType::hello, bytes_of(of_stream(stream, 1)));
    return wire::decode_hello(frame).has_value();
  };
  EXPECT_TRUE(is_valid(15));
  EXPECT_FALSE(is_valid(16));
  EXPECT_FALSE(is_valid(255));
}

}  // namespace
}  // namespace stile::protocol
