// How the Dialer finds a lane that comes back while the two seconds are running out.
//
// A parallel dial is a dial that has no place in its lane until the target speaks on it. So any
// number can be under way, and none is hung up to make room for the next. They leave closer and
// closer together as the last moment nears at which one can succeed, and at once if the port has
// answered another endpoint. A lane that keeps a successor waiting gets them all the time. The
// first handshake that finds a lane back is then waited for.
#include <utility>

#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// What a connection has `seen` may have had a wait for a thread in it.
Duration round_trip(const Path& lane, Duration seen) {
  return lane.is_measured() ? std::min(seen, lane.rtt.least_ever()) : seen;
}

Duration time_to_connect(const OriginChannel& channel) {
  return channel.has_connected() ? channel.heard.at() - channel.dial.began_at() : 0ns;
}

}  // namespace

Instant Dialer::send_parallel_dials(Instant now) {
  Instant next = kNever;
  for (Path& lane : paths_.lanes()) {
    if (lane.gone || waits_in_backlog(lane) || waits_for_a_descriptor(lane)) continue;
    const bool beckons = lane.redials.beckons_ && now >= is_queued_until(lane, now);
    const auto due_at = [&] {
      return std::min(next_last_call_at(lane), next_awaited_dial_at(lane, now));
    };
    if (beckons || (now >= due_at() && now < clock_.due_at())) {
      STILE_RARE("lanes: a parallel dial is sent");
      OriginChannel& parallel_dial = *dial(lane, now);
      parallel_dial.dial.need_ = Dial::Need::long_shot;
      parallel_dial.dial.retry_ = true;
    }
    if (const Instant due = due_at(); due > now) next = std::min(next, due);
  }
  return next;
}

void Dialer::recall_parallel_dials(Instant now) {
  for (const auto& channel : paths_.channels()) {
    if (!is_parallel_dial(*channel) || channel->dial.in_backlog_ || channel->dial.queued_) continue;
    const Path& lane = paths_[*channel];
    Duration trip = lane.is_measured() ? lane.rtt.least_ever() : kLongestDial;
    // A lane that loses packets may have a full queue too, and TCP is given time to retransmit.
    if (is_awaited(paths_[channel->lane])) trip = std::max(trip, kLongestTimeout);
    const Duration wait = channel->dial.renewal_
                              ? kLeaseTerm
                              : std::min(with_margin(trip) + kSlowestTick, kTcpRecovery);
    const bool too_old =
        now - channel->last_step() >= (channel->dial.returning_ ? wait + kLapse : wait);
    if ((too_old && now >= next_step_due(*channel)) ||
        (channel->dial.held_back_ && channel->dial.began_at_ < dials(lane).dialled_at))
      paths_.hang_up(*channel);
  }
}

// A lane that keeps passing handshakes and nothing else has not come back.
bool Dialer::is_first_sign(const Path& lane, Instant now) const {
  return dials(lane).reached_at <= std::max(clock_.since(), now - kStableAfter);
}

// Two round trips are left of a handshake in which the target has spoken. A lane's return may have
// been seen a round trip before that, and by another endpoint.
void Dialer::wait_for(const OriginChannel& channel, Instant until, Duration round_trip,
                      Instant now) {
  const Duration needed =
      with_margin((channel.dial.returning_ ? 3 : 2) * round_trip) + kSlowestTick;
  clock_.wait_for_handshake(until, std::max(needed, kUsualOvertime), now);
}

void Dialer::handle_dialling(OriginChannel& channel, bool held_back, bool work_waits, Instant now) {
  const bool released = std::exchange(channel.dial.held_back_, held_back) && !held_back;
  if (work_waits && channel.dial.returning_ && !held_back) {
    excuse_delay_in_returning(0ns, now);
    clock_.end_slow_return(now);
  }
  channel.dial.awaits_thread_ = false;
  if (released) channel.dial.began_at_ = now;
}

void Dialer::handle_connected(OriginChannel& channel, Instant now, Duration round_trip) {
  if (channel.state != State::dialling) return;
  Path& lane = paths_[channel.lane];
  channel.heard.note(/*is_answer=*/false, now);
  channel.dial.returning_ |= is_first_sign(lane, now);
  const bool is_first = std::ranges::all_of(
      paths_.lanes(), [&](const Path& each) { return dials(each).reached_at <= clock_.since(); });
  note_step(channel, std::min(time_to_connect(channel), round_trip), is_first, now);
  // The lane may be longer than we know, if only by the queue that follows an outage. The kernel of
  // a process that is stopped would have connected before.
  if (is_first) clock_.wait_for_handshake(now + kUsualOvertime, kUsualOvertime, now);
  note_dials(lane).reached_at = now;
}

bool Dialer::handle_opening(OriginChannel& channel, Instant now) {
  if (channel.dial.renewal_) return true;
  Path& lane = paths_[channel.lane];
  channel.dial.returning_ |= is_first_sign(lane, now);
  channel.dial.in_backlog_ = false;
  note_dials(lane).reached_at = now;
  const bool is_first = std::exchange(history_->spoke_at, now) <= clock_.since();
  note_step(channel, now - channel.last_step(), is_first, now);
  // Either step may have been held up, and a relay connects at once however far off the target is.
  Duration trip{};
  Duration most = Duration::max();
  if (channel.has_connected()) {
    const Duration shorter = std::min(time_to_connect(channel), now - channel.heard.at());
    // We may have been stopped in both.
    const bool telling = shorter < kLapse || clock_.since_but_for_stops() == clock_.since();
    if (telling) lane.redials.note_time_to_connect(shorter);
    trip = lane.is_measured() ? round_trip(lane, now - channel.heard.at()) : shorter;
    // If our stops are enough to explain it, it says nothing, and the lane is given as long as any
    // that has never been measured. Or the wait would be four times as long as we were stopped.
    if (!lane.is_measured() && shorter <= clock_.since() - clock_.since_but_for_stops())
      most = with_margin(2 * kLongestDial);
  }
  const Duration took = std::max(now - channel.dial.began_at_, 2 * trip);
  // When a lane comes back, an incast's handshakes all come at once.
  const Duration expected = 3 * took / 2 + (channel.dial.returning_ ? kUsualOvertime : kUsualLag);
  wait_for(channel, now + std::min(expected, most), trip, now);
  clock_.handle_opening(channel.own_wait, now);
  if (!is_parallel_dial(channel) || find_place(channel)) return true;
  paths_.hang_up(channel);
  return false;
}

