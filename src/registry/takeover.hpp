// When a new claim may take a name from its holder.
//
// The later claim wins, so to take a name ends its holder's claim for good. The verdict holds only
// while the name's keys stay as they were: a holder that may have looked dead writes its record.
#pragma once

#include "registry/holding.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// What a claimant has found of the holder that etcd told it of.
enum class LastHolder : std::uint8_t {
  gone,    ///< There was none, or its claim has ended, or its ports lead to it no more.
  silent,  ///< It may yet wake.
};

/// Waits until the name is free to take, or gives `access_denied` and says who keeps it. A holder
/// that etcd has forgotten is taken to have a lease as long as the claimant's, which is `lease`.
[[nodiscard]] Result<LastHolder> confirm_free(Etcd& etcd, Node& claimant, const Holding& holding,
                                              std::chrono::seconds lease, const Deadline& deadline);

/// A claimant finds no holder dead whose lease was renewed within this time.
[[nodiscard]] std::chrono::seconds time_to_look_dead(std::chrono::seconds lease);

[[nodiscard]] tl::unexpected<Error> held_by(const std::string& key, std::string_view address,
                                            std::string_view which);

}  // namespace stile::registry
