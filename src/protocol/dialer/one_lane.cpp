// How the Dialer tends the lanes while the cache of connections at either end is too small for all.
//
// An endpoint then keeps to one lane that answers. That costs bandwidth, and makes a failover take
// kLongestDoubt or more. Once none answers it searches as any endpoint does (search.cpp).
#include <functional>

#include "protocol/dialer/dialer.hpp"

namespace stile::protocol {
namespace {

/// It has left no question unanswered for long.
bool is_promising(const Path& lane, Instant now) {
  if (!lane.works()) return false;
  const OriginChannel& channel = *lane.current;
  return std::max({channel.probe.wanted_at(), channel.heard.at(), channel.delivery.advanced_at()}) >
         now - time_for_a_trip(lane.rtt.least_ever(), kLongestDoubt);
}

}  // namespace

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
    if (lane.is_measured())
      wait = std::min(wait, time_for_a_trip(lane.rtt.least_ever(), kLongestDoubt));
  }
  return quiet_since + (wait == Duration::max() ? kLongestDoubt : wait);
}

// Otherwise each of an incast that has one operation to make would go on dialling all its lanes.
void Dialer::handle_idle(Instant now) {
  if (!keeps_to_one_lane()) return;
  const Path* heard = heard_lane(Kind::fabric, now);
  if (heard != nullptr && !heard->fallback) keep_to(*heard, now);
}

void Dialer::tend_one_lane(const Times& times) {
  const Instant now = times.now;
  judge_fabric(now, times.waiting_since);
  const Kind kind = now < fabric_distrusted_until_ ? Kind::fallback : Kind::fabric;
  const Path* const heard = heard_lane(kind, now);
  if (heard == nullptr) return;
  last_heard_ = heard->current->lane;
  paths_.keep_to(last_heard_);
  is_of(kind, *heard) ? keep_to(*heard, now) : look_for(kind, now);
}

// The others go once their work is done. One that would be a better choice is asked first.
void Dialer::keep_to(const Path& lane, Instant now) {
  const Path* better = best_lane(lane.fallback ? Kind::fallback : Kind::fabric,
                                 [&](const Path& each) { return is_promising(each, now); });
  for (const auto& channel : paths_.channels()) {
    if (channel->is_closed() || channel->is_extra() || channel->dial.renewal_) continue;
    const Path& other = paths_[*channel];
    if (channel.get() != other.current ||
        (&other != &lane && &other != better && channel->flights.empty())) {
      paths_.hang_up(*channel);
    } else if (&other != &lane && &other == better) {
      paths_.probe(*channel, now);
    }
  }
}

// The fabric can wait while the fallback has the work, but not the other way round.
void Dialer::look_for(Kind kind, Instant now) {
  for (Path& lane : paths_.lanes()) {
    if (!is_of(kind, lane)) continue;
    if (lane.is_up()) paths_.probe(*lane.current, now);
    OriginChannel* const dialled = tend_lane(lane, now);
    if (dialled != nullptr && kind == Kind::fabric) dialled->dial.need_ = Dial::Need::optional;
  }
}

}  // namespace stile::protocol
