// `stile agent`: a node that serves one shared region.
#pragma once

#include "agent_settings.hpp"
#include "stile/error.hpp"

namespace stile::tools {

/// Returns after SIGTERM or SIGINT, or if it cannot start. Either way it has
/// removed every file that it made.
[[nodiscard]] Status run_agent(const AgentSettings& settings);

}  // namespace stile::tools
