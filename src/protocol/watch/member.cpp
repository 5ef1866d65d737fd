// What an endpoint tells its peer's watch, and learns from it.
#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/watch/watch.hpp"

namespace stile::protocol {
namespace {

/// Under heavy traffic, most answers then leave the watch's cache line alone.
constexpr Duration kGrain = 5ms;
/// A lane is asked no more often, however many endpoints are late.
constexpr Duration kLeastBetweenQuestions = 1ms;
constexpr Duration kMostBetweenQuestions = 250ms;
constexpr std::size_t kPacketBytes = 1500;
constexpr std::uint32_t kPacketsInABatch = 512;

}  // namespace

void Watch::Member::turn_to(Watch& watch, unsigned first, Waker waker) {
  if (&watch != watch_ || first != first_) leave();
  watch_ = &watch;
  first_ = static_cast<std::uint8_t>(first);
  if (!has_joined_) waker_ = waker;
}

Watch::Lanes Watch::Member::places() const {
  Lanes lanes(standing_.lanes);
  const bool has_first = lanes[0];
  lanes[0] = lanes[first_];
  lanes[first_] = has_first;
  return lanes;
}

void Watch::Member::wake() {
  has_news_.store(true, std::memory_order_release);
  if (waker_.call != nullptr) waker_.call(waker_.driver);
}

void Watch::Member::stand(const Standing& standing, Instant now) {
  if (has_joined_ && standing == standing_) return;
  Watch& watch = *watch_;
  const std::lock_guard lock(watch.mutex_);
  // Anybody's signs were no signs of the process that it now wants.
  const bool has_chosen =
      standing_.wanted == Incarnation::unknown && standing.wanted != standing_.wanted;
  // What has come by a lane stays a sign when that lane is withdrawn, or begins to refuse.
  if (has_joined_ && (standing.lanes != standing_.lanes || standing.refused != standing_.refused))
    std::ignore = watch.base_of(*this);
  if (!has_joined_ || has_chosen) proved_at_ = answered_at_ = {};
  if (standing.since != standing_.since) must_dial_ = false;
  if (standing.is_held && (!has_joined_ || !standing_.is_held)) unseen_since_ = now;
  if (!std::exchange(has_joined_, true)) {
    if (watch.members_.empty()) watch.take_up(standing.since);
    watch.members_.push_back(entry_);
    not_before_ = {};
    last_call_after_ = kPeerDeadline;
    seen_start_ = standing.since;
    owed_since_ = silent_from_ = kNever;
  }
  standing_ = standing;
  watch.note_standing(*this);
  // Otherwise it looks at all its members again within kLapse.
  if (watch.planned_at_ == kNever) watch.wake_by({});
}

void Watch::Member::leave() {
  if (!std::exchange(has_joined_, false)) return;
  const std::lock_guard lock(watch_->mutex_);
  watch_->members_.erase(watch_->members_.iterator_to(entry_));
  if (watch_->members_.empty()) watch_->budget_.count_watch(-1);
  awaits_a_sign_ = false;
  must_dial_ = false;
}

bool Watch::Member::is_silent() {
  if (!has_joined_) return false;
  const std::lock_guard lock(watch_->mutex_);
  if (silent_from_ == kNever) return false;
  // A sign may have come since.
  return watch_->start_of(*this) <= silent_from_;
}

Watch::Member::View Watch::Member::look(Instant now) {
  Watch& watch = *watch_;
  const std::lock_guard lock(watch.mutex_);
  const Pace pace = watch.find_pace(now);
  View view{.since = std::min(watch.start_of(*this), now),
            .signed_at = watch.base_of(*this),
            .round_trip = watch.round_trip_,
            .lag = watch.lag_,
            .troubled_at = watch.troubled_at_,
            .is_sparing = watch.way_ != Way::clear,
            .is_asked = pace.is_asked,
            .loses = pace.loses,
            .has_failed = watch.has_failed_,
            .restraint = pace.is_narrow ? pace.gap * std::max<int>(watch.at_work_, 1) : 0ns};
  const bool is_ahead = now < view.since + last_call_after_ + kLastAnswer;
  view.due = view.since + (is_ahead ? last_call_after_ : kPeerDeadline);
  for (unsigned at = 0; at < watch.lanes_.size(); ++at) {
    const Lane& lane = watch.lanes_[at];
    // Only datagrams show whether the way is congested. If it is not, this lane may pass none.
    const bool is_by_tcp =
        lane.by_tcp.asked_at > lane.by_datagram.asked_at &&
        (!watch.answers_ || (watch.way_ == Way::clear && lane.owed_since < lane.by_tcp.asked_at));
    view.lanes.at(trade(at)) = {
        .asked_at = watch.wanted_[at] ? now : lane.asked_at,
        .owed_since = lane.owed_since,
        .proved_at = is_by_tcp ? lane.by_tcp.asked_at : lane.by_datagram.asked_at,
        .answered_at = is_by_tcp ? lane.by_tcp.asked_at + watch.round_trip_ : lane.answered_at,
        .tried_at = lane.tried_at};
  }
  return view;
}

void Watch::Member::ask(Lanes lanes, Instant now) {
  Watch& watch = *watch_;
  const std::lock_guard lock(watch.mutex_);
  awaits_a_sign_ = watch.has_searchers_ = true;
  if (lanes.none()) return;
  // Behind a queue, everything is late. But a sibling's signs say nothing of this one's lane.
  const Pace pace = watch.find_pace(now);
  const Instant since = !pace.is_narrow && watch.has_carried_.load(std::memory_order_relaxed)
                            ? standing_.since
                            : std::min(watch.start_of(*this), now);
  if (watch.awaits_budget_ || (watch.way_ != Way::clear && now < since + pace.wait)) return;
  const Duration spacing = std::max(kLeastBetweenQuestions, watch.round_trip_);
  for (unsigned at = 0; at < watch.lanes_.size(); ++at) {
    const Lane& lane = watch.lanes_[at];
    // The longer a lane has been silent, the less another question can tell.
    const Duration silence = now - std::min(now, lane.owed_since);
    const Duration wait = std::max(spacing, std::min(silence, kMostBetweenQuestions));
    if (!lanes[trade(at)] || now - lane.asked_at < wait) continue;
    watch.wanted_[at] = true;
    watch.wake_by(now);
  }
}

void Watch::Member::set_patience(Duration silence) {
  const std::lock_guard lock(watch_->mutex_);
  last_call_after_ = std::clamp<Duration>(silence - kLastAnswer, 0ns, kPeerDeadline);
}

bool Watch::Member::take_turn(Duration spacing, Instant now) {
  const std::lock_guard lock(watch_->mutex_);
  if (now - watch_->turn_taken_at_ < spacing) return false;
  watch_->turn_taken_at_ = now;
  return true;
}

// Dials that were lost together count once.
void Watch::Member::note_vain_dial(Instant dialled_at, Instant now) {
  Watch& watch = *watch_;
  const std::lock_guard lock(watch.mutex_);
  if (dialled_at < std::max(watch.vain_at_, watch.troubled_at_)) return;
  watch.vain_at_ = now;
  if (!watch.passes_only_datagrams()) ++watch.vain_dials_;
  if (watch.passes_only_datagrams()) watch.wake_by(now);
}

void Watch::Member::note_loss(Instant sent_at, Instant now) {
  watch_->budget_.note_loss(watch_->machine_, sent_at, now);
}

Instant Watch::Member::siblings_silent_since() {
  const std::lock_guard lock(watch_->mutex_);
  return watch_->members_.empty() ? kNever : watch_->start_of(*watch_->members_.front().member);
}

void Watch::Member::note_dial(LaneId lane, Instant now) {
  const std::lock_guard lock(watch_->mutex_);
  if (const unsigned at = trade(raw(lane)); at < watch_->lanes_.size())
    watch_->lanes_[at].tried_at = now;
  watch_->note_asking(now);
  watch_->is_dialling_ = true;
}

void Watch::Member::note_connected(LaneId lane, bool is_fallback, Duration round_trip,
                                   Instant now) {
  Watch& watch = *watch_;
  const std::lock_guard lock(watch.mutex_);
  watch.connected_in_ = round_trip;
  watch.is_dialling_ = false;
  using Of = QuestionBudget::Trip::Of;
  const Of of = is_fallback ? Of::fallback_connect : Of::fabric_connect;
  watch.budget_.note_trip(watch.machine_, {of, trade(raw(lane)), round_trip}, now);
  watch.budget_.note_carried(1);
}

void Watch::Member::note_carried(std::size_t bytes, Instant now) {
  Watch& watch = *watch_;
  if (!watch.has_carried_.load(std::memory_order_relaxed)) watch.has_carried_ = true;
  if (!watch.budget_.has_watches()) return;
  const auto packets = static_cast<std::uint32_t>(1 + bytes / kPacketBytes);
  watch.budget_.note_carried(packets);
  // The count may wrap, since that is at a whole number of batches.
  const std::uint32_t before =
      watch.load_.fetch_add(static_cast<std::uint16_t>(packets), std::memory_order_relaxed);
  if (const std::uint32_t batches = (before % kPacketsInABatch + packets) / kPacketsInABatch)
    watch.budget_.note_load(watch.machine_, batches * kPacketsInABatch, now);
}

void Watch::Member::note_delivery(Instant at) {
  const std::lock_guard lock(watch_->mutex_);
  if (at > proved_at_) proved_at_ = owed_since_ = at;
}

// It shows that the way is not cut. But it is no sign, since a path can pass only handshakes.
void Watch::Member::note_step(Instant asked_at) {
  watch_->budget_.note_carried(1);
  watch_->budget_.note_sign(watch_->machine_, asked_at);
  if (!has_joined_) return;
  const std::lock_guard lock(watch_->mutex_);
  watch_->vain_dials_ = 0;
  if (standing_.refused == 0) watch_->stepped_at_ = std::max(watch_->stepped_at_, asked_at);
}

void Watch::Member::note_proof(LaneId lane, Incarnation process, Instant asked_at) {
  Watch& watch = *watch_;
  const Instant last = watch.proved_at_.load(std::memory_order_relaxed);
  const unsigned at = trade(raw(lane));
  if (asked_at < last + kGrain || at >= watch.lanes_.size()) return;
  const std::lock_guard lock(watch.mutex_);
  // A welcome alone is a sign to those who want no process yet, and earns the rest a dial. It must
  // not take the place of a sign that they have yet to see.
  if (process == Incarnation::unknown) {
    if (asked_at < watch.lanes_[at].by_tcp.asked_at + 2 * kLapse) return;
    watch.lanes_[at].by_tcp = {process, asked_at};
    return watch.wake_searchers();
  }
  if (asked_at <= watch.lanes_[at].by_tcp.asked_at) return;
  watch.lanes_[at].by_tcp = {process, asked_at};
  watch.proved_at_.store(asked_at, std::memory_order_relaxed);
  watch.vain_dials_ = 0;
  watch.note_sign(asked_at);
  watch.budget_.note_sign(watch.machine_, asked_at);
  // Otherwise a busy sibling would wake them all the time.
  if (asked_at - last >= kLapse) watch.wake_searchers();
}

}  // namespace stile::protocol
