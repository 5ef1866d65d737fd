// Frames made by hand, and frames taken apart again.
#pragma once

#include <cstdint>
#include <ostream>
#include <vector>

#include "protocol/wire.hpp"

namespace stile::protocol {

constexpr Sequence operator""_s(unsigned long long number) {
  return Sequence{number};
}
inline std::ostream& operator<<(std::ostream& out, Sequence sequence) {
  return out << raw(sequence);
}
inline std::ostream& operator<<(std::ostream& out, Range range) {
  return out << '[' << range.begin << ", " << range.end << ')';
}

using Buffer = std::vector<std::byte>;

inline constexpr RegionKey kKey{7};
inline constexpr Incarnation kIncarnation{11};
inline constexpr SessionId kSession{13};

// The target's memory has a counter, and then slots of one piece each.
inline constexpr std::size_t kPieceBytes = 4 << 10;
inline constexpr std::size_t kSlots = 64;
inline constexpr std::uint64_t kCounter = 0;
constexpr std::uint64_t slot(unsigned index) {
  return (1 + index) * kPieceBytes;
}

Buffer operator+(Buffer first, const Buffer& second);
[[nodiscard]] Buffer filled(std::size_t size_bytes, char fill);
/// Removes the last bytes of `bytes`, and returns them.
[[nodiscard]] Buffer cut_off(Buffer& bytes, std::size_t size_bytes);

template <typename T>
[[nodiscard]] Buffer bytes_of(const T& value) {
  const Bytes bytes = std::as_bytes(std::span(&value, 1));
  return {bytes.begin(), bytes.end()};
}

namespace forge {

struct Operation {
  wire::Descriptor descriptor;
  Sequence barrier = Sequence::first;
  Buffer operands;  ///< What follows the descriptor.
  Buffer payload;   ///< What follows the table.

  [[nodiscard]] Operation fenced_at(Sequence sequence) const;
  [[nodiscard]] Operation with_key(RegionKey key) const;
};

[[nodiscard]] Operation put(std::uint64_t offset, char fill, std::size_t length = kPieceBytes);
[[nodiscard]] Operation put_part(std::uint64_t offset, char fill, std::uint64_t later_bytes,
                                 std::uint64_t earlier_bytes = 0);
[[nodiscard]] Operation put_page(std::uint64_t offset, char fill, std::size_t length);
[[nodiscard]] Operation get(std::uint64_t offset, std::size_t length);
[[nodiscard]] Operation add(std::uint64_t amount = 1, std::uint64_t offset = kCounter);
[[nodiscard]] Operation fetch_add(std::uint64_t amount = 1);

struct BundleOptions {
  Sequence confirmed = Sequence::first;
  bool flush = true;
  Duration deadline = wire::kNoDeadline;
};

[[nodiscard]] Buffer frame(wire::FrameType type, const Buffer& body, std::size_t count = 0);
[[nodiscard]] Buffer bundle(Sequence first, const std::vector<Operation>& operations,
                            BundleOptions options = {});
[[nodiscard]] Buffer probe(Sequence confirmed = Sequence::first);
[[nodiscard]] Buffer welcome(wire::Verdict verdict = wire::Verdict::welcome);
[[nodiscard]] Buffer ack(Sequence floor, const std::vector<Range>& ranges = {});
[[nodiscard]] Buffer rejection(Sequence floor, Sequence rejected, Errc reason);
[[nodiscard]] Buffer ack_with(Sequence floor, const wire::Report& report);
/// The answer to a probe, of each lane's first connection, by a clock that stands still.
/// Those that have not been quiet at all are being read.
[[nodiscard]] Buffer report(Sequence floor, const std::vector<std::uint32_t>& quiet_us);
[[nodiscard]] Buffer result(Sequence sequence, std::uint64_t value);
[[nodiscard]] Buffer reply(Sequence sequence, const Buffer& bytes, Errc code = Errc::ok);

}  // namespace forge

/// What one end has written on one connection.
struct Transcript {
  struct Bundle {
    Range range;
    bool flush = false;
    std::vector<Sequence> barriers;
    Buffer payload;
    std::vector<Sequence> by_reference;
  };
  struct Ack : wire::Ack {
    std::vector<Range> ranges;
    Duration clock{};
    std::vector<wire::LaneReport> reports;
    std::vector<std::uint32_t> quiet_us;  ///< Of each of those.
  };
  struct Reply : wire::Reply {
    Buffer bytes;
  };

  /// Throws unless the bytes are whole, valid frames.
  explicit Transcript(Bytes bytes);

  /// The operations of all the bundles, in the order sent.
  [[nodiscard]] std::vector<std::uint64_t> sequences() const;

  std::vector<wire::FrameType> types;
  std::vector<wire::Hello> hellos;
  std::vector<Bundle> bundles;
  std::vector<wire::Welcome> welcomes;
  std::vector<Ack> acks;
  std::vector<wire::Fetched> results;
  std::vector<Reply> replies;
};

}  // namespace stile::protocol
