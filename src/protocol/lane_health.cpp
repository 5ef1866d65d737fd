// What the target's reports say of each lane: whether it keeps up, how fast it is, and whether
// the network is congested. lane_hedges.cpp acts on that.
#include <algorithm>
#include <utility>

#include "protocol/lane_table.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

constexpr wire::LaneReport kUnknownConnection{.quiet_us = UINT32_MAX};

const wire::LaneReport& entry_for(const OriginChannel& channel,
                                  std::span<const wire::LaneReport> entries) {
  const auto found = std::ranges::find_if(entries, [&](const wire::LaneReport& entry) {
    return entry.lane == channel.lane && entry.stream == channel.stream &&
           entry.generation == channel.generation;
  });
  return found == entries.end() ? kUnknownConnection : *found;
}

/// How much of its stream was waiting for the network by then. If the socket has yet to take a
/// bundle that it was offered by then, it has been full all along, and its last bytes only
/// replace those that have arrived.
std::uint64_t queued_by(const OriginChannel& channel, Instant then) {
  const Ring<Flight>& flights = channel.flights;
  const bool kept_full =
      channel.blocked && !flights.empty() && flights[flights.tail() - 1].sent_at <= then;
  return kept_full ? channel.written_bytes : channel.written_by(then);
}

}  // namespace

bool LaneTable::are_all_behind() const {
  return carriers() > 0 && std::ranges::all_of(streams_, [&](const Lane& lane) {
           return !carries_data(lane) || lane.current->is_behind();
         });
}

bool LaneTable::have_all_fallen_behind() const {
  return std::ranges::all_of(streams_, [&](const Lane& lane) {
    return !carries_data(lane) || lane.current->is_behind() || lane.estimate.is_measured();
  });
}

void LaneTable::look_for_cross_traffic(const OriginChannel& channel, Duration took, Instant now) {
  if (took >= (*this)[channel].estimate.round_trip() + tuning_.reissue_after) {
    if (channel.probe_led) cross_traffic_.observe_late_probe(now);
  } else if (carries_data(channel) || are_all_behind()) {
    // A lane that is not in use says something only if it is where the work would go.
    cross_traffic_.observe_prompt_probe(now - took, now);
  }
}

