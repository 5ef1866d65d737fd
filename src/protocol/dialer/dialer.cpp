#include "protocol/dialer/dialer.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// So many acknowledgements have cost many times what the other lanes' handshakes will. From then
/// on a failover needs none.
constexpr std::uint8_t kSteadyUse = 64;

}  // namespace

// Behind queues, which make round trips long, TCP is most likely about to retransmit. A lane whose
// work has moved is not missed, and may have a third try, which takes as long as the first two.
Instant Dialer::may_recover_until(const Path& lane, Duration rtt, Instant now) {
  if (!lane.is_up()) return {};
  return std::min(now, lane.current->mute_since()) +
         std::min(kTimeoutsPerReplacement * rtt, lane.works() ? kTcpRecovery : 2 * kTcpRecovery);
}

// Whether a replacement that has run out of time is the better one to keep. Otherwise a
// connection from before an outage would stay, and between slow nodes none of its
// replacements would live long enough to finish a handshake.
bool Dialer::has_overtaken(const OriginChannel& replacement, const OriginChannel& current,
                           Instant now) {
  if (replacement.state != State::greeting) return false;
  if (current.state == State::dialling) return true;
  return (current.is_up() ? current.mute_since() : current.dial.greeted_at()) <=
         now - kPeerDeadline / 2;
}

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
    if (channel->dial.renewal_ && !channel->is_closed() && paths_[channel->lane].gone)
      paths_.hang_up(*channel);
  }
  STILE_RARE_IF(led_by_fallback_, "lanes: the lane given is a fallback");
  choose_carriers(now);
}

Instant Dialer::tend(const Times& times) {
  const Instant now = times.now;
  Instant next = end_turns(times);
  for (const auto& channel : paths_.channels()) {
    if (channel->dial.renewal_ && !channel->is_closed() && now - channel->last_step() >= kLeaseTerm)
      paths_.hang_up(*channel);
  }
  paths_.keep_to(std::nullopt);
  if (!is_answered(times)) {
    next = std::min(next, search(times));
  } else if (keeps_to_one_lane()) {
    tend_one_lane(times);
  } else if (needs_every_lane() || times.standing.queue == 0ms ||
             watched_.look(now).restraint == 0ns) {
    // A full link has no room for lanes that short work can do without.
    tend_freely(times);
  }
  choose_carriers(now);
  return next;
}

// Work moves, or some connection has answered since it stopped, and owes nothing that is overdue.
bool Dialer::is_answered(const Times& times) const {
  const Duration timeout = std::min(times.probe_timeout, kLongestDoubt);
  const bool moves = times.now - times.waiting_since < timeout;
  return std::ranges::any_of(paths_.all(), [&](const Path& path) {
    if (!path.works()) return false;
    const OriginChannel& channel = *path.current;
    const bool is_overdue = channel.mute_since() <= times.now - timeout;
    return moves || (channel.heard.an_answer() && channel.heard.at() > times.waiting_since &&
                     (!is_overdue || times.now - channel.heard.at() < kSlowestTick));
  });
}

void Dialer::observe_timer(Duration late) {
  own_lag_ = std::max(late, own_lag_ / 2);
  if (own_lag_ < kUsualLag) own_lag_ = {};
}

Watch::Lanes Dialer::all_lanes() const {
  Watch::Lanes lanes;
  for (const Path& lane : paths_.lanes()) lanes[index_of(lane)] = !lane.gone;
  return lanes;
}

std::size_t Dialer::preferred_lane() const {
  return seed_ %
         std::max<std::size_t>(std::ranges::count(paths_.lanes(), false, &Path::fallback), 1);
}

