#include "protocol/watch/deep_queue.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

/// With one packet lost, a question and its answer need about four times so long.
constexpr Duration kDeepQueue = 400ms;

}  // namespace

Instant last_deep_delivery(PathSet& paths, TcpStateOf state_of, Instant now) {
  bool is_deep = false;
  Duration least_age = Duration::max();
  for (const Path& path : paths.all()) {
    if (!path.is_up()) continue;
    const TcpState tcp = state_of(*path.current);
    // The connections may share the queue, and one that has sent little has not measured it.
    // After an outage a few late acknowledgements lengthen the mean, and the deviation even more.
    is_deep |= tcp.round_trip - paths.min_rtt() >= kDeepQueue && tcp.deviation < tcp.round_trip &&
               tcp.unacknowledged_for < 2 * kPeerDeadline;
    // An outage one way lets the peer's own retransmissions through, and each has an
    // acknowledgement.
    if (tcp.packets && std::exchange(path.current->tcp_packets, *tcp.packets) == tcp.packets)
      continue;
    least_age = std::min(least_age, tcp.unacknowledged_for);
  }
  return is_deep && least_age != Duration::max() ? now - least_age : Instant{};
}

}  // namespace stile::protocol
