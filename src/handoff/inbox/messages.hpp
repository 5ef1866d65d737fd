// What an outbox asks of an inbox, in calls to Service::inbox, and what it is answered.
//
// An outbox's blocks form a stream, and are numbered in it from 1. Each is put under a key to one
// slot, in a batch that ends in its commit. Every request says how many blocks are to come, and
// every answer may bring keys, so slots are claimed while earlier blocks are still on their way.
// All of a stream's calls are handled in order.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <type_traits>

#include "stile/calls.hpp"
#include "stile/region.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// No stream holds more slots than this.
inline constexpr std::uint32_t kMostClaimed = 1024;
/// For how long a stream may be quiet before others can have its slots: if it has blocks for them,
/// and if it has none.
inline constexpr Duration kSilenceAllowed = std::chrono::seconds(1);
inline constexpr Duration kIdlenessAllowed = std::chrono::milliseconds(4);

struct InboxRequest {
  enum class Kind : std::uint16_t {
    /// A resume that begins the stream if it is unknown. None follows a commit, so an inbox that
    /// has forgotten a stream cannot be made to take its blocks twice.
    open,
    /// The sender has nothing in flight, and has dropped its keys: tell it them again.
    resume,
    claim,
    commit,
  };

  std::uint64_t stream = 0;  ///< No other's of its process.
  std::uint64_t wanted = 0;  ///< The number of the last block that needs a slot now.
  Kind kind = Kind::claim;
  /// How many blocks need slots now, with those in flight. Most have arrived by the time that this
  /// is handled, so `wanted` does not tell how many spares would keep the sender's pipeline full.
  std::uint16_t window = 0;

  // Of a commit.
  std::uint32_t size_bytes = 0;
  std::uint64_t serial = 0;
  std::uint64_t id = 0;
  RegionKey key{};  ///< The oldest that the stream holds.
};
static_assert(sizeof(InboxRequest) == 48 && std::has_unique_object_representations_v<InboxRequest>);

/// It comes with the status ok. The others mean that the request has had no effect:
///
///     bad_key          The stream's keys were revoked, or a block is missing. Resume.
///     peer_restarted   The stream is unknown.
///     try_again        There is no room just now, or the inbox is starting or stopping.
///     not_found        There is no inbox.
///     out_of_bounds    The memory of the slot, or of its record, is missing.
struct InboxAnswer {
  static constexpr std::size_t kKeys = 4;

  std::uint64_t arrived = 0;  ///< How many of the stream's blocks have.
  std::uint32_t block_bytes = 0;
  /// Unless 0, the stream has fewer slots than it wants, and should ask again after so long.
  std::uint32_t retry_us = 0;
  std::array<RegionKey, kKeys> keys{};  ///< Up to the first that is 0.
  std::array<std::uint32_t, kKeys> slots{};
};
static_assert(sizeof(InboxAnswer) == kMaxResultBytes);

/// To Service::releases, which nodes before 0.4 lack. peer_restarted means that it does not know.
struct ReleaseQuestion {
  std::uint64_t stream = 0;
  std::uint64_t from = 0;  ///< A serial.

  friend bool operator==(const ReleaseQuestion&, const ReleaseQuestion&) = default;
};

/// A flush that waits asks at least so often.
inline constexpr Duration kLongestBetweenQuestions = std::chrono::milliseconds(20);

/// Bit i is for the block with serial `first + i`. If it is in neither set it has been released,
/// and so have all from the question's up to `first`.
struct ReleaseAnswer {
  using Bits = std::array<std::uint64_t, 3>;
  static constexpr std::size_t kBlocks = 8 * sizeof(Bits);

  std::uint64_t first = UINT64_MAX;
  Bits held{};
  Bits lost{};  ///< Nobody is expected to release these any more.
};

}  // namespace stile::handoff
