// A channel's one probe, from when it is wanted until it is answered.
#pragma once

#include <algorithm>
#include <utility>

#include "values/time.hpp"

namespace stile::protocol {

/// Each time is kNever until the probe has got that far.
class PendingProbe {
 public:
  [[nodiscard]] Instant wanted_at() const { return wanted_at_; }
  [[nodiscard]] Instant composed_at() const { return composed_at_; }
  /// When the socket was first offered it.
  [[nodiscard]] Instant sent_at() const { return sent_at_; }
  [[nodiscard]] bool is_owed() const { return wanted_at_ != kNever && composed_at_ == kNever; }

  void want(Instant now) { wanted_at_ = now; }
  void note_composed(Instant now) { composed_at_ = now; }
  void note_write(Instant now) {
    if (composed_at_ != kNever) sent_at_ = std::min(sent_at_, now);
  }
  /// Gives when it was composed.
  Instant note_answer() { return std::exchange(*this, {}).composed_at_; }

 private:
  Instant wanted_at_ = kNever;
  Instant composed_at_ = kNever;
  Instant sent_at_ = kNever;
};

}  // namespace stile::protocol
