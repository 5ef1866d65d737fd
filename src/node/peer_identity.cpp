#include "node/peer_identity.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace stile::node {

using protocol::Incarnation;
using protocol::LaneId;

PeerIdentity::Verdict PeerIdentity::judge(LaneId lane, Incarnation who, Match match,
                                          const Situation& situation) {
  // A handle outranks the pin. But where a new endpoint's first handle is stale, the process that
  // its address names need not wait for every lane to be tried.
  const bool pin_is_wanted =
      situation.owner == Incarnation::unknown || (!has_met_ && !situation.is_resetting);
  if (who != situation.owner && (who != pin_ || !pin_is_wanted)) {
    const Finding answer{who, lane, match};
    note(answer, situation);
    if (const Verdict verdict = decide(answer, situation); verdict != Verdict::accept)
      return verdict;
  }
  // It is told nothing, and its lanes are not learnt: the lost process may yet answer the reset.
  if (situation.is_bound && who != situation.owner) return Verdict::replaced;
  pin_ = who;
  has_met_ = true;
  fell_silent_ = false;
  findings_ = std::vector<Finding>();
  return Verdict::accept;
}

PeerIdentity::Verdict PeerIdentity::decide(const Finding& answer,
                                           const Situation& situation) const {
  if (!is_lost(situation.owner, situation)) return Verdict::decline;
  if (answer.who == pin_) return Verdict::accept;
  if (!fell_silent_ && !is_lost(pin_, situation)) return Verdict::decline;
  if (!is_good_enough(answer, situation)) return Verdict::decline;
  const bool is_on_every_lane = (situation.lanes & ~lanes_to(answer.who)) == 0;
  if (is_typed_ || situation.is_resetting || is_on_every_lane) return Verdict::accept;
  return Verdict::replaced;
}

bool PeerIdentity::is_lost(Incarnation process, const Situation& situation) const {
  if (process == Incarnation::unknown) return true;
  if (lanes_to(process) != 0) return false;
  return has_tried_every_lane(situation) ||
         (situation.is_resetting && situation.now - situation.silent_since >= kResetPrefersFor);
}

bool PeerIdentity::is_good_enough(const Finding& answer, const Situation& situation) const {
  if (answer.match == Match::whole) return true;
  if (answer.match == Match::none ||
      std::ranges::count(findings_, Match::whole, &Finding::match) > 0)
    return false;
  if (answer.match == Match::partial || is_confirmed(answer)) return true;
  return answer.match == Match::weak &&
         (has_tried_every_lane(situation) || situation.now - situation.silent_since >= kHeadStart);
}

void PeerIdentity::note_refusal(LaneId lane, const Situation& situation) {
  note({.lane = lane}, situation);
}

void PeerIdentity::note(const Finding& finding, const Situation& situation) {
  // What was found before the peer last spoke may have changed unnoticed: not all lanes are
  // dialled.
  if (std::exchange(found_at_, situation.now) < situation.silent_since) findings_.clear();
  // A process that has only just started may now listen at the lanes that refused.
  const bool is_new = finding.who != Incarnation::unknown && lanes_to(finding.who) == 0;
  std::erase_if(findings_, [&](const Finding& old) {
    return old.lane == finding.lane || (is_new && old.who == Incarnation::unknown);
  });
  findings_.push_back(finding);
}

// Where every lane has answered, the next reset can find that out again at once.
void PeerIdentity::note_failure(Errc code, const Situation& situation) noexcept {
  fell_silent_ |=
      !has_tried_every_lane(situation) &&
      (code == Errc::peer_failed || (code == Errc::peer_restarted && has_candidate())) &&
      (situation.owner == Incarnation::unknown || situation.owner == pin_);
}

bool PeerIdentity::has_candidate() const {
  return std::ranges::any_of(findings_, [&](const Finding& each) {
    return each.match >= Match::weak || (each.match == Match::unconfirmed && is_confirmed(each));
  });
}

bool PeerIdentity::has_tried_every_lane(const Situation& situation) const {
  unsigned untried = situation.lanes;
  for (const Finding& each : findings_) untried &= ~(1U << raw(each.lane));
  return untried == 0;
}

unsigned PeerIdentity::lanes_to(Incarnation process) const {
  unsigned lanes = 0;
  for (const Finding& each : findings_) {
    if (each.who == process) lanes |= 1U << raw(each.lane);
  }
  return lanes;
}

bool PeerIdentity::is_confirmed(const Finding& finding) const {
  return std::popcount(lanes_to(finding.who)) > 1;
}

}  // namespace stile::node
