#include "sim/deadline_checker.hpp"

#include <algorithm>

namespace stile::sim {
namespace {

// The figures are the promise's, not the protocol's, so that a change there shows here.
constexpr Duration kDeadline = 2s;
constexpr Duration kProgressDeadline = 30s;
/// A process cannot tell a shorter pause from a late timer.
constexpr Duration kUnnoticedPause = 120ms;
/// So much of the origin's own delay in asking is counted all the same.
constexpr Duration kTimeToAsk = 100ms;
/// A lane that is sound for this long must have been dialled, welcomed and heard from.
constexpr Duration kTimeToFindALane = 600ms;
/// An endpoint that is used to long waits takes up to 600 ms to dial its fallback, and
/// has then to connect and to find the other lanes silent.
constexpr Duration kTimeToFailOver = 1s;
/// What a target says later than this after it last heard anything, it says unasked.
constexpr Duration kLongestTimeToAnswer = 250ms;
/// Bytes that are older than this when they are read are old news.
constexpr Duration kLongestWayBack = 300ms;
/// What the origin may allow for two clocks to drift apart, as one part in so many.
constexpr int kDrift = 28;
/// For the first question after a sign, the last answers, and a handshake that is under way.
constexpr Duration kLongestOvertime = 250ms;
/// A lane that passes only small packets answers probes, and is trusted for this long.
constexpr Duration kTimeToDistrust = 2s;

/// Without datagrams, a lane may go undialled for so long.
constexpr Duration kBetweenBlindDials = 1500ms;

/// The last questions are waited for.
constexpr Duration kLastAnswer = 100ms;

/// What a timer's precision adds to the two round trips that a lane needs when it comes back.
constexpr Duration kMoment = 10ms;

/// With few descriptors, one lane may have the only connection for so long,
constexpr Duration kLongestTurn = 500ms;
/// one that has connected for so long at each step,
constexpr Duration kTurn = 250ms;
/// and another for only so long, if nothing says that it needs more.
constexpr Duration kShortestTurn = 4ms;

/// With the most jitter.
Duration round_trip(const Scenario& scenario, std::size_t lane) {
  return scenario.latencies[lane] * 5 / 2;
}

// On a long lane, it is what is left of the handshake. Slow threads can make a lane seem long.
Duration longest_overtime(const Scenario& scenario) {
  if (!scenario.has_full_handshakes()) return kLongestOvertime;
  return std::max(kLongestOvertime, 4 * (std::ranges::max(scenario.latencies) * 5 / 2));
}

// Lanes that pass only handshakes may each have had one before.
Duration wait_for_a_turn(const World& world, Instant since) {
  const Scenario& scenario = world.scenario;
  if (scenario.is_a_throng()) return kLongestTurn + scenario.round_trips(2);
  if (scenario.own_descriptors == 0) return 0ns;
  return kLongestTurn + (world.narrow_until > since ? kTurn * std::ssize(scenario.fallbacks) : 0ms);
}

Duration round_of_turns(const Scenario& scenario) {
  Duration time{};
  for (std::size_t lane = 0; lane < scenario.lanes(); ++lane)
    time += round_trip(scenario, lane) * 5 / 4 + kMoment;
  return time;
}

// With fewer connections than lanes, each has to wait while the others are tried.
Duration time_to_come_back(const Scenario& scenario, std::size_t lane) {
  Duration time = 2 * round_trip(scenario, lane) + kMoment;
  // A whole handshake has to fit then, and not just a datagram's round trip.
  if (scenario.bars_datagrams) time += longest_overtime(scenario);
  return scenario.own_descriptors == 0 ? time : time + round_of_turns(scenario);
}

Duration longest_standstill(const World& world, Instant moved_at) {
  const Scenario& scenario = world.scenario;
  // What is staged, or inline in a table that is still arriving, touches no memory.
  const Duration unseen = scenario.time_to_send_a_table() +
                          scenario.round_trips(scenario.buffer_bytes / scenario.socket_bytes);
  const Duration handshake =
      scenario.round_trips(scenario.weather == Weather::eclipse || scenario.is_a_throng() ? 5 : 0);
  return kTimeToFailOver + time_to_retransmit(scenario) + unseen + handshake +
         wait_for_a_turn(world, moved_at) + (world.narrow_until > moved_at ? kTimeToDistrust : 0s) +
         (scenario.bars_datagrams ? kBetweenBlindDials : 0ms);
}

// The link has time meanwhile to carry four blocks for every sender.
Duration longest_wait_for_the_link(const Scenario& scenario) {
  const Links& links = *scenario.links;
  const protocol::Rate slowest(
      std::min(links.target_bytes_per_second, links.origin_bytes_per_second));
  return 1s + slowest.time_for(4 * scenario.origins * kBlockBytes);
}

}  // namespace

DeadlineChecker::DeadlineChecker(World& world, const LocalClock& clock, Shared* shared)
    : world_(world),
      clock_(clock),
      shared_(shared),
      known_since_(world.scenario.lanes(), world.scenario.given_lane ? kNever : Instant()),
      measured_since_(world.scenario.lanes(), kNever) {
  known_since_[world.scenario.given_lane.value_or(0)] = Instant();
}

void DeadlineChecker::told_of(std::size_t lanes) {
  for (std::size_t lane = 0; lane < known_since_.size(); ++lane) {
    known_since_[lane] = lane < lanes ? std::min(known_since_[lane], world_.now()) : kNever;
  }
}

void DeadlineChecker::starts_afresh() {
  compared_at_ = kNever;
  datable_ = false;
}

void DeadlineChecker::work_began_to_wait() {
  answered_at_ = heard_us_at_ = clock_.now();
  not_before_ = clock_.now() + kDeadline;
  perhaps_answered();
}

void DeadlineChecker::asked(Duration waited) {
  if (!asked_) dialled(waited);
  asked_ = true;
}

// Only a thread that was kept from running is an excuse. Not to have wanted to ask is none.
void DeadlineChecker::dialled(Duration waited) {
  if (asked_) return;
  const Instant latest = clock_.now() - kTimeToAsk + kDeadline;
  not_after_ = std::max(not_after_, std::min(not_after_ + waited, latest));
}

void DeadlineChecker::heard(const Arrival& arrival) {
  const bool answers_probe = arrival.probed_at != kNever;
  if (shared_ != nullptr) {
    if (answers_probe) shared_->probed_at = std::max(shared_->probed_at, arrival.probed_at);
    shared_->written_at = std::max(shared_->written_at, arrival.written_at);
    shared_->read_at = clock_.now();
  }
  if (is_unasked(arrival.at) && !arrival.progress) return;
  // The first answer of all cannot be dated. If something has come since its question, it may well
  // be older than that, and must not put the deadline off.
  if (answers_probe) compare_clocks(arrival);
  datable_ |= answers_probe && !arrival.progress &&
              arrival.probed_at >= std::max(answered_at_, perhaps_answered_at_);
  answered_at_ = std::max(answered_at_, arrival.at);
  // The least that they prove.
  Instant heard_us_at = arrival.progress ? arrival.at : arrival.earlier_at;
  if (answers_probe)
    heard_us_at = std::max(heard_us_at, datable_ ? arrival.answered_at : arrival.probed_at);
  not_before_ = std::max(not_before_, heard_us_at + kDeadline);
  heard_us_at_ = std::max(heard_us_at_, heard_us_at);

  // And the most. With no clocks compared, an answer to a probe of long before gets no allowance.
  const bool stale =
      !datable_ && answers_probe && arrival.probed_at + kLongestWayBack < heard_us_at_;
  const Duration allowance = stale ? 0ns : uncertainty();
  const Instant latest =
      std::max(arrival.written_at + allowance, arrival.earlier_at) + kLongestWayBack;
  if (arrival.progress || latest >= arrival.at) {
    perhaps_answered();
    perhaps_answered_at_ = arrival.at;  // A slow thread tells the origin when it read its clock.
    return;
  }
  allow_from(latest);
}

// Nobody could date what the target writes better than by the promptest answer so far.
void DeadlineChecker::compare_clocks(const Arrival& arrival) {
  const Duration delay = arrival.at - arrival.answered_at;
  uncertainty_ = datable_ ? std::min(delay, uncertainty()) : std::max(delay, uncertainty());
  compared_at_ = clock_.now();
}

Duration DeadlineChecker::uncertainty() const {
  return compared_at_ == kNever ? 0ns : uncertainty_ + (clock_.now() - compared_at_) / kDrift;
}

// A target that has gone deaf may still have much to answer, but it does so without a pause.
bool DeadlineChecker::is_unasked(Instant at) const {
  if (world_.now() >= world_.deaf_until) return false;
  return at - std::max(answered_at_, clock_.at(world_.deaf_since)) > kLongestTimeToAnswer;
}

// What is read after a pause may be from before its end.
void DeadlineChecker::allow_from(Instant sign_at) {
  not_after_ = std::max(not_after_, sign_at + paused_since(sign_at) + kDeadline);
}

Duration DeadlineChecker::paused_since(Instant at) const {
  return std::max(std::min(resumed_at_, clock_.now()) - std::max(paused_at_, at), 0ns);
}

void DeadlineChecker::perhaps_answered() {
  perhaps_answered_at_ = clock_.now();
  not_after_ = clock_.now() + kDeadline;
  asked_ = false;
}

void DeadlineChecker::delivered(Duration ago) {
  not_after_ = std::max(not_after_, clock_.now() - ago + kDeadline);
}

void DeadlineChecker::answered(std::size_t lane, Instant asked_at, bool is_wanted) {
  allow_from(asked_at);
  if (is_wanted && known_since_[lane] <= clock_.when(asked_at))
    not_before_ = std::max(not_before_, asked_at + kDeadline);
}

void DeadlineChecker::greeted() {
  greeted_at_ = clock_.now();
  if (shared_ != nullptr) shared_->greeted_at = greeted_at_;
}

void DeadlineChecker::paused(Duration span) {
  span = clock_.measure(span);
  not_after_ += span;
  paused_at_ = clock_.now();
  resumed_at_ = paused_at_ + span;
  if (clock_.now() + kUnnoticedPause < not_before_ && span > kUnnoticedPause) {
    not_before_ += span - kUnnoticedPause;
  }
}

void DeadlineChecker::frozen() {
  paused_at_ = clock_.now();
  resumed_at_ = kNever;
}

void DeadlineChecker::thawed() {
  if (resumed_at_ != kNever) return;
  resumed_at_ = clock_.now();
  not_after_ += resumed_at_ - paused_at_;
}

void DeadlineChecker::still_waiting(Duration late) {
  if (shared_ != nullptr) {
    greeted_at_ = shared_->greeted_at;
    // A thread that is far behind cannot tell how old the bytes are.
    const bool may_lag = world_.scenario.step_cost > 0ns;
    not_after_ =
        std::max(not_after_, (may_lag ? shared_->read_at : shared_->written_at) + kDeadline);
  }
  // What a pause accounts for has been excused already.
  not_after_ += late - paused_since(clock_.now() - late);
  const Scenario& scenario = world_.scenario;
  const Duration overtime = longest_overtime(scenario);
  const bool in_handshake = clock_.now() <= greeted_at_ + overtime;
  // No peer fails by the silence of datagrams alone, so each lane must have had a descriptor.
  const Duration turns =
      scenario.bars_datagrams && scenario.own_descriptors != 0 ? round_of_turns(scenario) : 0ns;
  world_.require(clock_.now() <= not_after_ + turns + (in_handshake ? overtime : kLongestOvertime),
                 Checker::deadline, "peer_failed is {} ms overdue",
                 (clock_.now() - not_after_) / 1ms);
}

void DeadlineChecker::peer_failed(Instant last_progress) {
  const Instant now = clock_.now();
  world_.require(world_.scenario.has_faults(), Checker::deadline, "peer_failed without a fault{}",
                 world_.scenario.hosts > 1 ? ", beside other machines" : "");
  world_.require(now >= not_before_ || now - clock_.at(last_progress) >= kProgressDeadline,
                 Checker::deadline, "peer_failed came {} ms early", (not_before_ - now) / 1ms);
  if (shared_ != nullptr) {
    world_.require(now + kMoment >= shared_->probed_at + kDeadline ||
                       now - clock_.at(last_progress) >= kProgressDeadline,
                   Checker::deadline,
                   "peer_failed, though a sibling's probe of {} ms ago was answered",
                   (now - shared_->probed_at) / 1ms);
  }
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    const bool eclipse = world_.scenario.weather == Weather::eclipse;
    const Duration needed =
        eclipse ? time_to_come_back(world_.scenario, lane)
                : kTimeToFindALane + wait_for_a_turn(world_, world_.now() - kDeadline);
    // Dials alone are too few to catch a lane that comes back and goes again.
    const bool must_stay = eclipse || world_.scenario.bars_datagrams;
    const Duration span = must_stay ? std::min(needed, kDeadline) : kDeadline;
    // The two seconds were over when the last questions left, or before a handshake's overtime.
    const Instant end = std::min(world_.now() - kLastAnswer, clock_.when(not_after_));
    // But a last call by TCP is still under way.
    const Duration rest = world_.scenario.bars_datagrams ? world_.now() - end : 0ns;
    const Duration spell = longest_sound_spell(lane, end - span, end + rest) - rest;
    world_.require(spell < needed, Checker::deadline,
                   "peer_failed, though lane {} was sound for {} ms of the last 2 s", lane,
                   spell / 1ms);
  }
}

