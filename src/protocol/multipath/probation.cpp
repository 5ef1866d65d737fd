#include "protocol/multipath/probation.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using Kind = LaneFinding::Kind;

/// Between the trials of a lane that keeps failing them, the others carry so many of the largest,
constexpr std::uint64_t kWorkPerTrial = 64;
/// unless there is too little work to keep its record alive so.
constexpr Duration kLongestBetweenTrials = LaneRecord::kRemembered / 4;

std::uint64_t sent_bytes(const PathSet& paths) {
  std::uint64_t bytes = 0;
  for (const Path& lane : paths.lanes()) bytes += lane.sent_bytes;
  return bytes;
}

LaneId lane_at(std::size_t at) {
  return LaneId{static_cast<std::uint8_t>(at)};
}

}  // namespace

void Probation::adopt(LaneId lane, const LaneRecord& record, Instant now) {
  if (!records_ && !record.is_unanswered(now) && !record.is_warned(now)) return;
  if (!records_) records_ = std::make_unique<Records>();
  records_->lanes.at(raw(lane)) = record;
  if (record.is_unanswered(now) && paths_[lane].is_up()) paths_.probe(*paths_[lane].current, now);
}

std::optional<std::pair<LaneId, LaneFinding>> Probation::poll_finding() {
  for (std::size_t at = 0; records_ && at < paths_.lanes().size(); ++at) {
    if (const auto finding = std::exchange(records_->untold.at(at), std::nullopt))
      return std::pair(lane_at(at), *finding);
  }
  return std::nullopt;
}

void Probation::note(LaneId lane, const LaneFinding& finding, Instant now) {
  if (paths_[lane].fallback) return;
  if (!records_) records_ = std::make_unique<Records>();
  records_->lanes.at(raw(lane)).note(finding, now);
  records_->untold.at(raw(lane)) = finding;
  if (finding.is_a_strike() && records_->trial && records_->trial->lane == lane)
    records_->trial.reset();
}

// On a full link every connection stalls now and then, and copies would only fill it more. And a
// mover may go on reading a copy for long after the work is done.
bool Probation::is_own_fault(const OriginChannel& channel, Instant now) const {
  return !is_long_work(now) && channel.lender == nullptr &&
         paths_.others_rate(channel).time_for(tuning_.piece_bytes) < kTrickleTime / 4;
}

bool Probation::is_on_trial(const OriginChannel& channel) const {
  return records_ && records_->trial && !channel.is_extra() &&
         records_->trial->lane == channel.lane && records_->trial->generation == channel.generation;
}

void Probation::handle_hedge(const OriginChannel& channel, Instant now) {
  const bool had_puts =
      is_on_trial(channel) || (!channel.flights.empty() && !channel.oldest_pull());
  if (had_puts && is_own_fault(channel, now)) {
    // An extra stream can stall alone.
    const Kind kind = channel.is_extra() ? Kind::slow : Kind::stalled;
    note(channel.lane, {.kind = kind, .since = channel.owed_since()}, now);
  } else if (!channel.is_extra()) {
    note(channel.lane, {.kind = Kind::unanswered}, now);
  }
}

// It has fallen short by more than its part of a block could have saved.
void Probation::handle_report(Instant now) {
  for (Path& path : paths_.all()) {
    RateEstimator& estimator = path[Direction::out];
    if (!path.works() || estimator.shortfall() == 0ns) continue;
    const OriginChannel& channel = *path.current;
    const Duration most = paths_.others_rate(channel).time_for(2 * tuning_.bundle_bytes) +
                          path.rtt.minimum() + 2 * tuning_.retransmit_after;
    if (estimator.shortfall() <= most) continue;
    estimator.clear_shortfall();
    if (is_own_fault(channel, now))
      note(channel.lane, {.kind = Kind::slow, .since = channel.owed_since()}, now);
  }
}

// A trial fails as any work would, by what reports say. Only when they have stopped is it timed,
// since that also counts the waits for threads.
void Probation::handle_answer(const OriginChannel& channel, Instant now) {
  if (!records_ || channel.is_extra()) return;
  if (!is_on_trial(channel)) {
    if (records_->lanes.at(raw(channel.lane)).is_unanswered(now))
      note(channel.lane, {.kind = Kind::answered}, now);
    return;
  }
  const Trial trial = *std::exchange(records_->trial, std::nullopt);
  const Duration took = now - trial.began_at;
  const bool late = trial.outlasts_the_work && took > longest_trial(trial);
  RateEstimator& estimator = paths_[trial.lane][Direction::out];
  estimator.observe_delivery(trial.bytes, took, 0);
  if (!late) estimator.presume_fast();
  STILE_RARE_IF(!late, "probation: a trial is passed");
  note(trial.lane, {.kind = late ? Kind::slow : Kind::passed, .since = trial.began_at}, now);
}

