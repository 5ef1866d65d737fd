// When a lane may be dialled. Delay must never earn more dials, or they keep the queue that caused
// it full for good (journal/one-dial-schedule.md). A queue gives late answers and an outage gives
// none, so:
//
// 1. Whatever has been asked is given three times as long as answers are known to take.
// 2. The first handshake that gets anywhere late is the *leader*. The other dials are cancelled, as
//    in RFC 8305, and none is added while it keeps its pace.
// 3. While nothing answers, the lanes take turns.
// 4. Each lane has its last calls before the deadline, whatever the first three say.
//
// Lanes wait for each other only because any one would do. Once a successor has answered, that is
// no longer so: each of the rest has to show where it leads. And each lane has its own delay, so
// one that is quick never waits for one that is slow.
#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// The queue may still be growing.
constexpr int kTimeoutPerStep = 3;
/// The first step after an outage meets no queue yet. So the next gets this part of the outage.
constexpr int kSilencePerTimeout = 16;
/// The lanes of a silent peer are dialled about so far apart,
constexpr Duration kBetweenTurns = 100ms;
/// and none goes untried for longer than this.
constexpr Duration kLongestRound = 400ms;
/// Those that keep a successor waiting are dialled so often.
constexpr Duration kBetweenAwaitedDials = 15ms;
/// Last calls begin so long before the last moment at which a dial can succeed.
constexpr Duration kLastCalls = 300ms;
/// A dial that left so shortly before the last moment is the last.
constexpr Duration kCloseEnough = 8ms;

int steps_taken(const OriginChannel& channel) {
  if (channel.is_up()) return 3;
  if (channel.state == State::greeting) return 2;
  return channel.has_connected() ? 1 : 0;
}

Instant stepped_at(const OriginChannel& channel) {
  return channel.is_up() ? channel.dial.began_at() + channel.dial.took() : channel.last_step();
}

}  // namespace

Instant Dialer::next_dial_at(const Path& lane, Instant now) const {
  return std::max({lane.redials.retry_at_, is_queued_until(lane, now), is_led_until(lane),
                   next_turn_at(lane, now)});
}

// The other lanes have answered, so this one is likely to be losing packets. TCP takes a second to
// repeat a SYN, and a handshake needs several packets in a row, so only many tries end it soon.
Instant Dialer::next_awaited_dial_at(const Path& lane, Instant now) const {
  if (!is_awaited(lane) || hears_the_peer(now)) return kNever;
  const Duration gap = std::max({kBetweenAwaitedDials, least_handshake_timeout(), own_delay()});
  return std::max(
      {lane.redials.retry_at_, clock_.since() + kSlowestTick, dials(lane).dialled_at + gap});
}

void Dialer::await_lanes(unsigned lanes, Instant now) {
  if (!history_) return;
  history_->awaited = lanes;
  history_->awaited_at = now;
}

unsigned Dialer::awaited_lanes() const {
  return history_ && history_->awaited_at > clock_.since_but_for_stops() ? history_->awaited : 0;
}

bool Dialer::is_awaited(const Path& lane) const {
  return (awaited_lanes() >> (&lane - paths_.lanes().data()) & 1U) != 0;
}

// 1. Known delays.

void Dialer::set_queue(LaneId lane, const QueueGauge::Reading& queue) {
  if (!history_ && queue.delay > 0ns) history_ = std::make_unique<History>();
  if (!history_) return;
  history_->queues.at(raw(lane)) = {
      std::chrono::ceil<decltype(Queue::delay)>(std::min(queue.delay, kPeerDeadline)),
      queue.is_fresh};
}

Dialer::Queue Dialer::network_queue(const Path& lane) const {
  return history_ ? history_->queues.at(&lane - paths_.lanes().data()) : Queue{};
}

bool Dialer::may_only_be_longer(LaneId id, Duration round_trip) const {
  const auto was_quicker = [&](const Path& each) {
    return each.is_measured() && 2 * each.rtt.least_ever() <= round_trip;
  };
  const Path& lane = paths_[id];
  if (round_trip < kFabricGrace || was_quicker(lane)) return false;
  return lane.is_measured() || std::ranges::any_of(paths_.lanes(), [&](const Path& other) {
           return !other.gone && (was_quicker(other) || (lane.fallback && !other.fallback));
         });
}

Duration Dialer::queue_delay(const Path& lane) const {
  return std::max<Duration>(network_queue(lane).delay, target_lag_.delay());
}

Duration Dialer::handshake_timeout(const Path& lane) const {
  return kTimeoutPerStep * queue_delay(lane);
}

Duration Dialer::least_handshake_timeout() const {
  Duration least = Duration::max();
  for (const Path& lane : paths_.lanes()) {
    if (!lane.gone && !lane.fallback) least = std::min(least, handshake_timeout(lane));
  }
  return least != Duration::max() ? least : handshake_timeout(paths_.lanes().front());
}

void Dialer::observe_timer(Duration late, Instant now) {
  own_lag_ = late < kUsualLag || clock_.due_at() - now <= kLastChance ? 0ns : late;
}

