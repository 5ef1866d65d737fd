#include "protocol/dialer/dialer.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// So many acknowledgements have cost many times what the other lanes' handshakes will. From then
/// on a failover needs none.
constexpr std::uint8_t kSteadyUse = 64;

/// Behind queues, which make round trips long, TCP is most likely about to retransmit. A lane whose
/// work has moved is not missed, and may have a third try, which takes as long as the first two.
Instant may_recover_until(const Path& lane, Duration rtt, Instant now) {
  if (!lane.is_up()) return {};
  return std::min(now, lane.current->mute_since()) +
         std::min(kTimeoutsPerReplacement * rtt, lane.works() ? kTcpRecovery : 2 * kTcpRecovery);
}

/// Whether a replacement that has run out of time is the better one to keep. Otherwise a
/// connection from before an outage would stay, and between slow nodes none of its
/// replacements would live long enough to finish a handshake.
bool has_overtaken(const OriginChannel& replacement, const OriginChannel& current, Instant now) {
  if (replacement.state != State::greeting) return false;
  if (current.state == State::dialling) return true;
  return (current.is_up() ? current.mute_since() : current.dial.greeted_at()) <=
         now - kPeerDeadline / 2;
}

}  // namespace

void Dialer::reshape(const std::vector<bool>& fallbacks, Instant now) {
  while (paths_.lanes().size() < fallbacks.size()) paths_.add_lane();
  for (std::size_t at = 0; Path & lane : paths_.lanes()) {
    lane.gone = at >= fallbacks.size();
    if (lane.gone) continue;
    led_by_fallback_ |= fallbacks[at] && !lane.fallback && lane.current != nullptr;
    lane.fallback = fallbacks[at++];
  }
  for (Path& lane : paths_.lanes()) {
    STILE_RARE_IF(lane.gone && lane.current != nullptr, "lanes: a lane in use is gone");
    while (lane.gone && lane.current != nullptr) paths_.hang_up(*lane.current);
  }
  for (const auto& channel : paths_.channels()) {
    if (is_parallel_dial(*channel) && paths_[channel->lane].gone) paths_.hang_up(*channel);
  }
  STILE_RARE_IF(led_by_fallback_, "lanes: the lane given is a fallback");
  choose_carriers(now);
}

Instant Dialer::tend(const Times& times) {
  Instant next = end_turns(times);
  paths_.keep_to(std::nullopt);
  if (!waits_at_the_target(times) && !tend_one_lane(times)) {
    if (tend_while_saturated(times)) return next;
    tend_freely(times);
    next = std::min(next, send_parallel_dials(times.now));
  }
  recall_parallel_dials(times.now);
  return next;
}

std::size_t Dialer::preferred_lane() const {
  return seed_ %
         std::max<std::size_t>(std::ranges::count(paths_.lanes(), false, &Path::fallback), 1);
}

Path* Dialer::first_lane() const {
  Path* const in_use = best_lane(
      Kind::fabric, [](const Path& lane) { return !lane.fallback && lane.current != nullptr; });
  if (in_use != nullptr) return in_use;
  return best_lane(Kind::fabric, [](const Path& lane) { return !lane.fallback; });
}

void Dialer::tend_freely(const Times& times) {
  const Instant now = times.now;
  end_search_if_led();
  if (!is_wide() && one_lane_will_do(times)) {
    STILE_RARE("lanes: one lane will do");
    tend_lane(*first_lane(), now);
    return choose_carriers(now);
  }
  const bool fell_silent = !is_wide() && fabric_works();
  search();
  // Behind a queue only one goes, and an incast must not all choose the same.
  if (Path* const first = first_lane(); first != nullptr && is_behind_a_queue(*first))
    tend_lane(*first, now);
  for (Path& lane : paths_.lanes()) {
    if (!lane.fallback) tend_lane(lane, now);
    if (fell_silent && lane.current != nullptr) lane.current->dial.relief_ = true;
  }
  judge_fabric(now, times.waiting_since);
  if (needs_fallback(times)) {
    fallback_needed_at_ = now;
    for (Path& lane : paths_.lanes()) {
      if (lane.fallback) tend_lane(lane, now);
    }
  }
  choose_carriers(now);
  // On a saturated node, to dial it again would add several long rounds to a failover.
  if (is_saturated() || now - times.waiting_since >= kLapse) return;
  // An acknowledgement of other lanes' work may be on its way by the fallback.
  if (now - fallback_needed_at_ >= kStableAfter && release_fallbacks()) paths_.probe_all(now);
}