// A lane that is a few times slower than the others is worth having, if it keeps to that rate.
Duration Probation::longest_trial(const Trial& trial) const {
  const Path& lane = paths_[trial.lane];
  const Duration others = paths_.others_rate(*lane.current).time_for(trial.bytes);
  const Duration own = lane[Direction::out].proven().time_for(trial.bytes);
  Duration jitter = kLongestTimeout;
  for (const Path& other : paths_.lanes()) {
    if (paths_.carries(other)) jitter = std::min(jitter, other.rtt.jitter());
  }
  return std::clamp(2 * own, 2 * others, kPoorFactor * others) + paths_.min_rtt() +
         std::max(std::min(jitter, others), 2 * tuning_.retransmit_after);
}

void Probation::handle_idle(Duration timeout, Instant now) {
  if (records_ && records_->trial) records_->trial->outlasts_the_work = true;
  if (records_) records_->rationed_until = {};
  for (const Path& lane : paths_.lanes()) {
    const OriginChannel* const channel = lane.current;
    if (channel == nullptr || channel->has_connected()) continue;
    const Dial& dial = channel->dial;
    const bool has_left = dial.has_left();
    const bool is_known =
        records_ && now - records_->lanes.at(raw(channel->lane)).blamed_at() < kStableAfter;
    if (has_left && !is_known && now - dial.began_at() > timeout)
      note(channel->lane, {.kind = Kind::unanswered}, now);
  }
}

// Where several lanes are struck, the cause is more likely one that they share. So it is only one.
std::optional<LaneId> Probation::on_probation(Instant now) const {
  std::optional<LaneId> found;
  for (std::size_t at = 0; at < paths_.lanes().size(); ++at) {
    const LaneRecord& record = records_->lanes.at(at);
    if (!record.is_on_probation(now) || !paths_.lanes()[at].works()) continue;
    if (!found || record.struck_at() > records_->lanes.at(raw(*found)).struck_at())
      found = lane_at(at);
  }
  return found;
}

void Probation::choose_bench(Direction way, Duration stuck_for, Instant now) {
  if (!records_) return;
  // Trials are of puts. And the other lanes may answer probes, and pass no work.
  const std::optional<LaneId> poor =
      way == Direction::out && !is_long_work(now) ? on_probation(now) : std::nullopt;
  const auto stands_in = [](const Path& lane) {
    return !lane.benched && !lane.fallback && lane.works();
  };
  for (std::size_t at = 0; Path & lane : paths_.lanes()) {
    const LaneRecord& record = records_->lanes.at(at);
    lane.benched = !lane.fallback && (lane_at(at) == poor || record.is_unanswered(now));
    lane.fails_trials = lane_at(at) == poor && record.is_failing();
    ++at;
  }
  if (stuck_for >= (std::ranges::any_of(paths_.lanes(), stands_in) ? kLapse : kFabricGrace)) {
    for (Path& lane : paths_.lanes()) lane.benched = false;
  }
  const bool is_due = poor && can_afford_a_trial(records_->lanes.at(raw(*poor)), now);
  records_->due_for_trial = is_due ? poor : std::nullopt;
}

// By the clock alone, copies would be a large part of light traffic.
bool Probation::can_afford_a_trial(const LaneRecord& record, Instant now) const {
  if (now < std::max(record.trial_at(), records_->rationed_until)) return false;
  return !record.is_failing() || now >= records_->tried_at + kLongestBetweenTrials ||
         sent_bytes(paths_) - records_->sent_bytes >= kWorkPerTrial * 4 * tuning_.bundle_bytes;
}

OriginChannel* Probation::due_for_trial() const {
  if (!records_ || !records_->due_for_trial) return nullptr;
  const Path& lane = paths_[*records_->due_for_trial];
  if (!lane.works() || !lane.benched || paths_.carries(lane)) return nullptr;
  const OriginChannel& channel = *lane.current;
  const bool is_free = channel.flights.empty() && channel.output.empty() &&
                       channel.probe.wanted_at() == kNever && channel.lender == nullptr;
  return is_free ? lane.current : nullptr;
}

// A token bucket lets the first few hundred kilobytes pass at any speed.
std::size_t Probation::trial_bytes(const OriginChannel& channel) const {
  const std::size_t bytes = paths_.others_rate(channel).bytes_in(kTrickleTime / 4);
  return paths_.others_rate(channel) == Rate(0)
             ? 4 * tuning_.bundle_bytes
             : std::clamp(bytes, 2 * tuning_.bundle_bytes, 4 * tuning_.bundle_bytes);
}

// Copies take the same cores as the work, which matters while there is more of that.
void Probation::begin_trial(OriginChannel& channel, std::size_t bytes, Instant now) {
  const Duration cost = paths_.others_rate(channel).time_for(bytes);
  records_->rationed_until = now + std::min(kRestPerDelay * std::min(cost, kLapse), kLongestRest);
  records_->trial = {
      .lane = channel.lane, .generation = channel.generation, .began_at = now, .bytes = bytes};
  records_->due_for_trial.reset();
  records_->tried_at = now;
  records_->sent_bytes = sent_bytes(paths_);
  paths_.probe(channel, now);
}

// The node has the records, and gives them back with the next work.
void Probation::trim() {
  records_.reset();
  for (Path& lane : paths_.lanes()) lane.benched = lane.fails_trials = false;
}

}  // namespace stile::protocol
