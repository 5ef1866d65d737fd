// Asking a peer about itself, for those inside the library.
#pragma once

#include <memory>

#include "node/context.hpp"
#include "node/peer_lanes.hpp"
#include "values/patience.hpp"

namespace stile::node {

/// The peer's whole address. The node may stop meanwhile, or have stopped.
[[nodiscard]] Result<Address> read_address(const std::shared_ptr<Context>& context, PeerLanes peer,
                                           const values::Patience& patience = {});

}  // namespace stile::node