// Of the handshakes that have got equally far the oldest counts, so no redial puts the next off.
Instant Dialer::last_advance() const {
  const OriginChannel* best = nullptr;
  Instant at{};
  for (const auto& each : paths_.channels()) {
    if (each->is_closed() || each->is_extra() || each->dial.renewal_) continue;
    if (stepped_at(*each) < clock_.since_but_for_stops()) {
      at = clock_.since();
    } else if (best == nullptr || std::pair(steps_taken(*each), stepped_at(*best)) >
                                      std::pair(steps_taken(*best), stepped_at(*each))) {
      best = each.get();
    }
  }
  return best != nullptr ? std::max(at, stepped_at(*best)) : at;
}

// The target's kernel takes a connection however far behind its thread is.
Instant Dialer::next_advance_due(const Path& lane, Instant advanced_at) const {
  const Duration timeout = handshake_timeout(lane);
  const bool has_connected =
      std::ranges::any_of(paths_.lanes(), [&](const Path& each) { return led_nowhere(each); });
  if (has_connected) return advanced_at + timeout;
  const Duration to_connect =
      std::max<Duration>(kTimeoutPerStep * network_queue(lane).delay, kSlowestTick);
  return std::clamp(clock_.since() + timeout, advanced_at + std::min(to_connect, timeout),
                    advanced_at + timeout);
}

Instant Dialer::is_queued_until(const Path& lane, Instant now) const {
  if (!is_behind_a_queue(lane)) return {};
  const Instant advanced_at = last_advance();
  if (advanced_at == Instant{} && !lane.redials.have_failed()) return {};
  // The peer answers, so this is no search for it. The lane is wanted for the work.
  const bool is_wanted =
      hears_the_peer(now) &&
      (lane.fallback ? now < fabric_distrusted_until_ : needs_every_lane() || !fabric_works());
  const Instant at = std::max(dials(lane).dialled_at + handshake_timeout(lane),
                              is_wanted ? Instant{} : next_advance_due(lane, advanced_at));
  return is_too_late(lane, at) ? kNever : at;
}

bool Dialer::is_too_late(const Path& lane, Instant to_dial_at) const {
  const Queue queue = network_queue(lane);
  return queue.is_fresh && to_dial_at > clock_.expires_at() - queue.delay;
}

// 2. The leader.

void Dialer::note_step(OriginChannel& channel, Duration took, bool is_first, Instant now) {
  Dial& dial = channel.dial;
  if (dial.renewal_ || channel.is_extra()) return;
  // The silence leaves out our own stops.
  const Duration silence = std::max(now - clock_.since(), Duration::zero());
  took = std::clamp(took, Duration::zero(), silence);
  dial.step_timeout_ = std::chrono::floor<decltype(dial.step_timeout_)>(
      std::min(std::max(kTimeoutPerStep * took, silence / kSilencePerTimeout), kLongestTimeout));

  const bool is_late = took >= kFabricGrace || silence >= kAskAgain;
  // Behind a queue the first to get anywhere may only have lost a packet, so each lane may lead
  // once.
  const Path& lane = paths_[channel];
  if (is_behind_a_queue(lane) && channel.state == State::dialling && !led_nowhere(lane))
    is_first = true;
  const bool can_keep_pace = took < std::max(kLongestTimeout, handshake_timeout(lane));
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
    if (channel->dial.leads_ || channel->dial.renewal_ || channel->state != State::dialling)
      continue;
    // An extra stream goes by its lane.
    const Path& lane = paths_[channel->lane];
    const bool can_wait = is_behind_a_queue(lane)
                              ? history_->spoke_at == now || now < in_time_for_the_queue(lane)
                              : now < may_wait_until(paths_[*channel]);
    if (can_wait && follows(lane, leader)) paths_.hang_up(*channel);
  }
}

// A full cache and a saturated thread have their own ways of dialling less. And the fabric's first
// dials are not given up for a fallback that is a little faster.
bool Dialer::may_lead(const OriginChannel& channel) const {
  return (width_ == Width::searching || is_behind_a_queue(paths_[channel.lane])) &&
         !keeps_to_one_lane() && !is_saturated() && awaited_lanes() == 0 &&
         (!paths_[channel].fallback || channel.dial.replacement_);
}

OriginChannel* Dialer::leader() const {
  const auto found = std::ranges::find_if(paths_.channels(), [&](const auto& channel) {
    return channel->dial.leads_ && !channel->is_closed() && may_lead(*channel);
  });
  return found != paths_.channels().end() ? found->get() : nullptr;
}

Instant Dialer::next_step_due(const OriginChannel& channel) const {
  const Duration timeout =
      std::max<Duration>(channel.dial.step_timeout_, handshake_timeout(paths_[channel.lane]));
  return timeout == 0ns ? Instant{} : stepped_at(channel) + timeout;
}