// A thread that is slow has excuses of its own, which still_waiting() judges.
void DeadlineChecker::still_held() {
  const Scenario& scenario = world_.scenario;
  if (scenario.step_cost > 0ns || (shared_ == nullptr && scenario.has_faults())) return;
  if (shared_ != nullptr) not_after_ = std::max(not_after_, shared_->written_at + kDeadline);
  world_.require(clock_.now() <= not_after_ + kLongestOvertime, Checker::deadline,
                 "peer_failed of held work is {} ms overdue", (clock_.now() - not_after_) / 1ms);
}

// The clocks may have drifted for as long as they have not been compared.
void DeadlineChecker::reset_is_held(Instant until) {
  const Duration wait = until - clock_.now();
  world_.require(wait <= kDeadline + (kDeadline + world_.now() - Clock::kStart) / kDrift,
                 Checker::deadline, "a reset is to wait {} ms for writes to expire", wait / 1ms);
  world_.expiring_until = std::max(world_.expiring_until, clock_.when(until));
}

void DeadlineChecker::standing_still(Instant moved_at) {
  // In a throng, one may wait for as long as others have their turns.
  if (shared_ != nullptr) moved_at = std::max(moved_at, world_.progress_at);
  const Duration limit = longest_standstill(world_, moved_at);
  // Each new fault may strike the very connection that the work has just moved to.
  const Instant since =
      world_.impairments.empty() ? moved_at : std::max(moved_at, world_.impairments.back().from);
  if (world_.now() - since < limit) return;
  const bool outlasts_a_lease = wait_in_a_full_queue(world_.scenario) > protocol::kLeaseTerm;
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    const Duration spell = longest_sound_spell(lane, since, world_.now());
    world_.require(spell < limit, Checker::failover,
                   "the work stands still, though lane {} was sound for {} ms{}", lane, spell / 1ms,
                   outlasts_a_lease ? ", behind a queue that outlasts a lease" : "");
  }
}