bool Dialer::one_lane_will_do(const Times& times) const {
  const auto is_in_use = [](const Path& lane) { return lane.fallback && lane.current != nullptr; };
  const Path* const lane = first_lane();
  if (lane == nullptr || given_up_ || times.now < fabric_distrusted_until_ ||
      std::ranges::any_of(paths_.lanes(), is_in_use))
    return false;
  Instant since = times.waiting_since;
  // More dials would only add to it.
  Duration own_wait = std::min(own_delay(), kFabricGrace);
  if (const OriginChannel* const channel = lane->current) {
    const Dial& dial = channel->dial;
    if (dial.awaits_thread_) own_wait = kFabricGrace;
    since =
        std::max({since, dial.began_at_ + dial.took_, std::min(channel->last_step(), times.now)});
  }
  return times.now - since < std::max({times.probe_timeout, own_wait, least_handshake_timeout()});
}

void Dialer::handle_delivered(const OriginChannel& channel, const Flight& flight) {
  if (flight.bytes > wire::kMaxInlineBytes && !paths_[channel.lane].fallback)
    fabric_on_probation_ = false;
  if (!needs_every_lane() && ++deliveries_ == kSteadyUse) widen();
}

OriginChannel* Dialer::tend_lane(Path& lane, Instant now) {
  if (lane.gone || waits_for_a_descriptor(lane)) return nullptr;
  // With no lane up, the dial may be near the head of a slow peer's queue, and the
  // endpoint's own deadline will do.
  if (lane.current != nullptr && !lane.is_up() && paths_.any_up() &&
      now - lane.current->dial.began_at_ > std::max(kPeerDeadline, own_delay())) {
    STILE_RARE("lanes: dial timed out");
    lose(*lane.current, now);
  }
  if (now < next_dial_at(lane, now)) return nullptr;
  if (lane.current == nullptr) return &add_dial(lane, now);
  if (!is_time_for_a_replacement(lane, now)) return nullptr;
  if (lane.replacement != nullptr && has_overtaken(*lane.replacement, *lane.current, now)) {
    give_way_to_replacement(lane, now);
  } else if (lane.replacement != nullptr && lane.replacement->state != State::dialling) {
    paths_.hang_up(*lane.replacement);
  }
  // One that has not said hello goes on as a parallel dial.
  return &add_dial(lane, now);
}

// A fabric that has passed no data has had its try, or each new connection would take the work
// back.
void Dialer::give_way_to_replacement(Path& lane, Instant now) {
  lane.redials.lost_connection_ |= lane.is_up();
  if (fabric_on_probation_ && !lane.current->flights.empty()) lane.lost_work_at = now;
  paths_.hang_up(*lane.current);
}

Duration Dialer::longest_timeout() const {
  Duration timeout{};
  for (const Path& lane : paths_.lanes()) {
    if (!lane.fallback) timeout = std::max(timeout, lane.rtt.timeout());
  }
  return timeout;
}

