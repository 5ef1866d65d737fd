// Chooses a port that no engine on this host has had lately.
//
// The port is the engine's name, and senders refuse the addresses of a dead process of the same
// name. The kernel's own choice repeats after about a hundred starts. So a file, which the user's
// engines share, has the time at which each port was last chosen. A race for it does no harm.
#pragma once

#include <cstdint>
#include <string>

namespace stile::mooncake {

/// Zero if it cannot tell. Another process may yet take the port first. An empty `file` is the
/// user's own.
[[nodiscard]] std::uint16_t choose_fresh_port(const std::string& file);

/// On every address, for now.
[[nodiscard]] bool is_free(std::uint16_t port);

}  // namespace stile::mooncake
