// The routes beside the main table's, which the kernel's rules may pick by source address.
#pragma once

#include "lanes/ports/host.hpp"

namespace stile::ports {

/// As Host::other_routes has them.
[[nodiscard]] std::optional<std::vector<Route>> read_other_routes(
    const std::vector<Interface>& interfaces);

}  // namespace stile::ports
