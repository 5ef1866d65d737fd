// What datagrams tell a drain of its senders. A firewall can reset a process's connections and
// refuse at its ports just as its death would, but it cannot sign a datagram in its name.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

#include "values/time.hpp"

namespace stile::node {

/// Any thread may use it. No other lock is taken under its own.
class SignsOfLife {
 public:
  /// The latest of each kind, or zero.
  struct Signs {
    Instant answered_at{};
    Instant asked_at{};  ///< So it was waiting for this node.
  };

  /// It needs no memory, since it keeps only the signs of those that take() has named.
  void note(std::uint64_t process, Instant Signs::*kind, Instant now) {
    const std::lock_guard lock(mutex_);
    if (const auto found = signs_.find(process); found != signs_.end()) found->second.*kind = now;
  }

  /// Those since the last call for that process.
  [[nodiscard]] Signs take(std::uint64_t process) {
    const std::lock_guard lock(mutex_);
    return std::exchange(signs_[process], {});
  }

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, Signs> signs_;
};

}  // namespace stile::node
