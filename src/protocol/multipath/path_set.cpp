#include "protocol/multipath/path_set.hpp"

#include <utility>

namespace stile::protocol {

PathSet::PathSet(const std::vector<bool>& fallbacks)
    : lane_count_(static_cast<std::uint8_t>(fallbacks.size())) {
  for (const bool fallback : fallbacks) paths_.push_back({.fallback = fallback});
}

void PathSet::trim() {
  channels_.shrink_to_fit();
  const std::size_t woken = wakeups_.size();
  wakeups_.resize(channels_.size());
  wakeups_.shrink_to_fit();
  wakeups_.resize(woken);
  if (std::ranges::any_of(channels_, &OriginChannel::is_extra)) return;
  paths_.resize(lane_count_);
  paths_.shrink_to_fit();
}

OriginChannel& PathSet::add_channel(LaneId lane, Generation generation, Instant now) {
  wakeups_.reserve(channels_.size() + 1);
  OriginChannel& channel = *channels_.emplace_back(std::make_unique<OriginChannel>());
  channel.lane = lane;
  channel.generation = generation;
  channel.dial = Dial(now);
  wake(channel);
  return channel;
}

void PathSet::hang_up(OriginChannel& channel) {
  Path& path = (*this)[channel];
  if (&channel == path.current) path.current = std::exchange(path.replacement, nullptr);
  if (&channel == path.replacement) path.replacement = nullptr;
  channel.state = OriginChannel::State::closed;
  wake(channel);
  orphan_flights(channel);
}

void PathSet::hang_up_all() {
  for (const auto& channel : channels_) {
    channel->flights.clear();
    orphan_flights(*channel);
    if (!channel->is_closed()) hang_up(*channel);
  }
  orphans_.clear();
  fallback_carries_ = false;
}

// A dead lane is not a flushed lane: its operations stay unsettled, and so the
// flush follows them to whichever lane takes them next.
void PathSet::orphan_flights(OriginChannel& channel) {
  for (; !channel.flights.empty(); channel.flights.pop()) {
    orphans_.insert(channel.flights.front().range);
  }
}

std::unique_ptr<OriginChannel> PathSet::forget(OriginChannel& channel) {
  std::erase(wakeups_, &channel);
  channel.wakeup_queued = true;  // So that wake() passes it by.
  const auto found = std::ranges::find(channels_, &channel, &std::unique_ptr<OriginChannel>::get);
  std::unique_ptr<OriginChannel> owned = std::move(*found);
  channels_.erase(found);
  return owned;
}

const OriginChannel* PathSet::other(const OriginChannel& channel) const {
  const Path& path = (*this)[channel];
  return &channel == path.current ? path.replacement : path.current;
}

bool PathSet::any_up() const {
  return std::ranges::any_of(lanes(), &Path::is_up);
}

void PathSet::wake(OriginChannel& channel) {
  if (!std::exchange(channel.wakeup_queued, true)) wakeups_.push_back(&channel);
}

OriginChannel* PathSet::poll_wakeup() {
  if (wakeups_.empty()) return nullptr;
  OriginChannel* channel = wakeups_.front();
  wakeups_.erase(wakeups_.begin());
  channel->wakeup_queued = false;
  return channel;
}

void PathSet::probe(OriginChannel& channel, Instant now) {
  if (channel.probe.wanted_at() != kNever) return;
  channel.probe.want(now);
  wake(channel);
}

void PathSet::probe_all(Instant now) {
  for (Path& path : paths_) {
    if (path.is_up()) probe(*path.current, now);
  }
}

// One that is still being dialled will do. Probation does not wait long for it.
PathSet::Mask PathSet::carrying() const {
  std::uint64_t found = 0;
  for (std::size_t at = 0; at < lane_count_; ++at)
    found |= std::uint64_t{carries(paths_[at])} << at;
  if (!extra_streams_carry_ || (only_lane_ && (*this)[*only_lane_].works())) return found;
  const std::uint64_t lanes = found;
  for (std::size_t at = lane_count_; at < paths_.size(); ++at) {
    const Path& stream = paths_[at];
    if (!stream.gone && stream.works()) found |= (lanes >> raw(stream.current->lane) & 1U) << at;
  }
  return found;
}

bool PathSet::has_a_stand_in() const {
  return std::ranges::any_of(lanes(), [](const Path& lane) {
    if (lane.benched || lane.fallback || lane.current == nullptr) return false;
    return lane.is_up() ? lane.works() : !lane.redials.have_failed();
  });
}

// With a single extra stream, a lane would gain nothing by it.
bool PathSet::is_kept_clear(const OriginChannel& channel) const {
  const auto is_of_its_lane = [&](const Path& stream) {
    return carries(stream) && stream.current->lane == channel.lane;
  };
  return !channel.is_extra() && std::ranges::count_if(extra_streams(), is_of_its_lane) >= 2;
}

Rate PathSet::others_rate(const OriginChannel& channel) const {
  std::array<std::uint64_t, kMaxLanes> best{};
  for (const Path& path : paths_) {
    if (!path.works() || path.fallback || path.current->lane == channel.lane) continue;
    if (channel.route != 0 && path.current->route == channel.route) return Rate(0);
    if (path[Direction::out].proven() == Rate(0)) continue;
    std::uint64_t& of_lane = best.at(raw(path.current->lane));
    of_lane = std::max(of_lane, path[Direction::out].proven().bytes_per_second());
  }
  // Zero wraps round to the top.
  return Rate(std::ranges::min(best, {}, [](std::uint64_t rate) { return rate - 1; }));
}

// Paths that pass only small packets keep being acquitted, and would pass the work among them.
PathSet::Mask PathSet::least_lately_tried(const Mask& able, Instant since) const {
  Instant first = kNever;
  for (std::size_t at = 0; at < paths_.size(); ++at) {
    if (able[at]) first = std::min(first, paths_[at].lost_work_at);
  }
  return able & carriers_that(
                    [&](const Path& path) { return path.lost_work_at <= std::max(first, since); });
}

void PathSet::observe_rtt(Path& path, Duration sample) {
  path.rtt.observe(sample);
  min_rtt_ = std::min(min_rtt_, path.rtt.minimum());
}

}  // namespace stile::protocol
