#include "node/peers/peer_lanes.hpp"

#include <algorithm>

#include "lanes/ports/pairing.hpp"

namespace stile::node {
namespace {

using lanes::has;
using lanes::Recognition;
using protocol::LaneId;

bool is_loopback(const LaneAddress& lane) {
  return lane.socket.is_loopback();
}

unsigned place_of(const SocketAddress& socket, const Address& address) {
  const auto found = std::ranges::find(address.lanes, socket, &LaneAddress::socket);
  return static_cast<unsigned>(found - address.lanes.begin());
}

/// Each of our ports leaves by its own network, and no subnet says which reaches `to`.
bool is_routed(const PortStates& own, const SocketAddress& to) {
  const ports::Port& first = own.ports.front();
  bool crosses = false;
  bool differ = false;
  for (const ports::Port& port : own.ports) {
    if (port.subnet && port.subnet->holds(to)) return false;
    crosses |= ports::crosses(port, own.host, to);
    differ |= !port.address || !first.address || port.address->ip != first.address->ip;
  }
  return crosses && differ;
}

/// A node serves whoever comes in by any of its ports, whatever number they have for that lane.
Address from_every_port(const PortStates& own, const SocketAddress& to) {
  Address ways;
  for (const ports::Port& port : own.ports) ways.lanes.push_back({to, port.fallback});
  return ways;
}

}  // namespace

std::vector<bool> Layout::fallbacks() const {
  std::vector<bool> kinds(address.lanes.size());
  for (unsigned at = 0; at < kinds.size(); ++at) kinds[trade(at)] = address.lanes[at].fallback;
  return kinds;
}

PeerLanes::PeerLanes(Address given, Purpose purpose, lanes::NameDigest claim)
    : original_(std::move(given)),
      purpose_(purpose),
      claim_(claim),
      follows_(is_lone() && purpose != Purpose::address),
      layout_{{}, 0, original_.lanes.empty() ? SocketAddress() : first()} {}

void PeerLanes::guess(const PortStates& own) {
  if (!is_lone() || own.ports.empty()) return;
  guessing_ = true;
  if (purpose_ == Purpose::address || is_routed(own, first())) {
    layout_.address = from_every_port(own, first());
  }
}

void PeerLanes::adopt(PeerLanes&& fresh) {
  Address lanes = fresh.address();
  redirected_ = std::make_shared<const Address>(fresh.given());
  ++redirects_;
  follows_ = fresh.follows_;
  guessing_ = fresh.guessing_;
  met_directly_ = false;
  alias_ = {};
  laid_out_for_ = protocol::Incarnation::unknown;
  formers_.clear();
  layout_ = std::move(fresh.layout_);
  layout_.address = std::move(lanes);
}

void PeerLanes::adopt(Layout&& layout) noexcept {
  layout_ = std::move(layout);
}

Address PeerLanes::within_reach(Address told) const {
  if (!first().is_loopback()) std::erase_if(told.lanes, is_loopback);
  return met_directly_ && told.validate() ? told : given();
}

const SocketAddress& PeerLanes::socket(LaneId lane) const {
  return lane == LaneId{0} ? layout_.anchor : address().lanes[number(lane)].socket;
}

lanes::Sought PeerLanes::sought(LaneId lane, protocol::Incarnation process) const {
  lanes::Sought sought{.dialled = socket(lane), .alias = alias_, .claim = claim_};
  if (!follows_ || guessing_) {
    sought.address = given();
  } else if (number(lane) + layout_.restored >= address().lanes.size()) {
    sought.address = lasting();
    if (is_lone()) sought.alias = first();
  } else if (is_lone() && lane == LaneId{0}) {
    sought.address.lanes = {{layout_.anchor}};
  } else if (layout_.lacks_anchor && lane != LaneId{0}) {
    // The peer may never have had all of these at once.
    sought.address = learnt();
    sought.address.lanes.erase(sought.address.lanes.begin() + layout_.first_given);
    sought.alias = layout_.anchor;
  } else {
    // What has been learnt, since the peer may come back without the lane that was given. But it
    // is that lane, and not the peer's first, that says who it is if nothing else is the same.
    sought.address = learnt();
    std::swap(sought.address.lanes.front(), sought.address.lanes[layout_.first_given]);
    if (alias_ == SocketAddress() && (is_lone() || layout_.anchor != first())) {
      sought.alias = first();
    }
  }
  sought.address.incarnation = raw(process);
  return sought;
}

Match PeerLanes::match(LaneId lane, const lanes::Answerer& answerer, bool is_self) const {
  const SocketAddress& dialled = socket(lane);
  const Address& told = answerer.address;
  const auto is_listed = [&](const LaneAddress& each) { return has(told, each.socket); };
  const auto& lanes = address().lanes;
  const bool lists_all = (!layout_.is_presumed &&
                          std::all_of(lanes.begin(), lanes.end() - layout_.restored, is_listed)) ||
                         (layout_.restored > 0 && std::ranges::all_of(lasting().lanes, is_listed));
  const bool is_relayed = answerer.recognition == Recognition::translated;
  // A private address, such as a container bridge's, is a lane of every host's node.
  if (is_self && !lists_all && answerer.recognition == Recognition::advertised) return Match::none;

  if (dialled != layout_.anchor && !answerer.has_claim && !has(told, alias_)) {
    // One relay may lead astray. Two that lead to the same node are believed.
    const bool asks = purpose_ == Purpose::question || purpose_ == Purpose::address;
    if (is_relayed && asks && std::ranges::none_of(given().lanes, is_listed))
      return Match::unconfirmed;
    // A standby with the peer's configuration lists all of its lanes, whichever it has.
    const auto holds_too = [&](const LaneAddress& each) {
      return each.socket != dialled && is_listed(each) &&
             (answerer.absent_lanes >> place_of(each.socket, told) & 1U) == 0;
    };
    if (answerer.recognition == Recognition::advertised && !answerer.outgrown &&
        std::ranges::none_of(address().lanes, holds_too))
      return Match::weak;
  }
  if (lists_all) return Match::whole;
  if (answerer.recognition != Recognition::advertised || answerer.outgrown || answerer.has_claim)
    return Match::partial;
  const auto is_at_a_known_host = [&](const LaneAddress& own) {
    return std::ranges::any_of(
        address().lanes, [&](const LaneAddress& each) { return each.socket.ip == own.socket.ip; });
  };
  return std::ranges::all_of(told.lanes, is_at_a_known_host) ? Match::partial : Match::foreign;
}

bool PeerLanes::is_as_given(LaneId lane, const lanes::Answerer& answerer) const {
  return answerer.has_claim || std::ranges::all_of(given().lanes, [&](const LaneAddress& each) {
           return each.socket == socket(lane) || has(answerer.address, each.socket);
         });
}

void PeerLanes::turn_to(protocol::Incarnation process) {
  if (process == laid_out_for_) return;
  if (laid_out_for_ != protocol::Incarnation::unknown) {
    Former former{laid_out_for_, alias_, layout_};
    former.layout.address = address();
    formers_.push_back(std::move(former));
  }
  laid_out_for_ = process;
  const auto is_stale = [&](const Former& each) { return each.process == process; };
  formers_.erase(std::remove_if(formers_.begin(), formers_.end(), is_stale), formers_.end());
  if (formers_.size() > kMostFormers) formers_.erase(formers_.begin() + 1);
}

std::optional<Layout> PeerLanes::recall(protocol::Incarnation process) {
  const auto found = std::ranges::find(formers_, process, &Former::process);
  if (found == formers_.end() || found->layout.address == address()) return std::nullopt;
  Former former = *found;
  turn_to(process);
  alias_ = former.alias;
  return std::move(former.layout);
}

const Address& PeerLanes::lasting() const {
  return is_lone() && !formers_.empty() ? formers_.front().layout.address : given();
}

Address PeerLanes::learnt() const {
  Address lanes = address();
  lanes.lanes.resize(lanes.lanes.size() - layout_.restored);
  return lanes;
}

std::optional<Layout> PeerLanes::restore_given(bool is_presumed) const {
  if (layout_.restored > 0 || formers_.empty()) return std::nullopt;
  Layout layout = layout_;
  layout.address = address();
  layout.is_presumed = is_presumed;
  std::vector<LaneAddress>& lanes = layout.address.lanes;
  const auto is_missing = [&](const LaneAddress& lane) {
    return lane.socket != layout.anchor && !has(layout.address, lane.socket);
  };
  for (const LaneAddress& lane : lasting().lanes) {
    if (!is_missing(lane)) continue;
    if (lanes.size() == kMaxLanes) {  // It takes the place of the last that was only learnt.
      const auto is_spare = [&](const LaneAddress& each) {
        return !has(lasting(), each.socket) && &each > &lanes[layout.first_given];
      };
      const auto spare = std::find_if(lanes.rbegin(), lanes.rend(), is_spare);
      if (spare == lanes.rend()) break;
      lanes.erase(std::prev(spare.base()));
    }
    lanes.push_back(lane);
    ++layout.restored;
  }
  return layout.restored > 0 ? std::optional(std::move(layout)) : std::nullopt;
}

Layout PeerLanes::without_restored() const {
  Layout layout = layout_;
  layout.address = learnt();
  layout.restored = 0;
  return layout;
}

void PeerLanes::inherit(protocol::Incarnation process) {
  turn_to(process);
  follows_ = true;
  guessing_ = false;
}

std::optional<Layout> PeerLanes::borrow(protocol::Incarnation process, const Address& told) {
  if (!has(told, first())) return std::nullopt;
  if (!first().is_loopback() && std::ranges::any_of(told.lanes, is_loopback)) return std::nullopt;
  Layout layout{told, place_of(first(), told), first()};
  layout.address.incarnation = raw(process);
  turn_to(process);
  guessing_ = false;
  return layout;
}

std::optional<Layout> PeerLanes::hear(LaneId lane, const lanes::Answerer& answerer) {
  const SocketAddress dialled = socket(lane);
  const bool is_own = answerer.recognition == Recognition::advertised;
  const Address& told = answerer.address;
  if (!told.validate()) return std::nullopt;
  turn_to(protocol::Incarnation{told.incarnation});
  // With only its first lane behind a relay, a peer looks like a neighbour on the others.
  // So whoever is behind the first is taken at those too.
  const bool at_anchor = dialled == layout_.anchor;
  if (at_anchor) alias_ = is_own ? SocketAddress() : told.lanes.front().socket;
  follows_ |= purpose_ != Purpose::address && (told == given() || answerer.outgrown);

  // Its lanes would go round the relay, or be out of reach, or lead to this machine.
  if (answerer.recognition == Recognition::translated) return std::nullopt;
  met_directly_ = true;
  if (!first().is_loopback() && std::ranges::any_of(told.lanes, is_loopback)) return std::nullopt;
  if (!follows_) return std::nullopt;
  guessing_ = false;
  return told == address() && layout_.restored == 0 ? std::nullopt : lay_out(at_anchor, answerer);
}

std::optional<Layout> PeerLanes::lay_out(bool at_anchor, const lanes::Answerer& answerer) const {
  const Address& told = answerer.address;
  for (const SocketAddress& anchor : {first(), layout_.anchor}) {
    if (has(told, anchor)) return Layout{told, place_of(anchor, told), anchor};
  }
  if (at_anchor) {
    if (answerer.lane >= told.lanes.size()) return std::nullopt;
    return Layout{told, answerer.lane, layout_.anchor};
  }
  if (!has(address(), layout_.anchor)) return std::nullopt;
  if (told.lanes.size() >=
      address().lanes.size() - layout_.restored) {  // That card has been renumbered.
    return Layout{told, layout_.first_given, told.lanes[layout_.first_given].socket};
  }
  // With fewer lanes it is only missing, and is waited for. Any new ones are taken up meanwhile.
  const auto is_known = [&](const LaneAddress& lane) { return has(address(), lane.socket); };
  if (std::ranges::all_of(told.lanes, is_known)) return std::nullopt;
  const auto place = std::min(layout_.first_given, static_cast<unsigned>(told.lanes.size()));
  Layout layout{told, place, layout_.anchor, true};
  layout.address.lanes.insert(layout.address.lanes.begin() + place,
                              address().lanes[layout_.first_given]);
  return layout;
}

}  // namespace stile::node
