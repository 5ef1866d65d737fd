// The latest proof that any endpoint has of a working lane to its peer.
#pragma once

#include <atomic>
#include <mutex>

#include "protocol/ids.hpp"
#include "stile/address.hpp"
#include "values/time.hpp"

namespace stile::protocol {

class LastProof {
 public:
  /// That process has answered, by that port, something that was asked no earlier than `asked_at`.
  /// So unlike the time of an answer, which may have been held up, it never flatters the peer.
  struct Proof {
    Incarnation process = Incarnation::unknown;
    SocketAddress port;
    Instant asked_at{};
  };

  /// It takes no lock.
  [[nodiscard]] bool would_be_news(Instant asked_at) const {
    return asked_at >= asked_at_.load(std::memory_order_relaxed) + kGrain;
  }
  void note(const Proof& proof) {
    const std::lock_guard lock(mutex_);
    if (proof.asked_at <= proof_.asked_at) return;
    proof_ = proof;
    asked_at_.store(proof.asked_at, std::memory_order_relaxed);
  }
  [[nodiscard]] Proof read() const {
    const std::lock_guard lock(mutex_);
    return proof_;
  }

 private:
  /// Under heavy traffic, most answers then leave the cache line alone.
  static constexpr Duration kGrain = std::chrono::milliseconds(5);

  mutable std::mutex mutex_;
  Proof proof_;
  std::atomic<Instant> asked_at_{};
};

}  // namespace stile::protocol
