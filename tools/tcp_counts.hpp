// What the kernel has counted on this process's connections to one port.
#pragma once

#include <cstdint>
#include <map>

#include "stile/address.hpp"

namespace stile::tools {

struct TcpCounts {
  std::uint64_t sent_packets = 0;
  std::uint64_t resent_packets = 0;  ///< But for those that the peer says it had already.
  std::uint64_t received_packets = 0;
  std::uint64_t early_packets = 0;  ///< They arrived behind a gap.
  unsigned segment_bytes = 0;       ///< What a full packet carries.
  unsigned own_segment_bytes = 0;   ///< What it would, by this machine's MTU alone.
};

/// A node keeps its sockets to itself, so this finds them among the process's descriptors. It
/// remembers those that have been closed, since a lossy lane's are replaced.
class TcpCounter {
 public:
  explicit TcpCounter(const SocketAddress& to) : to_(to) {}

  [[nodiscard]] TcpCounts read();

 private:
  SocketAddress to_;
  std::map<std::uint64_t, TcpCounts> sockets_;  // By cookie.
};

}  // namespace stile::tools
