// What the target's reports say of each lane: how fast it is, and whether its work would
// arrive sooner by another. docs/protocol.md has it all on one page.
#include <algorithm>
#include <utility>

#include "protocol/lane_table.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using Standing = OriginChannel::Standing;

constexpr wire::LaneReport kUnknownConnection{.quiet_us = UINT32_MAX};

const wire::LaneReport& entry_for(const OriginChannel& channel,
                                  std::span<const wire::LaneReport> entries) {
  const auto found = std::ranges::find_if(entries, [&](const wire::LaneReport& entry) {
    return entry.lane == channel.lane && entry.generation == channel.generation;
  });
  return found == entries.end() ? kUnknownConnection : *found;
}

/// How much of its stream the channel's socket had taken by then, at least.
std::uint64_t written_by(const OriginChannel& channel, Instant then) {
  if (channel.written_at <= then) return channel.written_bytes;
  std::uint64_t bytes = 0;
  for (auto at = channel.flights.head(); at != channel.flights.tail(); ++at) {
    if (channel.flights[at].written_at > then) break;
    bytes = channel.flights[at].end_bytes;
  }
  return bytes;
}

/// When the socket was offered the oldest bytes that have not arrived, or never.
Instant unarrived_since(const OriginChannel& channel) {
  if (channel.arrived_bytes >= channel.composed_bytes && !channel.blocked) return kNever;
  for (auto at = channel.flights.head(); at != channel.flights.tail(); ++at) {
    if (channel.flights[at].end_bytes > channel.arrived_bytes) return channel.flights[at].sent_at;
  }
  return channel.blocked || channel.written_bytes > channel.arrived_bytes ? channel.written_at
                                                                          : kNever;
}

}  // namespace

bool LaneTable::are_all_behind() const {
  return carriers() > 0 && std::ranges::all_of(lanes_, [&](const Lane& lane) {
           return !carries_data(lane) || lane.current->overdue_bytes > 0;
         });
}

// A probe that is late, with none of our work ahead of it, has met the queue of others. Or only
// a slow thread, so each one that is prompt halves the time for which that is believed.
void LaneTable::look_for_queue(const OriginChannel& channel, Duration took, Instant now) {
  const bool late = took >= (*this)[channel.lane].estimate.round_trip() + tuning_.reissue_after;
  if (late && !channel.probe_led) return;
  if (late) queue_assumed_until_ = now + kStableAfter;
  // A lane that is not in use says something only if it is where the work would go.
  if (!carries_data(channel) && !are_all_behind()) return;
  if (!late)
    queue_assumed_until_ -= (queue_assumed_until_ - std::min(queue_assumed_until_, now)) / 2;
  queue_sought_at_ = std::max(queue_sought_at_, now - took);
}

void LaneTable::handle_answer(OriginChannel& channel, Instant now) {
  const Instant asked_at = std::exchange(channel.probe_composed_at, kNever);
  channel.probe_wanted_at = channel.probe_sent_at = kNever;
  const Duration took = now - std::min(now, asked_at);
  observe_round_trip(channel, took);
  if (!channel.is_silent()) look_for_queue(channel, took, now);
  STILE_RARE_IF(channel.is_silent(), "lanes: silent lane recovers");
  channel.standing = Standing::sound;
  if (OriginChannel* rival = (*this)[channel.lane].rival) hang_up(*rival);
  choose_carriers(now);
  // Whatever the target's clock says, it had the question before it answered.
  reported_at_ = std::max(reported_at_, std::min(now, asked_at));
}

// Lanes are judged as of when the report was made, since our own thread may have been slow to
// read it. That is as long after the last one as the target's clock says, give or take its drift.
void LaneTable::handle_report(const wire::Report& report, OriginChannel& witness, Instant now) {
  // No report is overtaken by so much, unless the clock has been set back.
  const bool first =
      target_clock_ == Duration::min() || report.clock < target_clock_ - kLongestRest;
  const Duration elapsed = first ? 0ns : std::min(report.clock - target_clock_, kProgressDeadline);
  if (elapsed < Duration::zero()) {
    STILE_RARE("lanes: a report was overtaken");
    if (report.answers_probe) handle_answer(witness, now);
    return;
  }
  target_clock_ = report.clock;
  const Duration at_most = now - std::min(now, reported_at_);
  reported_at_ = first || elapsed >= at_most
                     ? now
                     : std::min(now, reported_at_ + elapsed + elapsed / kClockTolerance);
  if (report.answers_probe) handle_answer(witness, now);
  return_delay_ += (std::min(now - reported_at_, kLapse) - return_delay_) / 4;

  for (Lane& lane : lanes_) {
    if (lane.current == nullptr || !lane.current->is_up()) continue;
    measure(*lane.current, entry_for(*lane.current, report.lanes), elapsed, now);
  }
  // A cold train that overflows a queue may stop on every lane before any has shown its rate.
  // One lane alone that stops is more likely to have failed.
  if (now < queue_assumed_until_ && carriers() > 1 && are_all_behind())
    budget_.note_congestion(now);
  for (const Lane& lane : lanes_) {
    if (works(lane.current)) judge(*lane.current, entry_for(*lane.current, report.lanes), now);
  }
  begin_trials(now);
}