void Dialer::tend_freely(const Times& times) {
  const Instant now = times.now;
  if (search_ && search_->answered_at <= times.waiting_since)
    search_->answered_at = clock_.unexcused_since();
  if (!is_wide() && one_lane_will_do(times)) {
    STILE_RARE("lanes: one lane will do");
    return;
  }
  widen_to_fabric();
  for (Path& lane : paths_.lanes()) {
    if (!lane.fallback) tend_lane(lane, now);
  }
  judge_fabric(now, times.waiting_since);
  if (needs_fallback(times)) {
    fallback_needed_at_ = now;
    for (Path& lane : paths_.lanes()) {
      if (lane.fallback) tend_lane(lane, now);
    }
  }
  choose_carriers(now);
  // On a node that lags, to dial it again would add several long rounds to a failover.
  if (own_lag_ > kSlowestTick || now - times.waiting_since >= kLapse) return;
  // An acknowledgement of other lanes' work may be on its way by the fallback.
  if (now - fallback_needed_at_ >= kStableAfter && release_fallbacks()) paths_.probe_all(now);
}

// One that answers and moves no work may pass only small packets. And a fallback is only
// for the work that has needed it. But behind a queue, it is likelier that TCP has yet to
// repeat a packet.
bool Dialer::one_lane_will_do(const Times& times) const {
  const auto is_enough = [&](const Path& lane) {
    return lane.works() && (!lane.fallback || deliveries_ == 0);
  };
  Instant dialled_at = search_ ? search_->dialled_at : Instant{};
  // Or each new connection that answers and moves nothing would have that time anew.
  if (search_ && search_->answered_at > times.waiting_since && times.standing.queue == 0ms)
    dialled_at = std::min(dialled_at, search_->answered_at);
  return std::ranges::any_of(paths_.lanes(), is_enough) && times.now >= fabric_distrusted_until_ &&
         times.now - std::max(times.waiting_since, dialled_at) <
             std::max<Duration>(times.standing.queue > 0ms ? kPeerDeadline : kLongestDoubt,
                                kTimeoutsPerReplacement * paths_.min_rtt());
}

void Dialer::handle_delivered(const OriginChannel& channel, const Flight& flight) {
  if (flight.bytes > wire::kMaxInlineBytes && !paths_[channel.lane].fallback)
    fabric_on_probation_ = false;
  if (!needs_every_lane() && ++deliveries_ == kSteadyUse) widen();
}

OriginChannel* Dialer::tend_lane(Path& lane, Instant now) {
  if (lane.gone || waits_for_its_node(lane)) return nullptr;
  if (lane.current != nullptr && !lane.is_up() &&
      now - lane.current->dial.began_at_ > std::max(kPeerDeadline, own_delay())) {
    STILE_RARE("lanes: dial timed out");
    lose(*lane.current, now);
  }
  if (now < lane.redials.retry_at_) return nullptr;
  STILE_RARE_IF(lane.current == nullptr, "lanes: one is dialled beside one that works");
  if (lane.current == nullptr) return &add_dial(lane, now);
  if (!is_time_for_a_replacement(lane, now)) return nullptr;
  if (lane.replacement != nullptr && has_overtaken(*lane.replacement, *lane.current, now))
    give_way_to_replacement(lane, now);
  if (lane.replacement != nullptr) paths_.hang_up(*lane.replacement);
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
  // It is to lose its work first, or each new connection might take that, and lose it as well.
  if (since == kNever || lane.works()) return false;
  const Duration timeout = longest_timeout();
  if (now < may_recover_until(lane, timeout, now)) return false;

  // The longer it has been gone, the less the hurry. A lane may be longer than the others, and a
  // handshake that was replaced in the middle would never win.
  const OriginChannel& newest = lane.replacement != nullptr ? *lane.replacement : *lane.current;
  const Instant stepped_at = newest.is_up() ? since : std::max(since, newest.last_step());
  const Duration so_far = newest.is_up() ? 0ns : stepped_at - newest.dial.began_at_;
  const Duration trip = std::max(paths_.min_rtt(), lane.rtt.least_ever());
  return now - stepped_at >=
         std::max({std::clamp((now - since) / 32, kSlowestTick, kAskAgain), own_delay(),
                   kRoundTripsPerDial * trip, std::min(2 * so_far, kTcpRecovery),
                   2 * target_lag_.delay(), lane.replacement != nullptr ? timeout : 0ns});
}

