// Whether a lane's work would arrive sooner by another, and whether the copy can be afforded.
// docs/protocol.md has it all on one page.
#include <algorithm>

#include "protocol/lane_table.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {

using Standing = OriginChannel::Standing;

// A lane that has been quiet, or late, for some time is expected to be so for as long again. A
// hedge is worth it if the copy would arrive in half that time. So when all are late, none is.
bool LaneTable::is_worth_a_hedge(Duration original, Duration copy, Instant now) const {
  return (original - std::max<Duration>(tuning_.reissue_after, lull(now))) / 2 >= copy;
}

void LaneTable::judge(OriginChannel& channel, const wire::LaneReport& entry, Instant now) {
  if (entry.busy || channel.owed_since() >= reported_at_) return;
  const CopyTimes copy = copy_times(channel, now);
  if (is_worth_a_hedge(stopped_for(channel, entry), copy.by_any_lane, now)) {
    channel.standing = std::max(channel.standing, Standing::accused);
    wake(channel);
  } else if (is_worth_a_hedge(crawls_for(channel), copy.by_carrier, now) ||
             replies_crawl(channel, reported_at_)) {
    STILE_RARE("lanes: a crawling lane is hedged");
    hedge(channel, now);
  }
}

// The quiet may be of our making, if we were slow to fill the socket or to read from it. But a
// connection that loses all that it sends can still take bytes and bring some, so that excuse
// wears out.
Duration LaneTable::stopped_for(const OriginChannel& channel, const wire::LaneReport& entry) const {
  const Instant owed_since = channel.owed_since();
  const bool excusable = !channel.is_behind() || owed_since > reported_at_ - kStoppedAfter;
  // A socket may have room that it made long ago, so taking bytes is the weaker excuse.
  const Instant drained_at =
      owed_since > reported_at_ - kLongestDoubt ? channel.drained_at : Instant{};
  const Instant stirred_at =
      excusable ? std::max(channel.heard_at, drained_at) : channel.advanced_at;
  Duration quiet = reported_at_ - std::max(owed_since, stirred_at);
  // And one that loses all its answers can still deliver.
  if (channel.is_behind() || owed_since > reported_at_ - kStoppedAfter) {
    quiet = std::min<Duration>(quiet, std::chrono::microseconds(entry.quiet_us));
  }
  // A lane with no work keeps nothing waiting, and may take its whole round trip over a probe.
  return channel.flights.empty() ? quiet - (*this)[channel].estimate.round_trip() : quiet;
}

// A rate that rests on a moment's lateness may be nothing but jitter.
Duration LaneTable::crawls_for(const OriginChannel& channel) const {
  const LaneEstimate& estimate = (*this)[channel].estimate;
  const Instant long_ago = reported_at_ - estimate.round_trip() - tuning_.reissue_after;
  // A socket that keeps taking a little of one long bundle has never had all of it long ago.
  const bool late = channel.written_by(long_ago) > channel.arrived_bytes ||
                    channel.unarrived_since() <= reported_at_ - kStoppedAfter;
  const bool crawls = channel.is_behind() && !channel.flights.empty() && late;
  return crawls ? estimate.rate().time_for(channel.unarrived_bytes()) : 0ns;
}

// No report shows whether replies are only waiting in our own socket, or for TCP's slow start. So
// they get a tick more, and a few round trips.
bool LaneTable::replies_crawl(const OriginChannel& channel, Instant when) const {
  const Lane& lane = (*this)[channel];
  const Instant since = channel.pulling_since();
  const Instant long_ago =
      when - lane.estimate.round_trip() - 7 * round_trip() - tuning_.reissue_after - kSlowestTick;
  if (since == kNever || channel.flights.front().sent_at > long_ago) return false;
  // A sibling that has fetched nothing yet is trusted to do better only than a rate that is known.
  const bool known = channel.is_pulling_a_backlog();
  const Duration needs = known ? lane.pull_rate.time_for(channel.flight_bytes) : 0ns;
  const Duration copy =
      pull_time(channel, channel.flight_bytes, when, known ? kFastestLane : Rate(0));
  return is_worth_a_hedge(std::max(when - since, needs), copy, when);
}

