#include "protocol/wire.hpp"

#include <algorithm>
#include <utility>

#include "values/check.hpp"

namespace stile::protocol::wire {
namespace {

// Far beyond any real endpoint, and far from where sums would wrap.
constexpr Sequence kHighestSequence{std::uint64_t{1} << 62U};

bool decode_call(Bytes& body, Arrival& call) {
  const Descriptor& descriptor = call.descriptor;
  const bool notifies = descriptor.opcode == Opcode::notify;
  const bool must_be_last = notifies || descriptor.offset > 0;
  if (descriptor.length > std::min(body.size(), notifies ? kMaxNotificationBytes : kMaxCallBytes) ||
      raw(descriptor.key) > UINT16_MAX || descriptor.offset >= raw(call.sequence) ||
      (must_be_last && call.barrier != call.sequence)) {
    return false;
  }
  call.data = body.data();
  body = body.subspan(descriptor.length);
  return true;
}

bool decode_list(Bytes& body, Arrival& list) {
  Descriptor& descriptor = list.descriptor;
  const std::uint64_t page_bytes = descriptor.offset;
  const std::uint64_t pages = page_bytes == 0 ? 0 : descriptor.length / page_bytes;
  if (!may_be_listed(pages, page_bytes) || pages * page_bytes != descriptor.length ||
      body.size() < pages * sizeof(std::uint64_t)) {
    return false;
  }
  list.bulk = descriptor.opcode == Opcode::put_list;
  descriptor.opcode = list.bulk ? Opcode::put : Opcode::get;
  list.pages = static_cast<std::uint16_t>(pages);
  list.offsets = body.data();
  descriptor.offset = Layout::offset_in(list.offsets, 0);
  body = body.subspan(list.offset_bytes().size());
  return true;
}

bool decode_arrival(Bytes& body, Arrival& arrival) {
  Descriptor& descriptor = arrival.descriptor;
  if (!take(body, descriptor) || descriptor.length > kMaxPieceBytes ||
      descriptor.barrier_distance > raw(arrival.sequence)) {
    return false;
  }
  arrival.barrier = Sequence{raw(arrival.sequence) - descriptor.barrier_distance};
  arrival.operand = arrival.expected = 0;
  arrival.bulk = arrival.by_reference = false;
  arrival.landed_bytes = 0;
  arrival.stride = {};
  arrival.pages = 0;
  arrival.offsets = nullptr;

  switch (descriptor.opcode) {
    case Opcode::get:
      return true;
    case Opcode::get_part:
      descriptor.opcode = Opcode::get;
      return take(body, arrival.operand) && take(body, arrival.expected);
    case Opcode::put_strided:
    case Opcode::get_strided:
      arrival.bulk = descriptor.opcode == Opcode::put_strided;
      descriptor.opcode = arrival.bulk ? Opcode::put : Opcode::get;
      return take(body, arrival.stride) && arrival.stride.suits(descriptor.length);
    case Opcode::put_list:
    case Opcode::get_list:
      return decode_list(body, arrival);
    case Opcode::put_page:
      descriptor.opcode = Opcode::put;
      arrival.bulk = true;
      return descriptor.length > 0;
    case Opcode::put_part:
      if (!take(body, arrival.operand) || !take(body, arrival.expected)) return false;
      descriptor.opcode = Opcode::put;
      [[fallthrough]];
    case Opcode::put:
      arrival.bulk = is_bulk(descriptor.opcode, descriptor.length);
      if (arrival.bulk) return true;
      if (body.size() < descriptor.length) return false;
      arrival.data = body.data();
      body = body.subspan(descriptor.length);
      return true;
    case Opcode::atomic:
    case Opcode::fetch:
      return (descriptor.length == 4 || descriptor.length == 8) &&
             descriptor.atomic <= AtomicOp::bit_xor && take(body, arrival.operand) &&
             (descriptor.atomic != AtomicOp::compare_swap || take(body, arrival.expected));
    case Opcode::call:
    case Opcode::notify:
      return decode_call(body, arrival);
  }
  return false;
}

bool decode_reference(Bytes& body, Arrival& arrival) {
  arrival.by_reference = true;
  if (arrival.descriptor.opcode == Opcode::get) return arrival.descriptor.length > 0;
  arrival.data = body.data();
  for (std::size_t left = arrival.places(); left > 0; --left) {
    Reference source;
    if (!take(body, source) || !source.suits(arrival.descriptor.length / arrival.places()))
      return false;
  }
  return std::exchange(arrival.bulk, false);
}

void continue_get(const Arrival& earlier, Arrival& piece) {
  if (earlier.descriptor.opcode != Opcode::get || piece.descriptor.opcode != Opcode::get ||
      earlier.operand == 0) {
    return;
  }
  piece.operand = earlier.operand - piece.descriptor.length;
  piece.expected = earlier.expected + earlier.descriptor.length;
}

}  // namespace

Frame peek_frame(Bytes input) {
  Frame frame;
  if (!take(input, frame.header)) return frame;
  if (frame.header.type < FrameType::hello || frame.header.type > FrameType::credit ||
      frame.header.body_bytes > kMaxBodyBytes) {
    frame.state = Frame::State::malformed;
  } else if (input.size() >= frame.header.body_bytes) {
    frame.state = Frame::State::complete;
    frame.body = input.first(frame.header.body_bytes);
  }
  return frame;
}

bool append_mover_frame(ByteQueue& out, Bytes message) {
  if (message.empty()) return false;
  STILE_CHECK(message.size() <= kMaxMoverBytes);
  out.append_value(
      Header{.type = FrameType::mover, .body_bytes = static_cast<std::uint32_t>(message.size())});
  out.append(message);
  return true;
}

std::optional<Hello> decode_hello(Bytes frame) {
  const Frame found = peek_frame(frame);
  if (found.state != Frame::State::complete || found.header.type != FrameType::hello) {
    return std::nullopt;
  }
  const auto hello = exactly<Hello>(found.body);
  if (!hello || raw(hello->lane) >= kMaxLanes || hello->stream >= kMaxStreams ||
      hello->era == Era::none || hello->start < Sequence::first ||
      hello->start > kHighestSequence) {
    return std::nullopt;
  }
  return hello;
}

std::optional<Demand> decode_demand(Bytes body) {
  constexpr std::uint64_t kHighestCount = std::uint64_t{1} << 62U;
  const auto demand = exactly<Demand>(body);
  if (!demand || demand->train_from > demand->sent || demand->sent > demand->wanted ||
      demand->wanted > kHighestCount) {
    return std::nullopt;
  }
  return demand;
}

std::optional<Bundle> decode_bundle(Bytes body, std::size_t count, std::vector<Arrival>& arrivals,
                                    bool references) {
  Bundle bundle;
  if (!take(body, bundle) || bundle.first > kHighestSequence || count == 0 ||
      count > body.size() / sizeof(Descriptor)) {
    return std::nullopt;
  }
  arrivals.resize(count);
  Sequence sequence = bundle.first;
  for (Arrival& arrival : arrivals) {
    arrival.sequence = sequence;
    ++sequence;
    if (!decode_arrival(body, arrival)) return std::nullopt;
    if (references && arrival.descriptor.atomic == kByReference && !decode_reference(body, arrival))
      return std::nullopt;
    if (&arrival != arrivals.data()) continue_get(*std::prev(&arrival), arrival);
  }
  if (!body.empty()) return std::nullopt;
  return bundle;
}

}  // namespace stile::protocol::wire
