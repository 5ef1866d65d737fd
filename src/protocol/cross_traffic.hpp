// Whether the bytes of others queue on an endpoint's path.
//
// A probe that is late, with none of our own work ahead of it, has met such a queue. Or only a
// slow thread, so each probe that is prompt halves the time for which the queue is believed in.
#pragma once

#include <algorithm>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class CrossTraffic {
 public:
  void observe_late_probe(Instant now) { believed_until_ = now + kStableAfter; }
  void observe_prompt_probe(Instant asked_at, Instant now) {
    believed_until_ -= (believed_until_ - std::min(believed_until_, now)) / 2;
    clear_at_ = std::max(clear_at_, asked_at);
  }

  [[nodiscard]] bool is_likely(Instant now) const { return now < believed_until_; }
  /// None is believed in, and a probe that left no earlier than `since` has met none.
  [[nodiscard]] bool is_ruled_out(Instant since, Instant now) const {
    return !is_likely(now) && clear_at_ >= since;
  }

 private:
  Instant believed_until_{};
  Instant clear_at_{};
};

}  // namespace stile::protocol
