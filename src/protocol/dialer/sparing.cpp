// The search of an endpoint whose silence is most likely a full queue's doing
// (journal/admission-on-separate-machines.md).
//
// A machine that thousands of nodes each ask once is beyond any node's window. It recovers only if
// asking it in vain costs about what an answer would. So few dials go, none is given up while TCP
// is still trying, and each lane has one last call.
#include "protocol/dialer/dialer.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// Until a lone dial gets a second on another lane, or one that was refused is repeated.
constexpr Duration kSecondOpinion = 400ms;
/// Until any further one. TCP retransmits meanwhile.
constexpr Duration kBetweenDials = 1500ms;
/// The last calls are spread out between these times before the deadline.
constexpr Duration kFirstLastCall = 420ms;
constexpr Duration kFinalCall = 60ms;

bool is_under_way(const OriginChannel& channel) {
  return !channel.is_closed() && !channel.is_extra() && !channel.dial.is_renewal();
}

}  // namespace

Instant Dialer::tend_sparingly(Instant now) {
  int under_way = 0;
  Instant stepped_at{};
  for (const auto& channel : paths_.channels()) {
    if (!is_under_way(*channel)) continue;
    ++under_way;
    if (!channel->has_connected()) continue;
    stepped_at = std::max({stepped_at, channel->heard.at(), std::min(channel->last_step(), now)});
  }

  // The lanes take turns, from the one that it would have begun with. The fallback is second, since
  // the others may share a fault.
  Path* next = first_lane();
  Instant dialled_at{};
  int lanes = 0;
  int called = 0;
  const Instant last_calls_at = clock_.due_at() - kFirstLastCall;
  for (Path& lane : paths_.lanes()) {
    if (lane.gone) continue;
    const Instant at = dials(lane).dialled_at;
    if (next == nullptr || at < dials(*next).dialled_at) next = &lane;
    dialled_at = std::max(dialled_at, at);
    ++lanes;
    called += at >= last_calls_at ? 1 : 0;
  }
  if (next == nullptr) return kNever;
  if (Path* const first = first_lane(); first != nullptr && dialled_at < clock_.since())
    next = first;
  for (Path& lane : paths_.lanes()) {
    if (lane.fallback && !lane.gone && dialled_at >= clock_.since() &&
        dials(lane).dialled_at < clock_.since())
      next = &lane;
  }

  Instant due = std::max(dialled_at, stepped_at);
  if (under_way == 0) {
    due = dials(*next).dialled_at < clock_.since() ? now : due + kSecondOpinion;
  } else if (stepped_at == Instant{}) {
    due += under_way == 1 ? kSecondOpinion : kBetweenDials;
  } else {
    due = std::max(due, clock_.since()) + kBetweenDials;
  }
  const Instant final_call_at = clock_.due_at() - kFinalCall;
  if (called < lanes) {
    due = std::min(
        due, last_calls_at + (final_call_at - last_calls_at) * called / std::max(lanes - 1, 1));
  } else if (dialled_at < final_call_at) {
    due = std::min(due, final_call_at);
  }

  // A lane on which the peer has just spoken is worth more than any other, if its connection ends.
  for (Path& lane : paths_.lanes()) {
    const Dials own = dials(lane);
    if (lane.gone || lane.current != nullptr || own.dialled_at < clock_.since_but_for_stops() ||
        own.reached_at <= own.dialled_at || history_->spoke_at < own.reached_at)
      continue;
    const Instant again_at = own.dialled_at < final_call_at
                                 ? std::min(own.dialled_at + kAskAgain, final_call_at)
                                 : kNever;
    if (again_at < due) std::tie(due, next) = std::pair(again_at, &lane);
  }

  // Those that a handshake has overtaken would each cost as much again.
  for (const auto& channel : paths_.channels()) {
    if (!is_under_way(*channel) || channel->state != State::dialling || channel->has_connected())
      continue;
    const Instant began_at = channel->dial.began_at_;
    if (now - began_at >= kPeerDeadline || (began_at < stepped_at && began_at < last_calls_at))
      paths_.hang_up(*channel);
  }
  if (now >= due) {
    // A lane that was only left untried has not come back, and earns no overtime.
    if (stepped_at > clock_.since()) note_dials(*next).reached_at = now;
    OriginChannel* const channel = dial(*next, now);
    if (next->current == nullptr) next->current = channel;
  }
  choose_carriers(now);
  return now >= due ? kNever : due;
}

}  // namespace stile::protocol
