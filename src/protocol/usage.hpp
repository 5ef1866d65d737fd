// What either end of an endpoint tells a driver that has too many connections, and what it is told.
#pragma once

#include <cstddef>
#include <cstdint>

#include "values/time.hpp"

namespace stile::protocol {

struct Usage {
  std::size_t connections = 0;  ///< Apart from those that are being closed.
  std::size_t established = 0;  ///< Those of them that are through their handshake.
  std::size_t lanes = 0;        ///< Of the fabric, which it would all use but for a shortage.
  /// kNever while it is known to be at work. It is still to come while the peer's next bytes
  /// may be on their way.
  Instant used_at{};
  /// Since when it has been connected, or kNever if it has had nothing of that yet.
  Instant served_since = kNever;
  /// While work waits: from when its peer counts as unheard, unless it answers first.
  Instant unheard_from = kNever;
  /// Its peer's port has come back, and it has no descriptor to reach that with.
  bool is_kept_waiting = false;
};

/// How hard its node's cache of connections presses on an endpoint. By default, not at all.
struct Pressure {
  bool one_lane : 1 = false;    ///< There is room for no more, while its peer is heard.
  bool dials_wait : 1 = false;  ///< Some are in line for one,
  bool is_full : 1 = false;     ///< and not only because searches have had their share.

  friend bool operator==(Pressure, Pressure) = default;
};

}  // namespace stile::protocol
