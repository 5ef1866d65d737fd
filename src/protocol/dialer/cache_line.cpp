// How an endpoint shares its node's descriptors, while dials wait in line for them
// (journal/a-cache-of-connections.md). What is dialled, and when, does not change. But:
//
// 1. An endpoint has one dial in the line. Its others wait behind that.
// 2. A connection that gets no answer has its descriptor for a *turn*, and then gives it back.
// 3. The wait is not held against the peer: a lane that it has kept from being tried is tried
//    before the peer is failed.
#include <tuple>
#include <utility>

#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

/// Time for a peer at the longest round trip to speak on a new connection.
constexpr Duration kTurn = 5 * kLongestRtt / 2;
/// What a short turn has beyond its lane's round trip.
constexpr Duration kShortestTurn = 4ms;
/// A lane that has been dialled so shortly before the deadline has been tried.
constexpr Duration kRecently = kPeerDeadline / 2;

bool has_descriptor(const OriginChannel& channel) {
  const Dial& dial = channel.dial;
  return !channel.is_closed() && !channel.is_extra() && !dial.is_renewal() && !dial.is_queued() &&
         !dial.is_held_back() && !dial.awaits_thread();
}

bool is_in_line(const std::unique_ptr<OriginChannel>& channel) {
  return !channel->is_closed() && channel->dial.is_in_line();
}

}  // namespace

// 1. The line.

void Dialer::set_pressure(Pressure pressure) {
  if (std::exchange(pressure_, pressure).defers == pressure.defers) return;
  for (const auto& channel : paths_.channels()) {
    if (channel->is_closed() || channel->dial.renewal_) continue;
    if (pressure.defers && channel->dial.queued_) paths_.hang_up(*channel);
    if (!pressure.defers && channel->dial.held_back_) paths_.wake(*channel);
  }
}

bool Dialer::is_waiting(const OriginChannel& channel) const {
  return !channel.is_closed() && !channel.is_extra() && !channel.dial.renewal_ &&
         (channel.dial.queued_ || (channel.dial.held_back_ && pressure_.defers));
}

bool Dialer::may_claim(OriginChannel& channel) {
  if (channel.is_extra() || channel.dial.renewal_) return true;
  channel.dial.in_line_ |= std::ranges::none_of(paths_.channels(), is_in_line);
  return channel.dial.in_line_;
}

void Dialer::handle_claim(OriginChannel& channel, bool granted, Instant now) {
  Dial& dial = channel.dial;
  const bool has_waited = std::exchange(dial.queued_, !granted);
  if (has_waited == granted || (granted && pressure_.dials_wait)) dial.began_at_ = now;
  if (has_descriptor(channel)) {
    dial.in_line_ = false;
    dial.is_last_try_ = has_waited && was_kept_waiting() && is_untried(paths_[channel]) &&
                        now >= clock_.due_at() - kRecently;
    note_dials(paths_[channel]).tried_at = now;
  } else if (pressure_.defers && is_waiting(channel)) {
    paths_.hang_up(channel);
  }
  call_next();
}

// A port that has come back goes first, and then a lane that the deadline waits for. But lanes that
// connect and lead nowhere must not take every turn, so after one of those each of the others has
// one, and the fallback first. Among equals the longest untried goes, but in a long line a peer's
// endpoints must not all try the same.
void Dialer::call_next() {
  if (std::ranges::none_of(paths_.channels(), [](const auto& each) { return each->dial.queued_; }))
    return;
  const bool is_past_due = was_kept_waiting() && history_->kept_waiting_at >= clock_.due_at();
  Instant reached_at{};
  for (const Path& lane : paths_.lanes()) {
    if (led_nowhere(lane)) reached_at = std::max(reached_at, dials(lane).reached_at);
  }
  const auto rank = [&](const OriginChannel& channel) {
    const Path& lane = paths_[channel];
    const bool is_owed = dials(lane).tried_at < reached_at && !led_nowhere(lane);
    const bool is_due = is_past_due && is_untried(lane);
    return std::tuple(!is_back(channel), !is_due, !is_owed, !(is_owed && lane.fallback));
  };
  OriginChannel* in_line = nullptr;
  OriginChannel* next = nullptr;
  unsigned equals = 0;
  for (const auto& channel : paths_.channels()) {
    if (is_in_line(channel)) in_line = channel.get();
    if (!is_waiting(*channel) || !channel->dial.queued_) continue;
    if (next == nullptr || rank(*channel) < rank(*next)) {
      next = channel.get();
      equals = 1;
    } else if (rank(*channel) == rank(*next) &&
               (was_kept_waiting()
                    ? jitter_() % ++equals == 0
                    : dials(paths_[*channel]).tried_at < dials(paths_[*next]).tried_at)) {
      next = channel.get();
    }
  }
  if (next == nullptr || (in_line != nullptr && rank(*in_line) <= rank(*next))) return;
  if (in_line != nullptr) paths_.hang_up(*in_line);
  next->dial.in_line_ = true;
  paths_.wake(*next);
}

