// Tells a mover that is closing from one that its device has left stuck.
#pragma once

#include <algorithm>
#include <atomic>

#include "movers/mover.hpp"

namespace stile::movers {

/// Any thread may use it. Whoever waits for a close keeps looking. So a long gap between two looks
/// is a pause of the whole process, which is no fault of the device's.
class CloseWatch {
 public:
  static constexpr std::chrono::seconds kStuckAfter{2};

  void begin() noexcept { looked_at_ = Instant::clock::now(); }
  /// For one that has begun to close, and has not closed.
  [[nodiscard]] Mover::Stage look() noexcept {
    constexpr Duration kLongestGap = std::chrono::milliseconds(100);
    const Instant now = Instant::clock::now();
    waited_ticks_ += std::min(now - looked_at_.exchange(now), kLongestGap).count();
    return Duration(waited_ticks_) < kStuckAfter ? Mover::Stage::closing : Mover::Stage::stuck;
  }

 private:
  std::atomic<Instant> looked_at_{};
  std::atomic<Duration::rep> waited_ticks_{0};
};

}  // namespace stile::movers
