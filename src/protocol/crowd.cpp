#include "protocol/crowd.hpp"

#include <algorithm>

namespace stile::protocol {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

// Rests may leave the link idle, so while there are any its rate is not marked down.
void Crowd::observe_bytes(std::size_t count, Instant now) {
  bytes_.store(bytes_.load(kRelaxed) + count, kRelaxed);
  const Duration elapsed = now - bytes_since_.load(kRelaxed);
  if (elapsed < kLongestDoubt) return;
  bytes_since_.store(now, kRelaxed);
  const Rate rate = Rate::of(bytes_.exchange(0, kRelaxed), elapsed);
  link_rate_.store(rest(now) > 0ns ? std::max(rate, link_rate_.load(kRelaxed)) : rate, kRelaxed);
}

// Time takes off the rest what kMostTrickling connections add to it.
void Crowd::observe_trickle(Member& member, std::size_t piece_bytes, Instant now) {
  // It need never grow faster than time passes: at that rate nobody's rest ends.
  const Instant grown_to = std::clamp(grown_to_.load(kRelaxed), now - kLapse, now);
  const Duration trickled = std::min(now - member.trickles_from, kLapse);
  const Duration more = std::min(trickled / kMostTrickling, 2 * (now - grown_to));
  grown_to_.store(grown_to + more / 2, kRelaxed);

  // Some trickle on whatever they are told: their queue is elsewhere, their sockets are still full,
  // or they lie. They cannot hold the others to less than an even share.
  const Duration round = link_rate_.load(kRelaxed).time_for(count(member, now) * piece_bytes);
  over_at_.store(now + std::min({rest(now) + more, round, kLongestPieceRest}), kRelaxed);
}

std::size_t Crowd::count(Member& member, Instant now) {
  if (const Duration spell = now - members_since_.load(kRelaxed); spell >= kLongestPieceRest) {
    const std::size_t members = members_.exchange(0, kRelaxed);
    earlier_members_.store(spell < 2 * kLongestPieceRest ? members : 0, kRelaxed);
    members_since_.store(now, kRelaxed);
  }
  if (member.counted_at < members_since_.load(kRelaxed)) members_.fetch_add(1, kRelaxed);
  member.counted_at = now;
  return std::max(members_.load(kRelaxed), earlier_members_.load(kRelaxed));
}

Duration Crowd::rest(Instant now) const {
  return std::max(over_at_.load(kRelaxed), now) - now;
}

}  // namespace stile::protocol
