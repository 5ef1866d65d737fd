#include "protocol/search/shared_deadline.hpp"

#include <algorithm>
#include <utility>

#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

constexpr Duration kSearch = kPeerDeadline / 2;

}  // namespace

// A step of a handshake counts too. If those lead to nothing, Liveness has the verdict.
Instant SharedDeadline::silent_since() const {
  return std::max(since_, liveness_.heard_at());
}

// Askers that are each cancelled before they could have had an answer prove nothing.
void SharedDeadline::fail_overdue_work(Instant now) {
  const Instant overdue = now - kPeerDeadline;
  if (!was_searched_ || silent_since() > overdue) return;
  while (!held_.empty() && held_.front().held_at <= overdue) {
    Member& oldest = *held_.front().member;
    held_.pop_front();
    oldest.give(Order::fail);
  }
}

// The newest has the most time left. The oldest might fail before a handshake could end, and so
// might each that followed it.
void SharedDeadline::drop_asker(bool needs_successor, Instant now) {
  if (--askers_ > 0) return;
  if (!needs_successor || held_.empty() || now - silent_since() < kLapse) {
    since_ = kNever;
    was_searched_ = false;
    return;
  }
  Member& newest = *held_.back().member;
  ++askers_;
  newest.is_successor_ = true;
  newest.give(Order::ask);
}

void SharedDeadline::Member::give(Order order) {
  order_.store(order, std::memory_order_release);
  handle_order();
}

void SharedDeadline::Member::begin_hold(Instant now) {
  if (entry_.held_at != kNever) return;
  held_floor_ = raw(origin_.floor());
  const std::lock_guard lock(peer_->mutex_);
  entry_.member = this;
  entry_.held_at = now;
  peer_->held_.push_back(entry_);
}

void SharedDeadline::Member::end_hold(Instant now) {
  if (entry_.is_linked()) peer_->held_.erase(peer_->held_.iterator_to(entry_));
  entry_.held_at = kNever;
  order_ = Order::none;
  if (std::exchange(is_successor_, false)) peer_->drop_asker(true, now);
}

void SharedDeadline::Member::retract_question(Instant now) {
  const std::lock_guard lock(peer_->mutex_);
  if (order() == Order::ask) order_ = Order::none;
  if (std::exchange(fails_at_, kNever) == kNever && !std::exchange(is_successor_, false)) return;
  peer_->since_ = std::max(peer_->since_, now);
  peer_->drop_asker(false, now);
}

void SharedDeadline::Member::backdate() {
  if (fails_at_ == kNever || fails_at_ <= origin_.fails_at()) return;
  const std::lock_guard lock(peer_->mutex_);
  fails_at_ = origin_.fails_at();
  peer_->since_ = std::min(peer_->since_, fails_at_ - kPeerDeadline);
}

// Whatever puts an asker's own deadline off, such as a stop of this process, puts off the peer's.
void SharedDeadline::Member::confer(Instant now) {
  const bool was_asking = fails_at_ != kNever;
  const bool asks = now - origin_.silent_since() >= kLapse;
  if (!asks && !was_asking && order() != Order::ask) return;
  const std::lock_guard lock(peer_->mutex_);
  const Instant fails_at = origin_.fails_at();
  if (!was_asking && !std::exchange(is_successor_, false) && peer_->askers_++ == 0)
    peer_->since_ = fails_at - kPeerDeadline;
  const bool was_away = now - std::exchange(peer_->conferred_at_, now) > kLapse;
  if (was_away || (was_asking && fails_at > fails_at_))
    peer_->since_ = std::max(peer_->since_, fails_at - kPeerDeadline);
  fails_at_ = fails_at;
  if (order() == Order::ask) order_ = Order::none;
  if (peer_->silent_since() > now - kSearch) peer_->was_searched_ = false;
  peer_->was_searched_ |= std::max(origin_.silent_since(), peer_->silent_since()) <= now - kSearch;
  peer_->fail_overdue_work(now);
  if (!was_asking || now - peer_->liveness_.heard_at() >= kLapse) return;
  fails_at_ = kNever;
  peer_->drop_asker(false, now);
}

bool SharedDeadline::Member::has_moved() const {
  return !origin_.has_work() || raw(origin_.floor()) != held_floor_;
}

bool SharedDeadline::Member::is_done() const {
  return (entry_.held_at != kNever && has_moved()) ||
         (fails_at_ != kNever && !origin_.is_waiting());
}

void SharedDeadline::Member::leave_if_done(Instant now) {
  if (!is_done()) return;
  const std::lock_guard lock(peer_->mutex_);
  if (entry_.held_at != kNever && has_moved()) end_hold(now);
  if (!origin_.is_waiting() && std::exchange(fails_at_, kNever) != kNever)
    peer_->drop_asker(true, now);
}

void SharedDeadline::Member::leave(Instant now) {
  if (entry_.held_at == kNever && fails_at_ == kNever) return;
  const std::lock_guard lock(peer_->mutex_);
  end_hold(now);
  if (std::exchange(fails_at_, kNever) != kNever) peer_->drop_asker(true, now);
}

void SharedDeadline::Member::move_to(SharedDeadline& peer, Instant now) {
  if (&peer == peer_) return;
  leave(now);
  peer_ = &peer;
  if (origin_.is_set_aside()) begin_hold(now);
}

}  // namespace stile::protocol
