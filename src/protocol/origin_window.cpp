// How much may be in flight, and when the lanes pause.
#include <algorithm>

#include "protocol/origin.hpp"

namespace stile::protocol {

// A little more than the path holds. Anything beyond that only queues, where it cannot change
// lanes, and falls out of the caches.
std::size_t Origin::window_bytes() const {
  const auto within = [](std::size_t bytes, std::uint32_t room_bytes) {
    return room_bytes == 0 ? bytes : std::min<std::size_t>(bytes, room_bytes);
  };
  const Duration rtt = paths_.min_rtt();
  const Duration loop = 2 * rtt + detector_.return_delay();
  // A busy target serves most whoever has most waiting, so there a low pace must not feed itself.
  // And lanes that share blocks need one in hand, or a lost packet on one would stop them all.
  // But a retransmission waits behind all that they hold, so slow links hold less.
  // Where one lane is slow, those that are only presumed fast may well be behind the same queue.
  const Striper striper = this->striper();
  const std::size_t per_lane = streams_.per_lane();
  const bool queues =
      paths_.those_that(striper.carriers(), [&](const Path& each) { return each[way_].queues(); })
          .any();
  Rate capacity = striper.capacity();
  if (queues && pace_ > Rate(0)) capacity = std::min(capacity, pace_);
  const std::size_t least_bytes = std::min(tuning_.opening_bytes * (2 * per_lane - 1),
                                           capacity.bytes_in(kLongestQueueTime + loop));
  // Until the pace is known, the round trip must not be what limits it.
  const std::size_t bytes =
      pace_ > Rate(0)
          ? pace_.bytes_in(kQueueTime + loop)
          : within(std::min(kFastestLane, striper.proven() * 2).bytes_in(rtt), room_.opening_bytes);
  const std::size_t most_bytes =
      tuning_.window_bytes * std::min<std::size_t>(per_lane + rtt / 500us, 4);
  return std::min(
      {std::max(within(std::max(bytes, least_bytes), room_.window_bytes), tuning_.bundle_bytes),
       most_bytes, striper.queue_limit()});
}

// The window may shrink while all that is in flight is bytes that the target has not been asked
// to acknowledge.
bool Origin::owes_flush() const {
  if (unflushed_bytes_ == 0) return false;
  return 2 * std::size_t{unflushed_bytes_} >= std::min(tuning_.window_bytes, window_bytes());
}

std::size_t Origin::window_room() const {
  const std::size_t bytes = window_bytes();
  return bytes - std::min(bytes, flight_bytes());
}

std::size_t OriginState::flight_bytes() const {
  std::size_t bytes = 0;
  for (const auto& channel : paths_.channels()) bytes += channel->flights.bytes();
  return bytes;
}

void Origin::pace_lanes(Instant now) {
  if (credit_.asks()) follow_hold(now);
  if (meters_) follow_credits(now);
  // A piece that was lost would earn a pacing delay for each try, and use up kProgressDeadline.
  oldest_is_pressing_ = now - progress_at_ >= kProgressDeadline / 2;
  const bool held = is_held() || awaits_bulk_credit();
  bool unanswered = false;
  for (Path& path : paths_.all()) {
    path.pacer.update(path.is_sending(), path.works(), now);
    const bool is_delayed = path.pacer.is_delayed() || (path.works() && held);
    unanswered |= is_delayed && path.current->probe.wanted_at() != kNever;
  }
  if (is_paced() && !unanswered) rested_at_ = now;
}

bool Origin::is_paced() const {
  if (flight_bytes() > 0) return false;
  const bool held = is_held() || awaits_bulk_credit();
  return paths_.carriers_that([&](const Path& path) { return held || path.pacer.is_delayed(); })
      .any();
}

// Extra streams are for as long as blocks queue up. Once the caller is the limit, they would only
// keep more threads awake.
void Origin::follow_backlog(Instant now) {
  const std::uint64_t bytes = dialer_.keeps_to_one_lane() ? 0 : unsent_bytes_ + flight_bytes();
  const std::size_t block_bytes = tuning_.opening_bytes + tuning_.piece_bytes;
  if (has_backlog() && bytes > 2 * block_bytes) streams_.set_backlog(true, now);
  if (bytes <= block_bytes || !queue_.waiting()) streams_.set_backlog(false, now);
}

}  // namespace stile::protocol
