#include "protocol/multipath/rationer.hpp"

#include <functional>
#include <tuple>

namespace stile::protocol {
namespace {

using Need = OriginChannel::Need;

/// Time for a peer at the longest round trip to speak on a new connection.
constexpr Duration kTurn = 5 * kLongestRtt / 2;
/// For a peer that has been given up without ever being met, and may be further off. Not before
/// that, since longer turns make it later that a lane is tried again.
constexpr Duration kLongTurn = 3 * kTurn / 2;

/// It has left no question unanswered for long.
bool is_promising(const Path& lane, Instant now) {
  if (!lane.works()) return false;
  const OriginChannel& channel = *lane.current;
  return std::max({channel.probe_wanted_at, channel.heard_at, channel.advanced_at}) >
         now - kLongestDoubt;
}

/// Each step of a handshake, from TCP's connecting on, earns another turn, and a longer one if the
/// peer has proved slow. No turn is shorter than the lane's round trip.
Instant end_of_turn(const OriginChannel& channel, const Path& lane, Duration least) {
  if (channel.queued) return kNever;
  const Duration trip = std::min(lane.rtt.least_ever(), kLongestTimeout) * 5 / 4;
  const Duration turn = std::max(least, trip);
  if (channel.answered) return channel.heard_at + turn;
  const Instant greeted_at = channel.greeted_at == kNever ? channel.dialled_at : channel.greeted_at;
  const Instant step_at = std::max(greeted_at, channel.heard_at);
  return step_at + std::max(turn, 2 * (step_at - channel.dialled_at));
}

}  // namespace

// Of the kind that is wanted if there is one, not slow if there is one, and then in our own order.
template <typename Test>
Path* Rationer::best_lane(Kind kind, const Test& test) const {
  const std::span<Path> lanes = paths_.lanes();
  const auto demerits = [&](const Path& lane) {
    return std::tuple(!is_of(kind, lane), lane.poor_spells == 2);
  };
  Path* best = nullptr;
  for (std::size_t step = 0; step < lanes.size(); ++step) {
    Path& lane = lanes[(preferred_lane() + step) % lanes.size()];
    if (lane.gone || !test(lane)) continue;
    if (best == nullptr || demerits(lane) < demerits(*best)) best = &lane;
  }
  return best;
}

const Path* Rationer::heard_lane(Kind kind, Instant now) const {
  return best_lane(
      kind, [&](const Path& lane) { return is_promising(lane, now) && lane.current->answered; });
}

// Otherwise each of a crowd that has one operation to make would go on dialling all its lanes.
void Rationer::handle_idle(Instant now) {
  if (!keeps_to_one_lane()) return;
  const Path* heard = heard_lane(Kind::fabric, now);
  if (heard != nullptr && !heard->fallback) keep_to(*heard, now);
}

bool Rationer::tend(Instant now, Instant waiting_since) {
  paths_.keep_to(std::nullopt);
  if (!keeps_to_one_lane() && own_.while_unheard == 0) return false;

  dialer_.judge_fabric(now, waiting_since);
  const Kind kind = dialer_.distrusts_fabric(now) ? Kind::fallback : Kind::fabric;
  const Path* heard = heard_lane(kind, now);
  if (heard == nullptr && now >= unheard_from(waiting_since)) {
    const std::size_t most = own_.while_unheard;
    if (most == 0 || most >= 2 * paths_.lanes().size()) return false;
    take_turns(most, worth_keeping(most, kind), Kind::any, now);
  } else if (!keeps_to_one_lane()) {
    return false;
  } else if (heard == nullptr) {
    const bool trying = std::ranges::any_of(paths_.lanes(), [](const Path& lane) {
      return lane.current != nullptr && !lane.current->is_silent();
    });
    const bool on_fallback = last_heard_ && paths_[*last_heard_].fallback;
    if (!trying) {
      next_lane_ = last_heard_ ? raw(*last_heard_) : preferred_lane();
      dial_next(on_fallback ? Kind::any : kind, now);
    }
  } else {
    paths_.keep_to(heard->current->lane);
    if (last_heard_ != heard->current->lane) next_lane_ = raw(heard->current->lane) + 1;
    last_heard_ = heard->current->lane;
    fabric_dials_ = 0;
    is_of(kind, *heard) ? keep_to(*heard, now) : take_turns(2, heard->current, kind, now);
  }
  dialer_.choose_carriers(now);
  return true;
}

std::size_t Rationer::preferred_lane() const {
  return seed_ %
         std::max<std::size_t>(std::ranges::count(paths_.lanes(), false, &Path::fallback), 1);
}

// A dial must not lose its place in the line for a descriptor. And the peer may only be slow, so
// one connection waits for it if there is another to try with.
const OriginChannel* Rationer::worth_keeping(std::size_t most, Kind kind) const {
  const Path* up = most > 1 ? best_lane(kind, std::mem_fn(&Path::is_up)) : nullptr;
  if (up != nullptr) return up->current;
  for (const auto& channel : paths_.channels()) {
    if (channel->queued && !channel->is_closed() && !channel->is_extra()) return channel.get();
  }
  return nullptr;
}

// The others go once their work is done. One that would be a better choice is asked first.
void Rationer::keep_to(const Path& lane, Instant now) {
  const Path* better = best_lane(lane.fallback ? Kind::fallback : Kind::fabric,
                                 [&](const Path& each) { return is_promising(each, now); });
  for (Path& other : paths_.lanes()) {
    if (other.rival != nullptr) paths_.hang_up(*other.rival);
    if (&other == &lane || other.current == nullptr) continue;
    if (&other == better) {
      paths_.probe(*other.current, now);
    } else if (other.current->flights.empty()) {
      paths_.hang_up(*other.current);
    }
  }
}

void Rationer::take_turns(std::size_t most, const OriginChannel* kept, Kind kind, Instant now) {
  const auto takes_turns = [&](const auto& channel) {
    return !channel->is_closed() && !channel->is_extra() && channel.get() != kept;
  };
  std::size_t count = kept != nullptr ? 1 : 0;
  for (const auto& channel : paths_.channels()) count += takes_turns(channel) ? 1 : 0;

  const Duration turn = given_up_ && paths_.min_rtt() == 0ns ? kLongTurn : kTurn;
  // They are in the order of dialling, so it is the oldest that are too many.
  for (const auto& channel : paths_.channels()) {
    if (!takes_turns(channel)) continue;
    Path& lane = paths_[*channel];
    if (count > most || !is_of(kind, lane) || now >= end_of_turn(*channel, lane, turn)) {
      lane.lost_connection |= channel->is_up();
      paths_.hang_up(*channel);
      --count;
    } else if (channel->is_up()) {
      paths_.probe(*channel, now);
    }
  }
  for (; count < most; ++count) {
    OriginChannel* const channel = kind == Kind::any ? dial_either(now) : dial_next(kind, now);
    if (channel == nullptr) break;
    // The fabric can wait while the fallback has the work, but not the other way round.
    channel->need = kind == Kind::fabric ? Need::optional : Need::long_shot;
  }
}

// Every third dial is a fallback's, so that it is reached in time however wide the fabric is.
OriginChannel* Rationer::dial_either(Instant now) {
  OriginChannel* channel = fabric_dials_ < 2 ? dial_next(Kind::fabric, now) : nullptr;
  if (channel != nullptr) {
    ++fabric_dials_;
    return channel;
  }
  const std::size_t next_of_fabric = next_lane_;
  channel = dial_next(Kind::fallback, now);
  next_lane_ = next_of_fabric;
  fabric_dials_ = 0;
  return channel != nullptr ? channel : dial_next(Kind::fabric, now);
}

// The next lane that has no dial under way, and is not resting after a failure.
OriginChannel* Rationer::dial_next(Kind kind, Instant now) {
  const std::span<Path> lanes = paths_.lanes();
  for (std::size_t step = 0; step < lanes.size(); ++step) {
    const std::size_t at = (next_lane_ + step) % lanes.size();
    Path& lane = lanes[at];
    const bool dialling = lane.rival != nullptr || (lane.current != nullptr && !lane.is_up());
    if (lane.gone || !is_of(kind, lane) || dialling || now < lane.retry_at) continue;
    next_lane_ = at + 1;
    OriginChannel* const channel = dialer_.dial(lane, now);
    (lane.current == nullptr ? lane.current : lane.rival) = channel;
    return channel;
  }
  return nullptr;
}

}  // namespace stile::protocol
