// A target that is behind limits what each origin has in flight.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

Buffer ack_with_credit(Sequence floor, std::size_t pieces) {
  const wire::Ack ack{.floor = floor,
                      .rejected = Sequence::none,
                      .credit_bytes = static_cast<std::uint32_t>(pieces * kPieceBytes)};
  return forge::frame(wire::FrameType::ack, bytes_of(ack));
}

class Credit : public testing::Test, public OriginRig {
 protected:
  Credit() {
    connect();
    tell(0, ack_with_credit(1_s, 2));
  }
  void send_pieces(int count) {
    for (int piece = 0; piece < count; ++piece) put(0, 'a');
    send();
  }
};

TEST_F(Credit, ItBoundsWhatIsUnacknowledged) {
  send_pieces(6);
  EXPECT_THAT(take_sent(), ElementsAre(1, 2));
  tell(0, ack_with_credit(3_s, 2));
  EXPECT_THAT(take_sent(), ElementsAre(3, 4));
}

TEST_F(Credit, AnAcknowledgementWithoutOneLiftsIt) {
  send_pieces(6);
  tell(0, forge::ack(1_s));
  EXPECT_THAT(take_sent(), SizeIs(6));
}

TEST_F(Credit, AnEndpointThatHasFallenIdleForgetsIt) {
  origin.trim();
  send_pieces(6);
  EXPECT_THAT(take_sent(), SizeIs(6));
}

TEST_F(Credit, AReissuesFlushDoesNotStandForLaterWorkThatFillsIt) {
  tell(0, forge::ack(1_s));
  for (OriginEnd& end : ends) end.room_bytes = 1;
  send_pieces(13);  // One more than the lanes take at once.
  tell(0, ack_with_credit(1_s, 1));
  lane(0).written.clear();
  kill(lane(0));
  for (const unsigned index : {1, 2}) lane(index).room_bytes = SIZE_MAX;
  for (const unsigned index : {1, 2}) run(&lane(index));
  EXPECT_THAT(take_sent(), testing::Contains(13));
}

TEST(CreditAtTheTarget, AnOriginKeepsToWhatItsTargetIsToldToGive) {
  PairRig pair;
  pair.to.target.set_credit(1);
  pair.from.add(1);
  pair.send();
  pair.from.take_sent();
  pair.from.put_block(0, 'a');
  pair.from.add(2);
  pair.from.send();
  EXPECT_EQ(pair.from.state().unacknowledged_operations, 1U);
  pair.carry();
  EXPECT_THAT(pair.from.succeeded(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace stile::protocol
