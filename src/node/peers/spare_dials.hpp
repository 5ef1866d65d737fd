// How often a node redials lanes that have failed while a sibling works
// (journal/one-object-for-a-peer.md).
//
// A lone lane is redialled at once, and often. But a port dies toward hundreds of peers together,
// and those dials would take the threads from the lanes that work.
#pragma once

#include <algorithm>
#include <mutex>

#include "node/mutex.hpp"
#include "values/time.hpp"

namespace stile::node {

class SpareDials {
 public:
  /// If not, that is a failed attempt.
  [[nodiscard]] bool admit(Instant now) {
    const std::lock_guard lock(mutex_);
    if (next_at_ > now) return false;
    next_at_ = std::max(next_at_, now - kBurst * kInterval) + kInterval;
    return true;
  }

 private:
  /// A dial takes a thread about a tenth of this.
  static constexpr Duration kInterval = std::chrono::microseconds(500);
  static constexpr int kBurst = 32;

  Mutex mutex_;
  Instant next_at_{};
};

}  // namespace stile::node
