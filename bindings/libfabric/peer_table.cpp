#include "peer_table.hpp"

#include <algorithm>

#include "domain.hpp"

namespace stile::fabric {

Peer* PeerTable::find(fi_addr_t index, const Address& address) {
  note_what_was_read();
  std::erase_if(dismissed_, [](const Shared& peer) { return !peer->is_asking(); });
  if (index >= by_index_.size()) by_index_.resize(index + 1);
  if (by_index_[index] && by_index_[index]->is_resting()) renew(index, address);
  if (!by_index_[index]) by_index_[index] = find_or_make(address);
  return by_index_[index].get();
}

void PeerTable::post(Peer& peer, Operation&& operation) {
  const auto may_be_ahead = [](const Shared& other) {
    return other && other->is_stranger() && other->holds_a_fence();
  };
  has_fenced_ |= operation.fenced;
  const bool behind_a_fence =
      operation.fenced || peer.holds_a_fence() ||
      (has_fenced_ && peer.is_stranger() && std::ranges::any_of(by_index_, may_be_ahead));
  // Only behind a fence can an operand be the result of something that has yet to complete.
  if (operation.injected || !behind_a_fence) {
    for (Part& part : operation.parts) part.load_operands();
  }
  operation.number = posted_++;
  peer.accept(std::move(operation));
}

/// For the first operation after a reset. The endpoint goes on if it is by the address that it has,
/// and so keeps the lanes that it has learnt. The other indices must find their node again.
void PeerTable::renew(fi_addr_t index, const Address& address) {
  const Shared peer = by_index_[index];
  if (address != peer->given() || !find_joinable(address).empty()) return dismiss(peer, nullptr);
  rename(*peer, address);
  std::ranges::replace(by_index_, peer, Shared());
  by_index_[index] = peer;
}

/// No fence can order the work of two of Stile's endpoints. So if the address shows that several
/// Peers are one node, all but one must first have finished what they have issued.
PeerTable::Shared PeerTable::find_or_make(const Address& address) {
  domain_.progress().collect();
  const std::vector<Shared> found = find_joinable(address);
  if (std::ranges::count_if(found, &Peer::is_busy) > 1) return nullptr;
  auto chosen = std::ranges::find_if(found, &Peer::is_busy);
  // One that has only its first lane in common may know the node from before a restart.
  if (chosen == found.end()) {
    chosen = std::ranges::find_if(
        found, [&](const Shared& peer) { return nested(peer->name(), address); });
  }
  const bool is_new = chosen == found.end();
  Shared into = is_new ? std::make_shared<Peer>(domain_, *this, address, audience_) : *chosen;
  if (is_new || covers(address, into->name())) rename(*into, address);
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

// A Peer that is busy is known, and has not been joined by the stranger's address: that had none of
// the lanes that its node had at the time.
void PeerTable::introduce(Peer& stranger, const Address& name) {
  const std::vector<Shared> found = find_all(name);
  const auto busy = std::ranges::find_if(found, &Peer::is_busy);
  const Shared self = stranger.shared_from_this();
  const Shared into = busy == found.end() ? self : *busy;
  try {
    rename(*into, name);
    merge(self, into);
    gather(into);
  } catch (const std::bad_alloc&) {
    into->give_up(Error(Errc::origin_failed));
    throw;
  }
  into->advance();
}

std::vector<PeerTable::Shared> PeerTable::find_all(const Address& address) const {
  std::vector<Shared> found;
  for (const auto& [socket, fallback] : address.lanes) {
    for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end; ++at) {
      Shared peer = at->second->shared_from_this();
      if (peer->is_retired() || !same_node(peer->name(), address)) continue;
      if (std::ranges::find(found, peer) == found.end()) found.push_back(std::move(peer));
    }
  }
  // A node that has come back with other lanes has a new name, to which no old error sticks.
  std::erase_if(found, [&](const Shared& peer) {
    return !nested(peer->name(), address) && !peer->is_stranger() && peer->failed() &&
           peer->outstanding() == 0 && !audience_.has_unread_error();
  });
  return found;
}

/// A stranger's name may be out of date, and have a neighbour's ports.
std::vector<PeerTable::Shared> PeerTable::find_joinable(const Address& address) const {
  std::vector<Shared> found = find_all(address);
  std::erase_if(found, [&](const Shared& peer) {
    return peer->is_stranger() && (peer->is_resting() || peer->name() != address);
  });
  return found;
}

void PeerTable::gather(const Shared& into) {
  for (const Shared& other : find_all(into->name())) {
    if (!other->is_busy()) merge(other, into);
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
  } else {
    peer->hang_up();
  }
  dismissed_.push_back(peer);
  unlist(*peer);
  std::ranges::replace(by_index_, peer, heir);
}

void PeerTable::rename(Peer& peer, Address name) {
  std::multimap<LaneKey, Peer*> lanes;
  for (const auto& [socket, fallback] : name.lanes) {
    lanes.emplace(LaneKey{socket.ip, socket.port}, &peer);
  }
  unlist(peer);
  by_lane_.merge(lanes);
  peer.set_name(std::move(name));
  const std::uint64_t first = peer.first_held().value_or(posted_);
  if (std::ranges::any_of(failures_, [&](const Failure& failure) {
        return first < failure.read_at && same_node(failure.name, peer.name());
      })) {
    peer.inherit_failure();
  }
}

void PeerTable::unlist(const Peer& peer) {
  for (const auto& [socket, fallback] : peer.name().lanes) {
    for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end;) {
      at = at->second == &peer ? by_lane_.erase(at) : std::next(at);
    }
  }
}

