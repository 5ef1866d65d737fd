// Breaking lanes on purpose. Faults act on bytes, underneath the handshake and
// the protocol, which learn of them only from what their sockets seem to do.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "stile/address.hpp"

namespace stile {

enum class FaultAction : std::uint8_t {
  /// The lane holds its bytes, in mid-frame too, then delivers them, even if the
  /// sender has since given the lane up.
  stall,
  /// The lane silently loses everything. A connection that lost bytes never resumes.
  drop,
  /// The connection is reset, and cannot be made again for the duration.
  kill,
};

/// Which bytes a stall or drop affects, seen from the node that injects it.
enum class FaultDirection : std::uint8_t { both, sent, received };

/// Acts on the connections that this node made and on those that it accepted,
/// and also on those made while it lasts.
struct Fault {
  FaultAction action = FaultAction::stall;
  std::optional<Address> peer{};   ///< As the peer's Node::address() gives it. Empty: all peers.
  std::optional<unsigned> lane{};  ///< Empty: all lanes.
  /// Empty: until Node::clear_faults(). A kill of zero duration resets the
  /// connections once.
  std::optional<std::chrono::microseconds> duration{};

  FaultDirection direction = FaultDirection::both;
  /// A stall or drop lets this many more bytes pass first, on each connection
  /// and in each direction. This is how a test stops a put in mid-frame.
  std::uint64_t after_bytes = 0;
};

}  // namespace stile
