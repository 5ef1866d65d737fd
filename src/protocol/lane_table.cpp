#include "protocol/lane_table.hpp"

#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// Since when the channel has left a hello or a probe unanswered, or never.
Instant in_doubt_since(const OriginChannel& channel) {
  if (!channel.is_up()) return channel.dialled_at;
  return std::max({channel.probe_wanted_at, channel.heard_at, channel.advanced_at});
}

/// Since when the target has had nothing from the channel, though work or a probe waits, or never.
Instant unmoved_since(const OriginChannel& channel) {
  return std::max(std::min(channel.probe_wanted_at, channel.unarrived_since()),
                  channel.advanced_at);
}

/// A redial's welcome does not count, since a path can pass handshakes and nothing else.
Instant quiet_since(const OriginChannel& channel, Instant waiting_since) {
  if (!channel.answered && channel.dialled_at > waiting_since) return waiting_since;
  return std::max(waiting_since, channel.heard_at);
}

/// Whether a rival that has run out of time is the better one to keep. Otherwise a
/// connection from before an outage would stay, and between slow nodes none of its
/// rivals would live long enough to finish a handshake.
bool has_overtaken(const OriginChannel& rival, const OriginChannel& current, Instant now) {
  if (rival.state != State::greeting) return false;
  if (current.state == State::dialling) return true;
  const Instant mute_since = current.is_up() ? in_doubt_since(current) : current.greeted_at;
  return mute_since <= now - kPeerDeadline / 2;
}

}  // namespace

LaneTable::LaneTable(const std::vector<bool>& fallbacks, const Tuning& tuning, std::uint64_t seed,
                     Counters& counters, HedgeBudget& budget)
    : tuning_(tuning),
      counters_(counters),
      budget_(budget),
      jitter_(static_cast<std::uint32_t>(seed)) {
  for (const bool fallback : fallbacks) streams_.push_back({.fallback = fallback});
  lane_count_ = static_cast<std::uint8_t>(streams_.size());
}

void LaneTable::reshape(const std::vector<bool>& fallbacks, Instant now) {
  for (; lane_count_ < fallbacks.size(); ++lane_count_)
    streams_.emplace(streams_.begin() + lane_count_);
  for (std::size_t at = 0; at < lane_count_; ++at) {
    Lane& lane = streams_[at];
    lane.gone = at >= fallbacks.size();
    if (lane.gone) continue;
    led_by_fallback_ |= fallbacks[at] && !lane.fallback && lane.current != nullptr;
    lane.fallback = fallbacks[at];
  }
  for (Lane& lane : own_lanes()) {
    STILE_RARE_IF(lane.gone && lane.current != nullptr, "lanes: a lane in use is gone");
    while (lane.gone && lane.current != nullptr) hang_up(*lane.current);
  }
  STILE_RARE_IF(led_by_fallback_, "lanes: the lane given is a fallback");
  choose_carriers(now);
}

void LaneTable::tend(Instant now, Instant waiting_since) {
  if (now - waiting_since >= kStoppedAfter) {
    STILE_RARE_IF(is_wide(), "streams: the work stands still");
    close_streams();
  }
  const Duration redial_after = redial_interval(now);
  for (Lane& lane : streams_) {
    if (!lane.fallback && &lane < streams_.data() + lane_count_) tend_lane(lane, redial_after, now);
    // Gets that trickle in are progress, so nothing else would ask for a report.
    if (carries_data(lane) && replies_crawl(*lane.current, now)) probe_all(now);
  }
  // Fabric lanes can answer every probe and pass no data, as with a broken MTU.
  if (now - waiting_since >= kPeerDeadline) fabric_distrusted_until_ = now + kPeerDeadline;
  // Most endpoints never need their fallback, and never open it.
  if (now < fabric_distrusted_until_ || fabric_is_in_doubt(now, waiting_since)) {
    fallback_needed_at_ = now;
    for (Lane& lane : own_lanes()) {
      if (lane.fallback) tend_lane(lane, redial_after, now);
    }
  }
  choose_carriers(now);
  // An acknowledgement of other lanes' work may be on its way by the fallback.
  if (now - fallback_needed_at_ >= kStableAfter && release_fallbacks()) probe_all(now);
}

