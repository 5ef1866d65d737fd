// Whether a node's dials meet a queue, and how long it is (journal/one-dial-schedule.md).
//
// Only TCP's round trips on connections that were made count, as the kernel measured them, so an
// outage or a slow thread shows none. The least of late is taken, so that a far peer does not slow
// the search for a near one that is being dialled too.
#pragma once

#include <algorithm>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class QueueGauge {
 public:
  struct Reading {
    Duration delay{};       ///< The round trip by way of the queue, or zero if there is none.
    bool is_fresh = false;  ///< A dial has met it in the last two seconds.
  };

  void observe(Duration round_trip, Instant now) {
    least_ever_ = std::min(least_ever_, round_trip);
    if (round_trip > least_ && now - observed_at_ < kLongestDoubt) return;
    least_ = round_trip;
    observed_at_ = now;
  }
  /// A path that has always been long has no queue.
  [[nodiscard]] Reading read(Instant now) const {
    const bool is_queued = least_ >= kFabricGrace && least_ / 2 >= least_ever_;
    if (!is_queued || now - observed_at_ >= kRemembered) return {};
    return {.delay = least_, .is_fresh = now - observed_at_ < kPeerDeadline};
  }

 private:
  /// It outlasts a few searches in which every dial was lost.
  static constexpr Duration kRemembered = 4 * kPeerDeadline;

  Duration least_ever_ = kLongestTimeout / 2;  // A node may have begun behind a long queue.
  Duration least_{};                           // Of late.
  Instant observed_at_{};
};

}  // namespace stile::protocol
