// The protocol's numbers, each a type of its own.
#pragma once

#include <cstdint>
#include <type_traits>

namespace stile::protocol {

/// An endpoint opens extra streams until it has so many connections that carry, at most.
inline constexpr std::size_t kMaxStreams = 16;

/// An operation's place on its endpoint. It is the same on every lane and in
/// every retransmission, and goes on counting across resets.
enum class Sequence : std::uint64_t { first = 1, none = ~std::uint64_t{0} };

/// The operations between two fences, named by the first of them. That is also
/// their barrier: everything below it must be applied before any of them is.
struct Epoch {
  Sequence start = Sequence::first;
};

enum class LaneId : std::uint8_t {};

/// Counts the connections that an endpoint has dialled on one lane.
enum class Generation : std::uint32_t { none = 0 };

/// Counts an endpoint's fresh starts. Nothing from one era lands once the target
/// has welcomed a later one.
enum class Era : std::uint32_t { none = 0 };

/// Random names: of an endpoint, of one run of a target's process, and of one
/// stretch of that process remembering that endpoint.
enum class EndpointId : std::uint64_t {};
enum class Incarnation : std::uint64_t { unknown = 0 };
enum class SessionId : std::uint64_t { unknown = 0 };

/// Tells peers apart, or their cards. Two that are equal by chance only share their turns.
enum class PeerKey : std::uint64_t {};

template <typename Id>
constexpr std::underlying_type_t<Id> raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
constexpr Id successor(Id id) {
  return Id{raw(id) + 1};
}

constexpr Sequence operator+(Sequence sequence, std::uint64_t count) {
  return Sequence{raw(sequence) + count};
}
constexpr std::uint64_t operator-(Sequence later, Sequence earlier) {
  return raw(later) - raw(earlier);
}
constexpr Sequence& operator++(Sequence& sequence) {
  return sequence = successor(sequence);
}

/// From `begin` up to, but not including, `end`.
struct Range {
  Sequence begin{};
  Sequence end{};

  [[nodiscard]] bool empty() const { return begin >= end; }
  [[nodiscard]] std::uint64_t size() const { return end - begin; }
  [[nodiscard]] bool contains(Sequence sequence) const {
    return begin <= sequence && sequence < end;
  }
  friend bool operator==(const Range&, const Range&) = default;
};

}  // namespace stile::protocol
