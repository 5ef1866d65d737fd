// `stile status`: a node's snapshot, for people or as JSON.
#pragma once

#include "stile/control.hpp"
#include "stile/error.hpp"

namespace stile::tools {

[[nodiscard]] Status print_status(const ControlClient& node, bool as_json);

}  // namespace stile::tools
