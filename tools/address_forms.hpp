// Whether the addresses on a command line are well formed. No name is looked up: a host that cannot
// be found is a failure, and no fault of the command line.
#pragma once

#include <string>

#include "agent_settings.hpp"
#include "stile/error.hpp"

namespace stile::tools {

/// The text of an address, or of its last lane, up to any `@`.
[[nodiscard]] std::string without_incarnation(std::string_view address);

/// A whole address, or one HOST:PORT of it.
[[nodiscard]] Status check_peer(const std::string& peer);

/// The same, but several lanes are a whole address, and so cannot all be fallbacks.
[[nodiscard]] Status check_whole_or_lone(const std::string& peer);

/// Those of --listen, --advertise, --host and --metrics.
[[nodiscard]] Status check_addresses(const AgentFlags& flags);

/// For errors, which are logged: a key or a handle may have been given in place of anything.
[[nodiscard]] std::string without_keys(std::string text);

}  // namespace stile::tools
