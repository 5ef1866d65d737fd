// The mover of one connection on a direct lane.
//
// The dialler sends its queue pair's parameters, and the listener answers with its own, or with
// zeros if it cannot have one now. The dialler then asks again later, while it has work. So a
// connection that was made while a port was down, or full, does not keep to bytes for ever.
#pragma once

#include <memory>

#include "movers/kind.hpp"
#include "movers/verbs/rail.hpp"

namespace stile::movers::verbs {

[[nodiscard]] std::unique_ptr<Mover> make_mover(std::shared_ptr<Rail> rail,
                                                const Kind::Setting& setting);

}  // namespace stile::movers::verbs
