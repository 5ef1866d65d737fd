#include "protocol/multipath/scouts.hpp"

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// A dial that left so shortly before the last moment is the last.
constexpr Duration kCloseEnough = 8ms;

/// What a connection has `seen` may have had a wait for a thread in it.
Duration round_trip(const Path& lane, Duration seen) {
  return lane.is_measured() ? std::min(seen, lane.rtt.least_ever()) : seen;
}

Duration time_to_connect(const OriginChannel& channel) {
  return channel.has_connected() ? channel.heard_at - channel.dialled_at : 0ns;
}

}  // namespace

// The target speaks two round trips after a dial. If the round trip is unknown, halving the time
// that is left makes sure, whatever it is, that TCP connects before the deadline.
Instant Scouts::next_due(const Path& lane) const {
  const Duration trip = lane.rtt.least_ever();
  const Instant last_moment = clock_.due_at() - 2 * trip;
  const Duration gap = last_moment - paths_.dials(lane).dialled_at;
  if (gap < kCloseEnough) return kNever;
  const Instant due = last_moment - std::min(gap / (lane.is_measured() ? 4 : 2), 2 * kAskAgain);
  if (!lane.is_up()) return due;
  const Instant since = lane.current->mute_since();
  return since == kNever ? kNever : std::max(due, since + with_margin(trip));
}

Instant Scouts::send(Instant now) {
  Instant next = kNever;
  for (Path& lane : paths_.lanes()) {
    if (lane.gone || paths_.waits_in_backlog(lane)) continue;
    if (lane.beckons || (now >= next_due(lane) && now < clock_.due_at())) {
      STILE_RARE("lanes: a scout is sent");
      OriginChannel& scout = *dialer_.dial(lane, now);
      scout.need = OriginChannel::Need::long_shot;
    }
    if (const Instant due = next_due(lane); due > now) next = std::min(next, due);
  }
  return next;
}

void Scouts::recall(Instant now) {
  for (const auto& channel : paths_.channels()) {
    if (!paths_.is_scout(*channel) || channel->in_backlog) continue;
    const Path& lane = paths_[*channel];
    const Duration trip = lane.is_measured() ? lane.rtt.least_ever() : kLongestDial;
    const Duration wait =
        channel->is_renewal ? kLeaseTerm : std::min(with_margin(trip) + kSlowestTick, kTcpRecovery);
    const bool too_old = now - channel->last_step() >= (channel->returning ? wait + kLapse : wait);
    if (too_old || (channel->held_back && channel->dialled_at < paths_.dials(lane).dialled_at))
      paths_.hang_up(*channel);
  }
}

// A lane that keeps passing handshakes and nothing else has not come back.
bool Scouts::is_first_sign(const Path& lane, Instant now) const {
  return paths_.dials(lane).reached_at <= std::max(clock_.since(), now - kStableAfter);
}

// Two round trips are left of a handshake in which the target has spoken. A lane's return may have
// been seen a round trip before that, and by another endpoint.
void Scouts::wait_for(const OriginChannel& channel, Instant until, Duration round_trip,
                      Instant now) {
  const Duration needed = with_margin((channel.returning ? 3 : 2) * round_trip) + kSlowestTick;
  clock_.wait_for_handshake(until, std::max(needed, kUsualOvertime), now);
}

void Scouts::handle_connected(OriginChannel& channel, Instant now) {
  if (channel.state != State::dialling) return;
  Path& lane = paths_[channel.lane];
  channel.heard_at = now;
  channel.returning |= is_first_sign(lane, now);
  // Nothing told the last moment of such a lane. The kernel of a process that is stopped would have
  // connected before.
  if (!lane.is_measured() && std::ranges::all_of(paths_.lanes(), [&](const Path& each) {
        return paths_.dials(each).reached_at <= clock_.since();
      })) {
    const Duration trip = time_to_connect(channel);
    clock_.wait_for_handshake(now + with_margin(trip) + kUsualLag, kUsualOvertime, now);
  }
  paths_.note_dials(lane).reached_at = now;
}

