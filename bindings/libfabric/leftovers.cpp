#include "leftovers.hpp"

#include <algorithm>
#include <new>

#include "peer.hpp"

namespace stile::fabric {

void Leftovers::keep(Endpoint& endpoint, const Peer& peer) {
  const NodeName node{peer.name().address, peer.last_run()};
  Leftover& leftover = leftovers_.emplace_back(*this, node, peer.address(), std::move(endpoint));
  try {
    leftover.reset();
  } catch (...) {
    endpoint = std::move(leftover.endpoint);
    leftovers_.pop_back();
    throw;
  }
  ++edition_;
}

bool Leftovers::any_for(const Peer& peer) const {
  return std::ranges::any_of(leftovers_,
                             [&](const Leftover& leftover) { return leftover.holds_up(peer); });
}

// A reset that is under way may be about to fail, so it is not good enough. Those who wait for it
// are put off only because the node has just answered.
void Leftovers::settle_for(Peer& peer) {
  for (Leftover& leftover : leftovers_) {
    if (!leftover.holds_up(peer) || leftover.waiting.contains(&peer)) continue;
    Address address = peer.address();
    leftover.freed.reserve(leftover.freed.size() + 1);
    if (!leftover.endpoint.redirect(address)) throw std::bad_alloc();
    leftover.reset();
    leftover.address = std::move(address);
    leftover.asks_its_own_node =
        leftover.node.is_run_of(peer.name()) || has_lane(peer.name().address, leftover.name);
    leftover.waiting.insert(&peer);
  }
}

void Leftovers::forget(Peer& peer) {
  for (Leftover& leftover : leftovers_) leftover.waiting.erase(&peer);
}

bool Leftovers::Leftover::holds_up(const Peer& peer) const {
  return same_node(node, peer.name()) && !node.is_apart_from(peer.name()) &&
         std::ranges::find(freed, peer.address()) == freed.end();
}

void Leftovers::Leftover::reset() {
  // With the provider's own bounds, only a want of room can be the reason.
  if (!endpoint.reset(tag())) throw std::bad_alloc();
  ++resets;
  owner.progress_.expect_completion();
}

void Leftovers::Leftover::complete(const Completion& completion) noexcept {
  if (--resets > 0) return;
  const std::set<Peer*> peers = std::exchange(waiting, {});
  if (!completion.ok()) {
    const Error error = endpoint.error().value_or(Error(completion.code));
    for (Peer* peer : peers) peer->give_up(error);
    return;
  }
  if (asks_its_own_node || has_lane(address, name)) {
    owner.leftovers_.remove_if([self = this](const Leftover& other) { return &other == self; });
  } else {
    freed.push_back(std::move(address));  // There is room.
  }
  for (Peer* peer : peers) peer->advance();
}

}  // namespace stile::fabric
