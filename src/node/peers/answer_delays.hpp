// How long this node's peers have lately taken to answer a hello, or a dial.
//
// An endpoint with one lane knows too little of its own peer to tell a dead lane from a busy
// machine. Where all machines are busy, probing and dialling the other lanes only makes them
// busier.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "node/mutex.hpp"
#include "protocol/dialer/queue_gauge.hpp"
#include "protocol/multipath/rtt_estimator.hpp"

namespace stile::node {

class AnswerDelays {
 public:
  void observe(Duration delay, Instant now) {
    const std::lock_guard lock(mutex_);
    if (is_stale(now)) estimate_ = {};
    // The first sample of an RttEstimator counts threefold.
    if (estimate_.timeout() == Duration()) estimate_.observe(protocol::kUsualLag / 4);
    estimate_.observe(std::min(delay, kLongest));
    usual_.store(std::min(estimate_.timeout(), kLongest), std::memory_order_relaxed);
    observed_at_.store(now, std::memory_order_relaxed);
  }
  /// A sound lane seldom takes longer. Zero if no peer has been dialled lately.
  [[nodiscard]] Duration usual(Instant now) const {
    return is_stale(now) ? Duration() : usual_.load(std::memory_order_relaxed);
  }

  /// TCP has connected to another machine.
  void observe_connect(Duration round_trip, Instant now) {
    const std::lock_guard lock(mutex_);
    gauge_.observe(round_trip, now);
    is_queued_.store(gauge_.read(now).delay > Duration(), std::memory_order_relaxed);
  }
  /// It takes no lock while there is no queue.
  [[nodiscard]] protocol::QueueGauge::Reading queue(Instant now) {
    if (!is_queued_.load(std::memory_order_relaxed)) return {};
    const std::lock_guard lock(mutex_);
    const protocol::QueueGauge::Reading reading = gauge_.read(now);
    is_queued_.store(reading.delay > Duration(), std::memory_order_relaxed);
    return reading;
  }

 private:
  /// No failover waits for longer.
  static constexpr Duration kLongest = protocol::kLapse / 2;

  [[nodiscard]] bool is_stale(Instant now) const {
    return now - observed_at_.load(std::memory_order_relaxed) > protocol::kPeerDeadline;
  }

  Mutex mutex_;
  protocol::RttEstimator estimate_;
  protocol::QueueGauge gauge_;
  std::atomic<bool> is_queued_{false};
  std::atomic<Duration> usual_{};
  std::atomic<Instant> observed_at_{};
};

}  // namespace stile::node
