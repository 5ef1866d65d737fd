// When a channel's work last moved, for telling whether it lags behind its siblings.
#pragma once

#include <algorithm>

#include "values/time.hpp"

namespace stile::protocol {

class DeliveryTimes {
 public:
  /// When the target last had bytes from it, or sent it a reply.
  [[nodiscard]] Instant advanced_at() const { return advanced_at_; }
  /// Until when its deliveries have kept up with its siblings'.
  [[nodiscard]] Instant kept_pace_at() const { return kept_pace_at_; }
  /// When the latest thing that it has delivered had left.
  [[nodiscard]] Instant latest_sent_at() const { return latest_sent_at_; }

  void note_reply(Instant now) { advanced_at_ = now; }
  /// A report says that the target had bytes from it then.
  void note_arrival(Instant at) { advanced_at_ = std::max(advanced_at_, at); }
  void note_delivered(Instant sent_at) { latest_sent_at_ = std::max(latest_sent_at_, sent_at); }
  /// Its socket, having been full, has taken more.
  void note_drained(Instant now) { drained_at_ = now; }

  /// Takes so much `time` off its lag. It cannot get ahead of `now`.
  void make_up(Duration time, Instant owed_since, Instant now) {
    const Instant since = std::max(kept_pace_at_, std::min(owed_since, now));
    kept_pace_at_ = std::max(since, std::min(now, since + time));
  }
  void excuse_until(Instant now) { kept_pace_at_ = now; }
  /// Until its socket last took more, it was we who were slow.
  void excuse_until_drained() { kept_pace_at_ = std::max(kept_pace_at_, drained_at_); }

 private:
  Instant advanced_at_{};
  Instant drained_at_{};
  Instant kept_pace_at_{};
  Instant latest_sent_at_{};
};

}  // namespace stile::protocol
