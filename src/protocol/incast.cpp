#include "protocol/incast.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

/// A lead of so many pieces outlasts a hiccup, and is soon used up behind a queue.
constexpr std::size_t kLongestLead = 16;
/// One that has been late needs this lead. Behind a queue, a piece or two may be prompt by luck.
constexpr std::size_t kTellingLead = 4;
/// More than small work, which passes a full queue that drops the rest.
constexpr std::size_t kTellingBytes = 4 << 10;
/// The least that the wire can name.
constexpr Duration kShortestPacingDelay = 1ms;

}  // namespace

// Between bundles nothing is due. A read that finds a whole piece has waited for us.
void Incast::Member::observe_read(std::size_t count, bool leaves_bundle_open,
                                  std::size_t piece_bytes, Duration piece_time, Instant now) {
  std::size_t lead = lead_bytes + count;
  if (in_bundle && count < piece_bytes && now > trickles_from) {
    lead -= std::min(lead, Rate::of(piece_bytes, piece_time).bytes_in(now - trickles_from));
    has_been_late = 1;
  }
  lead_bytes = std::min(lead, kLongestLead * piece_bytes) & 0x1fff'ffffU;
  in_bundle = leaves_bundle_open;
}

bool Incast::Member::is_apart(std::size_t piece_bytes) const {
  return lead_bytes >= kTellingLead * piece_bytes ||
         (!has_been_late && !in_bundle && lead_bytes >= kTellingBytes);
}

// Rests may leave the link idle, so while there are any its rate is not marked down.
void Incast::observe_bytes(std::size_t count, Instant now) {
  if (const Duration outage = outage_until(now); outage > 0ns)
    over_at_.store(over_at_.load(kRelaxed) + outage, kRelaxed);
  heard_at_.store(now, kRelaxed);
  bytes_.store(bytes_.load(kRelaxed) + count, kRelaxed);
  const Duration elapsed = now - bytes_since_.load(kRelaxed);
  if (elapsed < kLongestDoubt) return;
  bytes_since_.store(now, kRelaxed);
  const Rate rate = Rate::of(bytes_.exchange(0, kRelaxed), elapsed);
  link_rate_.store(pacing_delay(now) > 0ns ? std::max(rate, link_rate_.load(kRelaxed)) : rate,
                   kRelaxed);
}

// Time takes off the rest what kMostTrickling connections add to it.
void Incast::observe_trickle(Member& member, std::size_t piece_bytes, Instant now) {
  // A longer pacing delay would only give it more of the others' share.
  // It need never grow faster than time passes: at that rate nobody's pacing delay ends.
  const Instant grown_to = std::clamp(grown_to_.load(kRelaxed), now - kLapse, now);
  const Duration trickled = std::min(now - member.trickles_from, kLapse);
  const Duration more = std::min(trickled / kMostTrickling, 2 * (now - grown_to));
  grown_to_.store(grown_to + more / 2, kRelaxed);

  // Some trickle on whatever they are told: their queue is elsewhere, their sockets are still full,
  // or they lie. They cannot hold the others to less than an even share of what arrives.
  const Duration round = link_rate_.load(kRelaxed).time_for(count(member, now) * piece_bytes);
  over_at_.store(now + std::min({pacing_delay(now) + more, round, kLongestPacingDelay}), kRelaxed);
}

std::size_t Incast::count(Member& member, Instant now) {
  if (const Duration spell = now - members_since_.load(kRelaxed); spell >= kLongestPacingDelay)
    begin_spell(spell < 2 * kLongestPacingDelay, now);
  const std::uint16_t spell = spell_.load(kRelaxed);
  if (std::exchange(member.counted_in, spell) != spell) {
    members_.fetch_add(1, kRelaxed);
    count_in_machine(member.machine);
  }
  return std::max(members_.load(kRelaxed), earlier_members_.load(kRelaxed));
}

void Incast::begin_spell(bool follows_the_last, Instant now) {
  members_since_.store(now, kRelaxed);
  const std::size_t members = members_.exchange(0, kRelaxed);
  earlier_members_.store(follows_the_last ? members : 0, kRelaxed);
  for (std::atomic<Machine>& place : machines_) {
    const Machine last = place.load(kRelaxed);
    place.store({.id = last.id, .earlier_members = follows_the_last ? last.members : 0U}, kRelaxed);
  }
  spell_.fetch_add(1, kRelaxed);
}

void Incast::count_in_machine(std::uint16_t id) {
  auto place = std::ranges::find(machines_, id, [](auto& each) { return each.load(kRelaxed).id; });
  if (place == machines_.end())
    place = std::ranges::find(machines_, 0U, [](auto& each) { return each.load(kRelaxed).size(); });
  if (place == machines_.end()) return;
  Machine machine = place->load(kRelaxed);
  if (machine.id != id) machine = {.id = id};
  if (machine.members < UINT16_MAX) ++machine.members;
  place->store(machine, kRelaxed);
}

Duration Incast::pacing_delay(Instant now) const {
  return std::max(over_at_.load(kRelaxed) + outage_until(now), now) - now;
}

// Those who rest keep probing. So if nothing comes at all, the incast may have been cut off, and be
// about to come back. Until its deadline has passed, that time takes nothing off the rest.
Duration Incast::outage_until(Instant now) const {
  const Instant heard_at = heard_at_.load(kRelaxed);
  const Duration silence = now - heard_at;
  if (silence <= kLongestDoubt || silence >= kPeerDeadline + kUsualOvertime) return 0ns;
  // Not the pauses of somebody who has stayed on, or the rest would never end.
  return heard_at < grown_to_.load(kRelaxed) + kStableAfter ? silence : 0ns;
}

// A pacing delay is the time in which the others have their turns. Those of a machine with many
// connections may be queueing for its own link, so it gets no more turns than the member's machine
// does.
Duration Incast::pacing_delay_of(const Member& member, Instant now) const {
  const Duration whole = pacing_delay(now);
  if (whole < kShortestPacingDelay) return 0ns;
  std::array<std::size_t, kMostMachines> sizes{};
  std::size_t own = 1;
  for (std::size_t at = 0; at < kMostMachines; ++at) {
    const Machine machine = machines_[at].load(kRelaxed);
    sizes[at] = machine.size();
    if (machine.id == member.machine) own = std::max(own, sizes[at]);
  }
  std::size_t all = 0;
  std::size_t turns = 0;
  for (const std::size_t size : sizes) {
    all += size;
    turns += std::min(size, own);
  }
  if (turns == all || std::ranges::count(sizes, 0U) == 0) return whole;
  const auto others = static_cast<int>(std::max<std::size_t>(turns - 1, 1));
  return std::max(whole * others / static_cast<int>(all - 1), kShortestPacingDelay);
}

}  // namespace stile::protocol
