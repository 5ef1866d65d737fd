// What either end of an endpoint tells a driver that has too many connections.
#pragma once

#include <cstddef>

#include "values/time.hpp"

namespace stile::protocol {

struct Usage {
  std::size_t connections = 0;  ///< Apart from those that are being closed.
  Instant used_at{};            ///< kNever while it is known to be at work.
};

}  // namespace stile::protocol
