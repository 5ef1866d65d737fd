#include "peer_table.hpp"

#include <algorithm>

#include "domain.hpp"

namespace stile::fabric {
namespace {

/// The address has lanes that the node has not told of. It may be out of date, and the node a
/// neighbour that has come by one of its ports. Or the two may list one private address. A node
/// behind a relay has told of nothing, and there an address may add lanes.
bool may_be_a_neighbour(const Peer& peer, const Address& address) {
  const Address& known = peer.name().address;
  return !covers(known, address) && (peer.told() || !covers(address, known));
}

}  // namespace

Peer* PeerTable::find(fi_addr_t index, const Address& address) {
  std::erase_if(dismissed_, [](const Shared& peer) { return !peer->is_asking(); });
  if (index >= by_index_.size()) by_index_.resize(index + 1);
  if (by_index_[index] && by_index_[index]->is_resting()) renew(index, address);
  if (!by_index_[index]) by_index_[index] = find_or_make(address);
  if (!by_index_[index]) return nullptr;
  Peer& peer = *by_index_[index];
  if (peer.is_stranger() && peer.outstanding() == 0) ask_those_that_rest(address);
  return &peer;
}

/// A lone lane may be down, while an endpoint from before the failure knows the node's others.
void PeerTable::ask_those_that_rest(const Address& address) {
  if (address.lanes.size() != 1) return;
  for (const Shared& other : find_all(address)) {
    if (other->is_resting() && other->told() && other->name().address != address)
      other->ask_alone();
  }
}

/// Another process with its name, on its machine, is its predecessor. The addresses of that one may
/// lead to it now, so they are spared an error by being asked again.
void PeerTable::doubt_predecessors(const Peer& peer) {
  const NodeName& name = peer.name();
  for (const Shared& other : find_all(name.address)) {
    if (other->is_stranger() || other->name().incarnation == name.incarnation) continue;
    if (!on_two_machines(other->name().address, name.address)) other->ask_again();
  }
  domain_.leftovers().note_successor(name);
}

void PeerTable::post(fi_addr_t index, const Spelling& spelling, Peer& peer, Operation&& operation) {
  if (!audience_.has_unread_error()) order_.acknowledge_removed();
  has_fenced_ |= operation.fenced;
  order_.enter(index, spelling, peer, operation);
  Route& route = *operation.route;
  const std::uint64_t number = operation.number;
  try {
    // Only behind a fence can an operand be the result of something that has yet to complete.
    if (operation.injected || !may_be_behind_a_fence(peer, operation)) {
      for (Part& part : operation.parts) part.load_operands();
    }
    peer.accept(std::move(operation));
  } catch (...) {
    Order::withdraw(route, number);
    throw;
  }
}

bool PeerTable::may_be_behind_a_fence(const Peer& peer, const Operation& operation) {
  if (!has_fenced_) return false;
  if (operation.fenced || peer.holds_a_fence()) return true;
  if (!peer.is_stranger()) return order_.judge(operation) == Order::Verdict::wait;
  return std::ranges::any_of(by_index_,
                             [](const Shared& other) { return other && other->holds_a_fence(); });
}

/// For the first operation after a reset. The endpoint goes on if it is by the address that it has,
/// and so keeps the lanes that it has learnt. For another lone lane it is kept as a spare. The
/// other indices must find their node again.
void PeerTable::renew(fi_addr_t index, const Address& address) {
  const Shared peer = by_index_[index];
  if (!find_joinable(address).empty()) return dismiss(peer, nullptr);
  if (address != peer->given()) {
    if (address.lanes.size() != 1 || !peer->told()) return dismiss(peer, nullptr);
    spares_.push_back(peer);
    std::ranges::replace(by_index_, peer, Shared());
    return;
  }
  rename(*peer, {address});
  std::ranges::replace(by_index_, peer, Shared());
  by_index_[index] = peer;
}

/// No fence can order the work of two of Stile's endpoints. So if the address shows that several
/// Peers are one node, all but one must first have finished what they have issued.
PeerTable::Shared PeerTable::find_or_make(const Address& address) {
  domain_.progress().collect();
  std::vector<Shared> found = find_joinable(address);
  if (std::ranges::count_if(found, &Peer::is_busy) > 1) return nullptr;
  // Of two nodes that have its lanes, only an answer can tell which it leads to.
  const auto is_known = [](const Shared& peer) { return !peer->is_stranger(); };
  const auto has_a_rival = [&](const Shared& peer) {
    return is_known(peer) && std::ranges::any_of(found, [&](const Shared& other) {
             return is_known(other) && !other->name().is_run_of(peer->name());
           });
  };
  if (std::ranges::any_of(found, has_a_rival)) std::erase_if(found, is_known);
  auto chosen = std::ranges::find_if(found, &Peer::is_busy);
  // One that has only its first lane in common may know the node from before a restart.
  if (chosen == found.end()) {
    chosen = std::ranges::find_if(
        found, [&](const Shared& peer) { return nested(peer->name().address, address); });
  }
  const bool is_new = chosen == found.end();
  Shared into = is_new ? std::make_shared<Peer>(domain_, *this, address, audience_) : *chosen;
  // The same lanes in another order would change which is first.
  const Address& name = into->name().address;
  if (is_new || (covers(address, name) && !covers(name, address))) {
    rename(*into, {address, into->name().incarnation});
  }
  try {
    for (const Shared& other : found) merge(other, into);
    if (!into->is_stranger()) gather(into);
  } catch (...) {
    if (is_new && into.use_count() == 1) unlist(*into);
    into->advance();
    throw;
  }
  into->advance();
  return into;
}

// One that is busy must be kept. Failing that, one that knows the node's lanes.
void PeerTable::introduce(Peer& stranger, NodeName name) {
  const Shared self = stranger.shared_from_this();
  order_.hand_over(stranger, stranger);
  const bool is_new_to_it = stranger.last_run() != name.incarnation;
  const std::vector<Shared> found = find_all(name);
  auto chosen = std::ranges::find_if(found, &Peer::is_busy);
  if (chosen == found.end() && !self->told()) {
    chosen = std::ranges::find_if(
        found, [&](const Shared& peer) { return peer->told() && !peer->is_stranger(); });
  }
  const Shared into = chosen == found.end() ? self : *chosen;
  if (!self->told() && into->told()) name.address = into->name().address;
  // It has asked alone, and its indices are from before the failure.
  if (self->outstanding() == 0) {
    if (std::ranges::find(spares_, self) == spares_.end()) spares_.push_back(self);
    std::ranges::replace(by_index_, self, Shared());
  }
  into->set_listed(self->listed());
  order_.hand_over(*into, *into);
  try {
    rename(*into, std::move(name));
    merge(self, into);
    gather(into);
    if (is_new_to_it) doubt_predecessors(*into);
    if (!self->is_retired() && std::ranges::find(by_index_, self) == by_index_.end()) {
      dismiss(self, nullptr);
    }
  } catch (const std::bad_alloc&) {
    into->give_up(Error(Errc::origin_failed));
    throw;
  }
  into->advance();
}

std::vector<PeerTable::Shared> PeerTable::find_all(const NodeName& name) const {
  std::vector<Shared> found = find_all(name.address);
  std::erase_if(found, [&](const Shared& peer) {
    const NodeName& other = peer->name();
    if (!peer->is_stranger()) return !other.is_run_of(name);
    return other.is_apart_from(name) && !nested(other.address, name.address);
  });
  const auto has_met_it = [&](const Peer& peer) {
    return name.incarnation != 0 && peer.last_run() == name.incarnation;
  };
  for (const Shared& peer : by_index_) {
    if (!peer || peer->is_retired() || !has_met_it(*peer)) continue;
    if (std::ranges::find(found, peer) == found.end()) found.push_back(peer);
  }
  for (const Shared& peer : spares_) {
    if (has_met_it(*peer) && std::ranges::find(found, peer) == found.end()) {
      found.push_back(peer);
    }
  }
  return found;
}

std::vector<PeerTable::Shared> PeerTable::find_all(const Address& address) const {
  std::vector<Shared> found;
  for (const auto& [socket, fallback] : address.lanes) {
    for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end; ++at) {
      Shared peer = at->second->shared_from_this();
      if (peer->is_retired() || !same_node(peer->name().address, address)) continue;
      if (std::ranges::find(found, peer) == found.end()) found.push_back(std::move(peer));
    }
  }
  return found;
}