Instant Dialer::advances_until(const Path& lane) const {
  Instant until{};
  for (const auto& channel : paths_.channels()) {
    if (&paths_[*channel] == &lane && !channel->is_up() && !channel->is_closed())
      until = std::max(until, next_step_due(*channel));
  }
  return until;
}

// A fallback does not wait for a fabric that has passed handshakes and no data.
bool Dialer::follows(const Path& lane, const OriginChannel& leader) const {
  return (!lane.fallback || !fabric_on_probation_) &&
         (is_behind_a_queue(lane) || !is_behind_a_queue(paths_[leader.lane]));
}

// A fallback may be far longer than the leader's lane.
Instant Dialer::may_wait_until(const Path& lane) const {
  if (!history_) return {};
  return std::min({history_->lead_ends_at, last_moment(lane) - kSlowestTick,
                   lane.fallback ? clock_.due_at() - kLastChance : kNever});
}

Instant Dialer::is_led_until(const Path& lane) const {
  const OriginChannel* const channel = leader();
  if (channel == nullptr || !follows(lane, *channel)) return {};
  return std::min(next_step_due(*channel), may_wait_until(lane));
}

void Dialer::end_search_if_led() {
  OriginChannel* const winner = leader();
  if (winner == nullptr || !winner->heard.an_answer()) return;
  winner->dial.leads_ = false;
  const bool is_alone = std::ranges::all_of(paths_.channels(), [&](const auto& each) {
    return each.get() == winner || each->is_closed();
  });
  if (is_alone && !needs_every_lane() && !paths_[*winner].fallback) width_ = Width::one_lane;
}

// 3. Turns.

// A short outage must stay short, so no gap is longer than the silence had been before it.
Instant Dialer::next_turn_at(const Path& lane, Instant now) const {
  const Instant since = clock_.since();
  const Instant dialled_at = dials(lane).dialled_at;
  if (!history_ || lane.redials.beckons_ || dialled_at < since) return {};
  // Its dial was cancelled, or is the first to have failed.
  if (lane.current == nullptr && lane.redials.failures_ <= 1 && !lane.redials.gave_back_) return {};
  const bool is_heard = paths_.any_up() && now - since < kLapse;
  if (is_heard || history_->spoke_at > std::max(since, now - kLongestDial)) return {};
  const Instant at_latest = dialled_at + kLongestRound;
  Instant latest = dialled_at;
  for (const Path& other : paths_.lanes()) {
    const Instant at = dials(other).dialled_at;
    if (!other.gone && at >= since && at < dialled_at) return at_latest;
    latest = std::max(latest, at);
  }
  STILE_RARE("lanes: silent lanes take turns");
  // Peers that fell silent together are then not all tried together.
  const Duration longest_gap = kBetweenTurns + kBetweenTurns / 2 * seed_ / UINT8_MAX;
  return std::min(at_latest, latest + std::clamp(latest - since, kSlowestTick, longest_gap));
}

// 4. Last calls.

// The target speaks two round trips after a dial.
Instant Dialer::last_moment(const Path& lane) const {
  return clock_.due_at() - 2 * lane.rtt.least_ever();
}

Instant Dialer::in_time_for_the_queue(const Path& lane) const {
  return clock_.due_at() - 2 * queue_delay(lane) - kSlowestTick;
}

// One goes in time to get through, unless a handshake is doing so. If the queue may have gone, or
// may not be on that lane's way, another goes at the last moment.
Instant Dialer::last_call_behind_a_queue(const Path& lane) const {
  const Duration trip = queue_delay(lane);
  const Instant in_time = in_time_for_the_queue(lane);
  const Dials own = dials(lane);
  const bool is_settled = network_queue(lane).is_fresh && own.dialled_at >= clock_.since();
  const Instant again_at = is_settled ? kNever : last_moment(lane) - kCloseEnough / 2;
  if (own.dialled_at >= in_time - trip || own.reached_at >= in_time - handshake_timeout(lane))
    return again_at;
  const Instant at = std::max(in_time, last_advance() + with_margin(trip) + kSlowestTick);
  return is_too_late(lane, at) ? again_at : std::min(at, again_at);
}

Instant Dialer::next_last_call_at(const Path& lane) const {
  const Instant last = last_moment(lane);
  const Instant dialled_at = dials(lane).dialled_at;
  const Duration gap = last - dialled_at;
  if (gap < kCloseEnough) return kNever;
  Instant due;
  if (is_behind_a_queue(lane)) {
    due = last_call_behind_a_queue(lane);
  } else {
    // If the round trip is unknown, halving the time that is left makes sure, whatever it is, that
    // TCP connects before the deadline.
    due = last - std::min(lane.is_measured() ? gap / 4 : gap / 2 - kCloseEnough / 4, kLastCalls);
    const Instant needless_until = std::max(advances_until(lane), is_led_until(lane));
    due = std::max(due, std::min(needless_until, last - kSlowestTick));
  }
  if (!lane.is_up()) return due;
  const Instant since = lane.current->mute_since();
  return since == kNever ? kNever : std::max(due, since + with_margin(lane.rtt.least_ever()));
}

}  // namespace stile::protocol
