#include "protocol/silence_clock.hpp"

#include "protocol/lease.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {

void SilenceClock::handle_welcome(Duration boot_clock, Instant greeted_at, Instant now) {
  if (greeted_at_ != kNever && greeted_at < earliest_time_of(boot_clock, now)) return;
  boot_clock_ = boot_clock;
  greeted_at_ = greeted_at;
}

Instant SilenceClock::earliest_time_of(Duration boot_clock, Instant now) const {
  return std::min(now, greeted_at_ + least_on_origin(boot_clock - boot_clock_));
}

void SilenceClock::handle_report(Duration target_clock, Duration boot_clock, Instant probed_at,
                                 Duration own_wait, Instant now) {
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
    // It answers no question of this silence, so only the welcome can tell its age.
    if (greeted_at_ == kNever) return;
    const Instant counts_from = earliest_time_of(boot_clock, now) + own_wait + kLongestWayBack;
    // So rough a date begins no new silence, or the answer to a probe that follows would be old.
    return counts_from >= now ? restart(now) : put_off_to(counts_from);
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