LaneTable::CopyTimes LaneTable::copy_times(const OriginChannel& channel, Instant now) const {
  const std::size_t copy_bytes = std::min(channel.flight_bytes, channel.unarrived_bytes());
  CopyTimes best;
  for (const Lane& lane : streams_) {
    if (!works(lane.current) || lane.current == &channel) continue;
    if (lane.current->is_extra() && lane.stands_by) continue;
    const OriginChannel& other = *lane.current;
    const Rate rate = lane.estimate.rate();
    const Duration late =
        other.is_behind() ? reported_at_ - std::min(reported_at_, other.unarrived_since()) : 0ns;
    const Duration sending =
        std::max(late, rate.time_for(other.unarrived_bytes())) + rate.time_for(copy_bytes);
    // By a lane that stands by, the copy would meet the very queues that hold up the original.
    const Duration path = lane.estimate.round_trip() + (lane.stands_by ? lull(now) : 0ms);
    // A rate that was learnt from a stall can be next to nothing, and an idle lane keeps it. So
    // rates are no reason to wait long for a lane that has stopped.
    best.by_any_lane =
        std::min(best.by_any_lane, path + std::min(sending, std::max(late, kSlowestTick)));
    if (carries_data(other)) best.by_carrier = std::min(best.by_carrier, path + sending);
  }
  return best;
}

void LaneTable::hedge(OriginChannel& channel, Instant now) {
  if (!pay_for_hedge(channel, now)) {
    STILE_RARE("lanes: no budget for a hedge");
    ++counters_.hedges_refused;
    channel.standing = Standing::sound;
    return;
  }
  STILE_RARE("lanes: lane silenced");
  if (!channel.flights.empty()) {
    ++counters_.hedges;
    LaneEstimate& estimate = (*this)[channel].estimate;
    const Duration waited =
        now - std::min({now, channel.unarrived_since(), channel.pulling_since()});
    // No report will show how slowly its replies come, and they will not be waited for.
    if (const Flight& oldest = channel.flights.front(); oldest.pulls) {
      estimate.observe_behind(oldest.bytes, waited, 0);
      Rate& pull_rate = (*this)[channel].pull_rate;
      pull_rate = std::min(pull_rate > Rate(0) ? pull_rate : kFastestLane, estimate.rate());
      channel.pulled_at = now;
    }
    estimate.blame(waited, now);
    estimate.forget_round_trip();  // A path that has become longer looks just like this.
    channel.probe_stale = channel.probe_composed_at <= channel.flights.back().composed_at;
  }
  channel.standing = Standing::silent;
  channel.invited = false;
  orphan_flights(channel);
  probe(channel, now);
  choose_carriers(now);
  close_spent_streams();
}

// Only a lane that crawls pays. One that has stopped may never deliver, and congestion is no reason
// to wait for it: a node that is short of threads believes in that too.
bool LaneTable::pay_for_hedge(const OriginChannel& channel, Instant now) {
  const Duration waited = now - std::min({now, channel.owed_since(), channel.pulling_since()});
  if (channel.is_accused() || channel.flights.empty() || waited >= kStoppedAfter) return true;

  // A copy that has a path to itself takes nothing from anybody.
  if (siblings_are_idle(channel) && !route_is_full(channel, now - waited, now)) {
    if (cross_traffic_.is_ruled_out(now - waited / 2, now)) return true;
    // Only a probe can show that. A lane that crawls makes progress, so the timer sends none.
    for (const Lane& lane : streams_) {
      const bool is_sibling = carries_data(lane) && lane.current->lane != channel.lane;
      if (is_sibling && !cross_traffic_.is_likely(now)) probe(*lane.current, now);
    }
  }
  return budget_.spend(channel.flight_bytes);
}

// Another connection gets through the same links, but queues there. So this one has only lost a
// packet, whatever a probe that slips through may say, and a copy would meet the same queue.
bool LaneTable::route_is_full(const OriginChannel& channel, Instant since, Instant now) const {
  return channel.route != 0 && std::ranges::any_of(streams_, [&](const Lane& lane) {
           const OriginChannel* other = lane.current;
           return works(other) && other->lane != channel.lane && other->route == channel.route &&
                  other->advanced_at > since &&
                  (is_congested(now) || other->unarrived_bytes() > tuning_.piece_bytes);
         });
}

bool LaneTable::siblings_are_idle(const OriginChannel& channel) const {
  return std::ranges::none_of(streams_, [&](const Lane& lane) {
    return carries_data(lane) && lane.current->lane != channel.lane &&
           lane.current->unarrived_bytes() > wire::kMaxInlineBytes;
  });
}

}  // namespace stile::protocol
