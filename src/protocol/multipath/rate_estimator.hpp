// How fast a path delivers, in one direction.
//
// A path shows its rate only while bytes queue for it. One that keeps up with all that it is
// given shows nothing but a lower bound, and one that is given nothing not even that. So a
// path is presumed fast until it falls behind, and after a rest is tried again.
#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/rate.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class RateEstimator {
 public:
  /// What to plan with.
  [[nodiscard]] Rate rate() const { return rate_; }
  [[nodiscard]] bool is_measured() const { return rate_ < kFastestLane; }
  /// It is slower than a core by so much that bytes will wait for it.
  [[nodiscard]] bool queues() const { return rate_ < kFastestLane / 2; }
  /// What it has lately been seen to do, with nothing presumed.
  [[nodiscard]] Rate proven() const { return proven_; }
  /// rate(), but no more than it has proved if that is slow enough to be behind an incast's queue.
  [[nodiscard]] Rate sober_rate(std::size_t piece_bytes) const {
    const bool slow = proven_ > Rate(0) && proven_.time_for(piece_bytes) > kTrickleTime / 4;
    return slow ? std::min(rate_, proven_) : rate_;
  }
  /// For operators. A trial presumes far more than the path has shown, and on a slow machine the
  /// next may begin before samples have undone that.
  [[nodiscard]] Rate shown_rate() const {
    const Rate best_seen = std::max(proven_, Rate(std::uint64_t{queued_kib_per_s_} << 10U));
    return best_seen > Rate(0) ? std::min(rate_, best_seen) : rate_;
  }

  /// A backlog of so many bytes took so long, from sending to delivery. That is only a lower
  /// bound, so a better sample is believed at once, and a worse one weighs against `memory_bytes`.
  void observe_delivery(std::size_t bytes, Duration time, std::size_t memory_bytes) {
    const Rate sample = Rate::of(bytes, time);
    const auto parts = static_cast<unsigned>(memory_bytes / bytes);
    proven_ = std::max(sample, (proven_ * parts + sample) / (parts + 1));
  }
  /// Bytes were queued for all of `time`, and it delivered so many. The older estimate counts for
  /// `memory_bytes`.
  void observe_behind(std::size_t bytes, Duration time, std::size_t memory_bytes) {
    rate_ = mean_with(bytes, time, memory_bytes);
    on_trial_ = false;
    const Rate sample = std::min(Rate::of(bytes, time), kFastestLane);
    queued_kib_per_s_ = static_cast<std::uint32_t>(sample.bytes_per_second() >> 10U);
  }
  /// It had time to spare, so the sample can only raise the rate. It weighs no more for that, or a
  /// lossy path would be believed to be as fast as it is between its losses.
  void observe_kept_up(std::size_t bytes, Duration time, std::size_t memory_bytes) {
    rate_ = on_trial_ ? std::min(rate_ * 2, kFastestLane)
                      : std::max(rate_, mean_with(bytes, time, memory_bytes));
  }

  /// While bytes have waited for it: how much longer they took than at a poor lane's rate.
  [[nodiscard]] Duration shortfall() const { return shortfall_; }
  void fall_short(Duration by) {
    shortfall_ = std::chrono::floor<Span>(std::clamp<Duration>(shortfall_ + by, {}, Span::max()));
  }
  void clear_shortfall() { shortfall_ = {}; }

  void observe_at_most(Rate rate) { rate_ = std::min(rate_, rate); }

  void presume_fast() { rate_ = kFastestLane; }

  /// For replies: a read has found so many pieces, and more than a slow link would bring.
  void observe_plenty(std::size_t pieces) {
    const auto weight = static_cast<int>(std::clamp<std::size_t>(pieces, 2, kLead));
    lead_ = static_cast<std::int8_t>(std::min(lead_ + weight, kLead));
  }
  /// Or little, and more is owed.
  void observe_trickle() { lead_ = static_cast<std::int8_t>(std::max(lead_ - 1, -kLead)); }
  /// Then the time that its replies take is spent waiting for threads, and is not the path's.
  [[nodiscard]] bool outruns_threads() const { return lead_ > 0; }

  /// Work has waited so long for the path. That puts off its next trial.
  void rest(Duration waited, Instant now) {
    const Duration rest = kRestPerDelay * std::min(waited, kLongestRest);
    trial_at_ = std::min(std::max(trial_at_, now) + rest, now + kLongestRest);
  }
  [[nodiscard]] bool is_due_for_trial(Instant now) const { return now >= trial_at_; }
  /// Believes it fast enough to be given a piece, and twice as fast whenever it keeps up. The
  /// same if the last trial showed nothing: blocks may be too small to spare it one.
  void begin_trial(Rate best, Duration rtt, Instant now) {
    rate_ = std::max({rate_, best / 8, on_trial_ ? std::min(rate_ * 2, best) : rate_});
    on_trial_ = true;
    rest(rtt, now);
  }

 private:
  using Span = std::chrono::duration<std::uint16_t, std::ratio<1, 100'000>>;
  static constexpr int kLead = 6;

  [[nodiscard]] Rate mean_with(std::size_t bytes, Duration time, std::size_t memory_bytes) const {
    const Duration memory = std::min(rate_.time_for(memory_bytes), kLongestRtt);
    return std::min(rate_.followed_by(bytes, time, memory), kFastestLane);
  }

  Rate rate_ = kFastestLane;
  Rate proven_{0};
  Instant trial_at_{};
  bool on_trial_ = false;
  std::int8_t lead_ = 0;  // Of reads that found plenty, over the others.
  Span shortfall_{};
  std::uint32_t queued_kib_per_s_ = 0;  // What it delivered when bytes last waited for it.
};

}  // namespace stile::protocol
