// A lane's extra streams: when they open, when they carry, and when they close.
//
// Each is measured, given its share and hedged like a lane of its own, since a connection can stall
// alone. But none is ever waited for or replaced. It carries only while its lane does, and whatever
// goes wrong with it, it is closed. So the promises and the deadlines rest on the lanes alone.
#include <algorithm>
#include <utility>

#include "protocol/lane_table.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {

void LaneTable::set_backlog(bool backlog, Instant now) {
  if (backlog == has_backlog_) return;
  has_backlog_ = backlog;
  // The first round begins with the first progress, so that dialling and waking are not in it.
  if (widening_) {
    widening_->round_began_at = kNever;
    if (std::exchange(widening_->lasts, false)) {
      widening_->needed_at = now;
      widening_->width.observe_drained(carrying_lanes(), now);
    }
  }
  fit_streams(now);
}

void LaneTable::count_round(std::size_t bytes, Instant now) {
  if (widening_ && !widening_->lasts && now >= widening_->needed_at + kStableAfter) close_streams();
  if (!has_backlog_) return;
  const int spare = is_congested(now) ? -1 : std::min(own_spare_threads_, target_spare_threads_);
  if (!widening_ && spare <= 0 && tuning_.streams == 0) return;
  if (!widening_) widening_ = std::make_unique<Widening>(Widening{.needed_at = now});
  auto& [width, began_at, round_bytes, lasts, needed_at] = *widening_;
  if (began_at == kNever) {
    began_at = now;
    round_bytes = 0;
    return;
  }
  round_bytes += bytes;
  if (tuning_.streams > 0) {
    if (round_bytes < tuning_.round_bytes) return;
    round_bytes = 0;
    lasts = true;
    return fit_streams(now);
  }
  // The wider it is, the less a further step can gain, and the longer that takes to see.
  const std::size_t lanes = std::max<std::size_t>(carrying_lanes(), 1);
  const std::size_t factor = std::min<std::size_t>(width_factor(), 4);
  const bool over =
      round_bytes >= factor * factor * tuning_.round_bytes && now - began_at > 4 * round_trip();
  if (!over && !(spare < 0 && width.streams() > 0 && is_congested(now))) return;

  // A lane that is far slower than the best shows that links are the limit. A new stream would be
  // presumed fast, take more than its share, and be hedged.
  Rate best(0);
  Rate worst = kFastestLane;
  for (const Lane& lane : own_lanes()) {
    if (lane.fallback || lane.current == nullptr || !lane.current->is_up()) continue;
    best = std::max(best, lane.estimate.rate());
    worst = std::min(worst, lane.estimate.rate());
  }
  const bool link_bound = worst * 3 < best;
  const std::size_t most =
      spare < 0 ? 0 : std::max(width.streams(), carriers() + (link_bound ? 0 : spare));
  const Rate rate = Rate::of(std::exchange(round_bytes, 0), now - std::exchange(began_at, now));
  // Streams that are open from an earlier backlog have had no part in this one's first round.
  if (std::exchange(lasts, true) || width.streams() == 0 || spare < 0) {
    width.observe_round(rate, lanes, std::min(most, kMaxStreams), now);
  }
  fit_streams(now);
}

// A number found by trial is the endpoint's and not a lane's, so when a port dies the others take
// up its cores.
void LaneTable::fit_streams(Instant now) {
  const std::size_t found = widening_ ? widening_->width.streams() : 0;
  const std::size_t width =
      tuning_.streams > 0 ? std::min(tuning_.streams * carrying_lanes(), kMaxStreams) : found;
  const std::size_t wanted = width - std::min(width, carrying_lanes());
  std::size_t kept = 0;
  for (Lane& stream : extra_streams()) {
    if (stream.current == nullptr) continue;
    const bool hangs = !stream.current->is_up() && now - stream.current->dialled_at > kAskAgain;
    stream.gone = hangs || kept == wanted || !carries_data((*this)[stream.current->lane]);
    kept += stream.gone ? 0 : 1;
  }
  for (; backlog_lasts() && kept < wanted && open_stream(now); ++kept)
    STILE_RARE("streams: one opens");
  choose_standbys();
  close_spent_streams();
}

// On the lane that has fewest, among those that are about as good as the best, or that are short of
// the number that was set.
bool LaneTable::open_stream(Instant now) {
  Rate best(0);
  for (const Lane& lane : lanes()) {
    if (carries_data(lane)) best = std::max(best, lane.estimate.rate());
  }
  const auto qualifies = [&](const Lane& lane) {
    if (tuning_.streams > 0) return streams_of(lane) < tuning_.streams;
    return lane.estimate.rate() * 2 >= best && !lane.current->slow && detour(lane) == 0ns;
  };
  const Lane* chosen = nullptr;
  for (const Lane& lane : lanes()) {
    if (lane.fallback || !carries_data(lane) || !qualifies(lane)) continue;
    if (chosen == nullptr || streams_of(lane) < streams_of(*chosen)) chosen = &lane;
  }
  if (chosen == nullptr) return false;
  const LaneId lane = chosen->current->lane;

  const auto is_free = [](const Lane& stream) { return stream.current == nullptr; };
  const auto at = std::ranges::find_if(extra_streams(), is_free) - extra_streams().begin();
  // A lane that carries nothing now may have its own connection back at any moment.
  const auto own = std::ranges::count(lanes(), false, &Lane::fallback);
  if (std::cmp_greater_equal(at + own, kMaxStreams)) return false;
  if (at == std::ssize(extra_streams())) streams_.emplace_back();
  OriginChannel& channel =
      add_channel(lane, stream_generation_ = successor(stream_generation_), now);
  channel.stream = static_cast<std::uint8_t>(at + 1);
  extra_streams()[at] = {.current = &channel};
  // Its own handshake may wait for a thread to start, which is no property of the path.
  observe_round_trip(channel, (*this)[lane].estimate.round_trip());
  ++counters_.streams_opened;
  return true;
}

std::size_t LaneTable::streams_of(const Lane& lane) const {
  if (lane.current == nullptr) return 0;
  return 1 + std::ranges::count_if(extra_streams(), [&](const Lane& stream) {
           return stream.current != nullptr && !stream.gone &&
                  stream.current->lane == lane.current->lane;
         });
}

// One that is no longer wanted may finish its work first.
void LaneTable::close_spent_streams() {
  for (Lane& stream : extra_streams()) {
    if (stream.current == nullptr) continue;
    if (stream.current->is_silent() || (stream.gone && stream.current->flights.empty())) {
      STILE_RARE_IF(stream.current->is_silent(), "streams: a silent one is closed");
      hang_up(*stream.current);
    }
  }
}

void LaneTable::close_streams() {
  for (Lane& stream : extra_streams()) {
    if (stream.current != nullptr) hang_up(*stream.current);
  }
  widening_.reset();
}

}  // namespace stile::protocol
