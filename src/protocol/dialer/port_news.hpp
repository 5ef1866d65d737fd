// What the dials of all a node's endpoints have lately found at one port.
#pragma once

#include "values/time.hpp"

namespace stile::protocol {

struct PortNews {
  Instant back_at{};      ///< When TCP connected after a spell in which it had not,
  Duration round_trip{};  ///< and how long after the dial.
  Instant spoke_at{};     ///< When the target last spoke on a new connection, and likewise.
  Duration time_to_speak{};
  Duration least_round_trip{};  ///< As the kernel has measured it, or zero.
  Instant tried_at{};           ///< When a dial last left for it.
};

}  // namespace stile::protocol
