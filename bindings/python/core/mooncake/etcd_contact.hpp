// What this engine's own claim shows of etcd: when a peer that is well would have renewed its own.
//
// It goes by single requests, and not by renewals. Those take ever longer as etcd slows down, and
// all fail once another has our name, though etcd is answering.
#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>
#include <mutex>

namespace stile::python {

/// For any thread. Times are by kNodeClock.
class EtcdContact {
 public:
  using Time = std::chrono::nanoseconds;

  struct State {
    Time answered_at{};
    Time steady_at{};        ///< The last answer that came when etcd had been back for a while.
    bool is_silent = false;  ///< The last request has failed, or is overdue.
    bool is_settled = true;  ///< A sound peer has had time to renew since our last outage.
  };

  /// The claim has just been made.
  void begin() noexcept {
    const std::lock_guard lock(mutex_);
    state_.answered_at = returned_at_ = now();
  }

  /// As NameClaim::OnRequest.
  void note(Time asked_at, bool was_answered) noexcept {
    const std::lock_guard lock(mutex_);
    const Time time = now();
    const bool was_silent = is_silent(time);
    state_.is_silent = !was_answered;
    if (!was_answered) return;
    if (was_silent) {
      returned_at_ = time;
      state_.is_settled = false;
    }
    state_.answered_at = time;
    if (time - returned_at_ >= kRecovery) state_.is_settled = true;
    // An etcd that is slow was back so much sooner than its first answer.
    const Time took = std::min<Time>(time - asked_at, kTimeout);
    if (time - returned_at_ + took >= kRecovery) state_.steady_at = time;
  }

  [[nodiscard]] State state() const {
    const std::lock_guard lock(mutex_);
    State state = state_;
    state.is_silent = is_silent(now());
    state.is_settled &= !state.is_silent;
    return state;
  }

  /// Etcd has just returned, perhaps from a backup. If so, a successor is about to take our name.
  [[nodiscard]] bool is_premature(Time safe_until) const {
    const std::lock_guard lock(mutex_);
    const Time time = now();
    return safe_until > time && !state_.is_settled && time < returned_at_ + 2 * kRenewalInterval;
  }

 private:
  // The defaults, which every engine has.
  static constexpr std::chrono::seconds kTimeout{2};
  static constexpr std::chrono::seconds kRenewalInterval{1};
  /// Between two answers, and so also between the end of an outage and a sound peer's renewal.
  static constexpr std::chrono::seconds kRecovery = kRenewalInterval + kTimeout;

  [[nodiscard]] static Time now() {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + Time(time.tv_nsec);
  }

  [[nodiscard]] bool is_silent(Time time) const {
    return state_.is_silent || time > state_.answered_at + kRecovery;
  }

  mutable std::mutex mutex_;
  State state_;
  Time returned_at_{};
};

}  // namespace stile::python
