#include "frames.hpp"

#include <stdexcept>

namespace stile::protocol {

using wire::FrameType;
using wire::Opcode;

Buffer operator+(Buffer first, const Buffer& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Buffer filled(std::size_t size_bytes, char fill) {
  return Buffer(size_bytes, static_cast<std::byte>(fill));
}

Buffer cut_off(Buffer& bytes, std::size_t size_bytes) {
  const Bytes last = Bytes(bytes).last(size_bytes);
  Buffer rest(last.begin(), last.end());
  bytes.resize(bytes.size() - size_bytes);
  return rest;
}

namespace forge {
namespace {

Operation operation(Opcode opcode, std::uint64_t offset, std::size_t length) {
  return {.descriptor = {.opcode = opcode,
                         .length = static_cast<std::uint32_t>(length),
                         .key = kKey,
                         .offset = offset}};
}

template <typename T>
Buffer array_of(const std::vector<T>& values) {
  const Bytes bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

Operation Operation::fenced_at(Sequence sequence) const {
  Operation changed = *this;
  changed.barrier = sequence;
  return changed;
}

Operation Operation::with_key(RegionKey key) const {
  Operation changed = *this;
  changed.descriptor.key = key;
  return changed;
}

Operation put(std::uint64_t offset, char fill, std::size_t length) {
  Operation made = operation(Opcode::put, offset, length);
  (length > wire::kMaxInlineBytes ? made.payload : made.operands) = filled(length, fill);
  return made;
}

Operation put_part(std::uint64_t offset, char fill, std::uint64_t later_bytes,
                   std::uint64_t earlier_bytes) {
  Operation made = put(offset, fill);
  made.descriptor.opcode = Opcode::put_part;
  made.operands = bytes_of(later_bytes) + bytes_of(earlier_bytes);
  return made;
}

Operation put_page(std::uint64_t offset, char fill, std::size_t length) {
  Operation made = put(offset, fill, length);
  made.descriptor.opcode = Opcode::put_page;
  made.operands.clear();
  made.payload = filled(length, fill);
  return made;
}

Operation get(std::uint64_t offset, std::size_t length) {
  return operation(Opcode::get, offset, length);
}

Operation add(std::uint64_t amount, std::uint64_t offset) {
  Operation made = operation(Opcode::atomic, offset, sizeof amount);
  made.operands = bytes_of(amount);
  return made;
}

Operation fetch_add(std::uint64_t amount) {
  Operation made = add(amount);
  made.descriptor.opcode = Opcode::fetch;
  return made;
}

Buffer frame(FrameType type, const Buffer& body, std::size_t count) {
  return bytes_of(wire::Header{.type = type,
                               .count = static_cast<std::uint16_t>(count),
                               .body_bytes = static_cast<std::uint32_t>(body.size())}) +
         body;
}

Buffer bundle(Sequence first, const std::vector<Operation>& operations, BundleOptions options) {
  Buffer table = bytes_of(wire::Bundle{first, options.confirmed, options.deadline});
  Buffer payloads;
  Sequence sequence = first;
  for (const Operation& each : operations) {
    wire::Descriptor descriptor = each.descriptor;
    descriptor.barrier_distance = static_cast<std::uint16_t>(sequence - each.barrier);
    table = std::move(table) + bytes_of(descriptor) + each.operands;
    payloads = std::move(payloads) + each.payload;
    ++sequence;
  }
  Buffer made = frame(FrameType::bundle, table, operations.size()) + payloads;
  made.at(sizeof(FrameType)) = static_cast<std::byte>(options.flush);
  return made;
}

Buffer probe(Sequence confirmed) {
  return frame(FrameType::probe, bytes_of(wire::Probe{confirmed}));
}

Buffer welcome(wire::Verdict verdict) {
  return frame(FrameType::welcome, bytes_of(wire::Welcome{kIncarnation, kSession, verdict}));
}

Buffer ack(Sequence floor, const std::vector<Range>& ranges) {
  return frame(FrameType::ack, bytes_of(wire::Ack{floor, Sequence::none}) + array_of(ranges),
               ranges.size());
}

Buffer rejection(Sequence floor, Sequence rejected, Errc reason) {
  return frame(FrameType::ack, bytes_of(wire::Ack{floor, rejected, reason}));
}

Buffer ack_with(Sequence floor, const wire::Report& report) {
  const wire::Ack fixed{.floor = floor,
                        .rejected = Sequence::none,
                        .lanes = static_cast<std::uint8_t>(report.lanes.size()),
                        .answers_probe = report.answers_probe};
  return frame(FrameType::ack, bytes_of(fixed) + bytes_of(report.clock) +
                                   array_of(std::vector(report.lanes.begin(), report.lanes.end())));
}

Buffer report(Sequence floor, const std::vector<std::uint32_t>& quiet_us) {
  std::vector<wire::LaneReport> lanes;
  for (const std::uint32_t quiet : quiet_us) {
    lanes.push_back({.quiet_us = quiet,
                     .generation = Generation{1},
                     .lane = LaneId{static_cast<std::uint8_t>(lanes.size())},
                     .busy = quiet == 0});
  }
  return ack_with(floor, {.lanes = lanes, .answers_probe = true});
}

Buffer result(Sequence sequence, std::uint64_t value) {
  return frame(FrameType::results, bytes_of(wire::Fetched{sequence, value}));
}

Buffer reply(Sequence sequence, const Buffer& bytes, Errc code) {
  return frame(FrameType::reply, bytes_of(wire::Reply{sequence, code}) + bytes);
}

}  // namespace forge

namespace {

template <typename T>
T next(Bytes& bytes) {
  T value;
  if (!wire::take(bytes, value)) throw std::runtime_error("a frame is too short");
  return value;
}

// Takes the bundle's payloads off `rest`.
Transcript::Bundle read_bundle(const wire::Frame& frame, Bytes& rest) {
  std::vector<wire::Arrival> arrivals;
  const Sequence first =
      wire::decode_bundle(frame.body, frame.header.count, arrivals, true).value().first;
  Transcript::Bundle bundle{{first, first + arrivals.size()}, frame.header.flush};
  std::size_t payload_bytes = 0;
  for (const wire::Arrival& arrival : arrivals) {
    bundle.barriers.push_back(arrival.barrier);
    if (arrival.by_reference) bundle.by_reference.push_back(arrival.sequence);
    if (arrival.is_bulk()) payload_bytes += arrival.descriptor.length;
  }
  if (payload_bytes > rest.size()) throw std::runtime_error("a payload is cut short");
  bundle.payload.assign(rest.data(), rest.data() + payload_bytes);
  rest = rest.subspan(payload_bytes);
  return bundle;
}

Transcript::Ack read_ack(const wire::Frame& frame) {
  Bytes body = frame.body;
  Transcript::Ack ack{next<wire::Ack>(body)};
  while (ack.ranges.size() < frame.header.count) ack.ranges.push_back(next<Range>(body));
  if (ack.lanes > 0) ack.clock = next<Duration>(body);
  while (ack.reports.size() < ack.lanes) {
    ack.quiet_us.push_back(ack.reports.emplace_back(next<wire::LaneReport>(body)).quiet_us);
  }
  return ack;
}

}  // namespace

Transcript::Transcript(Bytes bytes) {
  while (!bytes.empty()) {
    const wire::Frame frame = wire::peek_frame(bytes);
    if (frame.state != wire::Frame::State::complete) throw std::runtime_error("not a whole frame");
    bytes = bytes.subspan(frame.size());
    Bytes body = frame.body;
    switch (types.emplace_back(frame.header.type)) {
      case FrameType::hello:
        hellos.push_back(next<wire::Hello>(body));
        break;
      case FrameType::bundle:
        bundles.push_back(read_bundle(frame, bytes));
        break;
      case FrameType::probe:
      case FrameType::mover:
      case FrameType::outcomes:
      case FrameType::demand:
      case FrameType::credit:
        break;
      case FrameType::welcome:
        welcomes.push_back(next<wire::Welcome>(body));
        break;
      case FrameType::ack:
        acks.push_back(read_ack(frame));
        break;
      case FrameType::results:
        while (!body.empty()) results.push_back(next<wire::Fetched>(body));
        break;
      case FrameType::reply:
        replies.push_back({next<wire::Reply>(body), {body.begin(), body.end()}});
        break;
    }
  }
}

std::vector<std::uint64_t> Transcript::sequences() const {
  std::vector<std::uint64_t> all;
  for (const Bundle& bundle : bundles) {
    for (Sequence at = bundle.range.begin; at < bundle.range.end; ++at) all.push_back(raw(at));
  }
  return all;
}

}  // namespace stile::protocol
