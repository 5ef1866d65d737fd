// A target that is behind limits what each origin has in flight.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr std::uint32_t bytes_in(std::size_t pieces) {
  return static_cast<std::uint32_t>(pieces * kPieceBytes);
}

Buffer ack_with_room(Sequence floor, std::uint32_t window_bytes) {
  const wire::Ack ack{
      .floor = floor, .rejected = Sequence::none, .room = {.window_bytes = window_bytes}};
  return forge::frame(wire::FrameType::ack, bytes_of(ack));
}

/// Piece 1 has been acknowledged, so the origin knows its pace. Piece 2 is in flight, and there is
/// room for two more.
class Room : public testing::Test, public OriginRig {
 protected:
  explicit Room(const Tuning& tuning = small_pieces()) : OriginRig(tuning) {
    connect();
    for (int piece = 0; piece < 2; ++piece) send_pieces(1);
    take_sent();
    advance(kStep);
    tell(0, ack_with_room(2_s, bytes_in(3)));
  }
  void send_pieces(int count) {
    for (int piece = 0; piece < count; ++piece) put(0, 'a');
    send();
  }
};

TEST_F(Room, ItBoundsWhatIsUnacknowledged) {
  send_pieces(6);
  EXPECT_THAT(take_sent(), ElementsAre(3, 4));
  tell(0, ack_with_room(4_s, bytes_in(3)));
  EXPECT_THAT(take_sent(), ElementsAre(5, 6));
}

TEST_F(Room, SoItDoesFromTheFirstPiece) {
  tell(0, ack_with_room(3_s, bytes_in(2)));
  send_pieces(6);
  EXPECT_THAT(take_sent(), ElementsAre(3, 4));
}

TEST_F(Room, AnAcknowledgementWithoutOneLiftsIt) {
  send_pieces(6);
  tell(0, forge::ack(2_s));
  EXPECT_THAT(take_sent(), SizeIs(6));
}

TEST_F(Room, AnEndpointThatHasFallenIdleForgetsIt) {
  tell(0, ack_with_room(3_s, bytes_in(2)));
  origin.trim();
  send_pieces(6);
  EXPECT_THAT(take_sent(), SizeIs(6));
}

TEST_F(Room, AReissuesFlushDoesNotStandForLaterWorkThatFillsIt) {
  tell(0, forge::ack(2_s));
  for (OriginEnd& end : ends) end.room_bytes = 1;
  send_pieces(13);  // One more than the lanes take at once.
  tell(0, ack_with_room(3_s, bytes_in(1)));
  lane(0).written.clear();
  kill(lane(0));
  for (const unsigned index : {1, 2}) lane(index).room_bytes = SIZE_MAX;
  for (const unsigned index : {1, 2}) run(&lane(index));
  EXPECT_THAT(take_sent(), testing::Contains(15));
}

class RoomInACrowd : public Room {
 protected:
  RoomInACrowd() : Room({.piece_bytes = kPieceBytes, .bundle_bytes = bytes_in(4)}) {}
};

TEST_F(RoomInACrowd, HoweverLittleItIsABundlesWorthMayBeInFlight) {
  tell(0, ack_with_room(2_s, 1));
  for (int piece = 0; piece < 6; ++piece) send_pieces(1);
  EXPECT_THAT(take_sent(), ElementsAre(3, 4, 5));
}

/// How many pieces a cold origin sends at once on a long path, which would hold them all.
std::size_t opening_pieces(std::uint32_t room_bytes) {
  OriginRig rig(
      {.piece_bytes = kPieceBytes, .bundle_bytes = kPieceBytes, .opening_bytes = bytes_in(2)});
  rig.origin.reset({});
  rig.send();
  rig.advance(2ms);
  for (const unsigned index : {0, 1, 2}) rig.tell(index, forge::welcome());
  // It has shown that it can carry what it is given in little more than a round trip.
  for (int block = 0; block < 12; ++block) {
    rig.put(0, 'a');
    rig.send();
  }
  while (!rig.origin.idle()) {
    rig.advance(2ms);
    const wire::Ack ack{.floor = Sequence{rig.take_sent().back() + 1},
                        .rejected = Sequence::none,
                        .room = {.opening_bytes = room_bytes}};
    rig.tell(0, forge::frame(wire::FrameType::ack, bytes_of(ack)));
  }
  for (int piece = 0; piece < 12; ++piece) {
    rig.put(0, 'a');
    rig.send();
  }
  return rig.take_sent().size();
}

TEST(OpeningRoom, ItBoundsWhatALongPathAddsToTheFirstWindow) {
  EXPECT_EQ(opening_pieces(0), 12U);
  EXPECT_EQ(opening_pieces(bytes_in(5)), 5U);
  EXPECT_EQ(opening_pieces(1), 2U);
}

TEST(RoomAtTheTarget, AWelcomeNamesTheOpening) {
  TargetRig rig;
  rig.target.set_room({.window_bytes = 1, .opening_bytes = 2});
  EXPECT_EQ(rig.greet(rig.hello(0)).take().welcomes.at(0).opening_bytes, 2U);
}

TEST(RoomAtTheTarget, AnOriginKeepsToWhatItsTargetIsToldToGive) {
  PairRig pair;
  pair.to.target.set_room({.window_bytes = 1});
  pair.from.add(1);
  pair.from.send();
  pair.to.tell(pair.to.ends[0], std::exchange(pair.from.lane(0).written, {}));
  pair.from.put(3, 'b');  // It keeps the origin from falling idle.
  pair.from.send();
  pair.from.advance(kStep);
  pair.from.tell(0, std::exchange(pair.to.ends[0].written, {}));
  ASSERT_THAT(pair.from.succeeded(), ElementsAre(1));

  pair.from.put_block(0, 'a');
  pair.from.add(2);
  pair.from.send();
  EXPECT_EQ(pair.from.state().unacknowledged_operations, 1U);
  pair.carry();
  EXPECT_THAT(pair.from.succeeded(), ElementsAre(1, 2));
}

TEST(RoomBetweenTrains, AnOriginKeepsToWhatItsTargetIsToldToGive) {
  PairRig pair;
  pair.to.target.set_room({.window_bytes = 1, .opening_bytes = 1});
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
