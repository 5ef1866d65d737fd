// Peers that have the key, and send what no Stile node would.
#include "hostile/victim.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using wire::FrameType;
using wire::Opcode;

constexpr wire::Bundle kFirst{Sequence::first, Sequence::first};

class Malformed : public Victim {
 protected:
  void expect_hangup(Bytes frame, std::string_view what) {
    const std::uint64_t before = refused();
    RawPeer peer = insider();
    peer.send(frame);
    peer.receive_to_end();
    EXPECT_EQ(refused(), before + 1) << what;
  }

  /// A good put comes first, which must not be applied either.
  void expect_hangup(const wire::Descriptor& operation, std::string_view what) {
    expect_hangup(bundle(kFirst, {put(), operation}).bytes(), what);
  }

  static ByteQueue bundle(const wire::Bundle& head,
                          const std::vector<wire::Descriptor>& operations) {
    ByteQueue frame;
    append_bundle(frame, head, operations);
    return frame;
  }

  void expect_no_harm() {
    EXPECT_EQ(changed_bytes(), 0U);
    expect_handoffs_work(bystander);
    EXPECT_EQ(honest.snapshot().counters.errors, 0U);
  }

  void SetUp() override { expect_handoffs_work(bystander); }

  Endpoint bystander = honest.connect(victim.address());
};

TEST_F(Malformed, HeadersEndTheConnectionAndChangeNothing) {
  expect_hangup(bytes_of(wire::Header{}), "type 0");
  expect_hangup(bytes_of(wire::Header{.type = FrameType{0xff}}), "type 255");
  expect_hangup(bytes_of(wire::Header{.type = FrameType::bundle, .body_bytes = UINT32_MAX}),
                "4 GiB");
  for (const FrameType type : {FrameType::hello, FrameType::bundle, FrameType::probe, FrameType{4},
                               FrameType::welcome, FrameType::ack, FrameType::reply}) {
    expect_hangup(bytes_of(wire::Header{.type = type}), "no body");
  }
  for (const int count : {0, 1, 3, UINT16_MAX}) {
    ByteQueue frame = bundle(kFirst, {put(), put()});
    wire::Header header = wire::peek_frame(frame.bytes()).header;
    header.count = static_cast<std::uint16_t>(count);
    frame.overwrite(0, header);
    expect_hangup(frame.bytes(), "a count that is not the bundle's");
  }
  expect_no_harm();
}

TEST_F(Malformed, BundlesEndTheConnectionAndChangeNothing) {
  const RegionKey region = bait.handle().key;
  expect_hangup({.opcode = Opcode{0xff}, .length = 8, .key = region}, "no such opcode");
  expect_hangup({.opcode = Opcode::atomic, .atomic = AtomicOp{0xff}, .length = 8, .key = region},
                "no such atomic");
  expect_hangup({.opcode = Opcode::atomic, .length = 3, .key = region}, "a word of 3 bytes");
  expect_hangup(put(wire::kMaxPieceBytes + 1), "a put longer than a piece");
  expect_hangup({.opcode = Opcode::get, .length = UINT32_MAX, .key = region}, "a get of 4 GiB");
  expect_hangup({.barrier_distance = 100, .length = 8, .key = region}, "a barrier below zero");

  const Sequence beyond = Sequence::first + wire::kWindowOperations;
  expect_hangup(bundle({beyond, Sequence::first}, {put()}).bytes(), "beyond the window");
  expect_hangup(bundle({beyond, beyond}, {put()}).bytes(), "confirming what was never applied");
  expect_hangup(bundle({Sequence::none, Sequence::first}, {put(), put(), put()}).bytes(),
                "wrapping");
  expect_no_harm();
}

TEST_F(Malformed, HellosBeginNoSession) {
  std::array hellos = {new_hello(), new_hello(), new_hello(), new_hello()};
  hellos[0].lane = LaneId{kMaxLanes};
  hellos[1].era = Era::none;
  hellos[2].start = Sequence{0};
  hellos[3].start = Sequence::none;
  for (const wire::Hello& hello : hellos) {
    RawPeer peer(port());
    ASSERT_TRUE(peer.shake_hands(key));
    ByteQueue frames;
    wire::append_frame(frames, FrameType::hello, hello);
    append_bundle(frames, {hello.start, hello.start}, std::array{put()});
    peer.send(frames.bytes());
    EXPECT_THAT(peer.receive_to_end(), testing::IsEmpty());
  }
  EXPECT_EQ(victim.snapshot().origins.size(), 1U);
  expect_no_harm();
}

TEST_F(Malformed, AFrameCutShortAtAnyByteChangesNothing) {
  const ByteQueue frame =
      bundle(kFirst, {put(), {.opcode = Opcode::atomic, .length = 8, .key = bait.handle().key}});
  for (std::size_t length = 0; length < frame.size(); ++length) {
    RawPeer peer = insider();
    peer.send(frame.bytes().first(length));
    peer.finish_sending();
    peer.receive_to_end();
  }
  expect_no_harm();
}

TEST_F(Malformed, APayloadCutShortIsNeverAnnouncedAndHoldsUpNoRevocation) {
  constexpr std::uint32_t kPayloadBytes = 32 << 10;
  const wire::Descriptor fenced_add{
      .opcode = Opcode::atomic, .length = 8, .key = bait.handle().key, .offset = kPayloadBytes};
  const ByteQueue frame = bundle(kFirst, {put(kPayloadBytes), fenced_add});
  RawPeer lingering = insider();
  lingering.send(frame.bytes().first(frame.size() - 1));
  RawPeer leaving = insider();
  leaving.send(frame.bytes().first(frame.size() - 1));
  leaving.finish_sending();
  leaving.receive_to_end();

  bait.revoke();
  EXPECT_EQ(bait_memory[kPayloadBytes], std::byte{0});
  std::ranges::fill(bait_memory, std::byte{0});
  lingering.send(frame.bytes().last(1));
  lingering.finish_sending();
  lingering.receive_to_end();
  expect_no_harm();
}

TEST_F(Malformed, RangesThatWrapAroundAreOutOfBounds) {
  for (const std::uint32_t length : {16U, 32U << 10U}) {
    wire::Descriptor wrapping = put(length);
    wrapping.offset = UINT64_MAX - 7;
    RawPeer peer = insider();
    peer.send(bundle(kFirst, {wrapping}).bytes());
    std::optional<wire::Ack> ack;
    do ack = peer.receive_ack();
    while (ack.value().rejected == Sequence::none && ack->floor == Sequence::first);
    EXPECT_EQ(ack->reason, Errc::out_of_bounds);
  }
  expect_no_harm();
}

}  // namespace
}  // namespace stile::test
