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

/// Of those that both ends offer, the highest is used. So an end that wants encryption offers
/// nothing else. Without a cluster key neither applies, and bytes are only checksummed.
enum class Cipher : std::uint8_t {
  aes_gcm,   ///< Encrypted and signed.
  umac,      ///< Only signed.
  aes_gmac,  ///< Likewise. A node offers it if its processor makes it the faster.
};

/// What carries the bytes after the handshake. Likewise.
enum class LinkKind : std::uint8_t {
  tcp,   ///< The handshake's own connection.
  rdma,  ///< SENDs on a reliable connection.
};

/// What the other end needs to set up the agreed kind of link. Zeros from either end mean TCP after
/// all.
using LinkParameters = std::array<std::uint8_t, 64>;

template <typename Choice>
[[nodiscard]] constexpr std::uint32_t bit_of(Choice choice) {
  return 1U << static_cast<unsigned>(choice);
}

/// A feature: payload may go by reference (protocol/pulls.hpp). It is offered where a mover may
/// reach the peer.
inline constexpr std::uint64_t kMovers = 1U << 1U;
/// A feature: the target takes a list of pages as one operation.
inline constexpr std::uint64_t kPageLists = 1U << 5U;
/// A feature: the acceptor proves itself as soon as it has the dialler's share (handshake.hpp).
inline constexpr std::uint64_t kEarlyProof = 1U << 6U;
/// A feature: the dialler says goodbye before its node stops (node/drain/goodbyes.hpp). An acceptor
/// offers it only while it drains.
inline constexpr std::uint64_t kGoodbye = 1U << 7U;
/// What every node from 0.4 on offers, whatever its settings, and no earlier one does. Some of the
/// promises take both ends, so a node talks to no other.
inline constexpr std::uint64_t kBaseFeatures = 0b1'1101U | kPageLists;

struct Offer {
  std::uint64_t features = kBaseFeatures;           ///< A bit for each that this end has.
  std::uint64_t required_features = kBaseFeatures;  ///< Those of them that it will not do without.
  std::uint32_t ciphers = bit_of(Cipher::aes_gcm) | bit_of(Cipher::umac) | bit_of(Cipher::aes_gmac);
  std::uint32_t link_kinds = bit_of(LinkKind::tcp);
};

struct Terms {
  std::uint64_t features = 0;  ///< Those that both ends have.
  Cipher cipher = Cipher::aes_gmac;
  LinkKind link_kind{};

  friend bool operator==(const Terms&, const Terms&) = default;
};

/// It is that of a release before 0.4.
[[nodiscard]] constexpr bool is_outdated(const Offer& offer) {
  return (offer.features & kBaseFeatures) != kBaseFeatures;
}

/// Fails at both ends or at neither.
[[nodiscard]] Result<Terms> negotiate(const Offer& ours, const Offer& theirs);

}  // namespace stile::lanes
