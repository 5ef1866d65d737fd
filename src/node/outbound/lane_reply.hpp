// What a lane's last error says of whoever is at its other end.
#pragma once

#include <cstdint>

namespace stile::node {

enum class LaneReply : std::uint8_t {
  none,      ///< Nothing: the path or our own port has failed.
  not_yet,   ///< Its dial waits for a descriptor.
  hang_up,   ///< One may be the network's doing.
  refusal,   ///< By it, or by this host to dial it.
  no_route,  ///< This host has none to it.
  denial,    ///< Of our key.
  outdated,  ///< It may well be the peer, but is of a release before 0.4.
};

}  // namespace stile::node
