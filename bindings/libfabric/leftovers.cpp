#include "leftovers.hpp"

#include <algorithm>
#include <new>

#include "name.hpp"
#include "peer.hpp"

namespace stile::fabric {

void Leftovers::keep(Endpoint& endpoint) {
  Leftover& leftover = leftovers_.emplace_back(*this, std::move(endpoint));
  try {
    leftover.reset();
  } catch (...) {
    endpoint = std::move(leftover.endpoint);
    leftovers_.pop_back();
    throw;
  }
  ++edition_;
}

bool Leftovers::any_for(const Address& address) const {
  return std::ranges::any_of(leftovers_, [&](const Leftover& leftover) {
    return are_one_node(leftover.endpoint.peer(), address);
  });
}

// A reset that is under way is not good enough: the peer's work is owed its own two seconds.
void Leftovers::settle_for(Peer& peer) {
  for (Leftover& leftover : leftovers_) {
    if (!are_one_node(leftover.endpoint.peer(), peer.address())) continue;
    if (leftover.waiting.contains(&peer)) continue;
    leftover.reset();
    leftover.waiting.insert(&peer);
  }
}

void Leftovers::forget(Peer& peer) {
  for (Leftover& leftover : leftovers_) leftover.waiting.erase(&peer);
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
  owner.leftovers_.remove_if([self = this](const Leftover& other) { return &other == self; });
  for (Peer* peer : peers) peer->advance();
}

}  // namespace stile::fabric
