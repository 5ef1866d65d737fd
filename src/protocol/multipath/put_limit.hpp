// How many bytes of puts an endpoint may have in flight (journal/a-budget-for-repeats.md).
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/multipath/congestion.hpp"
#include "protocol/multipath/path_set.hpp"

namespace stile::protocol {

/// TCP fills whatever queue it finds, and what a socket has taken cannot be taken back. A handshake
/// does not show a link's rate, so the first window goes by the node's other puts.
[[nodiscard]] inline std::size_t put_limit(const PathSet& paths, const Tuning& tuning) {
  const Congestion* const node = paths.congestion();
  if (node == nullptr) return SIZE_MAX;
  Duration round_trip = kPeerDeadline;
  Rate proven(0);
  bool has_proved = false;
  for (const Path& path : paths.all()) {
    if (path.is_measured()) round_trip = std::min(round_trip, path.rtt.least_ever());
    proven = proven + path[Direction::out].proven();
    has_proved |= path[Direction::out].proven() > Rate(0);
  }
  if (!has_proved && node->puts_are_quick.load(std::memory_order_relaxed)) return SIZE_MAX;
  return std::max(tuning.piece_bytes, proven.bytes_in(kLongestTimeout + 2 * round_trip));
}

/// Whether a backlog of less than a piece is as much as the limit may let a lane have. Only such a
/// one can then lift the limit. The lanes share it, and it counts an inline payload twice.
[[nodiscard]] inline bool nears_put_limit(const PathSet& paths, const Tuning& tuning,
                                          std::size_t backlog_bytes) {
  const std::size_t bytes = 4 * paths.lanes().size() * backlog_bytes;
  return bytes >= tuning.piece_bytes && bytes >= put_limit(paths, tuning);
}

}  // namespace stile::protocol
