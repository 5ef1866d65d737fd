#include "protocol/peer_clock.hpp"

#include "protocol/markers.hpp"

namespace stile::protocol {

void PeerClock::handle_report(Duration target_clock, Instant probed_at, Duration own_wait,
                              Instant now) {
  const bool answers_probe = probed_at != kNever;
  Instant written_at = now;
  if (reported_at_ != kNever) {
    // Both readings are of the peer's choosing, but neither is negative.
    const Duration elapsed = std::max<Duration>(target_clock - target_clock_, -kProgressDeadline);
    if (elapsed < now - reported_at_) {
      written_at =
          std::min(now, reported_at_ + elapsed + std::chrono::abs(elapsed) / kDriftAllowance);
    }
    if (answers_probe) written_at = std::max(written_at, std::min(probed_at, now));
  } else if (!answers_probe || probed_at + own_wait + kLongestWayBack < heard_us_at_) {
    return;  // Nothing tells its age, and it answers no question of this silence.
  }
  STILE_RARE_IF(written_at + kLongestWayBack < now, "origin: an old answer comes late");
  // Going back and forth would add up the allowances.
  if (reported_at_ == kNever || written_at >= reported_at_) {
    target_clock_ = target_clock;
    reported_at_ = written_at;
  }
  handle_proof(written_at + own_wait, now);
}

}  // namespace stile::protocol
