// Which of our ports dials each of a peer's lanes. Fabric goes with fabric and fallback
// with fallback. Within a kind the subnets decide, then the routes, and then the order.
//
// Whichever of our cards is down, these lanes are dialled from our port on their own network:
// - the peer's true fallback, whatever cards either end has or prefers;
// - each rail that a subnet or a route of its own shows, likewise;
// - each other rail, if both ends list their lanes alike and prefer the same card.
// tests/ports/pairing_layouts_test.cpp checks that on every small layout.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lanes/ports/survey.hpp"

namespace stile::ports {

/// The number of one of our ports. For a fallback, if we have none and are not in its subnet, it
/// is one past the last, and the kernel picks the way. It is empty for a lane on a network that
/// we are not on: the default route might reach that, but over the fallback's network.
using Partner = std::optional<unsigned>;

/// One for each of the peer's lanes. Several may have the same port, and a port may have none.
[[nodiscard]] std::vector<Partner> pair_lanes(std::span<const Port> ours, const Address& peer,
                                              std::span<const Route> routes = {});

}  // namespace stile::ports
