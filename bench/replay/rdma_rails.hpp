// Where the nodes of `--fabric rdma` are when they share one machine.
#pragma once

#include <vector>

#include "stile/address.hpp"

namespace stile::bench::replay {

/// Moves their fabric lanes to this machine's RoCE v2 addresses. Each /24 is taken for a rail, and
/// the nodes take turns at its addresses. Throws if there are none.
void move_to_rdma_rails(std::vector<Address>& addresses);

}  // namespace stile::bench::replay
