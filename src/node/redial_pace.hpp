// A limit on how often a node dials lanes that its endpoints can do without.
//
// A lone lane is redialled at once. But when a port dies, hundreds of endpoints
// find out together, and their dials would take the threads away from the work
// that has to be sent again. One that is turned down counts as a failed attempt.
#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>

#include "node/mutex.hpp"
#include "values/time.hpp"

namespace stile::node {

class RedialPace {
 public:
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