bool Dialer::waits_for_a_descriptor(const Path& lane) const {
  return std::ranges::any_of(paths_.channels(), [&](const auto& channel) {
    return is_waiting(*channel) && &paths_[*channel] == &lane;
  });
}

bool Dialer::has_no_descriptor() const {
  const auto holds_one = [](const auto& each) {
    return !each->dial.queued_ && !each->dial.held_back_ && !each->dial.awaits_thread_;
  };
  const auto waits = [&](const auto& each) { return is_waiting(*each); };
  return (pressure_.dials_wait || pressure_.defers) &&
         std::ranges::any_of(paths_.channels(), waits) &&
         std::ranges::none_of(paths_.channels(), holds_one);
}

// 2. Turns.

Instant Dialer::end_turns(const Times& times) {
  if (!pressure_.dials_wait) return kNever;
  call_next();
  const Instant now = times.now;
  Instant next = kNever;
  for (const auto& channel : paths_.channels()) {
    if (channel->is_extra() && !channel->is_closed() && pressure_.is_full) paths_.hang_up(*channel);
    // The peer may only be slow, so one that has answered stays unless others' work waits for it.
    if (!has_descriptor(*channel) || (channel->heard.an_answer() && !pressure_.is_full)) continue;
    if (now >= end_of_turn(*channel, times) && deserves_a_long_turn(*channel, now)) {
      channel->dial.turn_ = Turn::lengthened;
      note_dials(paths_[*channel]).lengthened_at = now;
    }
    if (const Instant end = end_of_turn(*channel, times); now < end) {
      next = std::min(next, std::max(end, now + kUsualLag));
      continue;
    }
    STILE_RARE("lanes: a descriptor is given back");
    Path& lane = paths_[*channel];
    if (!channel->flights.empty()) lane.lost_work_at = now;
    if (hears_the_peer(now)) lane.redials.retry_at_ = now + kAskAgain;
    lane.redials.lost_connection_ |= channel->is_up();
    lane.redials.gave_back_ = true;
    paths_.hang_up(*channel);
  }
  return next;
}

// Or the longest there is, if nothing is known. An answer may have waited for the target.
Duration Dialer::least_time_to_connect(const Path& lane) {
  const Duration trip = lane.is_measured() ? lane.rtt.least_ever() : Duration::max();
  return lane.redials.connects_in_ > 0ns ? std::min<Duration>(lane.redials.connects_in_, trip)
                                         : trip;
}

// A lane that has never been reached is taken for as short as the shortest that has.
Duration Dialer::short_turn(const Path& lane) const {
  Duration trip = least_time_to_connect(lane);
  if (trip == Duration::max()) {
    for (const Path& each : paths_.lanes()) trip = std::min(trip, least_time_to_connect(each));
  }
  if (trip == Duration::max()) trip = kShortestTurn;
  trip = std::max({trip, lane.rtt.smoothed(), Duration(network_queue(lane).delay)});
  return std::min(with_margin(trip), kTcpRecovery) + kShortestTurn;
}

// A dial waits for a descriptor, and its port has come back.
bool Dialer::is_back(const OriginChannel& channel) const {
  return !channel.is_closed() && channel.dial.is_kept_waiting() && !led_nowhere(paths_[channel]);
}

