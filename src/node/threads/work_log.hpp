// A thread's recent CPU time. When a timer is late, it tells a node that was busy
// from one that the system was not running.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>

#include "values/time.hpp"

namespace stile::node {

class WorkLog {
 public:
  /// A reading of the CPU clock is a system call, so they are taken sparingly.
  [[nodiscard]] bool wants_reading(Instant now) const { return now - last().at >= kReadEvery; }
  void note(Instant now, Duration cpu_time) { readings_[++count_ % kReadings] = {now, cpu_time}; }

  /// The least that the thread can have computed from `then` to the last reading.
  /// Erring the other way would blame a peer for our own pause.
  [[nodiscard]] Duration since(Instant then) const {
    Duration least{};
    for (std::size_t back = 0; back < std::min(count_, kReadings); ++back) {
      const Reading& reading = readings_[(count_ - back) % kReadings];
      const Duration too_early = std::max(then - reading.at, Duration::zero());
      least = std::max(least, last().cpu_time - reading.cpu_time - too_early);
      if (reading.at <= then) break;
    }
    return least;
  }

 private:
  static constexpr Duration kReadEvery = std::chrono::milliseconds(5);
  static constexpr std::size_t kReadings = 128;

  struct Reading {
    Instant at{};
    Duration cpu_time{};
  };
  [[nodiscard]] const Reading& last() const { return readings_[count_ % kReadings]; }

  std::array<Reading, kReadings> readings_{};
  std::size_t count_ = 0;
};

}  // namespace stile::node
