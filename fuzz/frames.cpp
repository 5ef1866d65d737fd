// The frame decoders stay inside their input, and let through only what is in range.
#include "input.hpp"
#include "protocol/wire.hpp"

namespace stile::fuzz {
namespace {

using namespace protocol;

void check_arrival(const wire::Arrival& arrival, Bytes body) {
  const wire::Descriptor& operation = arrival.descriptor;
  STILE_CHECK(arrival.barrier <= arrival.sequence);
  STILE_CHECK(arrival.sequence + wire::kWindowOperations > arrival.sequence);
  STILE_CHECK(operation.length <= wire::kMaxPieceBytes);
  if (arrival.is_list()) {
    STILE_CHECK(wire::may_be_listed(arrival.pages, operation.length / arrival.pages) &&
                operation.length % arrival.pages == 0 && !arrival.stride);
    STILE_CHECK(arrival.offsets >= body.data() &&
                arrival.offsets + arrival.offset_bytes().size() <= body.data() + body.size());
  }
  if (arrival.is_put_by_reference()) {
    STILE_CHECK(!arrival.is_bulk() && arrival.data >= body.data() &&
                arrival.data + arrival.source_bytes().size() <= body.data() + body.size());
    for (std::size_t place = 0; place < arrival.places(); ++place)
      STILE_CHECK(arrival.source(place).suits(operation.length / arrival.places()));
  } else if (operation.opcode == wire::Opcode::put || wire::is_call(operation.opcode)) {
    STILE_CHECK(operation.opcode == wire::Opcode::put ||
                (!arrival.is_bulk() && operation.length <= kMaxCallBytes &&
                 operation.offset < raw(arrival.sequence)));
    STILE_CHECK(arrival.is_bulk() ||
                (arrival.data >= body.data() &&
                 arrival.data + operation.length <= body.data() + body.size()));
  } else if (operation.opcode != wire::Opcode::get) {
    STILE_CHECK(operation.length == 4 || operation.length == 8);
    STILE_CHECK(operation.atomic <= AtomicOp::bit_xor);
  }
}

}  // namespace

void run(Input input) {
  if (const auto hello = wire::decode_hello(input.rest())) {
    STILE_CHECK(raw(hello->lane) < kMaxLanes && hello->start >= Sequence::first);
  }
  std::vector<wire::Arrival> arrivals;
  for (;;) {
    const wire::Frame frame = wire::peek_frame(input.rest());
    if (frame.state == wire::Frame::State::incomplete) {
      // What a receiver buffers while it waits for the rest.
      STILE_CHECK(input.rest().size() < sizeof(wire::Header) + wire::kMaxBodyBytes);
    }
    if (frame.state != wire::Frame::State::complete) return;
    STILE_CHECK(frame.size() <= input.rest().size());
    STILE_CHECK(wire::peek_frame(input.rest().first(frame.size() - 1)).state ==
                wire::Frame::State::incomplete);

    for (const bool references : {false, true}) {
      if (!wire::decode_bundle(frame.body, frame.header.count, arrivals, references)) continue;
      STILE_CHECK(references || std::ranges::none_of(arrivals, &wire::Arrival::by_reference));
      STILE_CHECK(arrivals.size() == frame.header.count);
      for (const wire::Arrival& arrival : arrivals) check_arrival(arrival, frame.body);
    }
    STILE_CHECK(arrivals.size() <= wire::kMaxBodyBytes / sizeof(wire::Descriptor));
    input.take(frame.size());
  }
}

}  // namespace stile::fuzz
