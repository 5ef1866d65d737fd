// Which process an endpoint's work belongs to, and how its doubt ends when another answers a reset.
// Nothing here guesses whether a process is dead: one that is cut off looks the same.
#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

// Its number is given now, and means the same bytes on every lane. So it is a list only if the one
// process that it can ever be sent to has shown that it takes those.
bool Origin::keeps_whole(const Request& list) const {
  const Incarnation owner{list.at.owner};
  return last_met_takes_lists_ && list.length <= tuning_.piece_bytes &&
         (owner != Incarnation::unknown ? owner : incarnation_) == last_met_;
}

// Whoever answered a bare reset has no claim on work that names another.
void Origin::note_owner(Incarnation owner, Sequence first) {
  const bool is_first = !std::exchange(has_work_, true);
  if (sole_owner_ != Incarnation::unknown && owner != sole_owner_)
    return owner == Incarnation::unknown ? note_call(first) : refuse_unsent(first);
  if (owner == Incarnation::unknown || owner == owner_) return;
  if (owner_ != Incarnation::unknown) return refuse_unsent(first);
  vouch_for(owner);
  owner_ = owner;
  owned_from_ = first;
  const auto is_another = [&](Incarnation met) {
    return met != Incarnation::unknown && met != owner;
  };
  const auto reaches_another = [&](const auto& each) {
    return !each->is_closed() && is_another(each->proved);
  };
  if (is_first &&
      (is_another(incarnation_) || std::ranges::any_of(paths_.channels(), reaches_another))) {
    STILE_RARE("origin: seeks the owner of its first handle");
    incarnation_ = Incarnation::unknown;
    leave_session();
  }
  check_owner();
}

void Origin::note_call(Sequence sequence) {
  first_call_ = std::min(first_call_, sequence);
  check_owner();
}

void Origin::check_owner() {
  if (!is_bound()) return;
  if (owner_ != Incarnation::unknown && owner_ != incarnation_) refuse_unsent(owned_from_);
  const Incarnation meant =
      sole_owner_ != Incarnation::unknown || owner_ == incarnation_ ? sole_owner_ : named_;
  const bool is_another = meant != Incarnation::unknown && meant != incarnation_;
  if (is_another || incarnation_ == presumed_) refuse_unsent(first_call_, Errc::peer_restarted);
}

// As after the target's own rejection, nothing from there on leaves.
void Origin::refuse_unsent(Sequence sequence, Errc code) {
  if (sequence >= rejected_) return;
  STILE_RARE("origin: a handle is another process's");
  rejected_ = sequence;
  rejection_ = code;
}

// A handle is called bad only while the endpoint's own process answers. If that has restarted, the
// handle may be the right one, and the caller needs to hear of the restart.
void Origin::fail_if_rejected() {
  if (session_ != SessionId::unknown && !session_in_doubt_) fail_at_rejection();
}

// What was issued before a rejected operation still gets its true outcome, and so does a reset.
void Origin::fail_at_rejection() {
  if (failure_ || queue_.floor() != rejected_ || queue_.is_resetting()) return;
  queue_.cut(rejected_ + 1);
  if (queue_.cut_end() <= rejected_) return;  // What failed before the reset has yet to be retired.
  fail({.code = queue_[rejected_].spoilt ? Errc::device_failed : rejection_,
        .unsent = rejected_ >= unsent_,
        .rejected = queue_[rejected_]},
       Errc::cancelled);
}

void Origin::handle_replaced() {
  if (failure_ || !queue_.waiting()) return;
  if (!is_bound() && owner_ != Incarnation::unknown && owner_ != last_met_) {
    refuse_unsent(owned_from_);
    fail_at_rejection();
  }
  if (!failure_) fail({.code = Errc::peer_restarted}, Errc::peer_restarted);
  retire();
}

void Origin::fail_unanswered(bool stalled) {
  if (successor_answered_) return handle_replaced();
  fail({.code = Errc::peer_failed, .stalled = stalled}, Errc::peer_failed);
}

bool Origin::has_a_write_out() const {
  for (Sequence at = queue_.floor(); at < unsent_; ++at) {
    if (queue_[at].opcode != wire::Opcode::get && !queue_.is_settled(at)) return true;
  }
  return false;
}

// The old process's welcome says that nothing earlier lands there. Another's cannot. The debt comes
// first, so that no work which follows the reset's completion can miss it.
void Origin::acknowledge_reset(Instant now) {
  const Doubt doubt = std::exchange(doubt_, {});
  if (doubt.process != Incarnation::unknown && doubt.process != incarnation_) {
    STILE_RARE("origin: another process answers a reset, with writes in doubt");
    debts_.add(doubt.process);
    all_expired_at_ = std::max(all_expired_at_, doubt.expires_at);
  }
  queue_.acknowledge_reset(incarnation_, all_expired_at_);
  queue_.release_resets(now);
}

// Its welcome was written before a debt to that process, and so says nothing of the debt's copies.
bool Origin::predates_a_debt(OriginChannel& channel) const {
  if (channel.debts_seen == debts_.count()) return false;
  const Debts::Statement owed = debts_.statement(incarnation_);
  return std::exchange(channel.debts_seen, owed.count) < owed.cutoff;
}

// On a slow path every connection may be seconds deep in payload, with its probe at the back.
void Origin::renew_lease(LaneId lane, Instant now) {
  if (!has_a_write_out()) return;
  STILE_RARE("origin: renews its lease by a new connection");
  dialer_.dial_renewal(lane, now);
}

}  // namespace stile::protocol
