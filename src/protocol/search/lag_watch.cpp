#include "protocol/search/lag_watch.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "protocol/tuning.hpp"

namespace stile::protocol {
namespace {

/// As close together as one endpoint's last parallel dials are.
constexpr Duration kBetweenTurns = std::chrono::milliseconds(4);

}  // namespace

// The thread's lines move at different paces, and a dial may be in the slowest. A wait is
// remembered until the task that had it is due again.
void LagWatch::note_lag(Duration late, Instant now) {
  const std::lock_guard lock(mutex_);
  if (!record_) record_ = std::make_unique<Record>();
  if (late >= record_->lag || now - record_->lag_at > record_->lag) {
    record_->lag = late;
    record_->lag_at = now;
  }
  lags_until_.store(now + record_->lag + kLapse, std::memory_order_relaxed);
}

// To a sender that hears nothing, TCP allows one late burst. So an answer that ends a silence
// speaks only for the time of its question, and leaves a moment for the next.
void LagWatch::note_answer(unsigned lane, Incarnation process, Instant arrived_at,
                           Instant asked_at) {
  const std::lock_guard lock(mutex_);
  if (!record_) return;
  Instant& worked_at = record_->worked_at;
  if (std::exchange(record_->process, process) != process) {
    record_->answered_at = {};
    worked_at = {};
  }
  const bool is_prompt = arrived_at - std::max(worked_at, asked_at) < kLongestWayBack;
  worked_at = std::max(
      {worked_at, is_prompt ? arrived_at : asked_at, arrived_at + kLongestWayBack - kPeerDeadline});
  record_->answered_at.at(lane) = std::max(record_->answered_at.at(lane), arrived_at);
}

Saturation LagWatch::saturation(Incarnation wanted, Instant now) {
  if (!lags(now)) return {};
  const std::lock_guard lock(mutex_);
  Saturation found{.lag = record_->lag};
  if (wanted != record_->process && wanted != Incarnation::unknown) return found;
  found.answered_at = record_->worked_at;
  const Instant latest = std::ranges::max(record_->answered_at);
  // The speaker's answers are read at once, so a longer gap is no delay of ours.
  if (now - latest > kLongestTimeout) return found;
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane)
    found.answering[lane] = record_->answered_at[lane] >= latest - kLapse;
  return found;
}

// A silence leaves the thread little to do, but its end brings all the work back at once.
bool LagWatch::take_turn_to_ask(Instant now) {
  const std::lock_guard lock(mutex_);
  lags_until_.store(now + record_->lag + kLapse, std::memory_order_relaxed);
  if (now - record_->asked_at < kBetweenTurns) return false;
  record_->asked_at = now;
  return true;
}

}  // namespace stile::protocol
