// All that a "host:port" can mean to one who dials it.
#pragma once

#include <optional>
#include <string_view>

#include "stile/address.hpp"

namespace stile::config {

struct HostSockets {
  SocketAddress preferred;  ///< What SocketAddress::resolve() gives.
  /// The name's IPv6 address, if it was passed over for its family alone.
  std::optional<SocketAddress> other_family;
};

[[nodiscard]] Result<HostSockets> look_up_host(std::string_view text);

}  // namespace stile::config
