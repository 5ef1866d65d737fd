// The types of time, without a way to read it: the protocol is told what time it is.
#pragma once

#include <chrono>

namespace stile {

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Instant kNever = Instant::max();

}  // namespace stile
