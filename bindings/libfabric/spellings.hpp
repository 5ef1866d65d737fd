// How the addresses of one node are related.
#pragma once

#include <optional>
#include <string_view>

#include "stile/address.hpp"

namespace stile::fabric {

[[nodiscard]] bool has_lane(const Address& address, const SocketAddress& socket);
[[nodiscard]] bool covers(const Address& whole, const Address& part);
/// Whether one has every lane of the other, in any order.
[[nodiscard]] bool nested(const Address& one, const Address& other);
/// Whether they are nested, or have one first lane. Any other lane in common is not enough: a
/// neighbour may have come by one of a node's old ports.
[[nodiscard]] bool same_node(const Address& one, const Address& other);
/// An address with the lanes of both, or `next` if they are too many.
[[nodiscard]] Address widen(const Address& present, const Address& next);

/// What a node that was dialled by `dialled` says its lanes are, if that means anything here.
/// Behind relays, or on other machines' loopback, two nodes may well say the same.
[[nodiscard]] std::optional<Address> told_address(std::string_view text, const Address& dialled);

}  // namespace stile::fabric
