// Trains, and what an origin does while one is held back behind older ones.
//
// Only bulk work that has never left is held. Reissues are not, and work leaves in the order of
// issue. So whatever a barrier at the target awaits has left already, and no hold keeps it waiting.
#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

void Origin::note_issue(Instant now) {
  if (unsent_bytes_ > tuning_.bundle_bytes) {
    if (bursts_.empty() || now >= bursts_.back().issued_at + kLapse) {
      bursts_.push({.issued_at = now});
    }
    bursts_.back().end_bytes = issued_bytes_;
  }
  describe_train();
}

// What fits in the opening window would be gone before a hold could matter, and is no train. Nor
// is anything where the network has room: there, lanes wait for threads, which take turns anyway.
void Origin::describe_train() {
  const std::uint64_t sent_bytes = issued_bytes_ - unsent_bytes_;
  while (!bursts_.empty() && bursts_.front().end_bytes <= sent_bytes) bursts_.pop();
  if (bursts_.empty()) {
    train_.end();
  } else if (train_.runs() || (unsent_bytes_ > tuning_.opening_bytes + tuning_.piece_bytes &&
                               lanes_.is_congested(progress_at_))) {
    train_.describe(bursts_.front().end_bytes - sent_bytes, bursts_.front().issued_at);
  }
}

// It goes ahead of each bundle of a train, and by itself when the train ends or our own node
// holds it or lets it go, so that the target can give the turn to another.
void Origin::announce_train(OriginChannel& channel, Instant now) {
  describe_train();
  announcement_due_ = false;
  if (!std::exchange(train_announced_, train_.runs()) && !train_.runs()) return;
  const Train& train = train_.train();
  const auto age_ms = train_.runs() ? std::clamp<Duration>(now - train.since, 0h, 24h) / 1ms : 0;
  wire::append_frame(channel.output, wire::FrameType::train,
                     wire::Backlog{.serial = ++announcements_,
                                   .unsent_bytes = train.unsent_bytes,
                                   .age_ms = static_cast<std::uint32_t>(age_ms),
                                   .held = held_by_node_});
}

Held Origin::held() const {
  if (failure_ || !train_.runs()) return Held::no;
  if (wire::is_hold(target_orders_)) return Held::by_target;
  return held_by_node_ ? Held::by_own_node : Held::no;
}

bool Origin::must_wait_its_turn() const {
  return held() != Held::no && unsent_ < queue_.cut_end() && queue_[unsent_].is_bulk();
}

void Origin::set_held(bool held, Instant now) {
  if (std::exchange(held_by_node_, held) == held || failure_) return;
  announcement_due_ = train_announced_;
  if (OriginChannel* channel = lanes_[last_lane_].current; channel && announcement_due_) {
    lanes_.wake(*channel);
  }
  follow_hold(now);
  follow_up();
}

// An origin rests while it is held and owed nothing, and its clocks stand still. Its timer
// wakes it to ask whether the target is still there, and it may rest again once it has heard.
void Origin::follow_hold(Instant now) {
  const bool is_held = held() != Held::no;
  if (is_held && held_since_ == kNever) ++counters_.holds;
  if (held_since_ != kNever) lanes_.note_held(now);
  held_since_ = is_held ? std::min(held_since_, now) : kNever;

  if (!must_wait_its_turn() || queue_.floor() != unsent_) return stop_resting(now);
  if (rest_ != Rest::awake) return;
  progress_at_ = now;  // Nothing is owed, even if answers come too late to leave time for a rest.
  // News must not put the question off: the target tells only those whom it has heard lately.
  Instant ask_at{};
  for (const auto& channel : lanes_.channels()) {
    ask_at = std::max(ask_at, channel->written_at + kAskAgain);
  }
  if (ask_at <= now) return lanes_.probe_all(now);
  STILE_RARE("origin: rests while it is held");
  rest_ = Rest::resting;
  resting_since_ = std::min(now, deadline_);  // If the timer is late, we have been away.
  deadline_ = ask_at;
}

void Origin::stop_resting(Instant now) {
  if (rest_ != Rest::resting) return;
  rest_ = Rest::asking;
  progress_at_ = now;
  // The peer may have been silent for long before the hold began, and that still counts.
  answered_at_ =
      std::max(answered_at_, now - (resting_since_ - std::min(resting_since_, answered_at_)));
  set_deadline(now);
}

}  // namespace stile::protocol