void LaneTable::handle_answer(OriginChannel& channel, Instant now) {
  const Instant asked_at = std::exchange(channel.probe_composed_at, kNever);
  channel.probe_wanted_at = channel.probe_sent_at = kNever;
  const Duration took = now - std::min(now, asked_at);
  observe_round_trip(channel, took);
  if (!channel.is_silent()) look_for_cross_traffic(channel, took, now);
  if (std::exchange(channel.probe_stale, false)) {
    // New work would queue behind all that the lane has lost.
    STILE_RARE("lanes: a silent lane is still backed up");
    probe(channel, now);
  } else {
    STILE_RARE_IF(channel.is_silent(), "lanes: silent lane recovers");
    channel.standing = OriginChannel::Standing::sound;
  }
  if (OriginChannel* rival = (*this)[channel].rival) hang_up(*rival);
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

  for (Lane& lane : streams_) {
    if (lane.current == nullptr || !lane.current->is_up()) continue;
    measure(*lane.current, entry_for(*lane.current, report.lanes), elapsed, now);
  }
  // A cold train that overflows a queue may stop on every lane before any has shown its rate.
  // One lane alone that stops is more likely to have failed, and so is a fabric that brings no
  // word.
  if (cross_traffic_.is_likely(now) && carriers() > 1 && carries_data(witness) &&
      are_all_behind()) {
    budget_.note_congestion(now);
  }
  for (const Lane& lane : streams_) {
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
  LaneEstimate& estimate = (*this)[channel].estimate;
  const std::uint64_t arrived =
      std::clamp(entry.arrived_bytes, channel.reported_bytes, channel.composed_bytes);
  const std::size_t delivered = arrived - std::exchange(channel.reported_bytes, arrived);
  note_arrival(channel, arrived);
  if (&entry != &kUnknownConnection) {
    const Duration quiet = std::chrono::microseconds(entry.quiet_us);
    channel.advanced_at = std::max(channel.advanced_at, reported_at_ - quiet);
  }

  const std::uint64_t due = queued_by(channel, reported_at_ - estimate.round_trip());
  const bool behind = due > arrived && !entry.busy;
  const std::uint64_t was_due = std::exchange(channel.overdue_bytes, behind ? due : 0);
  if (due <= arrived && delivered >= tuning_.piece_bytes) {
    estimate.observe_kept_up(delivered, elapsed);
  }
  if (!behind || was_due == 0) return;

  // It has been behind in two reports. If it moves all the same, the cause is a queue.
  if (delivered > 0 && have_all_fallen_behind()) budget_.note_congestion(now);
  // It shows its rate only if it cannot have run dry between the two.
  if (was_due > arrived || channel.blocked) {
    STILE_RARE("lanes: a lane shows its rate");
    estimate.observe_behind(delivered, elapsed, 2 * tuning_.bundle_bytes);
    if (!channel.is_silent()) estimate.blame(elapsed, now);
  }
}

// A lane that is believed slow gets no work, and so could never show that it has been mended.
void LaneTable::begin_trials(Instant now) {
  Rate best(0);
  for (const Lane& lane : streams_) {
    if (carries_data(lane)) best = std::max(best, lane.estimate.rate());
  }
  for (Lane& lane : streams_) {
    if (!carries_data(lane) || !lane.estimate.is_due_for_trial(now)) continue;
    if (detour(lane) > 0ns) probe(*lane.current, now);
    lane.estimate.begin_trial(best, now);
  }
}

// The time includes the target's, so it shows a lane's rate only beside a sibling that does better.
void LaneTable::observe_pull(OriginChannel& channel, std::size_t bytes, Instant since,
                             Instant now) {
  Lane& lane = (*this)[channel];
  const Duration took = now - std::min(now, since);
  channel.pulled_at = now;
  // Behind queues replies come in bursts, and a twin may settle a bundle at once.
  lane.pull_rate = lane.pull_rate.followed_by(bytes, took, is_congested(now) ? kLapse : 0ns);
  if ((took - tuning_.reissue_after) / 2 < pull_time(channel, bytes, now, kFastestLane)) {
    lane.estimate.observe_kept_up(bytes, took);
    return;
  }
  STILE_RARE("lanes: replies show a lane's rate");
  lane.estimate.observe_behind(bytes, took, 0);
  lane.estimate.blame(took, now);
}

// How long the best of the other lanes would take to fetch so much, as of `when`. Reports say
// nothing of replies, so this goes by how theirs have come.
Duration LaneTable::pull_time(const OriginChannel& channel, std::size_t bytes, Instant when,
                              Rate if_unknown) const {
  Duration best = Duration::max();
  for (const Lane& lane : streams_) {
    if (!carries_data(lane) || lane.current == &channel) continue;
    const Duration late = when - std::min(when, lane.current->pulling_since());
    const Duration fetching = (lane.pull_rate > Rate(0) ? lane.pull_rate : if_unknown)
                                  .time_for(lane.current->flight_bytes + bytes);
    best = std::min(best, lane.estimate.round_trip() + std::max(late, fetching));
  }
  return best;
}

void LaneTable::observe_round_trip(const OriginChannel& channel, Duration sample) {
  (*this)[channel].estimate.observe_round_trip(sample);
  round_trip_ = std::min({round_trip_, sample, kLapse});
}

// Acknowledgements come in bursts, so the pace is taken over several windows.
void LaneTable::observe_progress(Duration wait, std::size_t bytes, Instant now) {
  progress_at_ = now;
  usual_wait_ += (std::min(wait, kLapse) - usual_wait_) / 8;
  pace_ = pace_.followed_by(bytes, wait, has_pace() ? 4 * kQueueTime : 0ns);
  budget_.earn(bytes);
  count_round(bytes, now);
  if (bytes >= tuning_.piece_bytes && is_congested(reported_at_)) budget_.note_pace(pace_);
}

std::chrono::milliseconds LaneTable::lull(Instant now) const {
  if (!is_congested(now)) return 0ms;
  Rate together(0);
  for (const Lane& lane : streams_) {
    if (carries_data(lane) && lane.estimate.is_measured())
      together = together + lane.estimate.rate();
  }
  return std::chrono::floor<std::chrono::milliseconds>(
      std::min(std::max(together, pace_).time_for(tuning_.opening_bytes), kLapse));
}

}  // namespace stile::protocol
