// The latest search in which an endpoint found that no lane of its peer led to a certain process.
#pragma once

#include <mutex>

#include "protocol/search/last_proof.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class LastAbsence {
 public:
  void note(Incarnation process, Instant now) {
    const std::lock_guard lock(mutex_);
    process_ = process;
    at_ = now;
  }
  /// It is no older than an endpoint's own findings may be, and `proof` does not contradict it.
  [[nodiscard]] bool holds(Incarnation process, const LastProof::Proof& proof, Instant now) const {
    const std::lock_guard lock(mutex_);
    return process != Incarnation::unknown && process == process_ && now - at_ < kPeerDeadline &&
           (proof.process != process || proof.asked_at < at_);
  }

 private:
  mutable std::mutex mutex_;
  Incarnation process_ = Incarnation::unknown;
  Instant at_{};
};

}  // namespace stile::protocol
