// An endpoint has met one and the same successor on every lane, and the former process has answered
// nobody since. Refusals are not shared, since a firewall's may last only a moment.
#pragma once

#include <atomic>
#include <mutex>

#include "protocol/ids.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class Succession {
 public:
  void note(Incarnation former, Incarnation successor, Instant now) {
    const std::lock_guard lock(mutex_);
    former_.store(former, std::memory_order_relaxed);
    successor_ = successor;
    at_ = now;
  }
  void note_answer(Incarnation process) {
    if (has_ended(process)) former_.compare_exchange_strong(process, Incarnation::unknown);
  }
  /// It takes no lock.
  [[nodiscard]] bool has_ended(Incarnation process) const {
    return process != Incarnation::unknown && process == former_.load(std::memory_order_relaxed);
  }
  /// Unknown once the news is older than an endpoint's own findings may be.
  [[nodiscard]] Incarnation successor_of(Incarnation process, Instant now) const {
    const std::lock_guard lock(mutex_);
    return has_ended(process) && now - at_ < kPeerDeadline ? successor_ : Incarnation::unknown;
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<Incarnation> former_{Incarnation::unknown};
  Incarnation successor_ = Incarnation::unknown;
  Instant at_{};
};

}  // namespace stile::protocol