void DeadlineChecker::waiting_for_the_link(Instant moved_at) {
  const Scenario& scenario = world_.scenario;
  if (!scenario.links || scenario.is_stormy()) return;
  world_.require(world_.now() < turn_due_by(moved_at), Checker::starvation,
                 "an origin has waited {} ms for its share of the link",
                 (world_.now() - moved_at) / 1ms);
}

Instant DeadlineChecker::turn_due_by(Instant moved_at) const {
  return moved_at + longest_wait_for_the_link(world_.scenario);
}

void DeadlineChecker::welcomed(std::size_t lane) {
  measured_since_[lane] = std::min(measured_since_[lane], world_.now());
}

// With few descriptors, a lane that is longer than it seems is found only if it has one of the few
// long turns (docs/internals/descriptors.md).
Instant DeadlineChecker::findable_since(std::size_t lane) const {
  const Scenario& scenario = world_.scenario;
  const Duration trip = round_trip(scenario, lane);
  if (scenario.own_descriptors == 0 || trip <= kShortestTurn) return known_since_[lane];
  const bool shortest = trip <= std::ranges::min(scenario.latencies) * 5 / 2 + kShortestTurn;
  return std::max(known_since_[lane],
                  shortest ? std::ranges::min(measured_since_) : measured_since_[lane]);
}

Duration DeadlineChecker::longest_sound_spell(std::size_t lane, Instant since, Instant end) const {
  if (findable_since(lane) == kNever) return {};
  Instant sound_from = std::max(since, findable_since(lane));
  Duration longest{};
  for (const Impairment& impairment : world_.impairments) {
    if ((impairment.lanes >> lane & 1U) == 0) continue;
    longest = std::max(longest, std::min(impairment.from, end) - sound_from);
    sound_from = std::max(sound_from, impairment.until);
  }
  return std::max(longest, end - sound_from);
}

}  // namespace stile::sim