// It has had two round trips, in which what was asked before it left should have been answered.
bool Dialer::find_place(OriginChannel& parallel_dial) {
  Path& lane = paths_[parallel_dial];
  if (lane.is_up() && lane.current->mute_since() > parallel_dial.dial.began_at_) return false;
  if (lane.replacement != nullptr) {
    if (lane.replacement->state == State::greeting &&
        lane.replacement->dial.greeted_at_ > parallel_dial.dial.began_at_)
      return false;
    paths_.hang_up(*lane.replacement);
  }
  STILE_RARE("lanes: a parallel dial finds its lane");
  (lane.current == nullptr ? lane.current : lane.replacement) = &parallel_dial;
  // The target takes no hello but the newest.
  parallel_dial.generation = lane.generation = successor(lane.generation);
  return true;
}

void Dialer::forget_news() {
  for (Path& lane : paths_.lanes()) lane.redials.beckons_ = false;
  for (const auto& channel : paths_.channels()) channel->dial.in_backlog_ = false;
}

void Dialer::handle_news(LaneId id, const PortNews& news, Instant now) {
  Path& lane = paths_[id];
  lane.redials.beckons_ = false;
  for (const auto& channel : paths_.channels()) channel->dial.in_backlog_ &= channel->lane != id;
  if (lane.gone || now - clock_.since() < kLongestDoubt) return;
  if (news.tried_at > dials(lane).tried_at) note_dials(lane).tried_at = news.tried_at;
  if (news.least_round_trip > 0ns) lane.redials.note_time_to_connect(news.least_round_trip);
  const bool fresh = now - std::max(news.back_at, news.spoke_at) < kLapse;
  bool returns = fresh && is_first_sign(lane, now);
  // A backlog that stands still for much longer than the last dial spent in it is no reason to
  // wait: a relay may have taken our dial, and lost it.
  const bool backlog_moves =
      now - news.spoke_at < std::min(2 * news.time_to_speak, kLongestTimeout);
  // The dial that brought the news may have had to wait for TCP to repeat its SYN.
  Duration trip = round_trip(lane, news.round_trip);
  if (news.least_round_trip > 0ns) trip = std::min(trip, news.least_round_trip);
  for (const auto& channel : paths_.channels()) {
    if (channel->lane != id || channel->state != State::dialling || channel->is_extra()) continue;
    const bool has_left = !channel->dial.held_back_ && !channel->dial.queued_;
    const bool in_time = !has_left || channel->dial.began_at_ >= news.back_at - news.round_trip;
    if (fresh && (in_time || channel->has_connected())) {
      channel->dial.turn_ = Turn::promising;
      if (channel->dial.held_back_) paths_.wake(*channel);
      channel->dial.returning_ |= std::exchange(returns, false);
    }
    // To dial again would be to go to the back of the line.
    channel->dial.in_backlog_ =
        channel->has_connected() && backlog_moves && news.spoke_at > channel->heard.at() &&
        news.spoke_at - news.time_to_speak < channel->dial.began_at_ + kSlowestTick;
    // A dial that has not connected is in no backlog, and only news that is fresh speaks for it.
    if (news.spoke_at <= clock_.since() || (!fresh && !channel->has_connected())) continue;
    const Instant from = news.spoke_at + (channel->dial.returning_ ? kUsualOvertime : 0ns);
    Instant until = from + 3 * news.time_to_speak / 2;
    // The dial that was spoken on may have spent most of its time in the outage.
    if (!channel->has_connected())
      until = std::min(until, news.spoke_at + std::max(kUsualOvertime, kRoundTripsPerDial * trip));
    wait_for(*channel, until, trip, now);
  }
  // A connection that has no replacement yet may be about to answer.
  const bool doubted = lane.current == nullptr || lane.replacement != nullptr;
  lane.redials.beckons_ = returns && (doubted || now - clock_.since() >= kTcpRecovery);
  if (lane.redials.beckons_ && news.spoke_at > now - kLapse)
    clock_.wait_for_handshake(now + kSlowestTick + 3 * news.time_to_speak / 2, kUsualOvertime, now);
}

void Dialer::excuse_delay_in_returning(Duration late, Instant now) {
  if (late > kLapse && any_beckons()) clock_.begin_slow_return(now);
  for (const auto& channel : paths_.channels()) {
    if (!channel->dial.returning_ || channel->has_connected()) continue;
    // One that was held back has been woken by the news.
    if (!channel->dial.awaits_thread_ && !channel->dial.held_back_) continue;
    if (late > kLapse || (channel->dial.awaits_thread_ && now - channel->dial.began_at_ > kLapse))
      clock_.begin_slow_return(now);
    clock_.continue_slow_return(now);
  }
}

bool Dialer::any_beckons() const {
  return std::ranges::any_of(paths_.lanes(),
                             [](const Path& lane) { return lane.redials.beckons_; });
}

}  // namespace stile::protocol