bool Dialer::is_time_for_a_replacement(const Path& lane, Instant now) const {
  const Instant since = lane.current->mute_since();
  if (since == kNever || waits_in_backlog(lane) || now < advances_until(lane)) return false;
  const bool heard = hears_the_peer(now);
  // It is to lose its work first, or each new connection might take that, and lose it as well.
  if (heard && lane.works()) return false;
  const Duration timeout = longest_timeout();
  // If no lane is heard, the deadline may hang on this one.
  if (now < may_recover_until(lane, timeout, now) && (heard || now - since < kTcpRecovery / 2))
    return false;

  // The longer it has been gone, the less the hurry. A peer that is not heard may only be busy.
  Duration pause = heard ? std::clamp((now - since) / 32, kSlowestTick, kAskAgain) : kAskAgain;
  pause = std::max(pause, own_delay());
  const Duration handshake = kRoundTripsPerDial * paths_.min_rtt();
  if (lane.replacement == nullptr) {
    // A full queue drops all the dials that come at one moment, so the next ones are spread out.
    const Duration stagger = kAskAgain * raw(lane.current->lane) / std::ssize(paths_.lanes());
    return now - since >= std::max(pause, handshake) + (heard || lane.is_up() ? 0ns : stagger);
  }
  // Replacements that were replaced in mid-handshake would never win. A peer that has not been met
  // may be behind any queue.
  const Duration queued = std::max(handshake, timeout == 0ns ? kLongestTimeout : timeout);
  const OriginChannel& replacement = *lane.replacement;
  const Duration trip = replacement.state == State::dialling
                            ? 0ns
                            : replacement.last_step() - replacement.dial.began_at_;
  // Our own stops are no round trip. But they may have come before this dial.
  const Duration stopped = clock_.since() - clock_.since_but_for_stops();
  const Duration guess = std::min(trip / 2, std::max((trip - stopped) / 2, kLongestDial));
  const Duration welcome =
      with_margin(lane.is_measured() ? std::min(trip, lane.rtt.least_ever()) : guess);
  return now - std::max(since, replacement.last_step()) >= std::max({pause, welcome, queued});
}

OriginChannel* Dialer::dial(Path& lane, Instant now) {
  lane.generation = successor(lane.generation);
  const LaneId id{static_cast<std::uint8_t>(&lane - paths_.lanes().data())};
  OriginChannel& channel = paths_.add_channel(id, lane.generation, now);
  channel.dial.spare_ =
      !lane.fallback && lane.redials.failures_ > 0 && lane.current == nullptr && fabric_works();
  channel.dial.replacement_ = lane.current != nullptr;
  channel.dial.returning_ = std::exchange(lane.redials.beckons_, false);
  if (channel.dial.returning_) channel.dial.turn_ = Turn::promising;
  note_dials(lane).dialled_at = now;
  channel.dial.urgent_ = !hears_the_peer(now);
  channel.dial.retry_ = std::exchange(lane.redials.gave_back_, false) || lane.current != nullptr;
  if (channel.dial.urgent_ && now >= unheard_from(clock_.since()))
    channel.dial.need_ = Dial::Need::long_shot;
  return &channel;
}

OriginChannel& Dialer::add_dial(Path& lane, Instant now) {
  OriginChannel* const channel = dial(lane, now);
  (lane.current == nullptr ? lane.current : lane.replacement) = channel;
  return *channel;
}

void Dialer::dial_renewal(LaneId lane, Instant now) {
  paths_.add_channel(lane, Generation::none, now).dial.renewal_ = true;
}

Dialer::Dials Dialer::dials(const Path& lane) const {
  return history_ ? history_->lanes.at(&lane - paths_.lanes().data()) : Dials{};
}

Dialer::Dials& Dialer::note_dials(const Path& lane) {
  if (!history_) history_ = std::make_unique<History>();
  return history_->lanes.at(&lane - paths_.lanes().data());
}

