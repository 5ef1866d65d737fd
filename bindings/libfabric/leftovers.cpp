#include "leftovers.hpp"

#include <algorithm>
#include <new>

#include "peer.hpp"

namespace stile::fabric {

void Leftovers::keep(Endpoint& endpoint, const Peer& peer) {
  const NodeName node{peer.name().address, peer.last_run()};
  Leftover& leftover = leftovers_.emplace_back(*this, node, std::move(endpoint));
  leftover.may_be_misled = !peer.can_tell_a_successor();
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
    leftover.may_be_misled = true;
    if (!leftover.endpoint.redirect(peer.address())) throw std::bad_alloc();
    leftover.reset();
    leftover.waiting.insert(&peer);
  }
}

// Whether the old process is dead is for Stile to judge, by the lanes that the endpoint has.
void Leftovers::note_successor(const NodeName& name) {
  for (Leftover& leftover : leftovers_) {
    if (leftover.may_be_misled || leftover.resets > 0) continue;
    if (leftover.node.is_apart_from(name) && nested(leftover.node.address, name.address)) {
      leftover.reset();
    }
  }
}

void Leftovers::forget(Peer& peer) {
  for (Leftover& leftover : leftovers_) leftover.waiting.erase(&peer);
}

bool Leftovers::Leftover::holds_up(const Peer& peer) const {
  return node.is_run_of(peer.name());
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
  if (!completion.ok() || (may_be_misled && endpoint.peer_incarnation() != node.incarnation)) {
    const Errc code = completion.ok() ? Errc::peer_restarted : completion.code;
    const Error error = endpoint.error().value_or(Error(code));
    for (Peer* peer : peers) peer->give_up(error);
    return;
  }
  owner.leftovers_.remove_if([self = this](const Leftover& other) { return &other == self; });
  for (Peer* peer : peers) peer->advance();
}

}  // namespace stile::fabric
