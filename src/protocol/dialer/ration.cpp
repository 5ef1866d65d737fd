// How the Dialer tends the lanes while either node is short of descriptors.
//
// Left alone, a busy endpoint has a connection on every fabric lane, and two on every lane while it
// hears nothing. On a ration it keeps to one lane that answers, and if none does, its lanes take
// turns with the few connections that it is allowed. That costs bandwidth, and makes a failover
// take kLongestDoubt or more.
//
// Most turns are glances, which last a round trip, so that every lane is tried often however many
// there are. Between rounds of them one lane has a full turn, in case it is longer than it seems.
#include <functional>
#include <utility>

#include "protocol/dialer/dialer.hpp"

namespace stile::protocol {
namespace {

using Need = Dial::Need;

/// Time for a peer at the longest round trip to speak on a new connection.
constexpr Duration kTurn = 5 * kLongestRtt / 2;
/// What a glance has beyond its lane's round trip.
constexpr Duration kShortestTurn = 4ms;

/// `least`, or what the lane's round trip needs.
Duration time_for_a_trip(const Path& lane, Duration least) {
  return std::clamp(with_margin(lane.rtt.least_ever()) + kSlowestTick, least, kTcpRecovery);
}

/// It has left no question unanswered for long.
bool is_promising(const Path& lane, Instant now) {
  if (!lane.works()) return false;
  const OriginChannel& channel = *lane.current;
  return std::max({channel.probe.wanted_at(), channel.heard.at(), channel.delivery.advanced_at()}) >
         now - time_for_a_trip(lane, kLongestDoubt);
}

}  // namespace

// Or the longest there is, if nothing is known. An answer may have waited for the target.
Duration Dialer::least_time_to_connect(const Path& lane) {
  const Duration trip = lane.is_measured() ? lane.rtt.least_ever() : Duration::max();
  return lane.redials.connects_in_ > 0ns ? std::min<Duration>(lane.redials.connects_in_, trip)
                                         : trip;
}

// It has no dial under way, and is not resting after a failure.
bool Dialer::may_dial(const Path& lane, Instant now) {
  const bool dialling = lane.replacement != nullptr || (lane.current != nullptr && !lane.is_up());
  return !lane.gone && !dialling && now >= lane.redials.retry_at_;
}

Path* Dialer::first_lane() const {
  Path* const in_use = best_lane(
      Kind::fabric, [](const Path& lane) { return !lane.fallback && lane.current != nullptr; });
  if (in_use != nullptr) return in_use;
  return best_lane(Kind::fabric, [](const Path& lane) { return !lane.fallback; });
}

const Path* Dialer::heard_lane(Kind kind, Instant now) const {
  return best_lane(kind, [&](const Path& lane) {
    return is_promising(lane, now) && lane.current->heard.an_answer();
  });
}

// No answer can come sooner than by the shortest lane.
Instant Dialer::unheard_from(Instant quiet_since) const {
  if (given_up_) return quiet_since;
  Duration wait = Duration::max();
  for (const Path& lane : paths_.lanes()) {
    if (lane.is_measured()) wait = std::min(wait, time_for_a_trip(lane, kLongestDoubt));
  }
  return quiet_since + (wait == Duration::max() ? kLongestDoubt : wait);
}

// Otherwise each of an incast that has one operation to make would go on dialling all its lanes.
void Dialer::handle_idle(Instant now) {
  set_saturation({});
  if (!keeps_to_one_lane()) return;
  const Path* heard = heard_lane(Kind::fabric, now);
  if (heard != nullptr && !heard->fallback) keep_to(*heard, now);
}

std::optional<Instant> Dialer::tend_on_ration(const Times& times) {
  const Instant now = times.now;
  paths_.keep_to(std::nullopt);
  if (waits_in_line(times)) return kNever;
  // A ration may begin in the middle of a silence.
  if (!keeps_to_one_lane() &&
      (ration_.while_unheard == 0 || now < unheard_from(times.waiting_since)))
    begin_round(seed_);
  if (!keeps_to_one_lane() && ration_.while_unheard == 0) return std::nullopt;

  judge_fabric(now, times.waiting_since);
  const Kind kind = now < fabric_distrusted_until_ ? Kind::fallback : Kind::fabric;
  const Path* heard = heard_lane(kind, now);
  Instant next = kNever;
  if (heard == nullptr && now >= unheard_from(times.waiting_since)) {
    const std::size_t most = ration_.while_unheard;
    if (most == 0 || most >= 2 * paths_.lanes().size()) return std::nullopt;
    next = take_turns(most, worth_keeping(most, kind), Kind::any, times);
  } else if (!keeps_to_one_lane()) {
    begin_round(seed_);  // An answer ends a silence, though the work may not have moved.
    return std::nullopt;
  } else if (heard == nullptr) {
    const bool trying = std::ranges::any_of(paths_.lanes(), [](const Path& lane) {
      return lane.current != nullptr && !lane.current->is_silent();
    });
    const bool on_fallback = last_heard_ && paths_[*last_heard_].fallback;
    if (!trying) {
      turns_.fabric = last_heard_ ? raw(*last_heard_) : static_cast<std::uint8_t>(preferred_lane());
      dial_next(on_fallback ? Kind::any : kind, turns_.fabric, now);
      begin_round(on_fallback ? glances_.fabric : turns_.fabric);
    }
  } else {
    paths_.keep_to(heard->current->lane);
    // A fallback leaves the fabric's order as it is. Or the same lane would always come next, and
    // if both answer probes and pass no work, the two would take turns for ever.
    const std::size_t after = raw(heard->current->lane) + 1U;
    if (!heard->fallback && last_heard_ != heard->current->lane)
      turns_.fabric = static_cast<std::uint8_t>(after);
    last_heard_ = heard->current->lane;
    begin_round(heard->fallback ? glances_.fabric : after);
    if (is_of(kind, *heard)) {
      keep_to(*heard, now);
    } else {
      next = take_turns(2, heard->current, kind, times);
    }
  }
  choose_carriers(now);
  return next;
}

// A target that is full takes those in its backlogs in turn. One place there is enough: each more
// would take a descriptor when its turn came, and make everybody wait longer.
bool Dialer::waits_in_line(const Times& times) {
  const bool is_full = target_crowded_ && times.now < clock_.due_at() - kTcpRecovery;
  const auto in_backlog = [](const auto& channel) { return channel->dial.in_backlog_; };
  if (!is_full && std::ranges::none_of(paths_.channels(), in_backlog)) return false;
  const auto place_on = [&](const Path& lane) -> const OriginChannel* {
    for (const auto& channel : paths_.channels()) {
      const bool waits = channel->state == OriginChannel::State::dialling &&
                         (channel->dial.in_backlog_ || (is_full && channel->has_connected()));
      if (waits && &paths_[*channel] == &lane) return channel.get();
    }
    return nullptr;
  };
  const Path* lane = best_lane(Kind::fabric, place_on);
  if (lane == nullptr || heard_lane(Kind::any, times.now) != nullptr) return false;
  const OriginChannel* kept = place_on(*lane);
  // But if the target has taken a dial already, it may be the fabric that passes nothing more.
  const bool spares_fallback =
      !is_full && std::ranges::any_of(paths_.channels(), [&](const auto& channel) {
        return channel->state == OriginChannel::State::greeting && !paths_[*channel].fallback;
      });
  for (const auto& channel : paths_.channels()) {
    if (channel.get() == kept || channel->state != OriginChannel::State::dialling) continue;
    if (!spares_fallback || !paths_[*channel].fallback) paths_.hang_up(*channel);
  }
  return true;
}

std::size_t Dialer::preferred_lane() const {
  return seed_ %
         std::max<std::size_t>(std::ranges::count(paths_.lanes(), false, &Path::fallback), 1);
}

// A dial must not lose its place in the line for a descriptor. And the peer may only be slow, so
// one connection waits for it if there is another to try with.
const OriginChannel* Dialer::worth_keeping(std::size_t most, Kind kind) const {
  const Path* up = most > 1 ? best_lane(kind, std::mem_fn(&Path::is_up)) : nullptr;
  if (up != nullptr) return up->current;
  for (const auto& channel : paths_.channels()) {
    if (channel->dial.queued_ && !channel->is_closed() && !channel->is_extra())
      return channel.get();
  }
  return nullptr;
}

// The others go once their work is done. One that would be a better choice is asked first.
void Dialer::keep_to(const Path& lane, Instant now) {
  const Path* better = best_lane(lane.fallback ? Kind::fallback : Kind::fabric,
                                 [&](const Path& each) { return is_promising(each, now); });
  for (Path& other : paths_.lanes()) {
    if (other.replacement != nullptr) paths_.hang_up(*other.replacement);
    if (&other == &lane || other.current == nullptr) continue;
    if (&other == better) {
      paths_.probe(*other.current, now);
    } else if (other.current->flights.empty()) {
      paths_.hang_up(*other.current);
    }
  }
}

// A lane that has never been reached is taken for as short as the shortest that has.
Duration Dialer::glance_time(const Path& lane) const {
  Duration trip = least_time_to_connect(lane);
  if (trip == Duration::max()) {
    for (const Path& each : paths_.lanes()) trip = std::min(trip, least_time_to_connect(each));
  }
  if (trip == Duration::max()) trip = kShortestTurn;
  return std::min(with_margin(std::max(trip, lane.rtt.smoothed())), kTcpRecovery) + kShortestTurn;
}

// From then on there are only glances, and time for two rounds of them.
Instant Dialer::last_rounds_from() const {
  Duration round{};
  for (const Path& lane : paths_.lanes()) round += lane.gone ? 0ns : glance_time(lane);
  return clock_.due_at() - std::min(2 * round, kTcpRecovery);
}

// Each step of a handshake, from TCP's connecting on, earns another turn, and a longer one if the
// peer has proved slow. No turn is shorter than the lane's round trip.
Instant Dialer::end_of_turn(const OriginChannel& channel, Kind kind, const Times& times) const {
  if (channel.dial.queued_ || channel.dial.in_backlog_) return kNever;
  const Path& lane = paths_[channel];
  const Duration trip = least_time_to_connect(lane);
  const Duration turn =
      std::max(time_for_a_trip(lane, kTurn), trip < kStableAfter ? with_margin(trip) : Duration());
  if (channel.heard.an_answer()) {
    const Instant asked_at = std::min({channel.owed_since(), channel.probe.wanted_at(), times.now});
    return std::max(channel.heard.at(), asked_at) + turn;
  }
  if (channel.has_connected()) {
    const Instant step_at = std::max(channel.last_step(), channel.heard.at());
    const Duration took = step_at - channel.dial.began_at_;
    const bool greeted = channel.dial.greeted_at_ != kNever;
    return step_at + std::max(std::min(greeted ? 2 * took : with_margin(took), kTcpRecovery), turn);
  }
  // Word that it has connected waits for our thread, as our timer has.
  const Instant glanced_at = channel.dial.began_at_ + glance_time(lane) + 2 * times.late;
  if (channel.dial.turn_ == Turn::glance)
    return channel.dial.awaits_thread_ ? channel.dial.began_at_ + turn : glanced_at;
  // A lane that is far off would leave no time for the rest, unless its turn comes early.
  const bool has_met = paths_.min_rtt() > 0ns;
  const Duration early = has_met ? kTcpRecovery : kLongestDial;
  const bool is_early = given_up_ || kind != Kind::any ||
                        channel.dial.began_at_ < clock_.due_at() - kPeerDeadline + early;
  // Or its port has answered another dial, and all the peer's lanes may be as far off.
  const bool promising = channel.dial.turn_ == Turn::promising && !channel.dial.held_back_;
  const bool is_long = !lane.is_measured() && (is_early || (promising && !has_met));
  const Instant end = channel.dial.began_at_ + (is_long ? std::max(kLongestDial, turn) : turn);
  if (kind != Kind::any || promising) return end;
  return std::min(end, std::max(glanced_at, last_rounds_from()));
}

Instant Dialer::take_turns(std::size_t most, const OriginChannel* kept, Kind kind,
                           const Times& times) {
  const Instant now = times.now;
  const auto takes_turns = [&](const auto& channel) {
    return !channel->is_closed() && !channel->is_extra() && channel.get() != kept;
  };
  if (kind == Kind::any) make_way(now);
  std::size_t count = kept != nullptr && !kept->is_closed() ? 1 : 0;
  for (const auto& channel : paths_.channels()) count += takes_turns(channel) ? 1 : 0;

  // They are in the order of dialling, so it is the oldest that are too many. But one that has
  // connected and is on its way to a first answer keeps its turn, if those that have not can go.
  const auto is_under_way = [&](const auto& channel) {
    return takes_turns(channel) && channel->has_connected() && !channel->heard.an_answer() &&
           is_of(kind, paths_[*channel]) && now < end_of_turn(*channel, kind, times);
  };
  const bool any_under_way = std::ranges::any_of(paths_.channels(), is_under_way);
  for (const auto& channel : paths_.channels()) {
    if (!any_under_way || count <= most) break;
    if (!takes_turns(channel) || channel->has_connected()) continue;
    paths_.hang_up(*channel);
    --count;
  }
  for (const auto& channel : paths_.channels()) {
    if (!takes_turns(channel)) continue;
    Path& lane = paths_[*channel];
    if (count > most || !is_of(kind, lane) || now >= end_of_turn(*channel, kind, times)) {
      // Lanes that connect and lead nowhere must not keep the fallback from its turns.
      if (channel->dial.turn_ == Turn::glance && channel->has_connected()) {
        fabric_turns_ =
            static_cast<std::uint8_t>(lane.fallback ? 0 : std::min(fabric_turns_ + 1, 2));
        fallback_is_next_ = fabric_turns_ == 2 &&
                            best_lane(Kind::fallback, std::mem_fn(&Path::fallback)) != nullptr;
      }
      if (kind == Kind::fallback && !channel->flights.empty()) lane.lost_work_at = now;
      lane.redials.lost_connection_ |= channel->is_up();
      paths_.hang_up(*channel);
      --count;
    } else if (channel->is_up()) {
      paths_.probe(*channel, now);
    }
  }
  for (; count < most; ++count) {
    OriginChannel* const channel =
        kind == Kind::any ? dial_any(now) : dial_next(kind, turns_.fabric, now);
    if (channel == nullptr) break;
    // The fabric can wait while the fallback has the work, but not the other way round.
    channel->dial.need_ = kind == Kind::fabric ? Need::optional : Need::long_shot;
  }
  Instant next = kNever;
  for (const auto& channel : paths_.channels()) {
    if (!takes_turns(channel)) continue;
    // Its turn may begin later than it was made.
    const Instant end = channel->dial.awaits_thread_ ? now + glance_time(paths_[*channel])
                                                     : end_of_turn(*channel, kind, times);
    next = std::min(next, std::max(end, now + kUsualLag));
  }
  return next;
}

// We have connected by it in this silence.
bool Dialer::led_nowhere(const Path& lane) const {
  return dials(lane).reached_at > clock_.since_but_for_stops();
}

// A lane whose port has come back takes the turn of those that nothing speaks for. But one that has
// led nowhere can wait for a glance to end.
void Dialer::make_way(Instant now) {
  if (!any_beckons()) return;
  const bool hurry = std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    return lane.redials.beckons_ && !led_nowhere(lane);
  });
  const auto give_way = [&](OriginChannel& channel) {
    if (channel.has_connected() || channel.dial.turn_ == Turn::promising) return;
    if (hurry || channel.dial.turn_ != Turn::glance) paths_.hang_up(channel);
  };
  for (const auto& channel : paths_.channels()) {
    if (paths_[*channel].redials.beckons_) give_way(*channel);
  }
  // Otherwise those that had made way would be dialled again at once, and so on without end.
  const auto takes_the_turn = [&](const Path& lane) {
    return lane.redials.beckons_ && may_dial(lane, now);
  };
  if (std::ranges::none_of(paths_.lanes(), takes_the_turn)) return;
  for (const auto& channel : paths_.channels()) give_way(*channel);
}

