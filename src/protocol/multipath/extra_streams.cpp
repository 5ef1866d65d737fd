#include "protocol/multipath/extra_streams.hpp"

#include <utility>

#include "protocol/markers.hpp"
#include "protocol/multipath/striper.hpp"

namespace stile::protocol {

void ExtraStreams::set_backlog(bool backlog, Instant now) {
  if (backlog == has_backlog_) return;
  has_backlog_ = backlog;
  // The first round begins with the first progress, so that dialling and waking are not in it.
  if (widening_) {
    widening_->round = {};
    if (std::exchange(widening_->lasts, false)) widening_->needed_at = now;
  }
  fit(now);
}

void ExtraStreams::observe_progress(std::size_t bytes, Instant now) {
  if (widening_ && !widening_->lasts && now >= widening_->needed_at + kStableAfter) close_all();
  if (!has_backlog_) return;
  const std::int8_t spare = std::min(own_spare_threads_, target_spare_threads_);
  if (!widening_ && spare <= 0 && tuning_.streams == 0) return;
  if (!widening_) widening_ = std::make_unique<Widening>(Widening{.needed_at = now});
  auto& [width, round, lasts, needed_at] = *widening_;
  if (round.began_at == kNever) {
    round.began_at = now;
    return width.observe_start(now);
  }
  round.bytes += bytes;
  round.own_load += bytes * own_load_;
  round.target_load += bytes * target_load_;
  if (round.bytes < tuning_.round_bytes) return;
  if (tuning_.streams == 0) {
    // New streams need so long to connect.
    if (now - round.began_at <= kRoundTripsPerDial * paths_.min_rtt()) return;
    const std::size_t lanes = std::max<std::size_t>(paths_.carrying_lanes(), 1);
    const std::size_t most = spare < 0 || links_are_the_limit()
                                 ? 0
                                 : std::max(width.streams(), paths_.carriers() + spare);
    const auto load =
        static_cast<unsigned>(std::max(round.own_load, round.target_load) / round.bytes);
    width.observe_round(load, lanes, std::min(most, kMaxStreams), now);
  }
  round = {.began_at = now};
  lasts = true;
  fit(now);
}

// Bytes queue for every lane. A new stream would be presumed fast, and take more than its share.
bool ExtraStreams::links_are_the_limit() const {
  return std::ranges::all_of(paths_.lanes(), [&](const Path& lane) {
    return !paths_.carries(lane) || lane[Direction::out].queues();
  });
}

// A number that follows the load is the endpoint's and not a lane's, so when a port dies the others
// take up its cores.
void ExtraStreams::fit(Instant now) {
  const std::size_t lanes = paths_.carrying_lanes();
  const std::size_t found = widening_ ? widening_->width.streams() : 0;
  const std::size_t width =
      tuning_.streams > 0 ? std::min(tuning_.streams * lanes, kMaxStreams) : found;
  const std::size_t wanted = width - std::min(width, lanes);
  const bool lasts = widening_ && widening_->lasts;
  paths_.use_extra_streams(widening_ && has_backlog_);
  std::size_t kept = 0;
  for (Path& stream : paths_.extra_streams()) {
    if (stream.current == nullptr) continue;
    const bool hangs = !stream.is_up() && now - stream.current->dial.began_at() > kAskAgain;
    stream.gone = hangs || kept == wanted || !paths_.carries(paths_[stream.current->lane]);
    kept += stream.gone ? 0 : 1;
  }
  for (; lasts && kept < wanted && open(now); ++kept) STILE_RARE("streams: one opens");
  close_spent();
}

// On the lane that has fewest, among those that are about as good as the best, or that are short of
// the number that was set.
bool ExtraStreams::open(Instant now) {
  const Striper striper(paths_, tuning_, Direction::out);
  Rate best(0);
  for (const Path& lane : paths_.lanes()) {
    if (paths_.carries(lane)) best = std::max(best, lane[Direction::out].rate());
  }
  const auto qualifies = [&](const Path& lane) {
    if (tuning_.streams > 0) return streams_of(lane) < tuning_.streams;
    return lane[Direction::out].rate() * 2 >= best && !lane.current->slow &&
           striper.detour(lane) == 0ns;
  };
  const Path* chosen = nullptr;
  for (const Path& lane : paths_.lanes()) {
    if (lane.fallback || !lane.works() || !qualifies(lane)) continue;
    if (chosen == nullptr || streams_of(lane) < streams_of(*chosen)) chosen = &lane;
  }
  if (chosen == nullptr) return false;
  const LaneId lane = chosen->current->lane;

  const auto streams = paths_.extra_streams();
  const auto at = std::ranges::find(streams, nullptr, &Path::current) - streams.begin();
  // A lane that carries nothing now may have its own connection back at any moment.
  const auto own = std::ranges::count(paths_.lanes(), false, &Path::fallback);
  if (std::cmp_greater_equal(at + own, kMaxStreams)) return false;
  if (at == std::ssize(streams)) paths_.add_extra_stream();
  OriginChannel& channel = paths_.add_channel(lane, generation_ = successor(generation_), now);
  channel.stream = static_cast<std::uint8_t>(at + 1);
  // Its own handshake may wait for a thread to start, which is no property of the path.
  paths_[channel] = {.current = &channel, .rtt = paths_[lane].rtt};
  ++counters_.streams_opened;
  return true;
}

std::size_t ExtraStreams::streams_of(const Path& lane) const {
  return 1 + std::ranges::count_if(paths_.extra_streams(), [&](const Path& stream) {
           return stream.current != nullptr && !stream.gone &&
                  stream.current->lane == lane.current->lane;
         });
}

void ExtraStreams::close_spent() {
  for (Path& stream : paths_.extra_streams()) {
    if (stream.current == nullptr) continue;
    if (stream.current->is_silent() || (stream.gone && stream.current->flights.empty())) {
      STILE_RARE_IF(stream.current->is_silent(), "streams: a silent one is closed");
      paths_.hang_up(*stream.current);
    }
  }
}

void ExtraStreams::close_those_of_gone_lanes() {
  for (Path& stream : paths_.extra_streams()) {
    if (stream.current != nullptr && paths_[stream.current->lane].gone) {
      paths_.hang_up(*stream.current);
    }
  }
}

void ExtraStreams::close_all() {
  for (Path& stream : paths_.extra_streams()) {
    if (stream.current != nullptr) paths_.hang_up(*stream.current);
  }
  widening_.reset();
  paths_.use_extra_streams(false);
}

}  // namespace stile::protocol
