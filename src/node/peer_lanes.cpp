#include "node/peer_lanes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lanes/ports/pairing.hpp"

namespace stile::node {
namespace {

using lanes::has;
using lanes::Recognition;
using protocol::LaneId;

/// What a process has written may be read for so long after it has died.
constexpr Duration kLastWords = std::chrono::milliseconds(250);
/// For so long the peer's other lanes may answer, before a node is taken that has only a later one.
constexpr Duration kHeadStart = std::chrono::milliseconds(500);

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
      layout_{original_, 0, original_.lanes.empty() ? SocketAddress() : first()} {}

void PeerLanes::guess(const PortStates& own) {
  if (!is_lone() || own.ports.empty()) return;
  guessing_ = true;
  if (purpose_ == Purpose::address || is_routed(own, first())) {
    layout_.address = from_every_port(own, first());
  }
}

void PeerLanes::adopt(PeerLanes&& fresh) {
  redirected_ = Address(fresh.given());
  ++redirects_;
  follows_ = fresh.follows_;
  guessing_ = fresh.guessing_;
  met_directly_ = false;
  own_lanes_ = refusing_lanes_ = 0;
  forget_neighbour();
  alias_ = relay_ = behind_relay_ = {};
  layout_ = std::move(fresh.layout_);
}

Address PeerLanes::within_reach(Address told) const {
  if (!first().is_loopback()) std::erase_if(told.lanes, is_loopback);
  return met_directly_ && told.validate() ? told : given();
}

const SocketAddress& PeerLanes::socket(LaneId lane) const {
  return lane == LaneId{0} ? layout_.anchor : address().lanes[number(lane)].socket;
}

lanes::Sought PeerLanes::sought(LaneId lane) const {
  lanes::Sought sought{.dialled = socket(lane), .alias = alias_, .claim = claim_};
  if (!follows_ || guessing_) {
    sought.address = given();
  } else if (is_lone() && lane == LaneId{0}) {
    sought.address.lanes = {{layout_.anchor}};
  } else if (layout_.lacks_anchor && lane != LaneId{0}) {
    // The peer may never have had all of these at once.
    sought.address = address();
    sought.address.lanes.erase(sought.address.lanes.begin() + layout_.first_given);
    sought.alias = layout_.anchor;
  } else {
    // What has been learnt, since the peer may come back without the lane that was given. But it
    // is that lane, and not the peer's first, that says who it is if nothing else is the same.
    sought.address = address();
    std::swap(sought.address.lanes.front(), sought.address.lanes[layout_.first_given]);
    if (alias_ == SocketAddress() && (is_lone() || layout_.anchor != first())) {
      sought.alias = first();
    }
  }
  return sought;
}

Status PeerLanes::vet(const SocketAddress& dialled, const lanes::Answerer& answerer) {
  if (dialled == layout_.anchor) return {};
  const Address& told = answerer.address;
  const SocketAddress name = told.lanes.empty() ? dialled : told.lanes.front().socket;
  if (purpose_ == Purpose::work || answerer.recognition != Recognition::translated ||
      answerer.has_claim || name == alias_ ||
      std::ranges::any_of(given().lanes,
                          [&](const auto& lane) { return has(told, lane.socket); })) {
    return {};
  }
  // One relay may lead astray. Two that lead to the same node are believed.
  if (name == behind_relay_ && dialled != relay_) return {};
  relay_ = dialled;
  behind_relay_ = name;
  return fail(Errc::not_found,
              fmt::format("a relay leads to {}, and no other lane confirms that it is the peer",
                          name.to_string()));
}

Status PeerLanes::vet_successor(const SocketAddress& dialled, const lanes::Answerer& answerer,
                                const Predecessor& old, Instant now) {
  if (answerer.recognition == Recognition::translated) return {};
  // If the address has not moved, the peer must have let go of that very socket.
  if (old.had_this_port) return {};
  const protocol::Incarnation who{lanes::fingerprint(answerer.key)};
  if (old.incarnation != protocol::Incarnation::unknown) {
    if (who == old.incarnation) return {};
    // Its welcome would complete a reset, of which the peer has heard nothing.
    if (old.may_yet_write && !has_no_lane_left(dialled, answerer.address)) {
      return fail(Errc::not_found,
                  "another node answers at this port, and a write may yet land at the peer; if "
                  "that is dead, connect() again or redirect()");
    }
  }
  if (answerer.outgrown) return {};
  const auto is_in_common = [&](const LaneAddress& lane) {
    return lane.socket != dialled && has(answerer.address, lane.socket);
  };
  if (answerer.has_claim || std::ranges::any_of(address().lanes, is_in_common)) return {};
  if (dialled != layout_.anchor) {
    // One that does not prove who it is could not be known again, and would be refused each time.
    if (answerer.recognition != Recognition::advertised || who == protocol::Incarnation::unknown ||
        (old.heard_at == Instant{} && now - old.silent_since >= kHeadStart)) {
      return {};
    }
    return fail(Errc::not_found, "a node answers at this port that has none of the peer's others");
  }
  has_neighbour_ |= refused_at_ != kNever && old.heard_at > refused_at_ + kLastWords;
  if (!has_neighbour_ && old.heard_at == Instant{}) return {};
  refused_at_ = std::min(refused_at_, now);
  return fail(Errc::not_found,
              "another node answers at this port, while the peer lives at its others");
}

// Silence shows nothing: the peer may be paused, or cut off.
bool PeerLanes::has_no_lane_left(const SocketAddress& dialled, const Address& newcomer) const {
  for (unsigned at = 0; at < address().lanes.size(); ++at) {
    const SocketAddress& old = socket(lane(at));
    const auto has_its_host = [&](const LaneAddress& each) { return each.socket.ip == old.ip; };
    const bool refuses = (refusing_lanes_ >> raw(lane(at)) & 1U) != 0;
    if (old.ip != dialled.ip && !refuses && std::ranges::none_of(newcomer.lanes, has_its_host))
      return false;
  }
  return true;
}

std::optional<Layout> PeerLanes::hear(LaneId lane, const lanes::Answerer& answerer) {
  refusing_lanes_ = 0;
  const SocketAddress dialled = socket(lane);
  const unsigned bit = 1U << raw(lane);
  const bool is_own = answerer.recognition == Recognition::advertised;
  own_lanes_ = static_cast<std::uint16_t>(is_own ? own_lanes_ | bit : own_lanes_ & ~bit);
  const Address& told = answerer.address;
  if (!told.validate()) return std::nullopt;
  // With only its first lane behind a relay, a peer looks like a neighbour on the others.
  // So whoever is behind the first is taken at those too.
  const bool at_anchor = dialled == layout_.anchor;
  if (at_anchor) {
    forget_neighbour();
    alias_ = is_own ? SocketAddress() : told.lanes.front().socket;
  }
  outgrown_ |= answerer.outgrown;
  follows_ |= purpose_ != Purpose::address && (told == given() || answerer.outgrown);

  // Its lanes would go round the relay, or be out of reach, or lead to this machine.
  if (answerer.recognition == Recognition::translated) return std::nullopt;
  met_directly_ = true;
  if (!first().is_loopback() && std::ranges::any_of(told.lanes, is_loopback)) return std::nullopt;
  if (!follows_) return std::nullopt;
  guessing_ = false;
  return told == address() ? std::nullopt : lay_out(at_anchor, answerer);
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
  if (told.lanes.size() >= address().lanes.size()) {  // That card has been renumbered.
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
