// How the Dialer ends a race between lanes that were all late.
//
// An endpoint with little to send dials its other lanes only because the first is silent. If they
// are all late, the cause is common to them: an outage, a queue or a busy target. Four handshakes
// in place of one would then feed that queue, and keep it full (journal/when-a-split-heals.md). So
// the first dial to get anywhere becomes the *leader*, and the others are cancelled, as in RFC
// 8305. If the leader stops advancing, the race begins again.
#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

/// The queue may still be growing.
constexpr int kTimeoutPerStep = 3;
/// The first step after an outage meets no queue yet. So the next gets this part of the outage.
constexpr int kSilencePerTimeout = 16;

}  // namespace

void Dialer::note_step(OriginChannel& channel, Duration took, bool is_first, Instant now) {
  Dial& dial = channel.dial;
  if (dial.renewal_ || channel.is_extra()) return;
  // The silence leaves out our own stops.
  const Duration silence = std::max(now - clock_.since(), Duration::zero());
  took = std::clamp(took, Duration::zero(), silence);
  dial.step_timeout_ = std::chrono::floor<decltype(dial.step_timeout_)>(
      std::min(std::max(kTimeoutPerStep * took, silence / kSilencePerTimeout), kLongestTimeout));

  const bool is_late = took >= kFabricGrace || silence >= kAskAgain;
  const bool can_keep_pace = took < kLongestTimeout;
  if (!is_first || !is_late || !can_keep_pace || !may_lead(channel)) return;
  if (!history_) history_ = std::make_unique<History>();
  // Should it stall, the other lanes must have time to start again. That TCP has connected says
  // little of how long they need, since it may have reached only a relay.
  Duration reserve = kTimeoutPerStep * took + kSlowestTick;
  if (history_->spoke_at <= clock_.since()) reserve = std::max(reserve, kLastChance);
  history_->lead_ends_at = clock_.due_at() - reserve;
  follow(channel, now);
}

void Dialer::follow(const OriginChannel& leader, Instant now) {
  STILE_RARE("lanes: one dial leads the race");
  for (const auto& channel : paths_.channels()) {
    channel->dial.leads_ = channel.get() == &leader;
    const bool is_behind = !channel->dial.leads_ && !channel->dial.renewal_ &&
                           channel->state == OriginChannel::State::dialling;
    if (is_behind && now < may_wait_until(paths_[*channel])) paths_.hang_up(*channel);
  }
}

// A ration and a saturated thread have their own ways of dialling less. And the fabric's first
// dials are not given up for a fallback that is a little faster.
bool Dialer::may_lead(const OriginChannel& channel) const {
  return width_ == Width::racing && ration_ == Ration{} && !target_crowded_ && !is_saturated() &&
         (!paths_[channel].fallback || channel.dial.rival_);
}

OriginChannel* Dialer::leader() const {
  const auto found = std::ranges::find_if(paths_.channels(), [&](const auto& channel) {
    return channel->dial.leads_ && !channel->is_closed() && may_lead(*channel);
  });
  return found != paths_.channels().end() ? found->get() : nullptr;
}

Instant Dialer::next_step_due(const OriginChannel& channel) {
  const Dial& dial = channel.dial;
  if (dial.step_timeout_ == 0ns) return {};
  return (channel.is_up() ? dial.began_at_ + dial.took_ : channel.last_step()) + dial.step_timeout_;
}

Instant Dialer::advances_until(const Path& lane) const {
  Instant until{};
  for (const auto& channel : paths_.channels()) {
    if (&paths_[*channel] == &lane && !channel->is_up() && !channel->is_closed())
      until = std::max(until, next_step_due(*channel));
  }
  return until;
}

// A fallback may be far longer than the leader's lane.
Instant Dialer::may_wait_until(const Path& lane) const {
  if (!history_) return {};
  return std::min({history_->lead_ends_at, last_scouts_from(lane),
                   lane.fallback ? clock_.due_at() - kLastChance : kNever});
}

Instant Dialer::is_led_until(const Path& lane) const {
  const OriginChannel* const channel = leader();
  return channel != nullptr ? std::min(next_step_due(*channel), may_wait_until(lane)) : Instant{};
}

void Dialer::end_race_if_won() {
  OriginChannel* const winner = leader();
  if (winner == nullptr || !winner->heard.an_answer()) return;
  winner->dial.leads_ = false;
  const bool is_alone = std::ranges::all_of(paths_.channels(), [&](const auto& each) {
    return each.get() == winner || each->is_closed();
  });
  if (is_alone && !paths_[*winner].fallback) width_ = Width::one_lane;
}

}  // namespace stile::protocol
