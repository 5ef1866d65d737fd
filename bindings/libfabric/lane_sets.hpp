// Addresses as sets of lanes. They say where a process can be dialled, and never who it is.
#pragma once

#include <array>

#include "stile/address.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

/// What Endpoint::get_address() fills.
using AddressText = std::array<char, Endpoint::kAddressBytes>;

[[nodiscard]] bool overlap(const Address& one, const Address& other);

/// The lanes of both, or those of `next` if they are too many.
[[nodiscard]] Address widen(const Address& present, const Address& next);

/// Whether the node lists all of these lanes.
[[nodiscard]] bool lists(const AddressText& listing, const Address& dialled);
/// Whether these are the lanes that the node's name has.
[[nodiscard]] bool is_name_of(const Address& dialled, const AddressText& listing);

/// `dialled` and the other lanes that its node lists. A relay gains none, since they would go round
/// it, and another machine's loopback lanes are left out.
[[nodiscard]] Address with_listed_lanes(const Address& dialled, const AddressText& listing);

}  // namespace stile::fabric