// Probes can pass where data cannot, so only a connection that has work counts.
void LaneTable::note_arrival(OriginChannel& channel, std::uint64_t up_to_bytes) {
  if (up_to_bytes <= channel.arrived_bytes) return;
  if (!channel.flights.empty()) arrived_bytes_ += up_to_bytes - channel.arrived_bytes;
  channel.arrived_bytes = up_to_bytes;
}

// Bytes that wait unread at the target have arrived, so a busy target makes no lane look slow.
void LaneTable::measure(OriginChannel& channel, const wire::LaneReport& entry, Duration elapsed,
                        Instant now) {
  LaneEstimate& estimate = (*this)[channel.lane].estimate;
  const std::uint64_t arrived =
      std::clamp(entry.arrived_bytes, channel.reported_bytes, channel.composed_bytes);
  const std::size_t delivered = arrived - std::exchange(channel.reported_bytes, arrived);
  note_arrival(channel, arrived);
  const Duration quiet = std::chrono::microseconds(entry.quiet_us);
  if (&entry != &kUnknownConnection) {
    channel.advanced_at = std::max(channel.advanced_at, reported_at_ - quiet);
  }

  const std::uint64_t due = written_by(channel, reported_at_ - estimate.round_trip());
  const bool behind = !entry.busy && due > arrived;
  const std::uint64_t was_due = std::exchange(channel.overdue_bytes, behind ? due : 0);
  const auto is_late = [&](const Lane& lane) {
    return !carries_data(lane) || lane.current->overdue_bytes > 0 || lane.estimate.is_measured();
  };
  if (behind && was_due > 0 && delivered > 0 && std::ranges::all_of(lanes_, is_late)) {
    budget_.note_congestion(now);
  }
  if (behind && was_due > 0 && (was_due > arrived || channel.blocked)) {
    STILE_RARE("lanes: a lane shows its rate");
    estimate.observe_behind(delivered, elapsed, 2 * tuning_.bundle_bytes);
    if (!channel.is_silent()) estimate.blame(elapsed, now);
  } else if (!behind && !entry.busy && !channel.blocked && delivered >= tuning_.piece_bytes) {
    estimate.observe_kept_up(delivered, elapsed);
  } else if (entry.busy && arrived >= due && delivered >= tuning_.piece_bytes) {
    estimate.observe_kept_up(delivered, elapsed);
  }
}

// A hedge is worth it if the copy would arrive in half the time. A lane that has been quiet, or
// late, for some time is expected to be so for as long again. So when all are late, none is better.
void LaneTable::judge(OriginChannel& channel, const wire::LaneReport& entry, Instant now) {
  if (entry.busy) return;
  const Instant owed_since = std::min(unarrived_since(channel), channel.probe_sent_at);
  if (owed_since >= reported_at_) return;
  const LaneEstimate& estimate = (*this)[channel.lane].estimate;
  const Instant stirred_at = std::max({owed_since, channel.heard_at, channel.drained_at});
  const Duration stopped_for =
      std::min<Duration>(std::chrono::microseconds(entry.quiet_us), reported_at_ - stirred_at);
  // An estimate that rests on a moment's lateness may be nothing but jitter.
  const bool crawls = channel.overdue_bytes > 0 && !channel.flights.empty() &&
                      written_by(channel, reported_at_ - estimate.round_trip() -
                                              tuning_.reissue_after) > channel.arrived_bytes;
  const Duration needs = crawls ? estimate.rate().time_for(channel.unarrived_bytes()) : 0ns;

  // A rate that was learnt from a stall can be next to nothing, and an idle lane keeps it. So
  // unless bytes are seen to queue, rates are no reason to wait for a lane that has stopped.
  const bool congested = budget_.is_congested(now);
  const Duration longest_copy = congested ? kLapse : kSlowestTick;
  const Duration saving = std::max<Duration>(tuning_.reissue_after, congested ? lull(now) : 0ms);

  Duration by_carrier = Duration::max();
  Duration by_any = Duration::max();
  for (const Lane& lane : lanes_) {
    if (!works(lane.current) || lane.current == &channel) continue;
    const OriginChannel& other = *lane.current;
    const Rate rate = lane.estimate.rate();
    const Duration late = other.overdue_bytes > 0
                              ? reported_at_ - std::min(reported_at_, unarrived_since(other))
                              : 0ns;
    const Duration arrives =
        lane.estimate.round_trip() + std::max(late, rate.time_for(other.unarrived_bytes())) +
        rate.time_for(std::min(channel.flight_bytes, channel.unarrived_bytes()));
    // By a lane that stands by, the copy would meet the very queues that hold up the original.
    const Duration at_worst = lane.estimate.round_trip() + std::max(late, longest_copy);
    by_any = std::min(by_any, std::min(arrives, at_worst) + (lane.stands_by ? lull(now) : 0ms));
    if (carries_data(other)) by_carrier = std::min(by_carrier, arrives);
  }
  const auto is_slower_than = [&](Duration time, Duration other) {
    return (time - saving) / 2 >= other;
  };
  // Its own round trip excuses a lane with no work, which keeps nothing waiting.
  const Duration excuse = channel.flights.empty() ? estimate.round_trip() : 0ns;
  if (is_slower_than(stopped_for - excuse, by_any)) {
    channel.standing = std::max(channel.standing, Standing::accused);
    wake(channel);
  } else if (is_slower_than(needs, by_carrier)) {
    STILE_RARE("lanes: a crawling lane is hedged");
    hedge(channel, now);
  }
}

