// When a member's two seconds began, and the verdict at their end.
#include <algorithm>
#include <tuple>

#include "protocol/markers.hpp"
#include "protocol/multipath/rtt_estimator.hpp"
#include "protocol/watch/watch.hpp"

namespace stile::protocol {
namespace {

/// One call serves all whose deadlines are so close together.
constexpr Duration kCloseEnough = 40ms;
/// Held work dials once its peer has given no sign for so long, since datagrams may not pass.
constexpr Duration kHeldUnanswered = 1850ms;
constexpr Duration kBetweenReleases = 250ms;
/// If one packet in two is lost, so many dials are lost, and no question, once in a thousand times.
constexpr int kVainDials = 5;

}  // namespace

bool Watch::passes_only_datagrams() const {
  return vain_dials_ >= kVainDials;
}

Instant Watch::base_of(Member& member) const {
  const Member::Standing& standing = member.standing_;
  const auto heed = [&](const Sign& sign, Instant& at) {
    if (standing.wanted == Incarnation::unknown || standing.wanted == sign.process)
      at = std::max(at, sign.asked_at);
  };
  const Lanes heeded(standing.lanes & ~standing.refused);
  for (unsigned at = 0; at < lanes_.size(); ++at) {
    if (!heeded[member.trade(at)]) continue;
    heed(lanes_[at].by_tcp, member.proved_at_);
    heed(lanes_[at].by_datagram, member.answered_at_);
  }
  // A host refuses dials once its process has died, and that takes no sign back. But one that
  // refuses the endpoint and goes on answering has given it none.
  if (heeded.none() && signed_at_ > std::max(member.proved_at_, member.answered_at_))
    return standing.since;
  return std::max({standing.since, member.proved_at_,
                   passes_only_datagrams() ? Instant{} : member.answered_at_});
}

Instant Watch::start_of(Member& member) const {
  const Instant base = base_of(member);
  Instant& owed_since = member.owed_since_;
  if (owed_since <= member.answered_at_ && !passes_only_datagrams()) owed_since = kNever;
  if (owed_since < base) owed_since = kNever;
  if (owed_since == kNever) member.must_dial_ = false;
  // A sign that is none to this member shows that it was asked for, too.
  owed_since = std::min(owed_since, signed_at_ > base ? signed_at_ : std::max(base, owed_since_));
  if (member.standing_.asking_since >= base)
    owed_since = std::min(owed_since, member.standing_.asking_since);
  // TCP goes on asking for one that is at work. Another waits for the budget, unless its whole
  // machine is silent.
  const bool is_at_work = member.standing_.asking_since != kNever && !is_scarce_;
  const Instant presumed =
      std::max(base + kBetweenQuestions, is_at_work ? Instant{} : presumed_since_);
  return std::max(std::min(owed_since, presumed), member.not_before_);
}

void Watch::take_up(Instant since) {
  budget_.count_watch(1);
  vain_dials_ = 0;
  // What was asked long ago says nothing of the time since.
  if (asked_at_ >= since - kStableAfter) return;
  has_failed_ = follows_a_cut_ = false;
  unanswered_ = 0;
  const Instant dialled_at = std::ranges::max(lanes_, {}, &Lane::tried_at).tried_at;
  owed_since_ = dialled_at >= since ? std::max(owed_since_, since) : kNever;
}

void Watch::note_asking(Instant at) {
  if (at > signed_at_) owed_since_ = std::min(owed_since_, at);
}

void Watch::note_sign(Instant asked_at) {
  signed_at_ = std::max(signed_at_, asked_at);
  is_dialling_ = false;
  has_failed_ = follows_a_cut_ = false;
  unanswered_ = 0;
  if (owed_since_ > signed_at_) return;
  owed_since_ = kNever;
  for (const Lane& lane : lanes_) {
    if (!is_unheard_) note_asking(lane.asked_at);
    note_asking(lane.tried_at);
  }
}

// We were not asking, which is not the peer's fault. A member may have found the same out, and put
// its own start off.
void Watch::excuse(Duration away, Instant now) {
  for (Entry& entry : members_) {
    Member& member = *entry.member;
    // A sign may have come between our last look and the absence.
    std::ignore = base_of(member);
    const Instant signed_at =
        std::min(std::max(member.proved_at_, member.answered_at_), now - away);
    const Instant start = std::max(std::min(member.seen_start_, now), signed_at);
    member.not_before_ = std::min(now, start + away);
  }
}

std::optional<Instant> Watch::call_by(Instant due, bool may_call, Instant now) {
  for (const Instant call : {due - kLastCallButOne, due}) {
    if (now < call) return call;
    if (!may_call || called_at_ >= call - kCloseEnough || (call < due && way_ >= Way::queued))
      continue;
    if (awaits_budget_) return kNever;
    called_at_ = now;
  }
  return std::nullopt;
}

Instant Watch::judge(Member& member, Instant start, const Pace& pace, Instant now) {
  const Instant due = start + kPeerDeadline;
  // The peer is asked as the two seconds end, since an outage may have. But not again and again
  // through a queue, for all of a dead peer's endpoints.
  const bool calls =
      !pace.is_rationed || !(has_failed_ || (awaits_budget_ && member.standing_.is_reset));
  if (const std::optional<Instant> next = call_by(due, calls, now)) return *next;
  if (member.silent_from_ == start) return kNever;
  // Later calls are other members'. But this one's may have been late.
  if (member.called_at_ < due - kCloseEnough) {
    // That datagrams are silent says nothing of a peer that they may never reach.
    const Instant tried_at = tried_at_last(member, pace);
    if (tried_at == kNever) return now + kSlowestTick;
    member.called_at_ = std::max(calls ? called_at_ : due, tried_at);
  }
  Instant end = member.called_at_ + kLastAnswer;
  // One member may have made the last call for all, and its handshake may yet bring a sign.
  // A dial that an earlier outage held up has seemed to take seconds.
  const Duration trip = std::min(connected_in_, kLongestTimeout);
  const Duration overtime = std::max(with_margin(2 * trip), kUsualOvertime - kSlowestTick);
  end = std::max(end, std::min(stepped_at_ + with_margin(3 * trip) + kSlowestTick,
                               std::max(base_of(member), start - kBetweenQuestions) +
                                   kPeerDeadline + overtime));
  // A queue that loses most packets would hide a living peer from a few questions.
  // It can hide the whole machine for a while, too, but it resets no dials.
  const bool may_hide = way_ == Way::full ? !pace.is_cut : pace.is_rationed && !is_unheard_;
  // Nor has it hidden the questions that another process has answered in the peer's place.
  const Incarnation wanted = member.standing_.wanted;
  const bool is_replaced = std::ranges::any_of(lanes_, [&](const Lane& lane) {
    return lane.by_datagram.asked_at > start && wanted != Incarnation::unknown &&
           lane.by_datagram.process != wanted;
  });
  if (may_hide && !has_failed_ && !member.standing_.is_reset && !is_replaced) {
    if (unanswered_ < pace.tries) return kNever;
    end = std::max(end, tried_enough_at_ + with_margin(pace.round_trip));
  }
  if (now < end) return end;
  member.silent_from_ = start;
  has_failed_ = signed_at_ < start;
  member.wake();
  return kNever;
}

// Never, if a dial is still owed in that member's silence. One will do if its machine passes
// datagrams, and dials are dear.
Instant Watch::tried_at_last(Member& member, const Pace& pace) const {
  if (answers_) return {};
  const Instant start = base_of(member);
  if (pace.is_asked) {
    const bool has_tried = !member.standing_.is_held ||
                           std::ranges::max(lanes_, {}, &Lane::tried_at).tried_at >= start;
    return has_tried ? Instant{} : kNever;
  }
  const Lanes lanes = member.places();
  Instant latest{};
  for (std::size_t at = 0; at < lanes_.size(); ++at) {
    if (!lanes[at]) continue;
    if (lanes_[at].tried_at < start) return kNever;
    latest = std::max(latest, lanes_[at].tried_at);
  }
  return latest;
}

// Any endpoint's dial will do, so at most one is released in each turn.
Instant Watch::release_to_dial(Member& member, Instant start, const Pace& pace, Instant now) {
  const Instant dialled_at = std::ranges::max(lanes_, {}, &Lane::tried_at).tried_at;
  // Its handshake needs four round trips.
  const Duration lead =
      kLastCallButOne + (pace.is_rationed ? kRoundTripsPerDial * pace.round_trip : 0ns);
  const bool is_owed = now >= start + kPeerDeadline - lead && tried_at_last(member, pace) == kNever;
  // Only a handshake can tell whether another process that answers is its peer's successor.
  const bool is_another = signed_at_ >= start + kBetweenReleases;
  if (!is_another && !is_owed && way_ != Way::clear && (answers_ || pace.is_rationed))
    return kNever;
  // Dials that need no place would fill the queue, so they are the last resort.
  if (is_unheard_ && way_ == Way::full && unanswered_ < pace.tries) return kNever;
  const Instant at =
      std::max({is_another || (is_owed && pace.is_rationed) ? start : start + kHeldUnanswered,
                released_at_ + (is_owed ? kLapse : kBetweenReleases),
                is_owed ? Instant{} : dialled_at + kBetweenReleases});
  if (member.must_dial_ || member.silent_from_ == start) return kNever;
  if (now < at) return at;
  released_at_ = now;
  member.must_dial_ = true;
  member.wake();
  return kNever;
}

}  // namespace stile::protocol
