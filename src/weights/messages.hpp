// What the members of a fleet tell each other, in calls that need no result.
//
// Every member holds a prefix of the set's bytes, and reads more from one source. A source has one
// heir, so a fleet forms a line, in which each link carries every byte once. A message may be
// lost: a follower repeats its ask, and each is answered afresh.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "stile/calls.hpp"
#include "weights/layout.hpp"

namespace stile::weights {

inline constexpr Service kService{65};

/// Of messages and reports. 0.4.0 has 1, and no digests.
inline constexpr std::uint8_t kFormat = 2;

/// An offer is known by what it holds, so equal offers are one, whoever made them and when.
struct OfferId {
  Digest content = 0;  ///< Layout::content(), which is never zero.
  Digest types = 0;    ///< Layout::types().
  Digest ties = 0;     ///< Layout::ties().

  friend bool operator==(const OfferId&, const OfferId&) = default;
};

/// A member's *catalogue* is a region with the key of each tensor's, the offer's digest of each
/// tensor's type, and its digest of each chunk. All are revoked before Stile puts the memory to
/// another use.
[[nodiscard]] inline std::uint64_t digest_offset(const Layout& layout, std::size_t chunk) {
  return layout.tensors().size() * (sizeof(RegionKey) + sizeof(Digest)) + chunk * sizeof(Digest);
}

enum class Kind : std::uint8_t {
  ask,      ///< To be served, or to go on being.
  leave,    ///< The sender follows the receiver no more.
  dispute,  ///< The chunk that begins at `serial` did not match its digest.
  serve,    ///< An answer, which is repeated as the sender's prefix grows.
  refer,    ///< An answer: ask the first of `members` instead.
  decline,  ///< An answer: the sender has nothing for the asker.
};

enum class Claim : std::uint8_t {
  turn,   ///< To be the heir, if the place is free or the asker is ahead of its holder.
  guest,  ///< To be served beside the heir.
  pass,   ///< To replace the heir, which has held the asker back.
};

/// The nearest link up the line that is slower than those before it.
struct Bottleneck {
  std::uint64_t source = 0;    ///< The incarnation of its sending end, or zero if there is none.
  std::uint64_t distance = 0;  ///< How many members are between it and the message's receiver.
  /// The sending end of such a link into the sender's host. Its other ranks share the card, so
  /// their trials show nothing, and the first member of another host makes its own.
  std::uint64_t hosts_source = 0;
};

/// Incarnations, from the nearest on. Zero is nobody.
using Upstream = std::array<std::uint64_t, 4>;

struct Header {
  std::uint8_t format = kFormat;
  Kind kind = Kind::ask;
  Claim claim = Claim::turn;
  /// Of an ask: the receiver is thought to be fed by others, so it will do though it has no more.
  std::uint8_t is_referred = 0;
  /// The asker has been passed, or in a referral it now is. It then belongs at the end of the line.
  std::uint8_t is_passed = 0;
  std::uint8_t is_heartbeat = 0;  ///< Of an ask: the sender is being served already.
  /// How many are above the sender, up to one that has no source. In a ring it grows without end.
  /// It is zero but in a serve to one that has been told the whole roster.
  std::uint16_t depth = 0;
  std::uint64_t serial = 0;  ///< Of the ask, or of the latest that this answers.
  std::uint64_t version = 0;
  OfferId offer{};
  std::uint64_t have_bytes = 0;
  RegionKey catalogue{};
  Upstream upstream{};
  std::uint64_t above_host = 0;  ///< The nearest upstream that is not on the sender's host.
  Bottleneck bottleneck{};
};
static_assert(sizeof(Header) == 128);

struct Message {
  Header header;
  std::string name;
  std::vector<Address> members;  ///< Each with its incarnation.

  [[nodiscard]] bool is_answer() const { return header.kind >= Kind::serve; }
};

struct Letter {
  Address to;  ///< With its incarnation.
  Message message;
};

/// Members with this many lanes in all fit in a message, however long their addresses.
inline constexpr std::size_t kLanesInAMessage = 48;

[[nodiscard]] std::vector<std::byte> encode(const Message& message);
[[nodiscard]] std::optional<Message> decode(Bytes bytes);

}  // namespace stile::weights
