// How the addresses of one node are related.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "stile/address.hpp"

namespace stile::fabric {

/// What an index of an address vector stands for.
struct Spelling {
  Address address;
  /// It came as text, and not as a node's name for itself. So it may lead to any node.
  bool by_hand = false;
  /// Of the node whose name it is, whatever has become of its lanes. Zero if the name did not say.
  std::uint32_t mark = 0;

  /// Any other may be any node's, from before its lanes changed, or may have been made of text.
  [[nodiscard]] bool says_whose_it_is() const { return !by_hand && mark != 0; }
};

/// As much of an incarnation as a name has room for. It is never 0 or 1.
[[nodiscard]] constexpr std::uint32_t mark_of(std::uint64_t incarnation) {
  return static_cast<std::uint32_t>(incarnation) | 1U << 31U;
}

[[nodiscard]] bool has_lane(const Address& address, const SocketAddress& socket);
[[nodiscard]] bool covers(const Address& whole, const Address& part);
[[nodiscard]] bool overlap(const Address& one, const Address& other);
/// Whether each has an IP address that the other has not.
[[nodiscard]] bool on_two_machines(const Address& one, const Address& other);
/// Whether one has every lane of the other, in any order.
[[nodiscard]] bool nested(const Address& one, const Address& other);
/// Whether they are nested, or have one first lane. Any other lane in common is not enough: a
/// neighbour may have come by one of a node's old ports.
[[nodiscard]] bool same_node(const Address& one, const Address& other);
/// An address with the lanes of both, or `next` if they are too many.
[[nodiscard]] Address widen(const Address& present, const Address& next);
/// The same lanes, for an address that has a relay in it. Its node knows it only if it begins with
/// the node's own first lane or, failing that, once a relay that comes first has answered. A
/// first lane that `here`, our own address, shows to be private would name another node.
[[nodiscard]] Address anchor(Address address, const Address& node, const Address& here);

/// The lanes of `address` that `node` has too.
[[nodiscard]] Address common(const Address& address, const Address& node);

/// What is known of a node.
struct NodeName {
  Address address;
  std::uint64_t incarnation = 0;  ///< Zero until it has answered. It outlasts any renumbering.

  [[nodiscard]] bool is_run_of(const NodeName& other) const {
    return incarnation != 0 && incarnation == other.incarnation;
  }
  [[nodiscard]] bool is_apart_from(const NodeName& other) const {
    return incarnation != 0 && other.incarnation != 0 && incarnation != other.incarnation;
  }
};

/// In the answer to Endpoint::get_address().
[[nodiscard]] std::optional<Address> listed_address(std::string_view answer);
/// What a node that was dialled by `dialled` says its lanes are, if that means anything here.
/// Behind relays, or on other machines' loopback, two nodes may well say the same.
[[nodiscard]] std::optional<Address> told_address(std::string_view text, const Address& dialled);

}  // namespace stile::fabric
