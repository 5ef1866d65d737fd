#include "protocol/multipath/path_set.hpp"

#include <utility>

#include "protocol/multipath/congestion.hpp"

namespace stile::protocol {
namespace {

/// A copy of so little needs no proof of a rate.
constexpr std::size_t kTcpFirstWindowBytes = 16 << 10;

// Only the fabric's silence is a reason to turn to the fallback, which is otherwise always idle.
bool has_lost_its_fabric(const PathSet& paths, Instant now) {
  return std::ranges::all_of(paths.lanes(), [&](const Path& lane) {
    return lane.fallback || !lane.works() ||
           std::max(lane.current->owed_since(), lane.current->heard.at()) <= now - kLapse;
  });
}

// A sibling has delivered all its own work, has since met no queue, and would soon have delivered a
// copy of this path's. So whatever crawls is elsewhere. A round trip alone would not tell: the
// least that a new endpoint has seen may have the queue in it.
bool has_a_clear_sibling(const PathSet& paths, const Path& path, Instant now) {
  const OriginChannel& late = *path.current;
  const Direction way = late.flights.reply_bytes() > 0 ? Direction::in : Direction::out;
  Rate best = Rate::of(kTcpFirstWindowBytes, kLongestTimeout);
  for (const Path& each : paths.all()) best = std::max(best, each[way].proven());
  return std::ranges::any_of(paths.lanes(), [&](const Path& sibling) {
    if (&sibling == &path || !sibling.works() || !sibling.current->is_idle()) return false;
    const Instant asked_at = sibling.current->delivery.latest_sent_at();
    const Duration least = sibling.rtt.least_ever();
    const Duration copy = std::min(best, sibling[way].rate()).time_for(late.flights.bytes());
    return asked_at >= late.owed_since() &&
           sibling.current->heard.at() - asked_at <= with_margin(least) + 2 * kUsualLag &&
           copy <= kLongestTimeout + 2 * least &&
           (!sibling.fallback || has_lost_its_fabric(paths, now));
  });
}

}  // namespace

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
  if (budget() != nullptr && !channel.flights.empty()) budget()->spend(channel.flights.bytes());
  for (; !channel.flights.empty(); channel.flights.pop()) {
    orphans_.insert(channel.flights.front().range);
  }
}

RepeatBudget* PathSet::budget() const {
  return congestion_ != nullptr ? &congestion_->repeats : nullptr;
}

// One that is found late so soon has siblings that are not behind the queue in which others crawl.
bool PathSet::can_afford_to_leave(const Path& path, Instant since, Instant now) const {
  return budget() == nullptr || path.current->owed_since() > now - kLapse ||
         budget()->allows_a_repeat(since, now) || has_a_clear_sibling(*this, path, now);
}

// Until a path has been late for a while, the siblings' answers may yet show that they are clear.
bool PathSet::waits_out_a_crawl(Instant now) const {
  return std::ranges::any_of(paths_, [&](const Path& path) {
    return path.works() && !path.current->flights.empty() &&
           path.current->owed_since() <= now - 2 * kLongestTimeout &&
           !can_afford_to_leave(path, now, now);
  });
}

std::unique_ptr<OriginChannel> PathSet::forget(OriginChannel& channel) {
  erase_if(wakeups_, [&](const OriginChannel* each) { return each == &channel; });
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

// Reports that can lead to no hedge only have to show that the peer lives. One for each round trip
// of each idle lane would take much of a slow link.
void PathSet::probe_all(Instant now) {
  const Instant heard_by = waits_out_a_crawl(now) ? now - kPeerDeadline / 4 : kNever;
  for (Path& path : paths_) {
    if (path.is_up() && path.current->heard.at() <= heard_by) probe(*path.current, now);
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