void PeerTable::note_what_was_read() {
  if (failures_.empty() || failures_.back().read_at != Failure::kUnread) return;
  if (audience_.has_unread_error()) return;
  for (Failure& failure : failures_) failure.read_at = std::min(failure.read_at, posted_);
}

void PeerTable::prune_failures() {
  if (failures_.empty()) return;
  note_what_was_read();
  std::uint64_t first = posted_;
  for (const Shared& peer : by_index_) {
    if (peer && peer->is_stranger()) first = std::min(first, peer->first_held().value_or(first));
  }
  std::erase_if(failures_, [&](const Failure& failure) { return failure.read_at <= first; });
}

// Removing a peer and inserting it again must not let a signal pass an error.
void PeerTable::forget(fi_addr_t index) {
  if (index >= by_index_.size() || !by_index_[index]) return;
  domain_.progress().collect();
  Shared& peer = by_index_[index];
  if (peer.use_count() != 1) return peer.reset();
  prune_failures();
  failures_.push_back({peer->name()});  // First, since a stranger may be answered meanwhile.
  const bool may_fail = peer->failed() || peer->outstanding() > 0;
  if (!may_fail) failures_.pop_back();
  try {
    peer->retire();
  } catch (...) {
    if (may_fail) failures_.pop_back();
    throw;
  }
  if (may_fail && !peer->failed()) failures_.pop_back();
  unlist(*peer);
  peer.reset();
}

// An error sticks so that no signal can follow a loss that the application has not seen. So every
// error must have been read, and a peer whose failure is still on its way stays stuck.
bool PeerTable::recover() {
  const auto has_more_errors = [](const Shared& peer) {
    return peer && peer->failed() && peer->outstanding() > 0;
  };
  if (audience_.has_unread_error() || std::ranges::any_of(by_index_, has_more_errors)) return false;
  note_what_was_read();
  for (const Shared& peer : by_index_) {
    if (!peer || !peer->failed()) continue;
    failures_.push_back({peer->name(), posted_});
    peer->reset();
  }
  prune_failures();
  return true;
}

void PeerTable::wind_up() {
  domain_.progress().collect();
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
