#include "protocol/origin_state.hpp"

#include <algorithm>

#include "values/check.hpp"

namespace stile::protocol {

OriginState::OriginState(EndpointId id, const std::vector<bool>& fallbacks, const Tuning& tuning,
                         Debts& debts)
    : tuning_(tuning),
      debts_(debts),
      queue_(tuning.piece_bytes, counters_),
      paths_(fallbacks),
      dialer_(paths_, clock_, watched_, counters_, raw(id)),
      id_(id) {
  STILE_CHECK(tuning.piece_bytes <= wire::kMaxPieceBytes);
  STILE_CHECK(tuning.window_operations <= wire::kWindowOperations);
  STILE_CHECK(!fallbacks.empty() && fallbacks.size() <= kMaxLanes);
}

Sequence OriginState::in_use() const {
  Sequence oldest = Sequence::none;
  for (const auto& each : paths_.channels()) {
    oldest = std::min(oldest, each->in_use.oldest());
    if (!each->references || each->references->is_stuck) continue;
    oldest = std::min(oldest, each->references->in_use());
    if (each->references->lent.has_any_from(queue_.head()) && each->lender->is_reading_in_vain())
      oldest = queue_.head();
  }
  return oldest;
}

Usage OriginState::usage() const {
  Usage usage{.used_at = idle() || is_set_aside() ? clock_.since() : kNever};
  if (is_at_work()) usage.unheard_from = dialer_.unheard_from(clock_.since());
  usage.lanes = std::ranges::count(paths_.lanes(), false, &Path::fallback);
  for (const auto& channel : paths_.channels()) {
    usage.connections += channel->is_closed() || channel->dial.is_queued() ? 0 : 1;
    usage.is_kept_waiting |= channel->dial.is_kept_waiting();
    if (!channel->is_up()) continue;
    ++usage.established;
    const Instant up_at = channel->dial.began_at() + channel->dial.took();
    if (channel->heard.an_answer() && progress_at_ > up_at)
      usage.served_since = std::min(usage.served_since, up_at);
  }
  return usage;
}

void OriginState::add_to(Snapshot& totals) const {
  totals.counters += counters_;
  totals.fence_waits += fence_timer_.waits();
}

void OriginState::describe(EndpointSnapshot& snapshot) const {
  const auto unsettled = [&](Range range) {
    std::uint64_t count = 0;
    for (Sequence at = std::max(range.begin, queue_.floor()); at < range.end; ++at) {
      count += queue_.is_settled(at) ? 0 : 1;
    }
    return count;
  };
  snapshot.fence_waits = fence_timer_.waits();
  if (is_held()) snapshot.held = Held::by_target;
  if (is_set_aside() || (has_work() && dialer_.has_no_descriptor()))
    snapshot.held = Held::by_own_node;
  snapshot.queued_operations = queue_.tail() - std::max(unsent_, queue_.floor());
  snapshot.unacknowledged_operations = unsettled({queue_.floor(), unsent_});

  for (const Path& lane : paths_.lanes()) {
    if (lane.gone) break;
    LaneSnapshot& out = snapshot.lanes.emplace_back();
    out.fallback = lane.fallback;
    out.sent_bytes = lane.sent_bytes;
    const Rate rate = lane.poor_spells == 2 ? lane[way_].shown_rate() : lane[way_].rate();
    if (lane[way_].is_measured()) out.bytes_per_second = rate.bytes_per_second();
    out.round_trip = lane.rtt.minimum();
    const OriginChannel* channel = lane.current;
    out.generation = raw(channel != nullptr ? channel->generation : lane.generation);
    if (channel == nullptr) {
      out.state = lane.redials.have_failed() ? LaneState::down : LaneState::idle;
    } else if (!channel->is_up()) {
      out.state = LaneState::connecting;
    } else {
      out.state = channel->health();
    }
  }
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_up() || raw(channel->lane) >= snapshot.lanes.size()) continue;
    LaneSnapshot& out = snapshot.lanes[raw(channel->lane)];
    ++out.streams;
    for (auto at = channel->flights.head(); at != channel->flights.tail(); ++at) {
      out.unacknowledged_operations += unsettled(channel->flights[at].range);
    }
  }
}

}  // namespace stile::protocol