// A copy that has the other lanes to itself takes nothing from anybody. Any other is paid for.
// That of a lane which has stopped may go into debt, since the original may never come.
bool LaneTable::may_hedge(const OriginChannel& channel, Instant now) {
  // All its bytes may be arriving, and only its answers lost.
  const Duration waited = now - std::min({now, unarrived_since(channel), channel.probe_sent_at});
  if (channel.flights.empty() || waited >= kStoppedAfter) return true;
  const auto is_other_carrier = [&](const Lane& lane) {
    return carries_data(lane) && lane.current != &channel;
  };
  const bool others_idle = std::ranges::none_of(lanes_, [&](const Lane& lane) {
    return is_other_carrier(lane) && lane.current->unarrived_bytes() > wire::kMaxInlineBytes;
  });
  const bool asked_lately = queue_sought_at_ >= now - waited / 2;
  if ((others_idle || (channel.is_accused() && are_all_behind())) && asked_lately &&
      now >= queue_assumed_until_)
    return true;
  // A cold node does not know of congestion yet, but can see that the copy would only queue.
  const bool would_queue =
      std::ranges::all_of(lanes_,
                          [&](const Lane& lane) {
                            return !is_other_carrier(lane) ||
                                   lane.current->unarrived_bytes() > tuning_.piece_bytes;
                          }) &&
      std::ranges::any_of(lanes_, [&](const Lane& lane) {
        return is_other_carrier(lane) && lane.current->overdue_bytes > 0 &&
               lane.current->advanced_at > now - waited;
      });
  if (channel.is_accused() && !would_queue
          ? budget_.spend(channel.flight_bytes, now, is_congested(now))
          : budget_.spend_savings(channel.flight_bytes)) {
    return true;
  }
  for (const Lane& lane : lanes_) {
    if (others_idle && !asked_lately && is_other_carrier(lane)) probe(*lane.current, now);
  }
  return false;
}

void LaneTable::hedge(OriginChannel& channel, Instant now) {
  const Duration waited = now - std::min(now, unarrived_since(channel));
  if (!may_hedge(channel, now)) {
    STILE_RARE("lanes: no budget for a hedge");
    ++counters_.hedges_refused;
    channel.standing = Standing::sound;
    return;
  }
  STILE_RARE("lanes: lane silenced");
  if (!channel.flights.empty()) {
    ++counters_.hedges;
    LaneEstimate& estimate = (*this)[channel.lane].estimate;
    estimate.observe_behind(0, waited, 2 * tuning_.bundle_bytes);
    estimate.blame(waited, now);
    estimate.forget_round_trip();  // A path that has become longer looks just like this.
  }
  channel.standing = Standing::silent;
  channel.invited = false;
  orphan_flights(channel);
  probe(channel, now);
  choose_carriers(now);
}

// A lane that is believed slow gets no work, and so could never show that it has been mended.
void LaneTable::begin_trials(Instant now) {
  Rate best(0);
  for (const Lane& lane : lanes_) {
    if (carries_data(lane)) best = std::max(best, lane.estimate.rate());
  }
  for (Lane& lane : lanes_) {
    if (!carries_data(lane) || !lane.estimate.is_due_for_trial(now)) continue;
    if (detour(lane) > 0ns) probe(*lane.current, now);
    lane.estimate.begin_trial(best, now);
  }
}

void LaneTable::observe_round_trip(const OriginChannel& channel, Duration sample) {
  (*this)[channel.lane].estimate.observe_round_trip(sample);
  round_trip_ = std::min({round_trip_, sample, kLapse});
}

// Acknowledgements come in bursts, so the pace is taken over several windows.
void LaneTable::observe_progress(Duration wait, std::size_t bytes) {
  usual_wait_ += (std::min(wait, kLapse) - usual_wait_) / 8;
  pace_ = pace_.followed_by(bytes, wait, has_pace() ? 4 * kQueueTime : 0ns);
  budget_.earn(bytes);
  if (bytes >= tuning_.piece_bytes && is_congested(reported_at_)) budget_.note_pace(pace_);
}

std::chrono::milliseconds LaneTable::lull(Instant now) const {
  if (!is_congested(now)) return 0ms;
  Rate together(0);
  for (const Lane& lane : lanes_) {
    if (carries_data(lane) && lane.estimate.is_measured())
      together = together + lane.estimate.rate();
  }
  return std::chrono::floor<std::chrono::milliseconds>(
      std::min(std::max(together, pace_).time_for(tuning_.opening_bytes), kLapse));
}

}  // namespace stile::protocol
