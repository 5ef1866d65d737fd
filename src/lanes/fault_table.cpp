#include "lanes/fault_table.hpp"

#include <algorithm>

namespace stile::lanes {
namespace {

/// Long enough for every connection to have seen even the shortest kill.
constexpr std::chrono::seconds kKeptAfterEnd{10};
constexpr std::chrono::hours kAsGoodAsForEver{24 * 365};

bool matches(const Fault& fault, const Path& path) {
  return (!fault.lane || *fault.lane == path.lane) &&
         (!fault.peer || fault.peer->lanes.front().socket == path.peer);
}

}  // namespace

void FaultTable::add(const Fault& fault, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const Entry& entry) { return entry.until < now - kKeptAfterEnd; });
  const bool ends = fault.duration && *fault.duration < kAsGoodAsForEver;
  entries_.push_back({fault, ++version_, ends ? now + *fault.duration : kNever});
}

void FaultTable::clear() {
  const std::lock_guard lock(mutex_);
  // Ended rather than erased: a kill that nobody has noticed yet has still happened.
  const Instant now = std::chrono::steady_clock::now();
  for (Entry& entry : entries_) entry.until = std::min(entry.until, now);
  ++version_;
}

FaultTable::Effects FaultTable::effects(const Path& path, std::uint64_t seen, Instant now) const {
  Effects effects;
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) {
    const Fault& fault = entry.fault;
    if (!matches(fault, path)) continue;
    if (fault.action == FaultAction::kill) {
      effects.killed |= now < entry.until || entry.number > seen;
    } else if (now < entry.until) {
      const Effect effect{entry.number, fault.after_bytes, fault.action,
                          fault.direction == FaultDirection::both};
      if (fault.direction != FaultDirection::received) effects.sent.push_front(effect);
      if (fault.direction != FaultDirection::sent) effects.received.push_front(effect);
      effects.changes_at = std::min(effects.changes_at, entry.until);
    }
  }
  return effects;
}

bool FaultTable::loses(const Path& path, FaultDirection direction, Instant now) const {
  if (version() == 0) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    const Fault& fault = entry.fault;
    return now < entry.until && matches(fault, path) &&
           (fault.action == FaultAction::kill || fault.direction == FaultDirection::both ||
            fault.direction == direction);
  });
}

}  // namespace stile::lanes
