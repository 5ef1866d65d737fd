// Whom an endpoint wants, who may answer it, and at which lanes.
#include <fmt/format.h>

#include <tuple>

#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

const Address& address_of(const Layout& layout) {
  return layout.address;
}

const Address& address_of(const PeerLanes& lanes) {
  return lanes.address();
}

}  // namespace

// By LaneId. The order that counts is the peer's own.
std::vector<ports::Partner> Outbound::pairing(const PortStates& own) const {
  auto partners = ports::pair_lanes(own.ports, lanes_.address(), own.host.routes);
  if (!partners.empty()) std::swap(partners.front(), partners[lanes_.number(protocol::LaneId{0})]);
  return partners;
}

protocol::Incarnation Outbound::owner() const {
  const protocol::Incarnation named = origin_.wanted();
  return named != protocol::Incarnation::unknown ? named : lanes_.sole_owner();
}

protocol::Incarnation Outbound::wanted() const {
  return owner() != protocol::Incarnation::unknown ? owner() : identity_.pin();
}

// Once others have found its process gone, it has yet to meet whoever answers them now.
protocol::Incarnation Outbound::awaited() const {
  if (!peer_->succession().has_ended(wanted())) return wanted();
  const PeerIdentity::Situation now = situation();
  const bool awaits_anybody =
      !identity_.has_declined_any() || (now.takes_a_successor() && identity_.has_candidate(now));
  return awaits_anybody ? protocol::Incarnation::unknown : wanted();
}

protocol::Incarnation Outbound::sure_process() const {
  const std::lock_guard lock(mutex_);
  const bool is_sure = origin_.is_bound() && !origin_.failure() && !presumes_pin();
  return is_sure ? origin_.last_met() : protocol::Incarnation::unknown;
}

FailureReport Outbound::failure_report() const {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_now();
  const auto failure = origin_.failure().value_or(protocol::Origin::Failure());
  const bool is_presumed = failure.code == Errc::peer_restarted && failure.unsent &&
                           lanes_.sole_owner() == protocol::Incarnation::unknown &&
                           origin_.presumes(origin_.last_met());
  const bool is_outdated =
      failure.code == Errc::peer_failed &&
      std::ranges::any_of(lane_errors_, [&](const LaneError& error) {
        return error.reply == LaneReply::outdated && error.at >= origin_.silent_since_unexcused();
      });
  return {.is_forgotten = failure.forgotten,
          .has_stalled = failure.stalled,
          .is_absent = identity_.was_nowhere(),
          .is_outdated = is_outdated,
          .presumed = is_presumed ? raw(origin_.last_met()) : 0,
          .advances = origin_.advances(),
          .silence = origin_.has_work() ? std::optional(origin_.peers_silence(now)) : std::nullopt,
          .made_at = now,
          .is_held = origin_.held_since() != kNever || origin_.is_set_aside(),
          .writes_expire_at = origin_.writes_expire_at()};
}

Absence Outbound::absence(std::span<const SocketAddress> ignored) const {
  const std::lock_guard lock(mutex_);
  PeerIdentity::Situation now = situation();
  unsigned counted = now.lanes;
  const auto& lanes = lanes_.address().lanes;
  for (unsigned at = 0; at < lanes.size(); ++at) {
    if (std::ranges::count(ignored, lanes[at].socket) > 0) counted &= ~(1U << raw(lanes_.lane(at)));
  }
  if (counted != 0) now.lanes = counted;
  // A lane that this node's own port keeps it from dialling says nothing either way.
  const auto own = context_->ports.states();
  counted = now.lanes;
  for (unsigned at = 0; at < lanes.size(); ++at) {
    const ports::Partner partner = partners_[raw(lanes_.lane(at))];
    if (!partner || *partner >= own->ports.size()) continue;
    const bool crosses = ports::crosses(own->ports[*partner], own->host, lanes[at].socket);
    if (!context_->ports.lasts(own->spell(*partner, crosses)))
      counted &= ~(1U << raw(lanes_.lane(at)));
  }
  if (counted != 0) now.lanes = counted;
  if (identity_.is_mostly_nowhere(now)) return Absence::from_half;
  return identity_.is_missing() ? Absence::from_some : Absence::from_none;
}

void Outbound::set_patience(Duration silence) {
  const std::lock_guard lock(mutex_);
  origin_.set_patience(silence);
}

