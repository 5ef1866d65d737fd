// What an origin believes of one lane: how fast it delivers, and how long its round trip is.
//
// A lane shows its rate only while bytes queue for it. One that keeps up with all that it is
// given shows nothing but a lower bound, and one that is given nothing not even that. So a
// lane is presumed fast until it falls behind, and after a while is tried again.
#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/rate.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class LaneEstimate {
 public:
  [[nodiscard]] Rate rate() const { return rate_; }
  [[nodiscard]] bool is_measured() const { return rate_ < kFastestLane; }
  /// The shortest since the lane last lost its work, or zero. A stall must not pass for one.
  [[nodiscard]] Duration round_trip() const {
    return round_trip_ == Duration::max() ? Duration::zero() : round_trip_;
  }

  void observe_round_trip(Duration sample) {
    round_trip_ = std::min({round_trip_, sample, kLapse});
  }
  void forget_round_trip() { round_trip_ = Duration::max(); }

  /// Bytes were queued for the lane for all of `time`, and it delivered so many. The older
  /// estimate counts for `memory_bytes`.
  void observe_behind(std::size_t bytes, Duration time, std::size_t memory_bytes) {
    const Duration memory = std::min(rate_.time_for(memory_bytes), kLapse);
    rate_ = std::min(rate_.followed_by(bytes, time, guessed_ ? 0ns : memory), kFastestLane);
    on_trial_ = guessed_ = false;
  }
  /// It delivered so many, and had time to spare. TCP delivers much at once when it has filled a
  /// gap, so one sample at most doubles the rate.
  void observe_kept_up(std::size_t bytes, Duration time) {
    rate_ = std::min(on_trial_ ? rate_ * 2 : std::clamp(Rate::of(bytes, time), rate_, rate_ * 2),
                     kFastestLane);
  }

  /// Work has waited so long for the lane. That puts off its next trial.
  void blame(Duration time, Instant now) {
    const Duration bench = kRestPerDelay * std::min(time, kLongestRest);
    trial_at_ = std::min(std::max(trial_at_, now) + bench, now + kLongestRest);
  }
  void end_rest() { trial_at_ = {}; }
  [[nodiscard]] bool is_due_for_trial(Instant now) const { return now >= trial_at_; }
  /// Believes it fast enough to be given a piece, and twice as fast whenever it keeps up. The
  /// same if the last trial showed nothing: blocks may be too small to spare it one, or be gets.
  void begin_trial(Rate best, Instant now) {
    guessed_ |= rate_ < best / 8;
    rate_ = std::max({rate_, best / 8, on_trial_ ? std::min(rate_ * 2, best) : rate_});
    on_trial_ = true;
    trial_at_ = now + kRestPerDelay * std::min(round_trip(), kLongestRest / kRestPerDelay);
  }

 private:
  Rate rate_ = kFastestLane;
  Duration round_trip_ = Duration::max();
  Instant trial_at_{};
  bool on_trial_ = false;
  bool guessed_ = false;  // A trial has made the rate up, so the next measurement owes it nothing.
};

}  // namespace stile::protocol