OriginChannel& Dialer::add_dial(Path& lane, Instant now) {
  if (!search_) search_ = std::make_unique<Search>();
  lane.generation = successor(lane.generation);
  const LaneId id{static_cast<std::uint8_t>(index_of(lane))};
  OriginChannel& channel = paths_.add_channel(id, lane.generation, now);
  channel.dial.spare_ =
      !lane.fallback && lane.redials.failures_ > 0 && lane.current == nullptr && fabric_works();
  channel.dial.replacement_ = lane.current != nullptr;
  channel.dial.urgent_ = !hears_the_peer(now);
  if (channel.dial.urgent_ && now >= unheard_from(clock_.since()))
    channel.dial.need_ = Dial::Need::long_shot;
  search_->lanes.at(raw(id)) = search_->dialled_at = now;
  search_->has_given_back = search_->is_resting = search_->is_turned_away = false;
  (lane.current == nullptr ? lane.current : lane.replacement) = &channel;
  return channel;
}

void Dialer::dial_renewal(LaneId lane, Instant now) {
  paths_.add_channel(lane, Generation::none, now).dial.renewal_ = true;
}

void Dialer::handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now) {
  given_up_ = false;
  const wire::Verdict verdict = welcome.verdict;
  Path& path = paths_[channel];
  paths_.observe_rtt(path, now - std::min(now, channel.dial.greeted_at_));
  watched_.note_step(std::min(now, channel.dial.greeted_at_));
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
    // Its work would begin anew. That is free only once the deadline may hang on it.
    const Instant needed_at = clock_.since() + kPeerDeadline / 2;
    if (now < needed_at && path.works() && !path.current->flights.empty() &&
        !paths_.can_afford_to_leave(path, path.current->mute_since(), now)) {
      path.redials.retry_at_ = needed_at;
      paths_.hang_up(channel);
      return;
    }
  }
  if (&channel == path.replacement) {
    STILE_RARE("lanes: replacement wins");
    give_way_to_replacement(path, now);
  } else if (path.replacement != nullptr) {
    paths_.hang_up(*path.replacement);
  }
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
  if (channel.is_extra() || channel.dial.renewal_) return paths_.hang_up(channel);
  Path& lane = paths_[channel];
  if (channel.is_up()) widen_to_fabric();
  if (channel.dial.searches_ && !channel.heard.an_answer() && search_ &&
      channel.dial.began_at_ >= search_->dialled_at)
    search_->is_turned_away = true;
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
    lane.redials.retry_at_ = {};
  }
  led_by_fallback_ = fabric_on_probation_ = false;
  if (search_) *search_ = {};
}

// It dials again after a moment, or it would take back the descriptors that it has freed.
void Dialer::yield(Instant now) {
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_closed()) paths_.hang_up(*channel);
  }
  for (Path& lane : paths_.lanes()) lane.redials.retry_at_ = now + kShortestBackoff;
}

void Dialer::trim() {
  search_.reset();
  for (const auto& channel : paths_.channels()) {
    if (channel->dial.renewal_ && !channel->is_closed()) paths_.hang_up(*channel);
  }
  for (Path& lane : paths_.lanes()) {
    if (lane.replacement != nullptr) paths_.hang_up(*lane.replacement);
    if (lane.current != nullptr && !lane.is_up()) paths_.hang_up(*lane.current);
  }
  release_fallbacks();
}

// While the budget for repeats is spent, it is asked less often.
bool Dialer::hears_the_peer(Instant now) const {
  const bool waits = std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    return lane.works() && !paths_.can_afford_to_leave(lane, now, now);
  });
  const Duration lately = waits ? kPeerDeadline / 2 : kAskAgain;
  return std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    return lane.works() && now - lane.current->heard.at() < lately;
  });
}

}  // namespace stile::protocol
