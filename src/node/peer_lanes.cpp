#include "node/peer_lanes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "lanes/ports/pairing.hpp"

namespace stile::node {
namespace {

using lanes::has;
using lanes::Recognition;
using protocol::LaneId;

/// What a process has written may be read for so long after it has died.
constexpr Duration kLastWords = std::chrono::milliseconds(250);
/// For so long the peer's other lanes may show that it lives, before a node is taken that lacks
/// them. By then a silent one has been dialled again.
constexpr Duration kHeadStart = std::chrono::milliseconds(500);

bool is_loopback(const LaneAddress& lane) {
  return lane.socket.is_loopback();
}

unsigned place_of(const SocketAddress& socket, const Address& address) {
  const auto found = std::ranges::find(address.lanes, socket, &LaneAddress::socket);
  return static_cast<unsigned>(found - address.lanes.begin());
}

bool has_host_of(const SocketAddress& socket, const Address& node) {
  return std::ranges::any_of(node.lanes,
                             [&](const LaneAddress& lane) { return lane.socket.ip == socket.ip; });
}

/// The other lanes of `whole`, if `chosen` is a choice of them. Otherwise none.
Address left_out(const Address& chosen, Address whole) {
  const auto is_of_it = [&](const LaneAddress& lane) { return has(whole, lane.socket); };
  if (!std::ranges::all_of(chosen.lanes, is_of_it)) return {};
  std::erase_if(whole.lanes, [&](const LaneAddress& lane) { return has(chosen, lane.socket); });
  whole.lanes.shrink_to_fit();
  return whole;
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
  Address known = address();
  known.lanes.insert(known.lanes.end(), undialled_.lanes.begin(), undialled_.lanes.end());
  Address undialled = left_out(fresh.given(), std::move(known));
  redirected_ = Address(fresh.given());
  undialled_ = std::move(undialled);
  is_newly_redirected_ = true;
  ++redirects_;
  follows_ = fresh.follows_;
  guessing_ = fresh.guessing_;
  met_directly_ = false;
  own_lanes_ = direct_lanes_ = waived_lanes_ = refusing_lanes_ = newcomers_lanes_ = mute_lanes_ = 0;
  occupied_lanes_ = 0;
  if (relayed_lanes_ != 0) relayed_lanes_ = ~LaneSet{0};  // Which they are now is not known.
  forget_neighbour();
  alias_ = relay_ = behind_relay_ = {};
  if (!has_host_of(layout_.anchor, given())) homes_ = fronts_ = {};
  layout_ = std::move(fresh.layout_);
}

void PeerLanes::adopt(Layout&& layout) noexcept {
  layout_ = std::move(layout);
  undialled_ = {};
  for (Address* kept : {&homes_, &fronts_}) {
    std::erase_if(kept->lanes, [&](const LaneAddress& lane) { return dials_host_of(lane.socket); });
    if (kept->lanes.empty()) *kept = {};
  }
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
  if (waives(lane)) sought.alias = sought.dialled;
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

Status PeerLanes::vet_successor(LaneId lane, const lanes::Answerer& answerer,
                                const Predecessor& old, Instant now, bool waived) {
  mute_lanes_ &= ~bit(lane);
  const protocol::Incarnation who{lanes::fingerprint(answerer.key)};
  if (who != protocol::Incarnation::unknown && who == last_met_) return {};
  if (waived) {
    waived_lanes_ &= ~bit(lane);
    return fail(Errc::not_found, "another node answers at this port");
  }
  const std::uint64_t newcomer =
      raw(who) ^ static_cast<std::uint64_t>(PeerBoard::key_of(answerer.address));
  if (std::exchange(newcomer_, newcomer) != newcomer) newcomers_lanes_ = 0;
  newcomers_lanes_ |= bit(lane);

  const SocketAddress& dialled = socket(lane);
  const bool at_anchor = dialled == layout_.anchor;
  has_neighbour_ |= at_anchor && refused_at_ != kNever && old.heard_at > refused_at_ + kLastWords;
  Status status = object_to(dialled, answerer, old, now);
  if (!status && at_anchor) refused_at_ = std::min(refused_at_, now);
  return status;
}

Status PeerLanes::object_to(const SocketAddress& dialled, const lanes::Answerer& newcomer,
                            const Predecessor& old, Instant now) const {
  const bool at_anchor = dialled == layout_.anchor;
  const bool is_relayed = newcomer.recognition == Recognition::translated;
  const bool has_waited = now - old.silent_since >= kHeadStart;
  const Address held = held_by(newcomer, dialled);
  const LaneSet apart = lanes_apart(dialled, held);
  // Where the peer may still be. Silence shows nothing, and a relay refuses when it is down itself.
  const LaneSet left = apart & ~(refusing_lanes_ & ~relayed_lanes_);
  const bool may_be_elsewhere =
      left != 0 || (old.may_yet_write && lacks_undialled(held, newcomer.address));
  if (was_the_peers(newcomer.port_id)) {
    if (!may_be_elsewhere) return {};
    // Where both have the same ports to choose from, the peer has let go of these. One that lives
    // does so only when an address leaves its card, and two are not both back there unnoticed.
    const bool shares_ports = newcomer.host.shares_ports_with(host_);
    const auto is_taken_over = [&](std::uint32_t id) { return was_the_peers(id); };
    if (shares_ports && std::ranges::count_if(newcomer.port_ids, is_taken_over) >= 2) return {};
    // Or else its card has moved. Then it may answer on its other lanes or, if it is paused, its
    // kernel may. But it may be cut off too, so silence does not end the doubt about a write.
    const bool lives = (at_anchor && has_neighbour_) || (left & direct_lanes_ & mute_lanes_) != 0;
    const bool is_its_machine = shares_ports || newcomer.host.is_a_reboot_of(host_);
    // The peer then lacked the lanes that are left too, and nothing shows that they lead to it.
    const bool has_all_it_had = newcomer.recognition == Recognition::advertised &&
                                (left & (mute_lanes_ | lanes_with_ids())) == 0 &&
                                PeerBoard::key_of(newcomer.address) == told_;
    if (has_waited && !lives && (is_its_machine || has_all_it_had || !old.may_yet_write)) return {};
  }
  // Its welcome would complete a reset, of which the peer has heard nothing.
  if (old.may_yet_write && may_be_elsewhere) {
    return fail(Errc::not_found,
                "another node answers at this port, and a write may yet land at the peer; if "
                "that is dead, connect() again or redirect()");
  }
  // The peer may still answer at those that it only lists. A new endpoint's work does not wait for
  // that, since it cannot tell them from relays, and no other node can do that work.
  const bool asks_at_its_only_lane =
      purpose_ != Purpose::work && !at_anchor && held.lanes.size() == 1 &&
      std::ranges::count(newcomer.port_ids, 0U) < std::ssize(newcomer.port_ids);
  if (!has_waited && !newcomer.has_claim && newcomer.host != ports::HostIds() &&
      (left & ~lanes_apart(dialled, newcomer.address)) != 0 &&
      (last_met_ || asks_at_its_only_lane)) {
    return fail(Errc::not_found, "a node answers at this port that may lack the peer's others");
  }
  const auto is_in_common = [&](const LaneAddress& lane) {
    return lane.socket != dialled && has(newcomer.address, lane.socket);
  };
  if (is_relayed || newcomer.outgrown || newcomer.has_claim ||
      std::ranges::any_of(address().lanes, is_in_common)) {
    return {};
  }
  const bool is_connected = old.heard_at != Instant{};
  if (!at_anchor) {
    if (newcomer.recognition != Recognition::advertised) return {};
    // If it is the peer and awaits its other cards, then no machine has their addresses.
    if (!is_connected && has_waited && (apart & occupied_lanes_) == 0) return {};
    return fail(Errc::not_found, "a node answers at this port that has none of the peer's others");
  }
  if (!has_neighbour_ && !is_connected) return {};
  return fail(Errc::not_found,
              "another node answers at this port, while the peer lives at its others");
}

// A standby that has the peer's configuration lists all of the peer's lanes, whichever it has. A
// lane has a port id only if its address is on the node's machine.
Address PeerLanes::held_by(const lanes::Answerer& newcomer, const SocketAddress& dialled) const {
  const auto is_the_peers = [&](std::uint32_t id) { return was_the_peers(id); };
  const bool has_restarted =
      (newcomer.host == ports::HostIds() || newcomer.host.shares_ports_with(host_)) &&
      (was_the_peers(newcomer.port_id) || std::ranges::any_of(newcomer.port_ids, is_the_peers));
  if (has_restarted || (is_newly_redirected_ && newcomer.address == given()))
    return newcomer.address;
  Address held;
  for (std::size_t at = 0; at < newcomer.address.lanes.size(); ++at) {
    const LaneAddress& lane = newcomer.address.lanes[at];
    if (newcomer.port_ids[at] != 0 || lane.socket.ip == dialled.ip || is_loopback(lane))
      held.lanes.push_back(lane);
  }
  return held;
}

// Those that are not the newcomer's.
PeerLanes::LaneSet PeerLanes::lanes_apart(const SocketAddress& dialled,
                                          const Address& newcomer) const {
  LaneSet apart = 0;
  for (unsigned at = 0; at < address().lanes.size(); ++at) {
    const SocketAddress& old = socket(lane(at));
    if (old.ip != dialled.ip && !has_host_of(old, newcomer)) apart |= bit(lane(at));
  }
  return apart & ~newcomers_lanes_;
}

// A redirect to the whole of its address is the caller's word for it.
bool PeerLanes::lacks_undialled(const Address& held, const Address& listed) const {
  if (is_newly_redirected_ && held == given()) return false;
  const auto lacks = [](const Address& node, const Address& wanted) {
    return std::ranges::any_of(
        wanted.lanes, [&](const LaneAddress& lane) { return !has_host_of(lane.socket, node); });
  };
  return lacks(held, undialled_) || (may_float_ && (lacks(held, homes_) || lacks(listed, fronts_)));
}

bool PeerLanes::dials_host_of(const SocketAddress& other) const {
  for (unsigned at = 0; at < address().lanes.size(); ++at) {
    if (socket(lane(at)).ip == other.ip) return true;
  }
  return false;
}

// A lane has a port id only if its address is on the node's machine.
void PeerLanes::note_undialled_hosts(const lanes::Answerer& node) {
  Address homes;
  Address fronts;
  for (std::size_t at = 0; at < node.address.lanes.size(); ++at) {
    const LaneAddress& lane = node.address.lanes[at];
    if (first().is_loopback() || is_loopback(lane) || dials_host_of(lane.socket)) continue;
    (node.port_ids[at] != 0 ? homes : fronts).lanes.push_back(lane);
  }
  homes_ = std::move(homes);
  fronts_ = std::move(fronts);
}

PeerLanes::LaneSet PeerLanes::lanes_with_ids() const {
  LaneSet known = 0;
  for (unsigned at = 0; at < address().lanes.size(); ++at) {
    if (port_ids_[at] != 0) known |= 1U << at;
  }
  return known;
}

bool PeerLanes::was_the_peers(std::uint32_t port_id) const {
  return port_id != 0 && std::ranges::count(port_ids_, port_id) > 0;
}

void PeerLanes::note_connected(LaneId lane, Instant silent_since, Instant now) {
  note_occupied(lane, silent_since, now);
  mute_lanes_ |= bit(lane);
  refusing_lanes_ &= ~bit(lane);
}

void PeerLanes::note_refused(LaneId lane, Instant silent_since, Instant now) {
  note_occupied(lane, silent_since, now);
  refusing_lanes_ |= bit(lane);
}

void PeerLanes::note_occupied(LaneId lane, Instant silent_since, Instant now) {
  if (std::exchange(occupied_at_, now) < silent_since) occupied_lanes_ = mute_lanes_ = 0;
  occupied_lanes_ |= bit(lane);
}

void PeerLanes::note_met(LaneId lane, const lanes::Answerer& answerer) noexcept {
  const protocol::Incarnation who{lanes::fingerprint(answerer.key)};
  if (std::exchange(last_met_, who) != who) {
    port_ids_ = {};
    may_float_ = false;
  }
  may_float_ |= answerer.recognition == Recognition::bound ||
                (answerer.recognition == Recognition::advertised && answerer.on_wildcard);
  host_ = answerer.host;
  const bool tells_all_ids = host_ != ports::HostIds();
  // Before version 8 it then tells no ids, and any lane may be a relay that it advertises.
  const bool has_no_room = answerer.address.lanes.size() == kMaxLanes;
  // An unlisted lane may lead to its wildcard, of which an older node does not tell, or by a relay
  // to a lane that is not dialled.
  const auto is_dialled = [&](const LaneAddress& each) { return has(address(), each.socket); };
  const bool is_all = tells_all_ids && !answerer.on_wildcard &&
                      std::ranges::all_of(answerer.address.lanes, is_dialled);
  told_ = is_all ? PeerBoard::key_of(answerer.address) : PeerBoard::Key{};
  is_newly_redirected_ = false;
  const LaneSet were_direct = std::exchange(direct_lanes_, 0);
  relayed_lanes_ = 0;
  // Nothing says which of these a relay leads to, until that is used.
  const std::span spare = std::span(port_ids_).subspan(address().lanes.size());
  const auto is_withdrawn = [&](std::uint32_t id) {
    return std::ranges::count(spare, id) > 0 && std::ranges::count(answerer.port_ids, id) == 0;
  };
  for (unsigned at = 0; at < address().lanes.size(); ++at) {
    const LaneId each = this->lane(at);
    const unsigned place = place_of(socket(each), answerer.address);
    if (place < answerer.address.lanes.size()) {
      direct_lanes_ |= bit(each);
      if (answerer.port_ids[place] != 0) port_ids_[raw(each)] = answerer.port_ids[place];
      if (answerer.port_ids[place] == 0 && (tells_all_ids || has_no_room))
        relayed_lanes_ |= bit(each);
    } else if (!follows_) {
      relayed_lanes_ |= bit(each);
      // A socket that it has given up may go to another process while it lives.
      if ((were_direct & bit(each)) != 0 || is_withdrawn(port_ids_[raw(each)]))
        port_ids_[raw(each)] = 0;
    } else if (has(address(), socket(each))) {
      port_ids_[raw(each)] = 0;  // It has given that socket up.
    }
  }
  port_ids_[raw(lane)] = answerer.port_id;
  std::ranges::copy(std::span(answerer.port_ids).first(spare.size()), spare.begin());
}

std::optional<Layout> PeerLanes::hear(LaneId lane, const lanes::Answerer& answerer) {
  refusing_lanes_ = newcomers_lanes_ = 0;
  const SocketAddress dialled = socket(lane);
  const bool is_own = answerer.recognition == Recognition::advertised;
  own_lanes_ = is_own ? own_lanes_ | bit(lane) : own_lanes_ & ~bit(lane);
  const Address& told = answerer.address;
  if (!told.validate()) return std::nullopt;
  // It may answer to the address only for as long as it awaits its other cards.
  const bool is_named = told.lanes.front().socket == layout_.anchor || lanes::names(given(), told);
  waived_lanes_ = 0;
  for (unsigned at = 0; !is_named && at < address().lanes.size(); ++at) {
    if (has(told, socket(this->lane(at)))) waived_lanes_ |= bit(this->lane(at));
  }
  // With only its first lane behind a relay, a peer looks like a neighbour on the others.
  // So whoever is behind the first is taken at those too.
  const bool at_anchor = dialled == layout_.anchor;
  if (at_anchor) {
    forget_neighbour();
    alias_ = is_own ? SocketAddress() : told.lanes.front().socket;
  }
  outgrown_ |= answerer.outgrown;
  follows_ |= purpose_ != Purpose::address && (told == given() || answerer.outgrown);
  undialled_ =
      purpose_ != Purpose::work || told == address() ? Address() : left_out(address(), told);
  note_undialled_hosts(answerer);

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
