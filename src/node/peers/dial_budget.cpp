#include "node/peers/dial_budget.hpp"

#include <algorithm>
#include <mutex>

#include "protocol/tuning.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

/// A dial takes a thread about a tenth of this.
constexpr Duration kSpareInterval = 500us;
constexpr int kSpareBurst = 32;

/// So many peers may be unheard before any of them has to wait.
constexpr std::uint32_t kFewUnheard = 8;
/// The others share one redial in this time.
constexpr Duration kUnheardInterval = 2ms;
/// Every endpoint that has work ticks several times in it.
constexpr Duration kPeriod = protocol::kLapse;
/// Every endpoint ticks in this time, and can dial each of its lanes.
constexpr Duration kLiftedFor = 2 * protocol::kSlowestTick;

}  // namespace

bool DialBudget::admit_spare(Instant now) {
  const std::lock_guard lock(mutex_);
  if (next_spare_at_ > now) return false;
  next_spare_at_ = std::max(next_spare_at_, now - kSpareBurst * kSpareInterval) + kSpareInterval;
  return true;
}

void DialBudget::advance_to(Instant now) {
  if (now < period_began_at_ + kPeriod) return;
  unheard_before_ = now < period_began_at_ + 2 * kPeriod ? unheard_ : 0;
  unheard_ = 0;
  period_began_at_ = now;
}

void DialBudget::note_unheard(Member& peer, Instant now) {
  const std::lock_guard lock(mutex_);
  advance_to(now);
  const Instant before = peer.unheard_at_.exchange(std::max(now, period_began_at_));
  if (before < period_began_at_) ++unheard_;
  if (now - before > protocol::kStableAfter) peer.unheard_since_ = now;
}

// What has kept one peer from us for long may have kept them all, as when the network was split.
void DialBudget::note_return(Member& peer, Instant now) {
  const std::lock_guard lock(mutex_);
  const Instant unheard_at = peer.unheard_at_.exchange({});
  if (unheard_at - peer.unheard_since_ >= protocol::kLapse &&
      now - unheard_at < protocol::kStableAfter && now - lifted_at_ >= protocol::kStableAfter)
    lifted_at_ = now;
}

Duration DialBudget::redial_gap(Instant now) {
  const std::lock_guard lock(mutex_);
  advance_to(now);
  if (now - lifted_at_ < kLiftedFor) return {};
  return (std::max({unheard_, unheard_before_, kFewUnheard}) - kFewUnheard) * kUnheardInterval;
}

}  // namespace stile::node