// A successor's lanes need not lead to the process that it replaced.
void Outbound::recall_lanes() {
  if (origin_.failure()) return;
  auto layout = origin_.presumes(wanted()) ? std::nullopt : lanes_.recall(wanted());
  if (layout) return turn_to(std::move(*layout));
  // Nor may a neighbour's lanes decide who succeeds it, or keep the peer from being dialled again.
  if (!origin_.is_bound() && presumes_pin()) restore_lanes();
}

bool Outbound::presumes_pin() const {
  return identity_.pin() != protocol::Incarnation::unknown && origin_.presumes(identity_.pin());
}

// An endpoint that keeps to one process has that one's lanes, and wants nobody else.
void Outbound::restore_lanes() {
  if (lanes_.sole_owner() != protocol::Incarnation::unknown) return;
  if (auto layout = lanes_.restore_given(presumes_pin())) adopt(std::move(*layout));
}

// They were for a successor, and a silence that has ended needs none.
void Outbound::drop_restored_lanes(const protocol::OriginChannel& read) {
  if (!read.is_up() || read.proved != identity_.pin()) return;
  if (origin_.idle() || clock_now() - origin_.silent_since() < protocol::kLapse)
    turn_to(lanes_.without_restored());
}

void Outbound::turn_to(Layout layout) {
  adopt(std::move(layout));
  identity_.note_other_lanes();
  origin_.set_successor_answered(false);
}

// The one lane that was given is silent. It may have passed to another node, so the lanes that it
// came with are of use only for work that names their process.
void Outbound::borrow_lanes() {
  if (wanted() != protocol::Incarnation::unknown && !lanes_.is_laid_out_for(wanted())) {
    if (auto layout = context_->peers.learnt().find(wanted(), lanes_.given())) {
      lanes_.inherit(wanted());
      return turn_to(std::move(*layout));
    }
  }
  if (!lanes_.awaits_lanes()) return;
  const auto known = context_->peers.find(wanted());
  if (!known) return;
  if (auto layout = lanes_.borrow(wanted(), known->lanes())) turn_to(std::move(*layout));
}

PeerIdentity::Situation Outbound::situation() const {
  const Instant now = clock_now();
  unsigned lanes = 0;
  for (unsigned at = 0; at < lanes_.address().lanes.size(); ++at) {
    if (!partners_.knows(at) || partners_[at]) lanes |= 1U << at;
  }
  return {.owner = owner(),
          .is_bound = origin_.is_bound(),
          .is_resetting = origin_.is_resetting(),
          .is_patient = lanes_.sole_owner() != protocol::Incarnation::unknown,
          .lanes = lanes,
          .silent_since = origin_.idle() ? now : origin_.silent_since(),
          .excused_for = origin_.idle() ? Duration()
                                        : origin_.silent_since() - origin_.silent_since_unexcused(),
          .now = now};
}

void Outbound::note_candidates() {
  const PeerIdentity::Situation now = situation();
  const bool has_candidate = identity_.has_candidate(now);
  origin_.set_successor_answered(has_candidate && !now.takes_a_successor());
  origin_.await_lanes(has_candidate ? identity_.untried_lanes(now) : 0, now.now);
  if (const auto who = identity_.on_every_lane(now); who != protocol::Incarnation::unknown)
    peer_->succession().note(identity_.pin(), who, now.now);
}

lanes::Sought Outbound::Access::sought(protocol::LaneId lane) const {
  return peer_lanes().sought(lane, outbound_.wanted());
}

