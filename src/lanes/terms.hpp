// What the two ends of a connection agree on besides the version: features, a cipher and a kind of
// link. Each end makes an Offer, and both work out the same Terms from the two. The connection's
// secret depends on both offers, so whoever changes one on its way breaks the handshake.
//
// Bits that a build does not know are in no offer of its own, so it never agrees to them. That is
// how later releases add to these without a new version.
#pragma once

#include <array>
#include <cstdint>

#include "stile/error.hpp"

namespace stile::lanes {

/// Of those that both ends offer, the highest is used.
enum class Cipher : std::uint8_t {
  umac,  ///< Signed and not encrypted. Without a cluster key, only checksummed.
};

/// What carries the bytes after the handshake. Likewise.
enum class LinkKind : std::uint8_t {
  tcp,  ///< The handshake's own connection.
};

/// What the other end needs to set up the agreed kind of link. Zeros for TCP.
using LinkParameters = std::array<std::uint8_t, 64>;

struct Offer {
  std::uint64_t features = 0;           ///< A bit for each that this end has. None is defined yet.
  std::uint64_t required_features = 0;  ///< Those of them that it will not do without.
  std::uint32_t ciphers = 1U << static_cast<unsigned>(Cipher::umac);  ///< A bit for each.
  std::uint32_t link_kinds = 1U << static_cast<unsigned>(LinkKind::tcp);
};

struct Terms {
  std::uint64_t features = 0;  ///< Those that both ends have.
  Cipher cipher{};
  LinkKind link_kind{};

  friend bool operator==(const Terms&, const Terms&) = default;
};

/// Fails at both ends or at neither.
[[nodiscard]] Result<Terms> negotiate(const Offer& ours, const Offer& theirs);

}  // namespace stile::lanes