bool Scouts::handle_opening(OriginChannel& channel, Instant now) {
  Path& lane = paths_[channel.lane];
  channel.returning |= is_first_sign(lane, now);
  channel.in_backlog = false;
  paths_.note_dials(lane).reached_at = now;
  // Either step may have been held up, and a relay connects at once however far off the target is.
  Duration trip{};
  Duration most = Duration::max();
  if (channel.has_connected()) {
    const Duration shorter = std::min(time_to_connect(channel), now - channel.heard_at);
    const auto seen =
        std::chrono::ceil<decltype(lane.connects_in)>(std::min(shorter, kStableAfter));
    // We may have been stopped in both.
    const bool telling = shorter < kLapse || clock_.since_but_for_stops() == clock_.since();
    if (telling && (lane.connects_in == 0ns || seen < lane.connects_in)) lane.connects_in = seen;
    trip = lane.is_measured() ? round_trip(lane, now - channel.heard_at) : shorter;
    // If our stops are enough to explain it, it says nothing, and the lane is given as long as any
    // that has never been measured. Or the wait would be four times as long as we were stopped.
    if (!lane.is_measured() && shorter <= clock_.since() - clock_.since_but_for_stops())
      most = with_margin(2 * kLongestDial);
  }
  const Duration took = std::max(now - channel.dialled_at, 2 * trip);
  // When a lane comes back, a crowd's handshakes all come at once.
  const Duration expected = 3 * took / 2 + (channel.returning ? kUsualOvertime : kUsualLag);
  wait_for(channel, now + std::min(expected, most), trip, now);
  clock_.handle_opening(channel.own_wait, now);
  if (!paths_.is_scout(channel) || find_place(channel)) return true;
  paths_.hang_up(channel);
  return false;
}

// It has had two round trips, in which what was asked before it left should have been answered.
bool Scouts::find_place(OriginChannel& scout) {
  Path& lane = paths_[scout];
  if (lane.is_up() && lane.current->mute_since() > scout.dialled_at) return false;
  if (lane.rival != nullptr) {
    if (lane.rival->state == State::greeting && lane.rival->greeted_at > scout.dialled_at)
      return false;
    paths_.hang_up(*lane.rival);
  }
  STILE_RARE("lanes: a scout finds its lane");
  (lane.current == nullptr ? lane.current : lane.rival) = &scout;
  // The target takes no hello but the newest.
  scout.generation = lane.generation = successor(lane.generation);
  return true;
}

void Scouts::forget_news() {
  for (Path& lane : paths_.lanes()) lane.beckons = false;
  for (const auto& channel : paths_.channels()) channel->in_backlog = false;
}

void Scouts::handle_news(LaneId id, const PortNews& news, Instant now) {
  Path& lane = paths_[id];
  lane.beckons = false;
  for (const auto& channel : paths_.channels()) channel->in_backlog &= channel->lane != id;
  if (lane.gone || now - clock_.since() < kLongestDoubt) return;
  const bool fresh = now - std::max(news.back_at, news.spoke_at) < kLapse;
  bool returns = fresh && is_first_sign(lane, now);
  for (const auto& channel : paths_.channels()) {
    if (channel->lane != id || channel->state != State::dialling || channel->is_extra()) continue;
    const bool has_left = !channel->held_back && !channel->queued;
    const bool in_time = !has_left || channel->dialled_at >= news.back_at - news.round_trip;
    if (fresh && (in_time || channel->has_connected())) {
      channel->turn = OriginChannel::Turn::promising;
      if (channel->held_back) paths_.wake(*channel);
      channel->returning |= std::exchange(returns, false);
    }
    // To dial again would be to go to the back of the line.
    channel->in_backlog = channel->has_connected() && now - news.spoke_at < kLongestTimeout &&
                          news.spoke_at > channel->heard_at &&
                          news.spoke_at - news.time_to_speak < channel->dialled_at + kSlowestTick;
    if (news.spoke_at <= clock_.since()) continue;
    Instant from = news.spoke_at;
    if (channel->returning) from = std::max(from, channel->dialled_at) + kUsualOvertime;
    wait_for(*channel, from + 3 * news.time_to_speak / 2, round_trip(lane, news.round_trip), now);
  }
  // A connection that the Dialer has not yet doubted may be about to answer.
  const bool doubted = lane.current == nullptr || lane.rival != nullptr;
  lane.beckons = returns && (doubted || now - clock_.since() >= kTcpRecovery);
  if (lane.beckons && news.spoke_at > now - kLapse)
    clock_.wait_for_handshake(now + kSlowestTick + 3 * news.time_to_speak / 2, kUsualOvertime, now);
}

}  // namespace stile::protocol
