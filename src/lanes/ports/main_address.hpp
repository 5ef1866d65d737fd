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

/// Whether a "host:port" that `resolves` so means this machine to all others, and loopback only
/// here. That is so of its own name, and of any that Debian's /etc/hosts gives 127.0.1.1.
[[nodiscard]] bool is_loopback_only_here(std::string_view host_port, const SocketAddress& resolves);

}  // namespace stile::ports
