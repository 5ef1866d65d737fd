// What the dials of all a node's endpoints have lately found at one port.
#pragma once

#include "values/time.hpp"

namespace stile::protocol {

struct PortNews {
  Instant connected_at{};  ///< When TCP last connected,
  Duration round_trip{};   ///< and how long after the dial.
  Instant spoke_at{};      ///< The same for the target's opening.
  Duration time_to_speak{};
};

}  // namespace stile::protocol
