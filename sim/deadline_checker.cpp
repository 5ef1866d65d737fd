#include "sim/deadline_checker.hpp"

#include <algorithm>

namespace stile::sim {
namespace {

// The figures are the promise's, not the protocol's, so that a change there shows here.
constexpr Duration kDeadline = 2s;
constexpr Duration kProgressDeadline = 30s;
/// A process cannot tell a shorter pause from a late timer.
constexpr Duration kUnnoticedPause = 120ms;
/// A lane that is sound for this long must have been dialled, welcomed and heard from.
constexpr Duration kTimeToFindALane = 600ms;

}  // namespace

DeadlineChecker::DeadlineChecker(World& world)
    : world_(world),
      known_since_(world.scenario.lanes(), world.scenario.given_lane ? kNever : Instant()) {
  known_since_[world.scenario.given_lane.value_or(0)] = Instant();
}

void DeadlineChecker::told_of(std::size_t lanes) {
  for (std::size_t lane = 0; lane < known_since_.size(); ++lane) {
    known_since_[lane] = lane < lanes ? std::min(known_since_[lane], world_.now()) : kNever;
  }
}

void DeadlineChecker::work_began_to_wait() {
  answered_at_ = world_.now();
  not_before_ = not_after_ = world_.now() + kDeadline;
}

void DeadlineChecker::answered(Instant at) {
  answered_at_ = std::max(answered_at_, at);
  not_before_ = answered_at_ + kDeadline;
  perhaps_answered();
}

void DeadlineChecker::perhaps_answered() {
  not_after_ = world_.now() + kDeadline;
}

void DeadlineChecker::paused(Duration span) {
  if (world_.now() + kUnnoticedPause < not_before_ && span > kUnnoticedPause) {
    not_before_ += span - kUnnoticedPause;
  }
}

void DeadlineChecker::still_waiting(Duration late) {
  not_after_ += late;
  world_.require(world_.now() <= not_after_, Checker::deadline, "peer_failed is {} ms overdue",
                 (world_.now() - not_after_) / 1ms);
}

void DeadlineChecker::peer_failed(Instant last_progress) {
  const Instant now = world_.now();
  world_.require(now >= not_before_ || now - last_progress >= kProgressDeadline, Checker::deadline,
                 "peer_failed came {} ms early", (not_before_ - now) / 1ms);
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    const Duration spell = longest_sound_spell(lane);
    world_.require(spell < kTimeToFindALane, Checker::deadline,
                   "peer_failed, though lane {} was sound for {} ms of the last 2 s", lane,
                   spell / 1ms);
  }
}

Duration DeadlineChecker::longest_sound_spell(std::size_t lane) const {
  if (known_since_[lane] == kNever) return {};
  Instant sound_from = std::max(world_.now() - kDeadline, known_since_[lane]);
  Duration longest{};
  for (const Impairment& impairment : world_.impairments) {
    if ((impairment.lanes >> lane & 1U) == 0) continue;
    longest = std::max(longest, impairment.from - sound_from);
    sound_from = std::max(sound_from, impairment.until);
  }
  return std::max(longest, world_.now() - sound_from);
}

}  // namespace stile::sim