// A port that passes handshakes and nothing else beckons again every second, for as long as other
// endpoints dial it, and a few such would take every turn. So before a lane that has led nowhere
// goes first again, each that has not connected has a glance.
OriginChannel* Dialer::dial_for_news(Instant now) {
  Instant reached_at{};
  for (const Path& lane : paths_.lanes()) reached_at = std::max(reached_at, dials(lane).reached_at);
  // What ails one fabric lane is likely to ail the others.
  const Kind first = reached_at > clock_.since_but_for_stops() ? Kind::fallback : Kind::any;
  const auto demerits = [&](const Path& lane) {
    return led_nowhere(lane) ? 2 : is_of(first, lane) ? 0 : 1;
  };
  Path* best = nullptr;
  for (Path& lane : paths_.lanes()) {
    if (!lane.redials.beckons_ || !may_dial(lane, now)) continue;
    if (best == nullptr || demerits(lane) < demerits(*best)) best = &lane;
  }
  if (best == nullptr) return nullptr;
  if (!led_nowhere(*best)) return dial(*best, Turn::promising, now);
  for (Path& lane : paths_.lanes()) {
    const bool passed_over = !led_nowhere(lane) && dials(lane).dialled_at < reached_at;
    if (passed_over && may_dial(lane, now)) return dial(lane, Turn::glance, now);
  }
  return dial(*best, Turn::promising, now);
}

