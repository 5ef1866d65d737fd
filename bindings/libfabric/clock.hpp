// The time, in a file of its own so that a test can play it.
#pragma once

#include <chrono>

namespace stile::fabric {

using Instant = std::chrono::steady_clock::time_point;

[[nodiscard]] Instant now();

}  // namespace stile::fabric
