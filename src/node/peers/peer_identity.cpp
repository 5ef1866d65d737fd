#include "node/peers/peer_identity.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "stile/address.hpp"

namespace stile::node {

using protocol::Incarnation;
using protocol::LaneId;

PeerIdentity::Verdict PeerIdentity::judge(LaneId lane, Incarnation who, Match match,
                                          const Situation& situation, bool is_relayed) {
  // A handle outranks the pin. But where a new endpoint's first handle is stale, the process that
  // its address names need not wait for every lane to be tried.
  const bool pin_is_wanted =
      situation.owner == Incarnation::unknown || (!has_met_ && !situation.is_resetting);
  if (who != situation.owner && (who != pin_ || !pin_is_wanted)) {
    const Finding answer{.who = who, .lane = lane, .match = match, .at = situation.now};
    note(answer, situation);
    if (const Verdict verdict = decide(answer, situation); verdict != Verdict::accept)
      return verdict;
  }
  // It is told nothing, and its lanes are not learnt: the lost process may yet answer the reset.
  if (situation.is_bound && who != situation.owner) return Verdict::replaced;
  if (who != pin_) {
    const Match enough = pin_ == Incarnation::unknown ? Match::partial : Match::whole;
    const bool is_presumed = who != situation.owner && match < enough &&
                             !is_on_every_lane({who, lane, match}, situation);
    // It may be about to answer on the other lanes, and so be fit for the calls that follow.
    if (is_presumed && is_relayed && !has_tried_every_lane(situation) &&
        situation.now - newcomer_at_ < kHeadStart &&
        situation.now - situation.silent_since < kResetPrefersFor)
      return Verdict::decline;
    is_presumed_ = is_presumed;
  }
  accept(lane, who, situation.dialled_at);
  return Verdict::accept;
}

void PeerIdentity::accept(LaneId lane, Incarnation who, Instant dialled_at) {
  note_bystanders(dialled_at);
  erase_if(bystanders_, [&](const Finding& each) { return each.who == who || each.lane == lane; });
  if (std::exchange(pin_, who) != who) held_lanes_ = 0;
  static_assert(kMaxLanes <= 8 * sizeof(held_lanes_));
  held_lanes_ = static_cast<std::uint16_t>(held_lanes_ | 1U << raw(lane));
  has_met_ = true;
  fell_silent_ = was_nowhere_ = false;
  findings_ = CompactVector<Finding>();
}

// A node that lists every lane is a standby, which is meant to run beside the process.
void PeerIdentity::note_bystanders(Instant alive_at) {
  for (const Finding& each : findings_) {
    if (each.match == Match::none || each.match == Match::whole) continue;
    const auto old = std::ranges::find(bystanders_, each.lane, &Finding::lane);
    if (old == bystanders_.end()) {
      bystanders_.push_back(each);
    } else if (old->who != each.who) {
      *old = each;
    }
  }
  for (Finding& each : bystanders_) each.is_outlived |= each.at < alive_at;
}

// A lane that is silent may still lead to the process that is wanted.
bool PeerIdentity::may_succeed(Incarnation who, const Situation& situation) const {
  const bool none_is_silent = has_tried_every_lane(situation);
  if (situation.is_patient && !none_is_silent) return false;
  if (who == pin_ || (pin_ == Incarnation::unknown && situation.owner == Incarnation::unknown))
    return true;
  return std::ranges::any_of(findings_, [&](const Finding& each) {
    if (each.who != who) return false;
    const bool took_its_lane = (held_lanes_ >> raw(each.lane) & 1U) != 0;
    const auto is_same = [&](const Finding& old) {
      return old.is_outlived && old.who == who && old.lane == each.lane;
    };
    if (std::ranges::any_of(bystanders_, is_same)) return took_its_lane && none_is_silent;
    return each.match != Match::foreign || took_its_lane || is_confirmed(each) || none_is_silent;
  });
}

// A private address leads to this machine, whichever node lists it.
bool PeerIdentity::is_on_every_lane(const Finding& answer, const Situation& situation) const {
  unsigned missing = situation.lanes & ~lanes_to(answer.who);
  for (const Finding& each : findings_) {
    const bool leads_astray = each.who != Incarnation::unknown && each.match != Match::whole;
    if (leads_astray && answer.match == Match::whole) missing &= ~(1U << raw(each.lane));
  }
  return missing == 0;
}

PeerIdentity::Verdict PeerIdentity::decide(const Finding& answer,
                                           const Situation& situation) const {
  // Only work that may yet go to it, without a reset, has to see it on each lane for itself.
  const bool is_known = answer.who == situation.known_successor && answer.match == Match::whole &&
                        lanes_to(pin_) == 0 && (situation.is_resetting || situation.is_bound);
  const bool owner_is_replaced = is_known && situation.is_bound && situation.owner == pin_;
  if (!owner_is_replaced && !is_lost(situation.owner, situation)) return Verdict::decline;
  if (answer.who == pin_) return Verdict::accept;
  // No other lane could show a better successor, so a reset need not try them all again.
  const bool is_the_best = answer.match == Match::whole || answer.who == reported_;
  const bool is_settled = is_known || (was_nowhere_ && situation.is_resetting && is_the_best);
  if (!fell_silent_ && !is_settled && !is_lost(pin_, situation)) return Verdict::decline;
  if (!is_good_enough(answer, situation) || !may_succeed(answer.who, situation))
    return Verdict::decline;
  if (is_typed_ || situation.is_resetting || is_on_every_lane(answer, situation))
    return Verdict::accept;
  return Verdict::replaced;
}

bool PeerIdentity::is_lost(Incarnation process, const Situation& situation) const {
  if (process == Incarnation::unknown) return true;
  if (lanes_to(process) != 0) return false;
  return has_tried_every_lane(situation) ||
         (situation.is_resetting && !situation.is_patient &&
          situation.now - situation.silent_since >= kResetPrefersFor);
}

bool PeerIdentity::is_good_enough(const Finding& answer, const Situation& situation) const {
  if (answer.match == Match::whole) return true;
  if (answer.match == Match::none ||
      std::ranges::count(findings_, Match::whole, &Finding::match) > 0)
    return false;
  if (answer.match == Match::partial || is_confirmed(answer)) return true;
  return answer.match >= Match::weak &&
         (has_tried_every_lane(situation) || situation.now - situation.silent_since >= kHeadStart);
}

void PeerIdentity::note_refusal(LaneId lane, const Situation& situation) {
  note({.lane = lane, .at = situation.now}, situation);
}

void PeerIdentity::note(const Finding& finding, const Situation& situation) {
  // What was found before the peer last spoke may have changed unnoticed: not all lanes are
  // dialled.
  if (!findings_.empty() && findings_.back().at < situation.silent_since - situation.excused_for)
    findings_.clear();
  // A process that has only just started may now listen at the lanes that refused.
  const bool is_new = finding.who != Incarnation::unknown && lanes_to(finding.who) == 0;
  erase_if(findings_, [&](const Finding& old) {
    return old.lane == finding.lane || (is_new && old.who == Incarnation::unknown);
  });
  findings_.push_back(finding);
  if (is_new) newcomer_at_ = finding.at;
  was_nowhere_ = lanes_to(pin_) == 0 && (was_nowhere_ || has_tried_every_lane(situation));
}

// Where every lane has answered, a node that may be a neighbour waits until the next reset has
// tried them again. One that holds two of the peer's ports leaves no room for a restart that has
// them all.
void PeerIdentity::note_failure(Errc code, const Situation& situation) noexcept {
  const auto found = std::ranges::find_if(findings_, [&](const Finding& each) {
    return each.match == Match::partial && is_confirmed(each);
  });
  const bool is_reported =
      code == Errc::peer_restarted && has_tried_every_lane(situation) && found != findings_.end();
  reported_ = is_reported ? found->who : Incarnation::unknown;
  fell_silent_ |=
      !has_tried_every_lane(situation) &&
      (code == Errc::peer_failed || (code == Errc::peer_restarted && has_candidate(situation))) &&
      (situation.owner == Incarnation::unknown || situation.owner == pin_);
}

bool PeerIdentity::has_candidate(const Situation& situation) const {
  return std::ranges::any_of(findings_, [&](const Finding& each) {
    const bool matches =
        each.match >= Match::weak || (each.match == Match::unconfirmed && is_confirmed(each));
    return matches && may_succeed(each.who, situation);
  });
}

bool PeerIdentity::is_turned_away(const Situation& situation) const {
  const bool wants_anybody =
      situation.owner == Incarnation::unknown && pin_ == Incarnation::unknown;
  return has_tried_every_lane(situation) || (wants_anybody && has_declined_any());
}

Incarnation PeerIdentity::on_every_lane(const Situation& situation) const {
  const Incarnation who = findings_.empty() ? pin_ : findings_.back().who;
  return who != pin_ && (situation.lanes & ~lanes_to(who)) == 0 ? who : Incarnation::unknown;
}

bool PeerIdentity::has_declined_any() const {
  return std::ranges::any_of(findings_,
                             [](const Finding& each) { return each.who != Incarnation::unknown; });
}

bool PeerIdentity::is_mostly_nowhere(const Situation& situation) const {
  return was_nowhere_ || (is_missing() && 2 * std::popcount(untried_lanes(situation)) <=
                                              std::popcount(situation.lanes));
}

bool PeerIdentity::has_tried_every_lane(const Situation& situation) const {
  return untried_lanes(situation) == 0;
}

unsigned PeerIdentity::untried_lanes(const Situation& situation) const {
  unsigned untried = situation.lanes;
  for (const Finding& each : findings_) untried &= ~(1U << raw(each.lane));
  return untried;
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
