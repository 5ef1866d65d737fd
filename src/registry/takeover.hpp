// When a new claim may take a name from its holder.
//
// This only keeps a second node with the same configuration from taking a working node's name. If
// it errs, the later claim wins as always, and the holder hears that it has been replaced.
#pragma once

#include "registry/holding.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// Waits until the name is free to take, or gives `access_denied` and says who keeps it.
[[nodiscard]] Status confirm_free(Etcd& etcd, Node& claimant, const Holding& holding,
                                  const Patience& patience);

[[nodiscard]] tl::unexpected<Error> held_by(const std::string& key, std::string_view address,
                                            std::string_view which);

}  // namespace stile::registry
