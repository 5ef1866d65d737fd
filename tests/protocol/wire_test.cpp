// The decoders, at each edge of what they accept.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::FrameType;
using State = wire::Frame::State;

State state_of(const wire::Header& header) {
  return wire::peek_frame(bytes_of(header)).state;
}

TEST(Frame, IsIncompleteUntilItsLastByteAndEndsThere) {
  const Buffer two = forge::probe() + forge::probe();
  const std::size_t size = two.size() / 2;
  for (std::size_t count = 0; count <= two.size(); ++count) {
    EXPECT_EQ(wire::peek_frame(Bytes(two).first(count)).state,
              count < size ? State::incomplete : State::complete);
  }
  EXPECT_EQ(wire::peek_frame(two).body.size(), sizeof(wire::Probe));
}

TEST(Frame, IsMalformedByItsHeaderAloneIfItsTypeIsUnknownOrItsBodyTooLong) {
  EXPECT_EQ(state_of({.type = FrameType{0}}), State::malformed);
  EXPECT_EQ(state_of({.type = FrameType{raw(FrameType::credit) + 1}}), State::malformed);
  EXPECT_EQ(state_of({.type = FrameType::reply, .body_bytes = 65600}), State::incomplete);
  EXPECT_EQ(state_of({.type = FrameType::reply, .body_bytes = 65601}), State::malformed);
}

bool accepts(const wire::Hello& hello, FrameType type = FrameType::hello) {
  return wire::decode_hello(forge::frame(type, bytes_of(hello))).has_value();
}

TEST(Hello, NeedsAnEraAStartFarFromWrappingAndALaneThatCanExist) {
  EXPECT_TRUE(accepts({.start = 1_s, .era = Era{1}, .lane = LaneId{kMaxLanes - 1}}));
  EXPECT_FALSE(accepts({.start = 1_s, .era = Era{1}, .lane = LaneId{kMaxLanes}}));
  EXPECT_FALSE(accepts({.start = 1_s, .era = Era::none}));
  EXPECT_FALSE(accepts({.start = 0_s, .era = Era{1}}));
  EXPECT_FALSE(accepts({.start = Sequence::none, .era = Era{1}}));
  EXPECT_FALSE(accepts({.start = 1_s, .era = Era{1}}, FrameType::probe));
}

class BundleDecoder : public testing::Test {
 protected:
  Bytes body_of(Sequence first, const std::vector<forge::Operation>& operations) {
    frame_ = forge::bundle(first, operations);
    return wire::peek_frame(frame_).body;
  }
  bool accepts(Bytes body, std::size_t count) {
    return wire::decode_bundle(body, count, arrivals).has_value();
  }
  bool accepts(const forge::Operation& operation) { return accepts(body_of(1_s, {operation}), 1); }

  std::vector<wire::Arrival> arrivals;

 private:
  Buffer frame_;
};

TEST_F(BundleDecoder, NumbersItsOperationsAndWorksOutTheirBarriers) {
  ASSERT_TRUE(
      accepts(body_of(9_s, {forge::add(5).fenced_at(4_s), forge::add(6).fenced_at(10_s)}), 2));
  EXPECT_EQ(arrivals[0].sequence, 9_s);
  EXPECT_EQ(arrivals[0].barrier, 4_s);
  EXPECT_EQ(arrivals[1].sequence, 10_s);
  EXPECT_EQ(arrivals[1].barrier, 10_s);
  EXPECT_EQ(arrivals[1].operand, 6U);
}

TEST_F(BundleDecoder, APutOfUpToTwoKibIsInlineAndALongerOneIsBulk) {
  ASSERT_TRUE(accepts(body_of(1_s, {forge::put(0, 'a', 2048), forge::put(0, 'b', 2049)}), 2));
  EXPECT_FALSE(arrivals[0].is_bulk());
  EXPECT_EQ(Buffer(arrivals[0].data, arrivals[0].data + 2048), filled(2048, 'a'));
  EXPECT_TRUE(arrivals[1].is_bulk());
}

