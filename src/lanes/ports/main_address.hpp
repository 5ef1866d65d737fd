// How peers reach a node that is told only to listen on "this machine".
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "lanes/ports/host.hpp"

namespace stile::ports {

/// That of the card with the default route, or else of any that is up, or else loopback. It is of
/// the family of `like`, if that is given, and otherwise IPv4 where that is as good.
[[nodiscard]] SocketAddress main_address(const Host& host, std::optional<SocketAddress> like = {});

[[nodiscard]] SocketAddress wildcard_like(const SocketAddress& address, std::uint16_t port);

/// Whether "host" or "host:port" has this machine's name, with or without its domain. Debian's
/// /etc/hosts gives that a loopback address, which is not what it means to any other machine.
[[nodiscard]] bool is_own_name(std::string_view host_port);

}  // namespace stile::ports
