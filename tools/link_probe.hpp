// What `stile ping --bandwidth` measures on one lane. It needs nothing of the peer but the key: it
// reads the peer's directory, and asks for its version with a long request.
#pragma once

#include <cstddef>
#include <cstdint>

#include "stile/node.hpp"

namespace stile::tools {

/// One direction of a link.
struct WayFigures {
  double bytes_per_second = 0;
  std::uint64_t packets = 0;  ///< Sent too gently to fill any queue. None are counted over RDMA.
  std::uint64_t lost_packets = 0;
  std::size_t blocked_bytes = 0;  ///< Unless 0, so much at once does not pass, though less does.
};

struct LinkFigures {
  WayFigures out;
  WayFigures in;
  unsigned segment_bytes = 0;  ///< As in TcpCounts.
  unsigned own_segment_bytes = 0;

  [[nodiscard]] bool is_blocked() const { return out.blocked_bytes + in.blocked_bytes > 0; }
};

/// `node` has one lane and no movers, and nothing else in this process talks to `to`. It takes
/// about three seconds.
[[nodiscard]] Result<LinkFigures> probe_link(Node& node, const SocketAddress& to);

}  // namespace stile::tools