TEST_F(BundleDecoder, APageIsABulkPutHoweverShortButNeverEmpty) {
  ASSERT_TRUE(accepts(forge::put_page(0, 'a', 1)));
  EXPECT_EQ(arrivals[0].descriptor.opcode, wire::Opcode::put);
  EXPECT_TRUE(arrivals[0].is_bulk());
  EXPECT_FALSE(accepts(forge::put_page(0, 'a', 0)));
}

TEST_F(BundleDecoder, APartIsAPutThatKnowsHowManyBytesFollow) {
  ASSERT_TRUE(accepts(forge::put_part(0, 'a', 123)));
  EXPECT_EQ(arrivals[0].descriptor.opcode, wire::Opcode::put);
  EXPECT_EQ(arrivals[0].operand, 123U);
}

TEST_F(BundleDecoder, OnlyACompareSwapHasASecondOperand) {
  forge::Operation atomic = forge::add(1);
  atomic.operands = atomic.operands + bytes_of(std::uint64_t{2});
  EXPECT_FALSE(accepts(atomic));
  atomic.descriptor.atomic = AtomicOp::compare_swap;
  ASSERT_TRUE(accepts(atomic));
  EXPECT_EQ(arrivals[0].expected, 2U);
}

TEST_F(BundleDecoder, RefusesEveryTruncationAndAnyOtherCount) {
  const Bytes body = body_of(1_s, {forge::put(0, 'a', 9), forge::get(0, 8), forge::add()});
  for (std::size_t size = 0; size <= body.size(); ++size) {
    for (const std::size_t count : {0, 3, 4, 65535}) {
      EXPECT_EQ(accepts(body.first(size), count), size == body.size() && count == 3);
    }
  }
  EXPECT_FALSE(accepts(body, 2));
}

TEST_F(BundleDecoder, RefusesUnknownOperationsOddWidthsAndOversizedPieces) {
  const auto add_with = [](auto wire::Descriptor::*field, auto value) {
    forge::Operation operation = forge::add();
    operation.descriptor.*field = value;
    return operation;
  };
  EXPECT_TRUE(accepts(add_with(&wire::Descriptor::length, 4U)));
  EXPECT_FALSE(accepts(add_with(&wire::Descriptor::length, 2U)));
  EXPECT_FALSE(
      accepts(add_with(&wire::Descriptor::opcode, wire::Opcode{raw(wire::Opcode::get_list) + 1})));
  EXPECT_FALSE(accepts(add_with(&wire::Descriptor::atomic, AtomicOp{raw(AtomicOp::bit_xor) + 1})));
  EXPECT_TRUE(accepts(forge::get(0, wire::kMaxPieceBytes)));
  EXPECT_FALSE(accepts(forge::get(0, wire::kMaxPieceBytes + 1)));
}

TEST_F(BundleDecoder, TakesAListOfTwoToThirtyTwoWholePagesWithAnOffsetEach) {
  const auto list = [](std::uint32_t length, std::uint64_t page_bytes, std::size_t offsets) {
    forge::Operation get = forge::get(page_bytes, length);
    get.descriptor.opcode = wire::Opcode::get_list;
    get.operands = filled(offsets * sizeof(std::uint64_t), 1);
    return get;
  };
  EXPECT_TRUE(accepts(list(128, 64, 2)));
  EXPECT_TRUE(accepts(list(64 << 10, 2 << 10, 32)));
  EXPECT_FALSE(accepts(list(128, 64, 1)));
  EXPECT_FALSE(accepts(list(128, 64, 3)));
  EXPECT_FALSE(accepts(list(129, 64, 2)));
  EXPECT_FALSE(accepts(list(126, 63, 2)));
  EXPECT_FALSE(accepts(list(64, 64, 1)));
  EXPECT_FALSE(accepts(list(33 * 64, 64, 33)));
  EXPECT_FALSE(accepts(list(128, 0, 2)));
  EXPECT_FALSE(accepts(list(0, std::uint64_t{1} << 63U, 2)));
}

TEST_F(BundleDecoder, RefusesNumbersThatWouldWrap) {
  EXPECT_FALSE(accepts(forge::add().fenced_at(Sequence::none)));  // Two below the first.
  EXPECT_FALSE(accepts(body_of(Sequence::none, {forge::add()}), 1));
}

}  // namespace
}  // namespace stile::protocol
