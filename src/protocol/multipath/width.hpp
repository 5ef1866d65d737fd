// How many streams an endpoint should have in all.
//
// A stream is a core's worth of copying at each end. Whether another would help depends on caches,
// memory and whoever else is running, so it is found by trying: add one to each lane, and keep
// them if the train has become clearly faster. In time it goes back a step, to see whether that is
// still so.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "protocol/rate.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class Width {
 public:
  /// Zero for one on each lane.
  [[nodiscard]] std::size_t streams() const { return streams_; }

  /// A train has gone at `rate` for a round. It has so many `lanes`, and could have `most` streams.
  void observe_round(Rate rate, std::size_t lanes, std::size_t most, Instant now) {
    const std::size_t width = std::max<std::size_t>(streams_, lanes);
    // Others want the cores. Or it has kept its width for long enough.
    if (streams_ > most || (streams_ > 0 && trials_left_ == 0 && is_time_to_doubt(now))) {
      changed_at_ = now;
      return step_back(width - lanes, lanes, streams_ > most ? now + kLapse : now);
    }
    // New streams take a moment to connect and warm up, so one good round is enough.
    if (trials_left_ > 0 && rate * 8 < to_beat_ * 9) {
      if (trials_left_ == 1) {
        fail_trial(lanes, now);
      } else {
        --trials_left_;
      }
      return;
    }
    if (std::exchange(trials_left_, 0) > 0) {
      changed_at_ = now;
      failures_ /= 2;
    }
    to_beat_ = std::max(rate, to_beat_);
    if (now < rests_until_ || most <= width) return;
    before_ = static_cast<std::uint8_t>(width);
    streams_ = static_cast<std::uint8_t>(std::min(width + lanes, most));
    trials_left_ = kRoundsToProveIt;
  }

  /// The train has caught up with its caller. If a trial did that, the caller is the limit.
  void observe_drained(std::size_t lanes, Instant now) {
    if (trials_left_ > 0) fail_trial(lanes, now);
  }

 private:
  static constexpr std::uint8_t kRoundsToProveIt = 3;

  [[nodiscard]] bool is_time_to_doubt(Instant now) const {
    return now >= changed_at_ + kStableAfter;
  }
  // That can be by chance, so the first rests are short.
  void fail_trial(std::size_t lanes, Instant now) {
    step_back(before_, lanes, now + kLapse * (1U << failures_));
    failures_ = std::min<std::uint8_t>(failures_ + 1, 5);
  }
  void step_back(std::size_t width, std::size_t lanes, Instant rest_until) {
    to_beat_ = Rate(0);
    trials_left_ = 0;
    streams_ = static_cast<std::uint8_t>(width > lanes ? width : 0);
    rests_until_ = rest_until;
  }

  Rate to_beat_{0};  // The best round at this width, or in a trial, at the one before.
  Instant changed_at_{};
  Instant rests_until_{};
  std::uint8_t streams_ = 0;
  std::uint8_t before_ = 0;
  std::uint8_t trials_left_ = 0;
  std::uint8_t failures_ = 0;
};

}  // namespace stile::protocol