/// A stranger's name may be out of date, and have a neighbour's ports. So may an address that has
/// more lanes than a node has told of.
std::vector<PeerTable::Shared> PeerTable::find_joinable(const Address& address) const {
  std::vector<Shared> found = find_all(address);
  std::erase_if(found, [&](const Shared& peer) {
    if (peer->is_stranger()) return peer->is_resting() || peer->name().address != address;
    return may_be_a_neighbour(*peer, address);
  });
  return found;
}

void PeerTable::gather(const Shared& into) {
  const auto answers_for_itself = [&](const Peer& other) {
    const Address& address = other.name().address;
    if (!other.is_stranger() || other.is_resting()) return false;
    if (other.last_run() != 0 && other.last_run() == into->name().incarnation) return false;
    // One that asks again still has the name that its node told, and two nodes may tell alike.
    return may_be_a_neighbour(*into, address) || may_be_a_neighbour(*into, other.address());
  };
  for (const Shared& other : find_all(into->name())) {
    if (!other->is_busy() && !answers_for_itself(*other)) merge(other, into);
  }
}

void PeerTable::merge(const Shared& other, const Shared& into) {
  if (other != into) dismiss(other, other->is_resting() ? nullptr : into);
}

/// Its indices and what it holds go to the heir, if any. If this throws, nothing has changed hands.
void PeerTable::dismiss(const Shared& peer, const Shared& heir) {
  dismissed_.reserve(dismissed_.size() + 1);
  if (heir) {
    heir->absorb(*peer);
    order_.hand_over(*peer, *heir);
  } else {
    peer->hang_up();
  }
  dismissed_.push_back(peer);
  unlist(*peer);
  std::erase(spares_, peer);
  std::ranges::replace(by_index_, peer, heir);
  if (heir && std::ranges::find(by_index_, heir) != by_index_.end()) std::erase(spares_, heir);
}

