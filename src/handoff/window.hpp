// How much of the backlog an endpoint is given at once.
#pragma once

#include <algorithm>
#include <cstdint>

#include "values/time.hpp"

namespace stile::handoff {

inline constexpr std::uint64_t kBatchWeight = 1 << 20;

/// What an endpoint has been given cannot be passed or cancelled, but with too little its lanes
/// run dry. So the window follows the delay: it holds two round trips and kQueueTime of work.
class Window {
 public:
  static constexpr std::uint64_t kLeast = 3 * kBatchWeight;
  /// Twice the most that an endpoint keeps in flight, since its batches complete only in order.
  static constexpr std::uint64_t kMost = 64 * kBatchWeight;
  static constexpr Duration kQueueTime = std::chrono::milliseconds(10);

  [[nodiscard]] bool has_room() const { return used_ < limit_; }
  [[nodiscard]] std::uint64_t used() const { return used_; }
  void take(std::uint64_t weight) { used_ += weight; }
  void give_back(std::uint64_t weight) { used_ -= weight; }

  /// For each batch that has landed.
  void handle_delay(std::uint64_t weight, Duration delay) {
    least_delay_ = std::min(least_delay_, delay);
    const std::uint64_t step = std::min(weight, kBatchWeight) / 2;
    const bool late = delay > 2 * least_delay_ + kQueueTime;
    limit_ = std::clamp(late ? limit_ - step : limit_ + step, kLeast, kMost);
  }

 private:
  std::uint64_t used_ = 0;
  std::uint64_t limit_ = 8 * kBatchWeight;
  Duration least_delay_ = Duration::max();
};

}  // namespace stile::handoff
