// Asking a peer about itself, for those inside the library.
#pragma once

#include <memory>

#include "node/context.hpp"
#include "node/peer_lanes.hpp"
#include "values/patience.hpp"

namespace stile::node {

struct ToldAddress {
  Address address;        ///< The peer's whole address.
  bool outgrown = false;  ///< The one that it was sought by was its own earlier in this run.
  bool released = false;  ///< So was the name, if it was sought by one.
};

/// The node may stop meanwhile, or have stopped.
[[nodiscard]] Result<ToldAddress> read_address(const std::shared_ptr<Context>& context,
                                               PeerLanes peer,
                                               const values::Patience& patience = {});

}  // namespace stile::node
