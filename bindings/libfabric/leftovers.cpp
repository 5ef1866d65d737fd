#include "leftovers.hpp"

#include <new>
#include <tuple>

#include "peer.hpp"

namespace stile::fabric {

void Leftovers::keep(Endpoint& endpoint, std::uint64_t process) {
  const auto kept = leftovers_.emplace(std::piecewise_construct, std::tuple(process),
                                       std::forward_as_tuple(*this, process, std::move(endpoint)));
  try {
    kept->second.reset();
  } catch (...) {
    endpoint = std::move(kept->second.endpoint);
    leftovers_.erase(kept);
    throw;
  }
}

// A reset that is under way may be about to fail, so it is not good enough. Those who wait for it
// are put off only because the process has just answered.
void Leftovers::settle_for(Peer& peer) {
  for (auto [at, end] = leftovers_.equal_range(peer.process()); at != end; ++at) {
    Leftover& leftover = at->second;
    if (leftover.waiting.contains(&peer)) continue;
    if (!leftover.endpoint.redirect(peer.address())) throw std::bad_alloc();
    leftover.reset();
    leftover.waiting.insert(&peer);
  }
}

void Leftovers::forget(Peer& peer) {
  for (auto [at, end] = leftovers_.equal_range(peer.process()); at != end; ++at) {
    at->second.waiting.erase(&peer);
  }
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
  auto& all = owner.leftovers_;
  auto self = all.lower_bound(process);
  while (&self->second != this) ++self;
  all.erase(self);
  for (Peer* peer : peers) peer->advance();
}

}  // namespace stile::fabric
