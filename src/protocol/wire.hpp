// The frames that cross a lane once its handshake is done (docs/internals/protocol.md).
// Integers are little-endian, and every structure here is laid out as it is sent.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "protocol/byte_queue.hpp"
#include "protocol/ids.hpp"
#include "protocol/layout.hpp"
#include "stile/endpoint.hpp"
#include "values/reference.hpp"
#include "values/time.hpp"

namespace stile::protocol::wire {

static_assert(std::endian::native == std::endian::little);

/// No operation is sent this far beyond what its origin has confirmed.
inline constexpr std::uint64_t kWindowOperations = 1 << 16;
inline constexpr std::size_t kMaxPieceBytes = 64 << 10;
/// A put up to this size travels inside its descriptor, unless it is a put_page. Any other is
/// *bulk*, and goes from the caller's buffer to the socket to the region.
inline constexpr std::size_t kMaxInlineBytes = 2 << 10;
inline constexpr std::size_t kMaxBodyBytes = kMaxPieceBytes + 64;
/// A list's bookkeeping is a small part of its cost by then, and all its pages are checked again
/// for each read that it spans.
inline constexpr std::size_t kMaxListedPages = 32;
/// Shorter puts are better inline.
inline constexpr std::size_t kLeastPageBytes = 64;
inline constexpr std::size_t kMaxMoverBytes = 1 << 10;
inline constexpr unsigned kFullLoad = 15;
inline constexpr std::size_t kMaxAckRanges = 256;
/// Deadlines are in the target's clock (see lease.hpp). No origin of ours grants this one.
inline constexpr Duration kNoDeadline = Duration::max();

enum class FrameType : std::uint8_t {
  // From the origin.
  hello = 1,
  bundle,
  probe,
  // From either, once both ends have agreed to movers. Its body is for the other's mover.
  mover,
  // From the target.
  welcome = 5,
  ack,
  results,
  reply,
  outcomes,
  // Once both ends have agreed to credits: from the origin, and from the target.
  demand,
  credit,
};

struct Header {
  FrameType type{};
  /// In a bundle: acknowledge as soon as everything up to my end is applied.
  bool flush : 1 = false;
  /// In a bundle: I keep to one lane for want of descriptors, so the others have not failed.
  bool one_lane : 1 = false;
  /// In a bundle or a probe: tell me my credit for notifications (credit.hpp), from now on.
  /// In a welcome or an ack: the body has eight more bytes, which are the limit.
  bool credit : 1 = false;
  /// In a welcome: a device was given up with a put of this endpoint's, which may yet land.
  bool hung_put : 1 = false;
  /// In a bundle, probe or demand, once both ends have agreed to it: the endpoint's, as a Priority.
  std::uint8_t priority : 2 = 0;
  std::uint8_t unused : 2 = 0;
  /// Descriptors in a bundle, ranges in an ack.
  std::uint16_t count = 0;
  /// What follows, apart from a bundle's bulk payloads.
  std::uint32_t body_bytes = 0;

