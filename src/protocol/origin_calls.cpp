// Calls, notifications and soft refusals, at the origin.
#include <algorithm>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

using wire::Opcode;

bool Origin::handle_outcomes(OriginChannel& channel, Bytes body) {
  using Kind = wire::Outcome::Kind;
  bool news = false;
  for (wire::Outcome outcome; wire::take(body, outcome); body = body.subspan(outcome.size)) {
    if (outcome.sequence >= unsent_ || outcome.kind > Kind::stopped ||
        outcome.size > std::min(body.size(), kMaxResultBytes)) {
      return false;
    }
    STILE_RARE_IF(queue_.is_settled(outcome.sequence), "origin: duplicate outcome");
    if (queue_.is_settled(outcome.sequence)) continue;
    const Opcode opcode = queue_[outcome.sequence].opcode;
    if (outcome.kind == Kind::handled) {
      if (opcode != Opcode::call) return false;
      CallResult result{.status = outcome.code, .size = outcome.size};
      std::copy_n(body.begin(), outcome.size, result.data.begin());
      queue_.answer(outcome.sequence, result);
    } else {
      if (!queue_.is_soft() || opcode == Opcode::get || !wire::is_refusal(outcome.code)) {
        return false;
      }
      if (outcome.kind == Kind::stopped) queue_.mark_begun(outcome.sequence);
      queue_.refuse(outcome.sequence, outcome.code);
    }
    news = true;
  }
  // A new connection may be brought a whole window's outcomes for one probe.
  if (news) channel.allowance.add_one();
  return body.empty();
}

// The limit counts only if the frame that brought it was of this era's session.
bool Origin::handle_frame_with_credit(OriginChannel& channel, wire::Frame frame, Instant now) {
  std::uint64_t limit = 0;
  Bytes trailer = frame.body.last(std::min(frame.body.size(), sizeof limit));
  if (!wire::take(trailer, limit) || !credit_.asks()) return false;
  frame.body = frame.body.first(frame.body.size() - sizeof limit);
  if (!handle_frame(channel, frame, now)) return false;
  if (channel.is_up()) credit_.handle_limit(limit);
  return true;
}

// All that has left is settled, and the next is a notification that may not.
bool OriginState::lacks_credit() const {
  if (queue_.floor() != unsent_ || unsent_ >= queue_.cut_end()) return false;
  const Operation& next = queue_[unsent_];
  return next.opcode == Opcode::notify && !credit_.covers(next.length);
}

// A held endpoint probes as one that rests does, and each answer is all the progress there can be.
void Origin::follow_hold(Instant now) {
  queue_.cut(unsent_ + 1);
  // What has left so far may have done so before the first notification was issued.
  if (!credit_.is_known() && lacks_credit()) paths_.probe_all(now);
  const bool was_held = credit_.held_since() != kNever;
  if (was_held) progress_at_ = std::max(progress_at_, clock_.since());
  const bool held = is_held();
  STILE_RARE_IF(held && !was_held, "origin: waits for credit");
  if (held && !was_held) ++counters_.holds;
  credit_.set_held(held, now);
}

}  // namespace stile::protocol
