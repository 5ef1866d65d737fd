// What an endpoint has sent, for a reader that must not wait for its lock.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "stile/endpoint.hpp"

namespace stile::node {

/// It is brought up to date ahead of each completion.
class LaneMeter {
 public:
  struct Reading {
    std::array<std::uint64_t, kMaxLanes> lane_bytes{};  ///< As the peer's address numbers them.
    std::uint64_t resent_bytes = 0;
    unsigned lanes = 0;
  };

  /// Starts it, at the first call. It lasts as long as the endpoint, which must not be inherited.
  [[nodiscard]] static const LaneMeter& of(const Endpoint& endpoint);

  template <typename SentBy>
  void update(unsigned lanes, const SentBy& sent_by, std::uint64_t resent_bytes) {
    for (unsigned at = 0; at < lanes; ++at) lane_bytes_[at].store(sent_by(at), kOrder);
    resent_bytes_.store(resent_bytes, kOrder);
    lanes_.store(lanes, kOrder);
  }

  [[nodiscard]] Reading read() const {
    Reading reading{.resent_bytes = resent_bytes_.load(kOrder), .lanes = lanes_.load(kOrder)};
    for (unsigned at = 0; at < reading.lanes; ++at)
      reading.lane_bytes[at] = lane_bytes_[at].load(kOrder);
    return reading;
  }

 private:
  static constexpr auto kOrder = std::memory_order_relaxed;

  std::atomic<unsigned> lanes_{0};
  std::atomic<std::uint64_t> resent_bytes_{0};
  std::array<std::atomic<std::uint64_t>, kMaxLanes> lane_bytes_{};
};

}  // namespace stile::node