bool Outbound::Access::meet(const protocol::OriginChannel& channel,
                            const lanes::Answerer& answerer) const {
  using Verdict = PeerIdentity::Verdict;
  const protocol::LaneId lane = channel.lane;
  const protocol::Incarnation who{answerer.address.incarnation};
  const bool is_new = who != outbound_.identity_.pin();
  // Ranks that share a range get one another's old ports, so to have those succeeds nobody.
  const bool is_there_by_chance = answerer.is_port_chosen && !answerer.has_claim && is_new &&
                                  outbound_.identity_.pin() != protocol::Incarnation::unknown;
  const Match match =
      is_there_by_chance
          ? Match::none
          : peer_lanes().match(lane, answerer, who == outbound_.context_->incarnation);
  const bool is_relayed = answerer.recognition == lanes::Recognition::translated;
  PeerIdentity::Situation situation = outbound_.situation();
  situation.dialled_at = channel.dial.began_at();
  situation.known_successor =
      peer().succession().successor_of(outbound_.identity_.pin(), situation.now);
  const Verdict verdict = outbound_.identity_.judge(lane, who, match, situation, is_relayed);
  outbound_.note_candidates();
  if (verdict == Verdict::decline && match != Match::none &&
      outbound_.identity_.keeps_candidate_waiting(outbound_.situation()))
    outbound_.origin_.wait_for_successor(clock_now());
  if (verdict == Verdict::accept) {
    // A relayed node lists none of the given lanes. It shows that it has them by answering on each.
    const bool is_behind_all = is_relayed &&
                               peer_lanes().address().lanes == peer_lanes().given().lanes &&
                               outbound_.identity_.holds_every_lane(outbound_.situation());
    if (is_behind_all || peer_lanes().is_as_given(lane, answerer)) {
      outbound_.origin_.vouch_for(who);
    } else if (is_new && outbound_.identity_.is_presumed()) {
      outbound_.origin_.presume(who);
    }
    if (auto layout = peer_lanes().hear(lane, answerer)) {
      if (who == peer_lanes().named())
        outbound_.context_->peers.learnt().note(who, peer_lanes().given(), *layout);
      outbound_.adopt(std::move(*layout));
    }
    if (answerer.recognition == lanes::Recognition::advertised &&
        answerer.address == peer().lanes())
      outbound_.context_->peers.note_process(peer(), who);
    return true;
  }
  const auto& told = answerer.address.lanes;
  const SocketAddress& name = told.empty() ? peer_lanes().socket(lane) : told.front().socket;
  const std::string other = Address{{{name}}, raw(who)}.to_string();
  note_lane_error(lane,
                  match == Match::unconfirmed
                      ? fmt::format("a relay leads to {}, which is not known to be the peer", other)
                      : fmt::format("another node, {}, answers at this port", other));
  if (verdict == Verdict::replaced) outbound_.origin_.handle_replaced();
  return false;
}

// A handle's owner is accepted however it matches. It is pinned now, since the verdict may be lost.
void Outbound::Access::greet_with_work(protocol::OriginChannel& channel, protocol::Incarnation who,
                                       const protocol::wire::Preview& preview, Instant now) const {
  const protocol::Incarnation pin = outbound_.identity_.pin();
  const bool is_typed =
      pin == protocol::Incarnation::unknown && peer_lanes().claim() == lanes::kNoName;
  // A lone lane has yet to be told its number, by which faults and counts go.
  if ((who != pin && !is_typed) || peer_lanes().awaits_lanes()) return;
  PeerIdentity::Situation situation = outbound_.situation();
  situation.dialled_at = channel.dial.began_at();
  if (outbound_.origin_.greet_with_work(channel, who, preview, now))
    std::ignore = outbound_.identity_.judge(channel.lane, who, Match::none, situation);
}

void Outbound::Access::note_refusal(protocol::LaneId lane) const {
  outbound_.identity_.note_refusal(lane, outbound_.situation());
  outbound_.note_candidates();
}

template <typename Lanes>
void Outbound::adopt(Lanes lanes) {
  // All the room first, so that they all agree on the lanes even if memory runs out.
  const std::vector<bool> fallbacks = lanes.fallbacks();
  health_.grow(fallbacks.size());
  origin_.reserve_lanes(fallbacks.size());
  auto peer = context_->peers.at(address_of(lanes));
  lanes_.adopt(std::move(lanes));
  turn_to_watch(*peer);
  peer_ = std::move(peer);
  origin_.handle_lanes(fallbacks, clock_now());
  partners_.update(pairing(*context_->ports.states()), origin_);
}

// To the protocol it is as when a handshake tells of other lanes. Every connection closes before it
// writes again.
Status Outbound::redirect(const Address& peer) {
  const Access origin(*this);
  if (closed_) return fail(Errc::closed);
  PeerLanes lanes = lanes_.afresh(peer);
  lanes.guess(*context_->ports.states());
  adopt(std::move(lanes));
  if (turn_) turn_->follow_peer();
  identity_ = PeerIdentity(protocol::Incarnation{peer.incarnation});
  origin_.vouch_for(identity_.pin());
  origin_.name(identity_.pin());
  // The reset that must follow judges whoever answers anew.
  if (origin_.failure()) origin_.presume(protocol::Incarnation::unknown);
  origin_.set_successor_answered(false);
  lane_errors_.clear();
  return {};
}

}  // namespace stile::node
