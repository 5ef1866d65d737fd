#pragma once

#include "stile/checkup.hpp"

namespace stile::tools {

/// Prints a checkup. It fails if that finds a fault.
[[nodiscard]] Status run_doctor(const Config& config, ClusterSize cluster);

}  // namespace stile::tools
