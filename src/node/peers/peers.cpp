#include "node/peers/peers.hpp"

#include <algorithm>
#include <new>
#include <tuple>
#include <utility>

#include "lanes/identity.hpp"

namespace stile::node {

Peer::~Peer() {
  all_.forget(*this);
}

bool Peers::ByLanes::operator()(const Address* a, const Address* b) const {
  const auto parts = [](const LaneAddress& lane) {
    return std::tie(lane.socket.port, lane.socket.ip, lane.fallback);
  };
  return std::ranges::lexicographical_compare(a->lanes, b->lanes, {}, parts, parts);
}

std::shared_ptr<Peer> Peers::at(const Address& lanes) {
  std::shared_ptr<Peer> peer;  // If memory runs out, it is destroyed after the lock has gone.
  const std::lock_guard lock(mutex_);
  if (const auto found = by_lanes_.find(&lanes); found != by_lanes_.end()) {
    peer = found->second->weak_from_this().lock();
    if (peer) return peer;
    by_lanes_.erase(found);
  }
  peer = std::make_shared<Peer>(*this, lookout_, budget_, lanes);
  by_lanes_.emplace(&peer->lanes(), peer.get());
  return peer;
}

void Peers::note_process(Peer& peer, protocol::Incarnation process) {
  const std::lock_guard lock(mutex_);
  if (peer.process_ == process) return;
  if (Peer* const former = std::exchange(by_process_[process], &peer)) {
    former->process_ = {};
    forget_keys(*former);
  }
  forget_keys(peer);
  by_process_.erase(std::exchange(peer.process_, process));
}

std::shared_ptr<Peer> Peers::find(protocol::Incarnation process) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_process_.find(process);
  return found == by_process_.end() ? nullptr : found->second->weak_from_this().lock();
}

void Peers::note_key(protocol::Incarnation process, RegionKey key) noexcept try {
  const std::lock_guard lock(mutex_);
  const auto found = by_process_.find(process);
  if (found == by_process_.end() || !by_key_.try_emplace(key, found->second).second) return;
  auto& keys = found->second->keys_;
  by_key_.erase(std::exchange(keys.front(), key));
  std::rotate(keys.begin(), keys.begin() + 1, keys.end());
} catch (const std::bad_alloc&) {
  // It is only a short cut.
}

protocol::Incarnation Peers::owner_of(RegionKey key, const SocketAddress& lane) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_key_.find(key);
  const bool is_known = found != by_key_.end() && lanes::has(found->second->lanes(), lane);
  return is_known ? found->second->process_ : protocol::Incarnation::unknown;
}

void Peers::forget_keys(Peer& peer) noexcept {
  for (RegionKey& key : peer.keys_) by_key_.erase(std::exchange(key, {}));
}

std::size_t Peers::size() const {
  const std::lock_guard lock(mutex_);
  return by_lanes_.size();
}

void Peers::forget(Peer& peer) noexcept {
  const std::lock_guard lock(mutex_);
  by_process_.erase(peer.process_);
  forget_keys(peer);
  const auto found = by_lanes_.find(&peer.lanes());
  if (found != by_lanes_.end() && found->second == &peer) by_lanes_.erase(found);
}

}  // namespace stile::node
