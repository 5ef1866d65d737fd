// What a node may spend on sending work again that a living connection is still delivering.
//
// Where the network is the bottleneck, every copy makes some other byte late, which would be
// hedged in turn. So copies are paid for out of a share of the bytes that have been delivered.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// All of a node's origins share one, from any threads. Calls that race may each spend the
/// same balance, or earn past its limit, which the next calls make up for.
class HedgeBudget {
 public:
  /// Every lane of some endpoint has been seen to deliver more slowly than it was fed.
  void note_congestion(Instant now) {
    congested_until_.store(now + kStableAfter, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_congested(Instant now) const {
    return now < congested_until_.load(std::memory_order_relaxed);
  }

  /// At which the node's congested endpoints have lately been delivering, each.
  void note_pace(Rate pace) {
    pace_.store((usual_pace() * 7 + pace) / 8, std::memory_order_relaxed);
  }
  [[nodiscard]] Rate usual_pace() const { return pace_.load(std::memory_order_relaxed); }

  void earn(std::size_t delivered_bytes) {
    const auto earned = static_cast<std::int64_t>(delivered_bytes / kBytesPerHedgedByte);
    if (earned > 0 && balance_bytes_.load(std::memory_order_relaxed) < kMostSavedBytes) {
      balance_bytes_.fetch_add(earned, std::memory_order_relaxed);
    }
  }

  /// All or nothing.
  [[nodiscard]] bool spend(std::size_t bytes) {
    const auto price = static_cast<std::int64_t>(bytes);
    if (balance_bytes_.load(std::memory_order_relaxed) < price) return false;
    balance_bytes_.fetch_sub(price, std::memory_order_relaxed);
    return true;
  }

 private:
  std::atomic<Instant> congested_until_{};
  std::atomic<Rate> pace_{Rate(0)};
  std::atomic<std::int64_t> balance_bytes_{0};
};

}  // namespace stile::protocol
