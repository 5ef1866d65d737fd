// The control socket's requests about slow transfers and maintenance.
#pragma once

#include "control/messages.hpp"
#include "stile/node.hpp"

namespace stile::control {

/// What a status has besides the snapshot.
void add_standing(JsonText& status, const Node& node);

[[nodiscard]] JsonText encode_slowest_transfers(const Node& node);

}  // namespace stile::control
