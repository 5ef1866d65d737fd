// How long this node's peers have lately taken to answer a hello.
//
// An endpoint with one lane knows too little of its own peer to tell a dead lane from a busy
// machine. Where all machines are busy, probing and dialling the other lanes only makes them
// busier.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "node/mutex.hpp"
#include "protocol/multipath/rtt_estimator.hpp"

namespace stile::node {

class AnswerDelays {
 public:
  /// An endpoint with no connection has had a hello answered. One that has widened counts too, or
  /// the answers that were given up too soon would never be seen. If its first lane was dead, the
  /// answer is another's, and prompt.
  void observe(Duration delay, Instant now) {
    const std::lock_guard lock(mutex_);
    const Duration was = std::max(usual(now), protocol::kUsualLag);
    // One stall must not make the next as dear, so it doubles at most.
    const Duration next = delay > was ? std::min({protocol::with_margin(delay), 2 * was, kLongest})
                                      : was - was / kAnswersPerFall;
    usual_.store(next, std::memory_order_relaxed);
    observed_at_.store(now, std::memory_order_relaxed);
  }
  /// A sound lane seldom takes longer. Zero if no peer has been dialled lately.
  [[nodiscard]] Duration usual(Instant now) const {
    return is_stale(now) ? Duration() : usual_.load(std::memory_order_relaxed);
  }

 private:
  /// No failover waits for longer.
  static constexpr Duration kLongest = protocol::kLapse / 2;
  /// So a few answers in a hundred come later. On busy machines their tail is far longer than a
  /// mean and four deviations, which doubled the dials (journal/where-the-time-goes-in-a-fleet.md).
  static constexpr int kAnswersPerFall = 128;

  [[nodiscard]] bool is_stale(Instant now) const {
    return now - observed_at_.load(std::memory_order_relaxed) > protocol::kPeerDeadline;
  }

  Mutex mutex_;
  std::atomic<Duration> usual_{};
  std::atomic<Instant> observed_at_{};
};

}  // namespace stile::node
