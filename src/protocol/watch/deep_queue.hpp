// A lane that is so slow, and has so deep a queue, that no answer can come in two seconds
// (journal/bugs/x23-creeping-link-fails-living-peer.md).
//
// TCP's first windows alone can fill such a queue. Our questions then wait in it, and so do the
// acknowledgements without which the peer's TCP sends no more. Only our own TCP can tell that the
// lane works. A kernel also acknowledges for a process that is stopped, so its word counts only
// behind such a queue, where it ends once the bytes that we had written have been delivered.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/multipath/path_set.hpp"

namespace stile::protocol {

/// What TCP says of one connection.
struct TcpState {
  Duration round_trip{};
  /// Since the peer's kernel last sent an acknowledgement, which may have been of nothing new. The
  /// longest there is if it takes no more.
  Duration unacknowledged_for = Duration::max();
  Duration deviation{};                    ///< Of the round trip.
  std::optional<std::uint16_t> packets{};  ///< How many are known to have arrived. It wraps.
};
using TcpStateOf = TcpState (*)(const OriginChannel&);

/// When TCP last delivered something through such a queue, or zero if it has not since the last
/// call.
[[nodiscard]] Instant last_deep_delivery(PathSet& paths, TcpStateOf state_of, Instant now);

}  // namespace stile::protocol
