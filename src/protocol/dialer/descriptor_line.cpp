// How an endpoint shares its node's descriptors, while dials wait in line for them
// (journal/a-cache-of-connections.md). The Watch needs none, so the wait delays only work.
//
// 1. An endpoint has one dial in the line. Its others wait behind that.
// 2. A connection that gets no answer has its descriptor for a *turn*, and then gives it back.
#include <utility>

#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

/// Time for a peer at the longest round trip to speak on a new connection.
constexpr Duration kTurn = 5 * kLongestRtt / 2;
/// What a short turn has beyond its lane's round trip.
constexpr Duration kShortestTurn = 8ms;

bool takes_turns(const OriginChannel& channel) {
  return !channel.is_closed() && !channel.is_extra() && !channel.dial.is_renewal();
}

bool is_in_line(const std::unique_ptr<OriginChannel>& channel) {
  return !channel->is_closed() && channel->dial.is_in_line();
}

}  // namespace

// 1. The line.

bool Dialer::may_claim(OriginChannel& channel) {
  if (!takes_turns(channel)) return true;
  channel.dial.in_line_ |= std::ranges::none_of(paths_.channels(), is_in_line);
  return channel.dial.in_line_;
}

void Dialer::handle_claim(OriginChannel& channel, bool granted, Instant now) {
  Dial& dial = channel.dial;
  dial.awaits_thread_ = false;
  dial.queued_ = !granted;
  if (granted) {
    // A long line has no time to wait for peers that may be dead.
    dial.is_hurried_ |= !dial.is_earned_ && now - dial.began_at_ >= kLapse;
    dial.began_at_ = now;
    dial.in_line_ = false;
    if (takes_turns(channel)) watched_.note_dial(channel.lane, now);
  }
  call_next();
}

// One that an answer has earned goes first.
void Dialer::call_next() {
  OriginChannel* next = nullptr;
  for (const auto& channel : paths_.channels()) {
    if (is_in_line(channel)) return;
    if (!takes_turns(*channel) || !channel->dial.queued_) continue;
    if (next == nullptr || channel->dial.is_earned_) next = channel.get();
  }
  if (next == nullptr) return;
  next->dial.in_line_ = true;
  paths_.wake(*next);
}

bool Dialer::waits_for_its_node(const Path& lane) const {
  return std::ranges::any_of(std::array{lane.current, lane.replacement}, [](const auto* channel) {
    return channel != nullptr && !channel->dial.has_left();
  });
}

bool Dialer::has_no_descriptor() const {
  const auto waits = [](const auto& each) { return takes_turns(*each) && each->dial.queued_; };
  return pressure_.dials_wait && std::ranges::any_of(paths_.channels(), waits) &&
         std::ranges::none_of(paths_.channels(),
                              [](const auto& each) { return each->dial.has_left(); });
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
    if (!takes_turns(*channel) || !channel->dial.has_left() ||
        (channel->heard.an_answer() && !pressure_.is_full))
      continue;
    if (const Instant end = end_of_turn(*channel, times); now < end) {
      next = std::min(next, std::max(end, now + kUsualLag));
      continue;
    }
    STILE_RARE("lanes: a descriptor is given back");
    Path& lane = paths_[*channel];
    if (!channel->flights.empty()) lane.lost_work_at = now;
    if (hears_the_peer(now)) lane.redials.retry_at_ = now + kAskAgain;
    lane.redials.lost_connection_ |= channel->is_up();
    if (search_) search_->has_given_back = true;
    paths_.hang_up(*channel);
  }
  return next;
}

// Each step of a handshake, from TCP's connecting on, earns another turn, and a longer one if the
// peer has proved slow. No turn is shorter than the lane's round trip.
Instant Dialer::end_of_turn(const OriginChannel& channel, const Times& times) const {
  const Dial& dial = channel.dial;
  const Path& lane = paths_[channel];
  const Duration trip = lane.is_measured() ? lane.rtt.least_ever() : paths_.min_rtt();
  // What it waits for may have come, and wait for our thread, as our timer has.
  const Duration lag = 2 * std::max(times.late, own_lag_);
  const Duration turn = time_for_a_trip(trip, kTurn) + lag;
  if (channel.heard.an_answer()) {
    const Instant asked_at = std::min({channel.owed_since(), channel.probe.wanted_at(), times.now});
    return std::max(channel.heard.at(), asked_at) + turn;
  }
  if (channel.has_connected()) {
    const Instant step_at = std::max(channel.last_step(), channel.heard.at());
    const Duration took = std::min(2 * (step_at - dial.began_at_), kTcpRecovery);
    // To dial again would be to go to the back of the target's line too.
    return step_at + std::max({took, turn, target_crowded_ ? kStableAfter : 0ns});
  }
  if (dial.is_earned_) return dial.began_at_ + std::max<Duration>(turn, kLongestDial);
  // A lane may be far longer than the others, unless it is one more of a fabric that is known.
  const bool may_be_long = !lane.is_measured() && (lane.fallback || trip == 0ns);
  const auto is_next = [&](const auto& each) {
    return is_in_line(each) && (!may_be_long || each->dial.is_earned_ || each->dial.is_last_call_);
  };
  if (dial.is_hurried_ || std::ranges::any_of(paths_.channels(), is_next))
    return dial.began_at_ + time_for_a_trip(trip, 0ns) - kSlowestTick + kShortestTurn + lag;
  return dial.began_at_ + (may_be_long ? std::max<Duration>(turn, kLongestDial) : turn);
}

}  // namespace stile::protocol
