#include "leftovers.hpp"

#include <algorithm>
#include <new>
#include <tuple>

#include "peer.hpp"

namespace stile::fabric {
namespace {

/// No write lands so long after its endpoint has hung up (docs/internals/promises-in-full.md).
constexpr std::chrono::milliseconds kLongestLease{2400};

}  // namespace

void Leftovers::keep(Endpoint& endpoint, std::uint64_t process, Clock::time_point failed_at) {
  const auto kept = leftovers_.emplace(std::piecewise_construct, std::tuple(process),
                                       std::forward_as_tuple(*this, process, std::move(endpoint)));
  kept->second.failed_at = failed_at;
  try {
    kept->second.reset();
  } catch (...) {
    endpoint = std::move(kept->second.endpoint);
    leftovers_.erase(kept);
    throw;
  }
}

void Leftovers::note_closed(Clock::time_point failed_at) {
  closed_failed_at_ = std::max(closed_failed_at_, failed_at);
}

Leftovers::Clock::duration Leftovers::time_to_expiry() const {
  Clock::time_point last = closed_failed_at_;
  for (const auto& [process, leftover] : leftovers_) last = std::max(last, leftover.failed_at);
  const Clock::time_point now = Clock::now();
  return std::max(last + kLongestLease, now) - now;
}

void Leftovers::await_expiry() {
  constexpr int kTickMs = 20;
  while (!progress_.wait(kTickMs, [this] { return time_to_expiry() == Clock::duration::zero(); })) {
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
