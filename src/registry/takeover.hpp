// When a new claim may take a name from its holder.
//
// The later claim wins, so to take a name ends its holder's claim for good. The verdict holds only
// while the name's keys stay as they were: a holder that may have looked dead writes its record.
#pragma once

#include "registry/holding.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// Waits until the name is free to take, or gives `access_denied` and says who keeps it. A holder
/// that etcd has forgotten is taken to have a lease as long as the claimant's, which is `lease`.
[[nodiscard]] Status confirm_free(Etcd& etcd, Node& claimant, const Holding& holding,
                                  std::chrono::seconds lease, const Deadline& deadline);

/// A claimant finds no holder dead whose lease was renewed within this time.
[[nodiscard]] std::chrono::seconds time_to_look_dead(std::chrono::seconds lease);

[[nodiscard]] tl::unexpected<Error> held_by(const std::string& key, std::string_view address,
                                            std::string_view which);

}  // namespace stile::registry
