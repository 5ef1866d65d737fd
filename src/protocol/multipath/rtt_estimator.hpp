// How long a path takes to deliver what it is given, queues included (RFC 9002, section 5).
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// How long to wait for what takes so long at best.
[[nodiscard]] constexpr Duration with_margin(Duration least) {
  return least * 5 / 4;
}

class RttEstimator {
 public:
  /// The shortest since forget_minimum(), or zero.
  [[nodiscard]] Duration minimum() const { return minimum_ == kUnknown ? 0ns : minimum_; }
  /// The shortest ever, however long, or zero. Only a path that has plainly become long begins
  /// anew.
  [[nodiscard]] Duration least_ever() const { return least_ever_ == kUnknown ? 0ns : least_ever_; }
  /// The minimum is of so many samples that not all of them can have waited long for a thread.
  [[nodiscard]] bool is_minimum_sure() const { return samples_ == kSureSamples; }
  [[nodiscard]] Duration smoothed() const { return std::max(smoothed_, minimum()); }
  [[nodiscard]] Duration jitter() const { return 4 * variation_; }
  /// A sound path seldom takes longer.
  [[nodiscard]] Duration timeout() const {
    return std::min(smoothed() + jitter(), kLongestTimeout);
  }

  void observe(Duration sample) {
    least_ever_ = std::min(least_ever_, sample);
    follow_a_longer_path(sample);
    minimum_ = std::min({minimum_, sample, kLongestRtt});
    if (samples_ < kSureSamples) ++samples_;
    if (smoothed_ == 0ns) {
      smoothed_ = minimum_;
      variation_ = minimum_ / 2;
    }
    // One stall must not make the next as dear. So a timeout that was too short only backs off.
    sample = std::min(sample, 2 * std::max(timeout(), kUsualLag));
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }
  void forget_minimum() {
    minimum_ = kUnknown;
    samples_ = 0;
  }

 private:
  using Span = std::chrono::duration<std::uint16_t, std::milli>;
  static constexpr Duration kUnknown = Duration::max();
  static constexpr std::uint8_t kTellingRun = 8;
  static constexpr std::uint8_t kSureSamples = 16;

  // Waits for a thread or behind a lost packet are long too, but not so many times alike.
  void follow_a_longer_path(Duration sample) {
    const Duration least = std::min<Duration>(sample, least_of_run_);
    if (sample <= kLongestRtt || sample >= kPeerDeadline / 2) {
      run_ = 0;
    } else if (run_ == 0 || std::max<Duration>(sample, least_of_run_) > with_margin(least)) {
      run_ = 1;
      least_of_run_ = std::chrono::floor<Span>(sample);
    } else {
      least_of_run_ = std::chrono::floor<Span>(least);
      if (++run_ < kTellingRun) return;
      least_ever_ = std::max<Duration>(least_ever_, least_of_run_);
      run_ = 0;
    }
  }

  Duration minimum_ = kUnknown;
  Duration least_ever_ = kUnknown;
  Duration smoothed_{};
  Duration variation_{};
  Span least_of_run_{};
  std::uint8_t run_ = 0;      // Of samples that are long and alike.
  std::uint8_t samples_ = 0;  // Behind the minimum.
};

}  // namespace stile::protocol