  [[nodiscard]] constexpr Header with(Priority its_priority) const {
    Header header = *this;
    header.priority = static_cast<std::uint8_t>(its_priority) & 3U;
    return header;
  }
};

[[nodiscard]] constexpr Priority priority_in(const Header& header) {
  return header.priority > 1 ? Priority::bulk : static_cast<Priority>(header.priority);
}

/// The first frame on every connection.
struct Hello {
  EndpointId endpoint{};
  Incarnation incarnation{};  ///< Of the target, if the origin has met it.
  SessionId session{};        ///< If any lane has been welcomed in this era.
  Sequence start{};           ///< The era's first operation.
  Era era{};
  Generation generation{};
  Generation keep{};  ///< The one older connection of this lane that is still wanted.
  LaneId lane{};
  /// Zero for the lane's own connection. An extra one has a number below kMaxStreams, and replaces
  /// only an older one with that number, on whichever lane.
  std::uint8_t stream = 0;
  std::uint8_t soft = 0;  ///< A rejection is that operation's outcome, and stops nothing.
  std::uint8_t asks_for_credit = 0;  ///< As Header::credit does.
  Duration deadline = kNoDeadline;
  std::uint32_t debts = 0;  ///< How many the origin's node has ever had (see debts.hpp).
  /// The node's eras that have said no hello since it had so many are to end before the welcome.
  std::uint32_t cutoff = 0;
};

enum class Verdict : std::uint8_t {
  welcome,
  /// The connection to `keep` has bytes that the target has yet to get to.
  welcome_but_busy,
  /// The target is not the process, or has lost the session, that the hello names.
  stranger,
  /// The connection to `keep` has ended here, so there is no sense in waiting for it.
  welcome_alone,
};

/// Of Welcome::put_off: nor has it begun the hello's era, so this completes no reset.
inline constexpr std::uint8_t kPutOffUnwelcomed = 2;

struct Welcome {
  Incarnation incarnation{};
  SessionId session{};
  Verdict verdict{};
  /// With welcome_but_busy: the target is alive, but cannot take this connection yet.
  std::uint8_t put_off = 0;
  std::uint16_t pacing_delay_ms = 0;  ///< As in LaneReport.
  std::uint32_t opening_bytes = 0;    ///< As in Room.
  Duration clock{};                   ///< The target's CLOCK_BOOTTIME has shown this.
};

/// What a handshake may tell an origin of the welcome that it would get as a newcomer.
struct Preview {
  SessionId session{};  ///< It is reserved (session_ids.hpp).
  Duration clock{};     ///< As in Welcome.
};

/// Consecutive operations: this, their descriptors, then their bulk payloads.
struct Bundle {
  Sequence first{};
  Sequence confirmed{};  ///< The origin has the outcome of everything below this.
  Duration deadline = kNoDeadline;
};

enum class Opcode : std::uint8_t {
  put,
  get,
  atomic,
  fetch,
  /// One of several pieces of a put. Its two operands are how many bytes the later
  /// and the earlier pieces have, so that none of a put that does not fit its region
  /// is written. It is decoded as a put.
  put_part,
  /// A put that is bulk however short it is, though never empty. It is decoded as a put.
  put_page,
  /// To a get what put_part is to a put. The later pieces that follow it in
  /// its bundle are plain gets, and their operands are worked out from its own.
  get_part,
  /// Its key is the service, and its request follows it. Its offset is how many of the operations
  /// just before it are its batch: it is refused if any of them was.
  call,
  /// A call to the node's notifications that has credit, and so needs no result.
  notify,
  /// Followed by the Stride of its bytes in the region. It is bulk, and is decoded as a put.
  put_strided,
  /// Likewise, and it is decoded as a get. Its reply has no gaps.
  get_strided,
  /// Once both ends have agreed to lists. Its offset is the size of its pages, and it is followed
  /// by each one's offset, in 64 bits. It is bulk, and is decoded as a put.
  put_list,
  /// Likewise, and it is decoded as a get. Its reply has the pages back to back.
  get_list,
};

[[nodiscard]] constexpr bool may_be_listed(std::uint64_t pages, std::uint64_t page_bytes) {
  return pages >= 2 && pages <= kMaxListedPages && page_bytes >= kLeastPageBytes &&
         page_bytes <= kMaxPieceBytes && pages * page_bytes <= kMaxPieceBytes;
}

/// In Descriptor::atomic, once both ends have agreed to movers. A bulk put's operands are then
/// followed by a Reference, and it has no payload. A get's reply may be one. A list has one a page.
inline constexpr AtomicOp kByReference{0x80};

/// Followed by the operands of an atomic or a part, and then by an inline put's bytes.
struct Descriptor {
  Opcode opcode{};
  AtomicOp atomic{};
  std::uint16_t barrier_distance = 0;  ///< The operation's sequence minus its barrier.
  std::uint32_t length = 0;            ///< For an atomic, the width of its word.
  RegionKey key{};
  std::uint64_t offset = 0;
};

/// Asks for an ack that reports on the lanes.
struct Probe {
  Sequence confirmed{};
  Duration deadline = kNoDeadline;
};

/// An origin's share of the memory in which bytes wait for the target to read them. Zero is no
/// limit.
struct Room {
  std::uint32_t window_bytes = 0;   ///< Among those whose bytes are waiting.
  std::uint32_t opening_bytes = 0;  ///< Among all that are connected, should they start at once.
};

/// Followed by `count` ranges applied above the floor. If `lanes` is not zero, then by the
/// target's clock, as 64 bits of nanoseconds, and so many LaneReports.
struct Ack {
  Sequence floor{};     ///< Everything below is applied.
  Sequence rejected{};  ///< The lowest operation that failed, or none.
  Errc reason{};
  std::uint8_t lanes = 0;
  std::uint8_t answers_probe = 0;
  /// How many more threads it could give this origin. Below zero, it is short of cores. Below -1,
  /// that is also how far it lags, as in TargetLag.
  std::int8_t spare_threads = 0;
  /// It is short of descriptors: the origin is to keep to one lane.
  std::uint32_t crowded : 1 = 0;
  /// Less than half of a lease's term is left.
  std::uint32_t running_out : 1 = 0;
  /// For how much of its time this connection's thread has lately had work, up to kFullLoad.
  std::uint32_t load : 4 = 0;
  std::uint32_t unused : 2 = 0;
  /// From `rejected` on, the first operation that may have changed memory: one more than how far
  /// on it is, or zero if there is none.
  std::uint32_t first_written : 24 = 0;
  Room room{};
  Duration clock{};  ///< As in Welcome.
};

/// One connection, as the target sees it.
struct LaneReport {
  std::uint64_t arrived_bytes = 0;  ///< Since its hello: read, or waiting to be.
  std::uint32_t quiet_us = 0;       ///< Since it last delivered any.
  Generation generation{};
  LaneId lane{};
  std::uint8_t busy = 0;  ///< The target has yet to deal with what it has delivered.
  std::uint8_t stream = 0;
  std::uint8_t pull_is_overdue = 0;  ///< It is then its mover that has been quiet.
  /// After each piece, if its link is crowded.
  std::uint16_t pacing_delay_ms = 0;
  std::uint8_t padding[2]{};
};

/// A lane has a connection, and perhaps a replacement.
inline constexpr std::size_t kMaxLaneReports = 2 * kMaxLanes + kMaxStreams;

/// The end of an ack, decoded.
struct Report {
  Duration clock{};
  std::span<const LaneReport> lanes;
  bool answers_probe = false;
};

/// A results frame is an array of these.
struct Fetched {
  Sequence sequence{};
  std::uint64_t value = 0;
};

/// An outcomes frame is a series of these, each followed by `size` bytes of a call's result.
struct Outcome {
  enum class Kind : std::uint8_t {
    handled,  ///< A call. The code is its result's status.
    refused,  ///< Softly. The code is the rejection.
    stopped,  ///< The same, for a put that may have been written in part.
  };