// A slow moment is enough to open one, so in time every endpoint would have one open.
bool LaneTable::release_fallbacks() {
  if (fallback_carries_ || !fabric_works()) return false;
  bool was_up = false;
  for (Lane& lane : own_lanes()) {
    while (lane.fallback && lane.current != nullptr && lane.current->flights.empty()) {
      STILE_RARE("lanes: fallback released");
      was_up |= lane.current->is_up();
      hang_up(*lane.current);
    }
  }
  return was_up;
}

void LaneTable::hang_up_leftovers() {
  for (Lane& lane : own_lanes()) {
    if (lane.rival != nullptr) hang_up(*lane.rival);
    if (lane.current != nullptr && !lane.current->is_up()) hang_up(*lane.current);
  }
  release_fallbacks();
  close_streams();
  if (std::ranges::none_of(channels_, &OriginChannel::is_extra)) {
    streams_.resize(lane_count_);
    streams_.shrink_to_fit();
  }
}

void LaneTable::tend_lane(Lane& lane, Duration redial_after, Instant now) {
  if (lane.gone) return;
  // With no lane up, the dial may be near the head of a slow peer's queue, and the
  // endpoint's own deadline will do.
  if (lane.current != nullptr && !lane.current->is_up() && any_up() &&
      now - lane.current->dialled_at > std::max(kPeerDeadline, excused_)) {
    STILE_RARE("lanes: dial timed out");
    lose(*lane.current, now);
  }
  if (now < lane.retry_at) return;
  if (lane.current == nullptr) {
    lane.current = dial(lane, now);
    return;
  }
  const Instant doubt = in_doubt_since(*lane.current);
  if (doubt == kNever) return;
  // A lane that nobody has accused may only have a busy peer behind it, and behind queues a rival
  // takes longer than earlier handshakes did. Otherwise the longer it has been gone, the less the
  // hurry.
  redial_after = works(lane.current) || is_congested(now)
                     ? kAskAgain
                     : std::clamp((now - doubt) / 32, redial_after, kAskAgain);
  // On a long path, rivals that were replaced any sooner would none of them finish a handshake.
  redial_after = std::max({redial_after, excused_, kRoundTripsPerDial * round_trip()});
  // If no lane answers, a rival is dialled all the same. Its welcome shows that the peer is there.
  const bool unheard =
      redial_interval(now) == kAskAgain && now - unmoved_since(*lane.current) >= kStoppedAfter / 2;
  if (now < may_back_off_until(*lane.current, now) && !unheard) return;
  if (now - std::max(doubt, lane.rival ? lane.rival->dialled_at : doubt) < redial_after) return;
  if (lane.rival != nullptr && has_overtaken(*lane.rival, *lane.current, now)) {
    lane.lost_connection |= lane.current->is_up();
    hang_up(*lane.current);
  } else if (lane.rival != nullptr) {
    hang_up(*lane.rival);
  }
  lane.rival = dial(lane, now);
}

// Where packets are being lost, TCP is most likely about to send them again.
Instant LaneTable::may_back_off_until(const OriginChannel& channel, Instant now) const {
  // Slighter signs will do as well: a lane that is behind and has kept its work, since none is
  // doing better, or a late probe, if no work waits for the redial. No report will say that a lane
  // is behind if it took this one's work and has stopped too.
  const Instant long_ago = now - round_trip() - kSlowestTick;
  const auto is_behind = [&](const Lane& lane) {
    const OriginChannel* other = lane.current;
    if (!works(other)) return false;
    return other->is_behind() ||
           (channel.is_silent() && !other->flights.empty() && other->unarrived_since() < long_ago);
  };
  // Only progress shows that congestion is over: connections that lose everything bring no word.
  const bool queues = is_congested(progress_at_) || std::ranges::any_of(lanes(), is_behind) ||
                      (channel.is_silent() && cross_traffic_.is_likely(now) && carriers() > 0);
  if (!channel.is_up() || !queues) return {};
  // While the work goes on without it, TCP may have a third try. That takes as long as the first
  // two.
  const Instant second_try = std::min(now, unmoved_since(channel)) + kStoppedAfter;
  const bool missed = !channel.is_silent() || progress_at_ < now - kAskAgain;
  return missed ? second_try : second_try + kStoppedAfter;
}

