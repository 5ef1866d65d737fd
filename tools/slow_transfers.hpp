// `stile transfers`: where the time of a node's slowest transfers went.
#pragma once

#include <cstddef>

#include "stile/control.hpp"

namespace stile::tools {

struct TransfersFlags {
  bool slowest = false;  ///< Those that have ended, as well as those that are running.
  std::size_t count = 20;
};

[[nodiscard]] Status print_transfers(const ControlClient& node, TransfersFlags flags, bool as_json);

}  // namespace stile::tools