  Sequence sequence{};
  Kind kind{};
  Errc code{};
  std::uint8_t size = 0;
  std::uint8_t unused[5]{};
};

/// Answers a get. Followed by its bytes, unless it failed.
struct Reply {
  Sequence sequence{};
  Errc code{};
  std::uint8_t by_reference = 0;  ///< A Reference follows in their place, or one a page.
  std::uint8_t unused[6]{};
};

/// What an origin would send, by its count of all the payload that it has ever sent or asked for.
/// It goes ahead of each probe and bundle, once a BulkCredit has called for that.
struct Demand {
  std::uint64_t sent = 0;  ///< With the bundle that follows.
  std::uint64_t wanted = 0;
  std::uint64_t train_from = 0;  ///< When it last had nothing to do.
};

struct BulkCredit {
  std::uint64_t limit = 0;  ///< No bulk put first leaves once the count has reached this.
  /// For a bundle, and for what a train may send unasked. Zero ends the need for credit.
  std::uint32_t quantum_bytes = 0;
  std::uint16_t lanes = 0;  ///< A bit for each on which it is best spent. Zero: any.
  std::uint16_t unused = 0;
};

static_assert(sizeof(Demand) == 24 && sizeof(BulkCredit) == 16 && sizeof(Preview) == 16);
static_assert(sizeof(Header) == 8 && sizeof(Hello) == 64 && sizeof(Welcome) == 32 &&
              sizeof(Bundle) == 24 && sizeof(Descriptor) == 24 && sizeof(Probe) == 16 &&
              sizeof(Ack) == 40 && sizeof(Range) == 16 && sizeof(Fetched) == 16 &&
              sizeof(Reply) == 16 && sizeof(Outcome) == 16 && sizeof(LaneReport) == 24);
static_assert(kWindowOperations - 1 <= UINT16_MAX, "barrier_distance must span the window");

inline constexpr std::size_t kHelloFrameBytes = sizeof(Header) + sizeof(Hello);

/// For a put that is not a put_page.
constexpr bool is_bulk(Opcode opcode, std::uint64_t length) {
  return opcode == Opcode::put && length > kMaxInlineBytes;
}

/// It goes to a handler and not to memory, and its bytes follow its descriptor.
constexpr bool is_call(Opcode opcode) {
  return opcode == Opcode::call || opcode == Opcode::notify;
}

/// The reasons for which a target may reject an operation.
constexpr bool is_rejection(Errc code) {
  return code == Errc::bad_key || code == Errc::out_of_bounds || code == Errc::misaligned ||
         code == Errc::access_denied;
}

/// What a target may answer in place of success. A device that fails may have written anything.
constexpr bool is_refusal(Errc code) {
  return is_rejection(code) || code == Errc::device_failed;
}

/// Takes a value off the front of `bytes`, if they hold one.
template <typename T>
[[nodiscard]] bool take(Bytes& bytes, T& value) {
  if (bytes.size() < sizeof value) return false;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return true;
}

/// The value, if `bytes` are exactly one.
template <typename T>
[[nodiscard]] std::optional<T> exactly(Bytes bytes) {
  T value;
  if (take(bytes, value) && bytes.empty()) return value;
  return std::nullopt;
}

struct Frame {
  enum class State : std::uint8_t { incomplete, complete, malformed };
  State state = State::incomplete;
  Header header;
  Bytes body;