Duration LaneTable::redial_interval(Instant now) const {
  Duration interval = kAskAgain;
  for (const Lane& lane : lanes()) {
    if (works(lane.current) && now - lane.current->heard_at < kAskAgain) {
      interval = std::min(interval, kSlowestTick + 2 * lane.current->handshake);
    }
  }
  return interval;
}

bool LaneTable::fabric_works() const {
  return std::any_of(lanes().begin(), lanes().end(),
                     [](const Lane& lane) { return !lane.fallback && works(lane.current); });
}

bool LaneTable::fabric_is_in_doubt(Instant now, Instant waiting_since) const {
  const Duration limit =
      std::min(std::max<Duration>({3 * calm_patience(), lull(now), excused_}), kLongestDoubt);
  return std::none_of(lanes().begin(), lanes().end(), [&](const Lane& lane) {
    return !lane.fallback && lane.current != nullptr && !lane.current->is_silent() &&
           (lane.current->is_up() || lane.failures == 0) &&
           now - quiet_since(*lane.current, waiting_since) < limit;
  });
}

void LaneTable::choose_carriers(Instant now) {
  Duration grace = kFabricGrace;
  for (const Lane& lane : lanes()) {
    if (lane.fallback && works(lane.current)) grace += 2 * lane.current->handshake;
  }
  // The fabric was dialled a whole handshake later, and the work does not wait for it.
  if (led_by_fallback_) grace = {};
  fallback_carries_ = std::none_of(lanes().begin(), lanes().end(), [&](const Lane& lane) {
    if (lane.fallback || lane.current == nullptr) return false;
    if (lane.current->is_up()) return !lane.current->is_silent();
    // The fallback's handshake may have had a pause in it, which makes the grace seconds long.
    // A dial that has been given a rival is not worth waiting for.
    return lane.failures == 0 && lane.rival == nullptr && now - lane.current->dialled_at < grace;
  });
  fabric_distrusted_ = now < fabric_distrusted_until_;
  fallback_carries_ |= fabric_distrusted_;
  choose_standbys();
}

OriginChannel& LaneTable::add_channel(LaneId lane, Generation generation, Instant now) {
  wakeups_.reserve(channels_.size() + 1);
  OriginChannel& channel = *channels_.emplace_back(std::make_unique<OriginChannel>());
  channel.lane = lane;
  channel.generation = generation;
  channel.dialled_at = now;
  wake(channel);
  return channel;
}

OriginChannel* LaneTable::dial(Lane& lane, Instant now) {
  lane.generation = successor(lane.generation);
  const LaneId id{static_cast<std::uint8_t>(&lane - streams_.data())};
  OriginChannel& channel = add_channel(id, lane.generation, now);
  channel.spare = !lane.fallback && lane.failures > 0 && lane.current == nullptr && fabric_works();
  channel.urgent = redial_interval(now) == kAskAgain;
  return &channel;
}

void LaneTable::probe_all(Instant now) {
  for (Lane& lane : streams_) {
    if (lane.current != nullptr && lane.current->is_up()) probe(*lane.current, now);
  }
}

void LaneTable::probe(OriginChannel& channel, Instant now) {
  if (channel.probe_wanted_at != kNever) return;
  channel.probe_wanted_at = now;
  wake(channel);
}