void Dialer::begin_round(std::size_t from_lane) {
  glances_.fabric = static_cast<std::uint8_t>(from_lane);
  glances_left_ = static_cast<std::uint8_t>(paths_.lanes().size());
  shift_ = 0;
  fabric_turns_ = 2;
  fallback_is_next_ = false;
}

// A round of glances, one for each lane, and then one full turn. Every third of those is a
// fallback's, and so is the first, since it is the likeliest to be long. In the first round the
// fallbacks come last. After that their place varies, so that an incast is always trying every
// port.
OriginChannel* Dialer::dial_any(Instant now) {
  if (OriginChannel* const channel = dial_for_news(now)) return channel;
  const auto lanes = static_cast<std::uint8_t>(paths_.lanes().size());
  if (glances_left_ == 0) shift_ = seed_;
  if (glances_left_ == 0 && now >= last_rounds_from()) glances_left_ = lanes;
  if (!std::exchange(fallback_is_next_, false) && glances_left_ > 0) {
    const int place = (--glances_left_ + shift_) % lanes;
    const bool fallback = place < std::ranges::count(paths_.lanes(), true, &Path::fallback);
    OriginChannel* const channel = dial_either(fallback, glances_, now);
    if (channel != nullptr) channel->dial.turn_ = Turn::glance;
    return channel;
  }
  if (glances_left_ == 0) glances_left_ = lanes;
  const bool fallback = fabric_turns_ >= 2;
  fabric_turns_ = fallback ? 0 : fabric_turns_ + 1;
  return dial_either(fallback, turns_, now);
}

OriginChannel* Dialer::dial_either(bool fallback, Rota& rota, Instant now) {
  OriginChannel* channel = fallback ? dial_next(Kind::fallback, rota.fallback, now) : nullptr;
  if (channel == nullptr) channel = dial_next(Kind::fabric, rota.fabric, now);
  return channel != nullptr ? channel : dial_next(Kind::fallback, rota.fallback, now);
}

OriginChannel* Dialer::dial_next(Kind kind, std::uint8_t& next, Instant now) {
  const std::span<Path> lanes = paths_.lanes();
  for (std::size_t step = 0; step < lanes.size(); ++step) {
    const std::size_t at = (next + step) % lanes.size();
    if (!is_of(kind, lanes[at]) || !may_dial(lanes[at], now)) continue;
    next = static_cast<std::uint8_t>(at + 1);
    return dial(lanes[at], Turn::full, now);
  }
  return nullptr;
}

OriginChannel* Dialer::dial(Path& lane, Turn turn, Instant now) {
  OriginChannel* const channel = dial(lane, now);
  (lane.current == nullptr ? lane.current : lane.replacement) = channel;
  channel->dial.turn_ = turn;
  return channel;
}

}  // namespace stile::protocol
