#include "protocol/multipath/loss_detector.hpp"

#include <utility>

#include "protocol/markers.hpp"
#include "protocol/multipath/congestion.hpp"
#include "protocol/multipath/put_limit.hpp"

namespace stile::protocol {
namespace {

constexpr int kMostBackoff = kLongestTimeout / 1ms;

const wire::LaneReport& entry_for(const OriginChannel& channel, const wire::Report& report) {
  static constexpr wire::LaneReport kUnknownConnection{.quiet_us = UINT32_MAX};
  const auto found = std::ranges::find_if(report.lanes, [&](const wire::LaneReport& entry) {
    return entry.lane == channel.lane && entry.stream == channel.stream &&
           entry.generation == channel.generation;
  });
  return found == report.lanes.end() ? kUnknownConnection : *found;
}

/// How much of its stream was waiting for the network by then. If the socket has yet to take a
/// bundle that it was offered by then, it has been full all along, and its last bytes only
/// replace those that have arrived.
std::uint64_t queued_by(const OriginChannel& channel, Instant then) {
  const Flights& flights = channel.flights;
  const bool kept_full =
      channel.output.is_blocked() && !flights.empty() && flights.back().sent_at <= then;
  return kept_full ? channel.progress.written_bytes() : channel.written_by(then);
}

void make_up(OriginChannel& channel, Duration time, Instant now) {
  channel.delivery.make_up(time, channel.owed_since(), now);
}

}  // namespace

// Round trips have both ends' waits for a thread in them, and so on a busy node timeouts are long.
// A path that has brought nothing at all is not given so long while a fallback stands idle.
bool LossDetector::is_late(const Path& path, const wire::LaneReport& entry) const {
  const Instant since = lagging_since(*path.current, entry);
  if (since >= reported_at_) return false;
  const bool has_stopped = 1us * entry.quiet_us >= kLapse;
  return std::ranges::any_of(paths_.all(), [&](const Path& sibling) {
    const bool would_take =
        paths_.carries(sibling) || ((sibling.fallback || sibling.benched) && sibling.works());
    if (&sibling == &path || !would_take) return false;
    const bool is_spare = has_stopped && sibling.fallback && sibling.current->is_idle();
    const Duration wait = std::min(timeout(path, sibling), is_spare ? kLapse : kLongestTimeout);
    return std::min(sibling.current->delivery.latest_sent_at(), reported_at_) >= since + wait;
  });
}

// A path is waited for as long as its copy would take. So copies add no more to a full link than
// the path would have, had it kept going. Its jitter is added, but a poor path's must not excuse
// it: one that has always lagged gets none, or each of its trials would leave the others idle.
Duration LossDetector::timeout(const Path& path, const Path& sibling) const {
  Duration copy{};
  for (const Direction way : {Direction::out, Direction::in}) {
    Rate best(0);
    for (const Path& each : paths_.all()) best = std::max(best, each[way].proven());
    if (best > Rate(0)) copy += best.time_for(path.current->owed_bytes(way));
  }
  const Direction its_way =
      path.current->flights.reply_bytes() > 0 ? Direction::in : Direction::out;
  const bool poor = std::max(path[its_way].proven(), path[its_way].rate()) * kLagFactor <
                    sibling[its_way].proven();
  // Nor does one that reports have shown to stand still, beside a sibling that has met no queue. On
  // fast paths, jitter is mostly the time that the target took to report.
  const bool stalled = path[its_way].rate() * kLagFactor < path[its_way].proven() &&
                       !sibling[its_way].is_measured() && sibling.current->is_idle();
  const Duration jitter =
      poor || stalled ? 0ns : std::min(path.rtt.jitter(), sibling.rtt.timeout());
  copy = std::max({copy, sibling.rtt.smoothed(), tuning_.retransmit_after});
  return std::min((path.rtt.minimum() + jitter + copy) * backoff_, kLongestTimeout);
}

Instant LossDetector::lagging_since(const OriginChannel& channel,
                                    const wire::LaneReport& entry) const {
  // A read that is unanswered is silence, at either end, whatever the stream brings.
  if (channel.is_pulling()) return channel.references->pulls.moved_at();
  if (entry.pull_is_overdue != 0) return reported_at_ - 1us * entry.quiet_us;
  const Instant owed_since = channel.owed_since();
  if (entry.busy || owed_since == kNever) return kNever;
  // A target that is receiving says so. This path loses its answers, whatever else it delivers.
  const Instant mute_since = std::max(channel.probe.sent_at(), channel.heard.at());
  if (mute_since <= reported_at_ - kTcpRecovery) return mute_since;

  Instant since = std::max(owed_since, channel.delivery.kept_pace_at());
  // It owes only answers, which the target may have been slow to send.
  if (!channel.progress.is_behind()) since = std::max(since, reported_at_ - 1us * entry.quiet_us);
  return since;
}

// Each byte makes up for the time in which the best sibling would deliver eight. But an eighth
// of a slow sibling is a second for a piece, and all behind it waits. So a path that needs longer
// for a piece than any is waited for is held to more.
void LossDetector::credit(Path& path, Direction way, std::size_t bytes, Instant when) {
  OriginChannel& channel = *path.current;
  if (bytes == 0) return;
  const std::size_t copy_bytes = std::min(bytes + channel.owed_bytes(way), tuning_.piece_bytes);
  Rate best(0);
  for (const Path& sibling : paths_.all()) {
    if (&sibling == &path || !paths_.carries(sibling)) continue;
    // One that has nothing to send can prove nothing, but TCP's first window would take a piece.
    const Duration trip = sibling.rtt.minimum() + kSlowestTick;
    const Rate idle = sibling.current->is_idle() ? Rate::of(copy_bytes, trip) : Rate(0);
    best = std::max({best, sibling[way].proven(), idle});
  }
  const Duration at_a_crawl = Rate::of(tuning_.piece_bytes, kLongestTimeout).time_for(bytes);
  // The budget's refusal runs out only for a path that is too slow to make progress in time.
  if (!paths_.can_afford_to_leave(path, when, when))
    make_up(channel, Rate::of(tuning_.piece_bytes, kLongestPacingDelay).time_for(bytes), when);
  make_up(channel,
          std::clamp(at_a_crawl, best.time_for(kCrawlFactor * bytes),
                     best.time_for(kLagFactor * bytes)),
          when);
}

void LossDetector::hedge(OriginChannel& channel, Instant now) {
  STILE_RARE("lanes: lane silenced");
  Path& path = paths_[channel];
  path.lost_work_at = paths_[channel.lane].lost_work_at = now;
  if (!channel.flights.empty()) {
    path[channel.flights.front().direction()].rest(now - std::min(now, channel.owed_since()), now);
    // An extra stream is closed, so it cannot lose work again.
    if (!channel.is_extra())
      backoff_ = static_cast<std::int16_t>(std::min(2 * backoff_, kMostBackoff));
    path.rtt.forget_minimum();  // A path that has become longer looks just like this.
  }
  channel.suspicion.confirm();
  channel.invited = false;
  paths_.orphan_flights(channel);
  paths_.probe(channel, now);
}

Duration LossDetector::probe_timeout() const {
  Duration jitter = paths_.carriers() > 0 ? kLongestRtt : 0ns;
  for (const Path& path : paths_.all()) {
    if (paths_.carries(path)) jitter = std::min(jitter, path.rtt.jitter());
  }
  return paths_.min_rtt() + std::max(jitter, tuning_.probe_after);
}

// Work that trickles in is progress, but brings no news of idle siblings. And a silent path that
// still delivers must not be replaced for want of news.
bool LossDetector::needs_report(Instant now) const {
  Duration timeout = kLongestTimeout;
  for (const Path& path : paths_.all()) {
    if (paths_.carries(path)) timeout = std::min(timeout, path.rtt.timeout());
  }
  return std::ranges::any_of(paths_.all(), [&](const Path& path) {
    if (path.is_up() && !path.works()) return now - reported_at_ >= kSlowestTick / 2;
    if (!paths_.carries(path)) return false;
    const OriginChannel& channel = *path.current;
    return std::max(channel.owed_since(), channel.delivery.kept_pace_at()) <=
           now - timeout - kSlowestTick;
  });
}

// Paths are judged as of when the report was made, since our own thread may have been slow to
// read it. That is as long after the last one as the target's clock says, give or take its drift.
void LossDetector::handle_report(const wire::Report& report, OriginChannel& bearer, Instant now) {
  // No report is overtaken by so much, unless the clock has been set back.
  const bool first =
      target_clock_ == Duration::min() || report.clock < target_clock_ - kLongestRest;
  const Duration elapsed = first ? 0ns : std::min(report.clock - target_clock_, kProgressDeadline);
  if (elapsed < 0ns) {
    STILE_RARE("lanes: a report was overtaken");
    if (report.answers_probe) handle_answer(bearer, now);
    return;
  }
  target_clock_ = report.clock;
  const Duration at_most = now - std::min(now, reported_at_);
  reported_at_ = first || elapsed >= at_most
                     ? now
                     : std::min(now, reported_at_ + elapsed + elapsed / kClockTolerance);
  // The budget is for full links, and a question that is answered at once has crossed none.
  const bool is_clear = report.answers_probe && bearer.probe.composed_at() > now - 2 * kUsualLag;
  if (report.answers_probe) handle_answer(bearer, now);
  return_delay_ += (std::min(now - reported_at_, kLongestRtt) - return_delay_) / 4;

  for (Path& path : paths_.all()) {
    if (!path.is_up()) continue;
    measure(path, entry_for(*path.current, report), elapsed, now);
    count_replies(path, now);
  }
  // Reports that have piled up while we were stopped show nothing of the link.
  if (now - reported_at_ < kLongestTimeout) look_for_a_crawl(report, elapsed);
  for (Path& path : paths_.all()) {
    if (!path.works() || !is_late(path, entry_for(*path.current, report))) continue;
    for (Path& each : paths_.all()) {
      if (&each != &path && !shares_the_fault(each, *path.current, report)) continue;
      const Instant since = lagging_since(*each.current, entry_for(*each.current, report));
      if (!is_clear && !paths_.can_afford_to_leave(each, since, reported_at_)) continue;
      each.current->suspicion.raise();
      paths_.wake(*each.current);
    }
  }
}

// Hedges keep flights young, so a crawl also shows as payload that keeps arriving and moves
// nothing. A long gap between reports may be a pause, and work that waits for the target's threads
// has arrived.
void LossDetector::look_for_a_crawl(const wire::Report& report, Duration elapsed) {
  RepeatBudget* const budget = paths_.budget();
  if (budget == nullptr) return;
  bool trickles = false;
  for (const Path& path : paths_.all()) {
    if (!path.is_up() || entry_for(*path.current, report).busy) continue;
    const OriginChannel& channel = *path.current;
    const bool pulls = channel.flights.reply_bytes() > 0;
    if (!pulls && !path.is_sending()) continue;
    const Instant since = pulls ? channel.unreplied_since() : channel.unarrived_since();
    const Instant came_at = pulls ? channel.heard.at() : channel.delivery.advanced_at();
    // What was ahead of the payload passes a broken MTU too.
    if (since > came_at - kLapse - path.rtt.minimum()) continue;
    // Puts may have waited for our own thread to write them.
    if (pulls) budget->observe_delivery(since, came_at);
    trickles |= came_at > reported_at_ - kTcpRecovery;
  }
  if (!trickles) return;
  crawled_ = std::chrono::round<decltype(crawled_)>(
      std::min(crawled_ + std::min(elapsed, kLongestTimeout), kProgressDeadline));
  budget->observe_delivery(reported_at_ - crawled_, reported_at_);
}

// A lane's verdict is that of its own connection, and takes its streams too. Of a fabric that has
// stalled as a whole all lanes are judged at once, or the work would try each before the fallback.
bool LossDetector::shares_the_fault(const Path& path, const OriginChannel& late,
                                    const wire::Report& report) const {
  if (!path.works()) return false;
  const Duration doubt = std::min(kTimeoutsPerDoubt * probe_timeout(), kLapse);
  const auto stands_still = [&](const Path& each) {
    const OriginChannel& channel = *each.current;
    const wire::LaneReport& entry = entry_for(channel, report);
    if (lagging_since(channel, entry) >= reported_at_) return false;
    // One that owes only a probe's answer has no work to lose, and that answer acquits it.
    return 1us * entry.quiet_us >= doubt ||
           (channel.flights.empty() && channel.heard.at() <= reported_at_ - doubt);
  };
  if (path.current->lane != late.lane) {
    return !path.fallback && std::ranges::all_of(paths_.all(), [&](const Path& each) {
      return each.fallback || !each.works() || stands_still(each);
    });
  }
  // Nothing has come by that lane, not even the answer to a probe.
  return !path.current->is_extra() &&
         lagging_since(*path.current, entry_for(*path.current, report)) <=
             reported_at_ - path.rtt.minimum() - tuning_.retransmit_after;
}

void LossDetector::handle_answer(OriginChannel& channel, Instant now) {
  Path& path = paths_[channel];
  const Instant asked_at = std::min(now, channel.probe.note_answer());
  channel.delivery.note_delivered(asked_at);
  observe_rtt(path, now - asked_at, channel.flights.reply_bytes() == 0);
  STILE_RARE_IF(channel.is_silent(), "lanes: silent lane recovers");
  channel.suspicion.note_answer();
  if (path.replacement != nullptr) paths_.hang_up(*path.replacement);
  // Whatever the target's clock says, it had the question before it answered.
  reported_at_ = std::max(reported_at_, asked_at);
}

// One acknowledgement is one sample, however many flights it settles. Otherwise a single pause
// would pass for a long path.
void LossDetector::handle_settled(OriginChannel& channel, const Flight& newest, Instant now) {
  if (newest.pulls() || newest.end_bytes > channel.progress.arrived_bytes())
    observe_delivery(channel, newest, now);
  channel.progress.note_arrived(newest.end_bytes);
  if (!newest.pulls()) return;
  for (Path& path : paths_.all()) bound_reply_rate(path, now);
}

// A slow link brings a packet or a burst of them at a time, with pauses. A fast one brings more at
// once or, if our thread keeps up with it, one burst right behind another. What one stream finds
// goes for all on its lane: one that was believed slow would be asked for too little to show
// otherwise.
void LossDetector::handle_replies_read(const OriginChannel& channel, std::size_t bytes,
                                       Duration gap) {
  if (paths_.budget() != nullptr) paths_.budget()->earn(bytes);
  RateEstimator& lane = paths_[channel.lane][Direction::in];
  const std::size_t pieces = bytes / tuning_.piece_bytes;
  if (pieces >= 2 ||
      (2 * bytes >= tuning_.piece_bytes && Rate::of(bytes, gap) >= kFastestLane / 4)) {
    lane.observe_plenty(pieces);
  } else if (bytes < channel.flights.reply_bytes()) {
    lane.observe_trickle();
  }
  if (!outruns_threads(channel)) return;
  for (Path& path : paths_.all()) {
    if (path[Direction::in].is_measured() && path.is_up() && path.current->lane == channel.lane)
      path[Direction::in].presume_fast();
  }
}

bool LossDetector::outruns_threads(const OriginChannel& channel) const {
  return paths_[channel.lane][Direction::in].outruns_threads();
}

// Replies show a rate only once a whole flight has them. Until then a slow path would be presumed
// fast, and be given all the work.
void LossDetector::bound_reply_rate(Path& path, Instant now) const {
  if (!path.works() || outruns_threads(*path.current)) return;
  const Instant due = now - path.rtt.minimum();
  const Flight* oldest = path.current->oldest_pull();
  if (oldest == nullptr || oldest->sent_at > due - tuning_.retransmit_after) return;
  path[Direction::in].observe_at_most(Rate::of(oldest->backlog_bytes, due - oldest->sent_at));
}

void LossDetector::observe_delivery(OriginChannel& channel, const Flight& flight, Instant when) {
  const Direction way = flight.direction();
  if (when <= flight.composed_at) return;
  Path& path = paths_[channel];
  const Duration took = when - flight.composed_at;
  channel.delivery.note_delivered(flight.composed_at);
  if (flight.backlog_bytes >= tuning_.piece_bytes) {
    path[way].observe_delivery(flight.backlog_bytes, took, memory_bytes());
    if (way == Direction::out) share_rate(Rate::of(flight.backlog_bytes, took));
  } else if (way == Direction::out && nears_put_limit(paths_, tuning_, flight.backlog_bytes)) {
    // It says too little of the link to speak for the node.
    path[way].observe_delivery(flight.backlog_bytes, took, memory_bytes());
  }
  if (way == Direction::in) {
    const Duration queued = took - path.rtt.minimum();
    if (queued < tuning_.retransmit_after || outruns_threads(channel)) {
      path[way].observe_kept_up(flight.backlog_bytes, took, memory_bytes());
    } else {
      STILE_RARE("lanes: replies show a lane's rate");
      path[way].observe_behind(flight.backlog_bytes, queued, memory_bytes());
      path[way].rest(queued, when);
    }
  }
  observe_rtt(path, took, way == Direction::out);
}

// It seldom changes, so threads only read it.
void LossDetector::share_rate(Rate of_puts) const {
  Congestion* const node = paths_.congestion();
  const bool is_quick = of_puts.time_for(tuning_.opening_bytes) < kLeaseTerm / 2;
  if (node != nullptr && node->puts_are_quick.load(std::memory_order_relaxed) != is_quick)
    node->puts_are_quick.store(is_quick, std::memory_order_relaxed);
}

// Extra streams carry because threads are the limit. Puts and probes then wait at the target for
// their turn at a fence, and for one of its rarer reports. A target says so itself when it is busy.
// As jitter, those waits would only put off every failover.
void LossDetector::observe_rtt(Path& path, Duration sample, bool behind_puts) {
  if (behind_puts && is_wide() && !path[Direction::out].is_measured() && path.rtt.minimum() > 0ns)
    sample = std::min(sample, 2 * path.rtt.minimum() + tuning_.retransmit_after);
  paths_.observe_rtt(path, sample);
}

// Bytes that wait unread at the target have arrived, so a busy target makes no path look slow.
void LossDetector::measure(Path& path, const wire::LaneReport& entry, Duration elapsed,
                           Instant now) {
  OriginChannel& channel = *path.current;
  const std::size_t delivered = channel.progress.note_report(entry.arrived_bytes);
  if (paths_.budget() != nullptr) paths_.budget()->earn(delivered);
  const std::uint64_t arrived = channel.progress.reported_bytes();
  const Instant advanced_at = reported_at_ - 1us * entry.quiet_us;
  channel.delivery.note_arrival(advanced_at);
  if (const Flight* flight = channel.last_to_arrive(arrived); flight && !flight->pulls()) {
    observe_delivery(channel, *flight, now);
  }
  channel.progress.note_arrived(arrived);
  if (!channel.sends_in_vain()) credit(path, Direction::out, delivered, advanced_at);
  // A probe on the lane's own connection waits in the same queues as its streams' puts.
  if (OriginChannel* const own = paths_[channel.lane].current;
      channel.is_extra() && delivered > 0 && own != nullptr && own->flights.empty())
    own->delivery.excuse_until(std::max(own->delivery.kept_pace_at(), advanced_at));
  // A path that goes far faster than the incast is not behind the same queue.
  const bool apart = path[Direction::out].proven().time_for(tuning_.piece_bytes) < kTrickleTime / 4;
  path.pacer.set_pacing_delay(apart ? 0ms : 1ms * entry.pacing_delay_ms);
  // A busy target holds a lane back only by leaving its socket full. One that was behind, and has
  // gone on trickling, has room there: the report has merely caught it being read.
  const bool trickles = channel.progress.is_behind() && delivered < tuning_.piece_bytes &&
                        path[Direction::out].rate().time_for(tuning_.piece_bytes) > kTrickleTime;
  const bool held_back = entry.busy && !trickles;
  if (held_back) make_up(channel, elapsed, reported_at_);

  RateEstimator& estimator = path[Direction::out];
  // A later write hides how much had been written before, but what was due stays due.
  const std::uint64_t was_due = channel.progress.overdue_bytes();
  const std::uint64_t due =
      std::max(was_due, queued_by(channel, reported_at_ - path.rtt.minimum()));
  const bool behind = due > arrived && !held_back;
  channel.progress.note_overdue(behind ? due : 0);
  // Its socket has run dry, so we may have been slow to fill it.
  if (was_due <= arrived) channel.delivery.excuse_until_drained();
  if (due <= arrived && delivered >= tuning_.piece_bytes) {
    estimator.observe_kept_up(delivered, elapsed, memory_bytes());
  }
  // It shows its rate only if it cannot have run dry between two reports.
  // A fast path that is less than a piece short has no queue: the end of a chunk awaits our thread.
  const bool loose_end =
      due < arrived + tuning_.piece_bytes && !estimator.is_measured() &&
      estimator.proven().time_for(tuning_.piece_bytes) < tuning_.retransmit_after;
  if (behind && was_due > arrived && !loose_end) {
    STILE_RARE("lanes: a lane shows its rate");
    estimator.observe_behind(delivered, elapsed, memory_bytes());
    if (!channel.is_silent()) estimator.rest(elapsed, now);
    estimator.fall_short(elapsed - paths_.others_rate(channel).time_for(kPoorFactor * delivered));
  } else if (due <= arrived) {
    estimator.clear_shortfall();
  }
}

void LossDetector::count_replies(Path& path, Instant now) {
  OriginChannel& channel = *path.current;
  const std::size_t bytes = channel.replies.take_bytes();
  // On a slow link the first flight takes seconds, and until then a copy would seem to be free.
  // What comes within a round trip answers gets that the path has lost since.
  if (path[Direction::in].proven() == Rate(0) && bytes > 0 &&
      channel.unreplied_since() < now - path.rtt.minimum()) {
    path[Direction::in].observe_delivery(bytes, now - channel.unreplied_since(), 0);
  }
  credit(path, Direction::in, bytes, channel.heard.at());
}

}  // namespace stile::protocol