// A lane may be longer than it seems. So one at a time has a long turn, those first that have never
// been measured, and every other lane has a short one in between. In a long
// line there is time for only one.
bool Dialer::deserves_a_long_turn(const OriginChannel& channel, Instant now) const {
  if (channel.has_connected() || channel.dial.turn_ != Turn::usual || pressure_.defers ||
      hears_the_peer(now))
    return false;
  const Instant since = clock_.unexcused_since();
  const auto rank = [&](const Path& lane) {
    return std::tuple(lane.gone, std::max(dials(lane).lengthened_at, since), lane.is_measured(),
                      !lane.fallback && paths_.min_rtt() > 0ns);
  };
  const Path& lane = paths_[channel];
  Instant latest = since;
  for (const Path& other : paths_.lanes()) {
    if (rank(other) < rank(lane)) return false;
    latest = std::max(latest, dials(other).lengthened_at);
  }
  if (lane.is_measured() && now - since < kTcpRecovery / 2) return false;
  if (latest == since) return true;
  return !was_kept_waiting() && std::ranges::none_of(paths_.channels(), [&](const auto& each) {
    const Dial& dial = each->dial;
    return (has_descriptor(*each) && dial.turn_ == Turn::lengthened) ||
           (is_waiting(*each) && dial.began_at_ < latest + kTurn);
  });
}

// Each step of a handshake, from TCP's connecting on, earns another turn, and a longer one if the
// peer has proved slow. No turn is shorter than the lane's round trip.
Instant Dialer::end_of_turn(const OriginChannel& channel, const Times& times) const {
  const Dial& dial = channel.dial;
  if (dial.in_backlog_) return kNever;
  const Path& lane = paths_[channel];
  const Duration trip = least_time_to_connect(lane);
  const Duration turn = std::max(time_for_a_trip(lane.rtt.least_ever(), kTurn),
                                 trip < kStableAfter ? with_margin(trip) : Duration());
  // What it waits for may have come, and wait for our thread, as our timer has.
  const Duration lag = 2 * std::max(times.late, history_ ? history_->saturation.lag : 0ns);
  if (channel.heard.an_answer()) {
    const Instant asked_at = std::min({channel.owed_since(), channel.probe.wanted_at(), times.now});
    return std::max(channel.heard.at(), asked_at) + turn + lag;
  }
  if (channel.has_connected()) {
    const Instant step_at = std::max(channel.last_step(), channel.heard.at());
    const Duration took = step_at - dial.began_at_;
    const Duration next_step = dial.greeted_at_ != kNever ? 2 * took : with_margin(took);
    return step_at + std::max(std::min(next_step, kTcpRecovery), turn) + lag;
  }
  if (dial.turn_ != Turn::promising &&
      std::ranges::any_of(paths_.channels(), [&](const auto& each) { return is_back(*each); }))
    return dial.began_at_;
  const Instant soon = dial.began_at_ + short_turn(lane) + lag;
  if (dial.turn_ == Turn::usual || (dial.turn_ == Turn::lengthened && pressure_.defers))
    return soon;
  const Instant end = dial.began_at_ + std::max(lane.is_measured() ? 0ns : kLongestDial, turn);
  if (dial.turn_ == Turn::promising || dial.is_last_try_) return std::max(soon, end);
  // It leaves time to try every lane twice before the deadline.
  Duration round{};
  for (const Path& each : paths_.lanes()) round += each.gone ? 0ns : short_turn(each);
  return std::max(soon, std::min(end, clock_.due_at() - std::min(2 * round, kTcpRecovery)));
}

// 3. The deadline.

bool Dialer::was_kept_waiting() const {
  return history_ && history_->kept_waiting_at > clock_.unexcused_since();
}

// By any endpoint of the node.
bool Dialer::is_untried(const Path& lane) const {
  return dials(lane).tried_at < clock_.due_at() - kRecently;
}

void Dialer::await_last_tries(const Times& times) {
  if (!history_) return;
  const Instant now = times.now;
  // Its own dials pass a descriptor on in less.
  const bool had_none = std::exchange(history_->has_no_descriptor, has_no_descriptor());
  if (had_none && history_->has_no_descriptor) history_->kept_waiting_at = now;
  if (!was_kept_waiting()) return;
  for (const auto& channel : paths_.channels()) {
    const Dial& dial = channel->dial;
    if (has_descriptor(*channel)) note_dials(paths_[*channel]).tried_at = now;
    const bool is_awaited = is_waiting(*channel) ? is_untried(paths_[*channel])
                                                 : has_descriptor(*channel) && dial.is_last_try_ &&
                                                       dial.began_at_ > clock_.unexcused_since() &&
                                                       (now < end_of_turn(*channel, times) ||
                                                        deserves_a_long_turn(*channel, now));
    if (is_awaited) clock_.wait_for_own_node(now + kSlowestTick);
  }
}

}  // namespace stile::protocol
