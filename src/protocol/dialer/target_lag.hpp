// How long small work waits for the target's thread, as its acknowledgements say. To ask again
// sooner would only lengthen that wait (journal/one-dial-schedule.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class TargetLag {
 public:
  /// For wire::Ack::spare_threads. A target that lags has none.
  [[nodiscard]] static std::int8_t encode(std::int8_t spare_threads, Duration lag) {
    if (lag < kUnit) return spare_threads;
    return static_cast<std::int8_t>(-1 - std::min<Duration::rep>(lag / kUnit, INT8_MAX));
  }

  void handle_ack(std::int8_t spare_threads) {
    units_ = static_cast<std::uint8_t>(std::max(-1 - spare_threads, 0));
  }
  /// Work begins to wait, so long after the peer was last heard or waited for.
  void handle_pause(Duration pause) {
    if (pause >= 2 * kPeerDeadline) units_ = 0;
  }

  [[nodiscard]] Duration delay() const { return kUnit * units_; }
  /// How long a silence lasts before the lanes are probed. If the lag allows, there is then time
  /// for another lane's answer. There always is if the lag has gone.
  [[nodiscard]] Duration probe_timeout() const {
    const Duration lag = delay();
    const Duration in_time = kPeerDeadline - lag - kLapse;
    return std::min(std::clamp(in_time, 5 * lag / 4, 2 * lag), kPeerDeadline - kLongestDoubt);
  }

 private:
  static constexpr Duration kUnit = 16ms;

  std::uint8_t units_ = 0;
};

}  // namespace stile::protocol