void PeerTable::rename(Peer& peer, NodeName name) {
  std::multimap<LaneKey, Peer*> lanes;
  for (const auto& [socket, fallback] : name.address.lanes) {
    lanes.emplace(LaneKey{socket.ip, socket.port}, &peer);
  }
  unlist(peer);
  by_lane_.merge(lanes);
  peer.set_name(std::move(name));
}

void PeerTable::unlist(const Peer& peer) {
  for (const auto& [socket, fallback] : peer.name().address.lanes) {
    for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end;) {
      at = at->second == &peer ? by_lane_.erase(at) : std::next(at);
    }
  }
}

void PeerTable::forget(fi_addr_t index) {
  order_.reserve();
  if (index < by_index_.size() && by_index_[index]) {
    domain_.progress().collect();
    Shared& peer = by_index_[index];
    if (peer.use_count() == 1) {
      peer->retire();
      unlist(*peer);
    }
    peer.reset();
  }
  order_.remove(index);
}

// An error sticks so that no signal can follow a loss that the application has not seen. So every
// error must have been read, and a peer whose failure is still on its way stays stuck.
bool PeerTable::recover() {
  const auto has_more_errors = [](const Shared& peer) {
    return peer && peer->failed() && peer->outstanding() > 0;
  };
  if (audience_.has_unread_error() || std::ranges::any_of(by_index_, has_more_errors)) return false;
  order_.acknowledge_all();
  for (const Shared& peer : by_index_) {
    if (!peer || !peer->failed()) continue;
    if (peer->is_stranger() && peer->told()) rename(*peer, {*peer->told()});
    peer->reset();
  }
  return true;
}

void PeerTable::wind_up() {
  domain_.progress().collect();
  by_index_.insert(by_index_.end(), spares_.begin(), spares_.end());
  spares_.clear();
  // All of them first: what one holds may be behind what another is about to drop.
  for (const Shared& peer : by_index_) {
    if (peer) peer->abandon();
  }
  for (Shared& peer : by_index_) {
    if (peer.use_count() == 1) {
      peer->retire();
      unlist(*peer);
    }
    peer.reset();
  }
  domain_.progress().collect_until(
      [this] { return std::ranges::none_of(dismissed_, &Peer::is_asking); });
  dismissed_.clear();
}

}  // namespace stile::fabric
