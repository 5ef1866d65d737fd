#include "peer_table.hpp"

#include <algorithm>

#include "domain.hpp"

namespace stile::fabric {
namespace {

bool looks_like(const Address& address, const Address& node) {
  const auto is_shared = [&](const LaneAddress& lane) { return has_lane(node, lane.socket); };
  return 2 * std::ranges::count_if(address.lanes, is_shared) >= std::ssize(address.lanes) ||
         covers(address, node);
}

std::uint64_t expected_run(const Peer& stranger) {
  return stranger.listed() ? stranger.listed()->incarnation : 0;
}

/// The address has lanes that the node has not told of. It may be out of date, and the node a
/// neighbour that has come by one of its ports. Or the two may list one private address.
bool may_be_a_neighbour(const Peer& peer, const Address& address) {
  return peer.told() && !covers(peer.name().address, address);
}

}  // namespace

Peer* PeerTable::find(fi_addr_t index, const Spelling& spelling) {
  const Address& address = spelling.address;
  note_what_was_read();
  std::erase_if(dismissed_, [](const Shared& peer) { return !peer->is_asking(); });
  if (index >= by_index_.size()) by_index_.resize(index + 1);
  if (by_index_[index] && by_index_[index]->is_resting()) renew(index, address);
  if (!by_index_[index]) by_index_[index] = find_or_make(address);
  if (!by_index_[index]) return nullptr;
  Peer& peer = *by_index_[index];
  if (peer.is_stranger() && peer.outstanding() == 0) {
    peer.expect(expectation(index, spelling));
    ask_those_that_rest(address);
  }
  return &peer;
}

std::optional<NodeName> PeerTable::expectation(fi_addr_t index, const Spelling& spelling) const {
  if (const auto last = last_listed_.find(index); last != last_listed_.end()) return last->second;
  if (spelling.by_hand) return std::nullopt;
  return NodeName{spelling.address};
}

/// A lone lane may be down, while an endpoint from before the failure knows the node's others.
void PeerTable::ask_those_that_rest(const Address& address) {
  if (address.lanes.size() != 1) return;
  for (const Shared& other : find_all(address)) {
    if (other->is_resting() && other->told() && other->name().address != address)
      other->ask_alone();
  }
}

/// A first lane is a node's name, unless two that live have been seen to list it.
bool PeerTable::has_the_name(const Peer& peer, const Address& address) const noexcept {
  const SocketAddress& first = address.lanes.front().socket;
  return peer.name().address.lanes.front().socket == first &&
         !private_lanes_.contains({first.ip, first.port});
}

bool PeerTable::has_busy_predecessor(const NodeName& name) const {
  return std::ranges::any_of(find_all(name.address), [&](const Shared& other) {
    return other->is_busy() && other->name().is_apart_from(name) &&
           has_the_name(*other, name.address);
  });
}

void PeerTable::note_failure(const Peer& known) noexcept {
  for (const std::weak_ptr<Peer>& asker : askers_) {
    const Shared other = asker.lock();
    if (other && other->is_stranger() && other->first_held() &&
        has_the_name(known, other->name().address)) {
      other->inherit_failure();
    }
  }
}

/// Another run with its name is most likely its predecessor, whose addresses now lead to it. So
/// that one is asked again, and if it is still there, the lane is no name.
void PeerTable::doubt_predecessors(const Peer& peer) {
  const NodeName& name = peer.name();
  if (doubted_runs_.contains(name.incarnation)) {
    const SocketAddress& first = name.address.lanes.front().socket;
    private_lanes_.emplace(first.ip, first.port);
  }
  for (const Shared& other : find_all(name.address)) {
    if (other->is_stranger() || !other->name().is_apart_from(name)) continue;
    if (!has_the_name(*other, name.address)) continue;
    doubted_runs_.insert(other->name().incarnation);
    other->ask_again();
  }
}

/// Of a stranger and a known Peer. The address names that node, or led to it when it was last
/// answered. If it never was, it has half of the node's lanes, as if a card had been renumbered.
bool PeerTable::resembles(const Address& address, std::uint64_t expected_run,
                          const Peer& peer) const noexcept {
  const NodeName& name = peer.name();
  if (nested(address, name.address) || has_the_name(peer, address)) return true;
  if (expected_run != 0 && name.incarnation != 0) return expected_run == name.incarnation;
  return looks_like(address, name.address) ||
         (!peer.told() && peer.listed() && looks_like(address, peer.listed()->address));
}

bool PeerTable::awaits_stranger(const Peer& peer, const Operation& operation) const {
  if (peer.is_stranger()) return false;
  return std::ranges::any_of(askers_, [&](const std::weak_ptr<Peer>& asker) {
    const Shared other = asker.lock();
    if (!other || !other->is_stranger() || !other->is_asking()) return false;
    if (other->first_held().value_or(operation.number) >= operation.number) return false;
    if (resembles(other->name().address, expected_run(*other), peer)) return true;
    if (!operation.fenced && !other->holds_a_fence()) return false;
    if (!other->listed() || !peer.listed()) return true;
    const Address& expected = other->listed()->address;
    const Address& own = peer.listed()->address;
    return looks_like(expected, own) || same_node(expected, own);
  });
}

void PeerTable::note_question(Peer& asker) {
  const auto is_it = [&](const std::weak_ptr<Peer>& each) { return each.lock().get() == &asker; };
  if (std::ranges::none_of(askers_, is_it)) askers_.push_back(asker.weak_from_this());
}

void PeerTable::note_question_ended(const Peer& asker) noexcept {
  std::erase_if(askers_, [](const std::weak_ptr<Peer>& each) {
    const Shared peer = each.lock();
    return !peer || !peer->is_asking();
  });
  if (asker.is_stranger() && asker.failed()) share_failure(asker);
  for (const Shared& peer : by_index_) {
    if (peer && !peer->is_stranger() && peer->first_held()) peer->advance();
  }
}

/// With those that it resembles now, and those that it turns out to when they are answered.
void PeerTable::share_failure(const Peer& stranger) noexcept {
  bool is_noted = true;
  try {
    failures_.push_back({{stranger.name().address}, Failure::kUnread, expected_run(stranger)});
  } catch (const std::bad_alloc&) {
    is_noted = false;
  }
  for (const Shared& peer : by_index_) {
    if (!peer) continue;
    if (!is_noted) {
      peer->give_up(Error(Errc::origin_failed));
    } else if (!peer->is_stranger() && is_of(failures_.back(), *peer)) {
      peer->inherit_failure();
    }
  }
}

bool PeerTable::is_of(const Failure& failure, const Peer& peer) const noexcept {
  const NodeName& name = failure.name;
  if (name.incarnation == 0 && !peer.is_stranger()) {
    return resembles(name.address, failure.expected_run, peer);
  }
  return !name.is_apart_from(peer.name()) &&
         (name.is_run_of(peer.name()) || nested(name.address, peer.name().address) ||
          has_the_name(peer, name.address));
}

void PeerTable::post(Peer& peer, Operation&& operation) {
  const auto may_be_ahead = [](const Shared& other) {
    return other && other->is_stranger() && other->holds_a_fence();
  };
  has_fenced_ |= operation.fenced;
  operation.number = posted_;
  const bool behind_a_fence =
      operation.fenced || peer.holds_a_fence() ||
      (has_fenced_ && awaits_stranger(peer, operation)) ||
      (has_fenced_ && peer.is_stranger() && std::ranges::any_of(by_index_, may_be_ahead));
  // Only behind a fence can an operand be the result of something that has yet to complete.
  if (operation.injected || !behind_a_fence) {
    for (Part& part : operation.parts) part.load_operands();
  }
  ++posted_;
  peer.accept(std::move(operation));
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
  const std::vector<Shared> found = find_joinable(address);
  if (std::ranges::count_if(found, &Peer::is_busy) > 1) return nullptr;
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
    const auto has_failed = [&](const Shared& other) {
      return !other->is_stranger() && other->failed() && has_the_name(*other, address);
    };
    if (is_new && std::ranges::any_of(find_all(address), has_failed)) into->inherit_failure();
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
  try {
    rename(*into, std::move(name));
    merge(self, into);
    gather(into);
    doubt_predecessors(*into);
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
  std::erase_if(found, [&](const Shared& peer) { return peer->name().is_apart_from(name); });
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
  // A node that has come back with other lanes has a new name, to which no old error sticks.
  std::erase_if(found, [&](const Shared& peer) {
    return !nested(peer->name().address, address) && !peer->is_stranger() && peer->failed() &&
           peer->outstanding() == 0 && !audience_.has_unread_error();
  });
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
    if (other.failed() && resembles(address, expected_run(other), *into)) return false;
    return may_be_a_neighbour(*into, address);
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
    apply_failures(*heir);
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
  apply_failures(peer);
}

/// For whenever its name changes, or it comes by older operations.
void PeerTable::apply_failures(Peer& peer) const noexcept {
  const std::uint64_t first = peer.first_held().value_or(posted_);
  if (std::ranges::any_of(failures_, [&](const Failure& failure) {
        return first < failure.read_at && is_of(failure, peer);
      })) {
    peer.inherit_failure();
  }
}

void PeerTable::unlist(const Peer& peer) {
  for (const auto& [socket, fallback] : peer.name().address.lanes) {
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
  last_listed_.erase(index);
  if (index >= by_index_.size() || !by_index_[index]) return;
  domain_.progress().collect();
  Shared& peer = by_index_[index];
  if (peer.use_count() != 1) return peer.reset();
  prune_failures();
  const auto at = std::ssize(failures_);
  failures_.push_back({peer->name()});  // First, since a stranger may be answered meanwhile.
  const bool may_fail = peer->failed() || peer->outstanding() > 0;
  if (!may_fail) failures_.pop_back();
  try {
    peer->retire();
  } catch (...) {
    if (may_fail) failures_.pop_back();
    throw;
  }
  if (may_fail && !peer->failed()) failures_.erase(failures_.begin() + at);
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
  for (fi_addr_t index = 0; index < by_index_.size(); ++index) {
    const Shared& peer = by_index_[index];
    if (peer && peer->failed() && !peer->is_stranger() && peer->listed()) {
      last_listed_.insert_or_assign(index, *peer->listed());
    }
  }
  for (const Shared& peer : by_index_) {
    if (!peer || !peer->failed()) continue;
    failures_.push_back({peer->name(), posted_});
    if (peer->is_stranger() && peer->told()) rename(*peer, {*peer->told()});
    peer->reset();
  }
  prune_failures();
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