void LaneTable::handle_welcome(OriginChannel& channel, wire::Verdict verdict, Instant now) {
  Lane& lane = (*this)[channel];
  observe_round_trip(channel, now - std::min(now, channel.greeted_at));
  if (&channel == lane.rival && verdict == wire::Verdict::welcome_but_busy &&
      lane.current->is_up()) {
    // Busy is not dead, and replacing the connection would only add to the load.
    STILE_RARE("lanes: busy connection kept");
    lane.current->heard_at = now;
    lane.current->answered = true;
    hang_up(channel);
    return;
  }
  if (&channel == lane.rival && verdict != wire::Verdict::welcome_alone &&
      now < may_back_off_until(*lane.current, now)) {
    STILE_RARE("lanes: a rival is too early");
    lane.retry_at = std::min(now + kAskAgain, may_back_off_until(*lane.current, now));
    hang_up(channel);
    return;
  }
  if (&channel == lane.rival) {
    STILE_RARE("lanes: rival wins");
    // The lane's rate is that of a connection that had stopped, and it has been unused long enough.
    if (unmoved_since(*lane.current) <= now - kLongestRest) lane.estimate.end_rest();
    lane.lost_connection |= lane.current->is_up();
    hang_up(*lane.current);
  } else if (lane.rival != nullptr) {
    hang_up(*lane.rival);
  }
  channel.state = State::up;
  channel.slow = lane.poor_spells == 2;
  channel.handshake = now - channel.dialled_at;
  if (std::exchange(lane.lost_connection, false)) ++counters_.lanes_replaced;
  choose_carriers(now);
}

void LaneTable::lose(OriginChannel& channel, Instant now) {
  if (channel.is_closed()) return;
  if (channel.is_extra()) return hang_up(channel);
  Lane& lane = (*this)[channel];
  if (channel.is_up()) {
    lane.lost_connection = true;
    if (now - channel.dialled_at >= kStableAfter) lane.failures = 0;
  }
  // The first retry is at once. Jitter keeps a port's many peers out of step.
  const Duration backoff =
      std::min(kLongestBackoff, kShortestBackoff * ((1 << std::min(lane.failures, 8U)) / 2));
  lane.retry_at = now + backoff * (50 + static_cast<int>(jitter_() % 51)) / 100;
  ++lane.failures;
  hang_up(channel);
  choose_carriers(now);
}

void LaneTable::hang_up(OriginChannel& channel) {
  Lane& lane = (*this)[channel];
  if (&channel == lane.current) lane.current = lane.rival;
  lane.rival = nullptr;
  channel.state = State::closed;
  wake(channel);
  choose_standbys();
  orphan_flights(channel);
}

void LaneTable::hang_up_all() {
  for (const auto& channel : channels_) {
    channel->flights.clear();
    channel->flight_bytes = 0;
  }
  close_streams();
  has_backlog_ = false;
  for (Lane& lane : own_lanes()) {
    while (lane.current != nullptr) hang_up(*lane.current);
    lane.failures = 0;
    lane.retry_at = {};
  }
  orphans_.clear();
  target_clock_ = Duration::min();  // The next to answer may be another machine.
  fallback_carries_ = fabric_distrusted_ = led_by_fallback_ = false;
}

// A dead lane is not a flushed lane: its operations stay unsettled, and so the
// flush follows them to whichever lane takes them next.
void LaneTable::orphan_flights(OriginChannel& channel) {
  for (; !channel.flights.empty(); channel.flights.pop()) {
    orphans_.insert(channel.flights.front().range);
  }
  channel.flight_bytes = 0;
}

std::unique_ptr<OriginChannel> LaneTable::forget(OriginChannel& channel) {
  std::erase(wakeups_, &channel);
  channel.wakeup_queued = true;  // So that wake() passes it by.
  const auto found = std::find_if(channels_.begin(), channels_.end(),
                                  [&](const auto& owned) { return owned.get() == &channel; });
  std::unique_ptr<OriginChannel> owned = std::move(*found);
  channels_.erase(found);
  return owned;
}

void LaneTable::wake(OriginChannel& channel) {
  if (!std::exchange(channel.wakeup_queued, true)) wakeups_.push_back(&channel);
}

OriginChannel* LaneTable::poll_wakeup() {
  if (wakeups_.empty()) return nullptr;
  OriginChannel* channel = wakeups_.front();
  wakeups_.erase(wakeups_.begin());
  channel->wakeup_queued = false;
  return channel;
}

bool LaneTable::any_up() const {
  return std::any_of(channels_.begin(), channels_.end(),
                     [](const auto& channel) { return channel->is_up() && !channel->is_extra(); });
}

const OriginChannel* LaneTable::other(const OriginChannel& channel) const {
  const Lane& lane = (*this)[channel];
  return &channel == lane.current ? lane.rival : lane.current;
}

}  // namespace stile::protocol