  [[nodiscard]] std::size_t size() const { return sizeof(Header) + header.body_bytes; }
};

/// The frame at the front of `input`.
[[nodiscard]] Frame peek_frame(Bytes input);

/// Appends a frame's header and fixed part. The caller appends `extra_bytes` more.
template <typename T>
void append_frame(ByteQueue& out, FrameType type, const T& fixed, std::size_t extra_bytes = 0,
                  std::size_t count = 0) {
  out.append_value(Header{.type = type,
                          .count = static_cast<std::uint16_t>(count),
                          .body_bytes = static_cast<std::uint32_t>(sizeof fixed + extra_bytes)});
  out.append_value(fixed);
}

/// False, and nothing is appended, if the message is empty.
bool append_mover_frame(ByteQueue& out, Bytes message);

[[nodiscard]] std::optional<Hello> decode_hello(Bytes frame);

[[nodiscard]] std::optional<Demand> decode_demand(Bytes body);

/// One operation of a bundle, decoded.
struct Arrival {
  Sequence sequence{};
  Sequence barrier{};
  Descriptor descriptor;
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  const std::byte* data = nullptr;  ///< An inline put's or a call's bytes, inside the frame.
  bool bulk = false;                ///< Its payload follows the table.
  bool by_reference = false;        ///< A put's `data` is then its References.
  std::uint16_t pages = 0;          ///< Zero, unless it is a list. Its offset is then the first's.
  /// Of a staged put: those at its start that went straight to the region, before it expired.
  std::uint32_t landed_bytes = 0;
  Stride stride{};
  /// A list's, inside the frame. Whoever keeps it beyond its bundle needs a copy of them.
  const std::byte* offsets = nullptr;

  [[nodiscard]] bool is_bulk() const { return bulk; }
  [[nodiscard]] bool is_put_by_reference() const {
    return by_reference && descriptor.opcode == Opcode::put;
  }
  [[nodiscard]] bool is_list() const { return pages > 0; }
  [[nodiscard]] std::size_t places() const { return is_list() ? pages : 1; }
  [[nodiscard]] Bytes offset_bytes() const { return {offsets, pages * sizeof(std::uint64_t)}; }
  /// Of a put by reference.
  [[nodiscard]] Bytes source_bytes() const { return {data, places() * sizeof(Reference)}; }
  [[nodiscard]] Reference source(std::size_t place = 0) const {
    Reference source;
    std::memcpy(&source, data + place * sizeof source, sizeof source);
    return source;
  }
  [[nodiscard]] Layout layout_at(std::byte* start, std::uint8_t device = 0) const {
    const Place place{start, descriptor.length, stride, device};
    return is_list() ? Layout(place, descriptor.length / pages, offsets) : place;
  }
};

/// Decodes all of a bundle before any of it is applied, so that a malformed one
/// changes nothing. Without `references`, kByReference means nothing.
[[nodiscard]] std::optional<Bundle> decode_bundle(Bytes body, std::size_t count,
                                                  std::vector<Arrival>& arrivals,
                                                  bool references = false);

}  // namespace stile::protocol::wire
