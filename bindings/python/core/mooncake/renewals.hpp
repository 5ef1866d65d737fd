// What this engine's own claim shows of etcd: when a peer that is well would have renewed its own.
#pragma once

#include <atomic>
#include <chrono>

namespace stile::python {

class Renewals {
 public:
  /// As NameClaim::OnRenewal. One thread at a time.
  void note(std::chrono::nanoseconds safe_until) noexcept {
    const std::chrono::nanoseconds asked_at = safe_until - kSafeFor;
    if (safe_until <= safe_until_) return;
    if (asked_at > safe_until_) unbroken_since_ = asked_at;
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

  std::chrono::nanoseconds safe_until_{};
  std::chrono::nanoseconds unbroken_since_{};
  std::atomic<std::chrono::nanoseconds> steady_at_{};
};

}  // namespace stile::python
