// The clocks that peers may read: see kNodeClock.
#pragma once

#include <chrono>
#include <ctime>

namespace stile::os {

/// Unlike the steady clock, it goes on while the machine is suspended.
[[nodiscard]] inline std::chrono::nanoseconds boot_time() noexcept {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

/// No time daemon slews it, but it stands still while the machine is suspended.
[[nodiscard]] inline std::chrono::nanoseconds raw_time() noexcept {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

}  // namespace stile::os
