// Whether packets keep being lost, and not just now and then, or all in one outage.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "values/time.hpp"

namespace stile::protocol {

class Losses {
 public:
  /// Losses that are further apart are those of any busy link.
  static constexpr std::uint8_t kDialsBetween = 16;

  explicit Losses(std::uint8_t dials_since_loss = kDialsBetween) : dials_(dials_since_loss) {}

  void note_dial() { dials_ = std::min<std::uint8_t>(dials_ + 1, kDialsBetween); }
  /// Of something that was `asked_at` then, of a card that has answered with no pause since it
  /// `resumed_at`. An outage loses all that is asked before its end, which counts as one loss.
  void note_loss(Instant asked_at, Instant resumed_at, Instant now) {
    if (asked_at < std::min(resumed_at, lost_at_)) return;
    lost_at_ = now;
    if (std::exchange(dials_, 0) < kDialsBetween) frequent_at_ = now;
  }
  [[nodiscard]] bool were_frequent(Duration within, Instant now) const {
    return frequent_at_ != Instant{} && now - frequent_at_ < within;
  }

 private:
  Instant lost_at_{};
  Instant frequent_at_{};
  std::uint8_t dials_;  // Since the last loss.
};

}  // namespace stile::protocol