void Dialer::handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now) {
  given_up_ = false;
  const wire::Verdict verdict = welcome.verdict;
  Path& path = paths_[channel];
  paths_.observe_rtt(path, now - std::min(now, channel.dial.greeted_at_));
  if (&channel == path.replacement && verdict == wire::Verdict::welcome_but_busy && path.is_up()) {
    // Busy is not dead, and replacing the connection would only add to the load.
    STILE_RARE("lanes: busy connection kept");
    path.current->heard.note(/*is_answer=*/true, now);
    paths_.hang_up(channel);
    return;
  }
  channel.dial.took_ = now - channel.dial.began_at_;
  if (verdict == wire::Verdict::welcome_but_busy && welcome.put_off != 0) {
    // The target would not read it. Only another handshake can show that it still lives.
    path.redials.retry_at_ = now + kAskAgain;
    paths_.hang_up(channel);
    return;
  }
  if (&channel == path.replacement && verdict != wire::Verdict::welcome_alone) {
    // The old connection's bytes may be in the same queues that the handshake has met.
    const Duration rtt = std::max(longest_timeout(), channel.dial.took_);
    const Instant until = may_recover_until(path, rtt, now);
    if (now < until &&
        (hears_the_peer(now) || path.current->mute_since() > channel.dial.began_at_)) {
      STILE_RARE("lanes: a replacement is too early");
      path.redials.retry_at_ = std::min(now + kAskAgain, until);
      paths_.hang_up(channel);
      return;
    }
  }
  if (&channel == path.replacement) {
    STILE_RARE("lanes: replacement wins");
    give_way_to_replacement(path, now);
  } else if (path.replacement != nullptr) {
    // The replacement's handshake would have been waited for, and this one is further on.
    if (const OriginChannel& replacement = *path.replacement;
        replacement.has_connected() && replacement.state == State::dialling) {
      const Instant at = replacement.heard.at();
      const Duration trip = std::min(at - replacement.dial.began_at_, path.rtt.least_ever());
      wait_for(replacement, at + with_margin(2 * trip), trip, at);
    }
    paths_.hang_up(*path.replacement);
  }
  note_step(channel, now - std::min(now, channel.last_step()), false, now);
  channel.state = State::up;
  channel.slow = path.poor_spells == 2;
  if (std::exchange(path.redials.lost_connection_, false)) {
    ++counters_.lanes_replaced;
    if (path.pacer.is_crowded()) path.pacer.handle_replaced(static_cast<unsigned>(jitter_()), now);
  }
  choose_carriers(now);
}

void Dialer::lose(OriginChannel& channel, Instant now) {
  call_next();
  if (channel.is_closed()) return;
  if (channel.is_extra() || is_parallel_dial(channel)) return paths_.hang_up(channel);
  Path& lane = paths_[channel];
  search();
  if (!channel.flights.empty()) lane.lost_work_at = now;
  if (channel.is_up()) {
    lane.redials.lost_connection_ = true;
    if (now - channel.dial.began_at_ >= kStableAfter) lane.redials.failures_ = 0;
  }
  // The first retry is at once. Jitter keeps a port's many peers out of step.
  const Duration backoff =
      std::min(kLongestBackoff, kShortestBackoff * ((1 << lane.redials.failures_) / 2));
  lane.redials.retry_at_ = now + backoff * (50 + static_cast<int>(jitter_() % 51)) / 100;
  if (lane.redials.failures_ < 8) ++lane.redials.failures_;
  paths_.hang_up(channel);
  choose_carriers(now);
}

void Dialer::start_afresh() {
  for (Path& lane : paths_.lanes()) {
    lane.redials.failures_ = 0;
    lane.redials.gave_back_ = false;
    lane.redials.retry_at_ = {};
  }
  led_by_fallback_ = fabric_on_probation_ = false;
}

// It dials again after a moment, or it would take back the descriptors that it has freed.
void Dialer::yield(Instant now) {
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_closed()) paths_.hang_up(*channel);
  }
  for (Path& lane : paths_.lanes()) lane.redials.retry_at_ = now + kShortestBackoff;
}

void Dialer::trim() {
  history_.reset();
  for (const auto& channel : paths_.channels()) {
    if (is_parallel_dial(*channel)) paths_.hang_up(*channel);
  }
  for (Path& lane : paths_.lanes()) {
    if (lane.replacement != nullptr) paths_.hang_up(*lane.replacement);
    if (lane.current != nullptr && !lane.is_up()) paths_.hang_up(*lane.current);
  }
  release_fallbacks();
}

bool Dialer::is_parallel_dial(const OriginChannel& channel) const {
  const Path& path = paths_[channel];
  return !channel.is_closed() && &channel != path.current && &channel != path.replacement;
}

bool Dialer::waits_in_backlog(const Path& lane) const {
  return std::ranges::any_of(paths_.channels(), [&](const auto& channel) {
    return channel->dial.in_backlog_ && !channel->is_closed() && &paths_[*channel] == &lane;
  });
}

bool Dialer::hears_the_peer(Instant now) const {
  return std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    return lane.works() && now - lane.current->heard.at() < kAskAgain;
  });
}

}  // namespace stile::protocol
