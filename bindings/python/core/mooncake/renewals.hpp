// What this engine's own claim shows of etcd: when a peer that is well would have renewed its own.
#pragma once

#include <atomic>
#include <chrono>
#include <utility>

namespace stile::python {

class Renewals {
 public:
  /// As NameClaim::OnRenewal. One thread at a time.
  void note(std::chrono::nanoseconds safe_until) noexcept {
    const std::chrono::nanoseconds asked_at = safe_until - kSafeFor;
    const bool had_failed = std::exchange(has_failed_, safe_until <= safe_until_);
    if (has_failed_) return;
    if (asked_at > (had_failed ? safe_until_ : safe_until_ + kSlowness)) unbroken_since_ = asked_at;
    safe_until_ = safe_until;
    if (asked_at - unbroken_since_ >= kRecovery) steady_at_ = asked_at;
  }

  /// The last time, by kNodeClock, at which etcd had been answering for a while. For any thread.
  [[nodiscard]] std::chrono::nanoseconds steady_at() const { return steady_at_; }

 private:
  /// Two renewals of the default lease, which every engine has.
  static constexpr std::chrono::seconds kSafeFor{2};
  /// After an outage, a peer may take a request's timeout and a renewal to find etcd back.
  static constexpr std::chrono::seconds kRecovery{3};
  /// A renewal may be so late, with every request answered. If etcd is slower still, a peer that
  /// is well looks as if it could have been replaced, so that must count as an outage.
  static constexpr std::chrono::seconds kSlowness{1};

  bool has_failed_ = false;
  std::chrono::nanoseconds safe_until_{};
  std::chrono::nanoseconds unbroken_since_{};
  std::atomic<std::chrono::nanoseconds> steady_at_{};
};

}  // namespace stile::python
