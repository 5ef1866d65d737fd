#include "node/peers/learnt_lanes.hpp"

#include <new>
#include <utility>

namespace stile::node {

void LearntLanes::note(protocol::Incarnation process, const Address& given,
                       const Layout& layout) noexcept try {
  Entry entry{given.lanes, layout};
  std::list<Entries::iterator> place(1);
  const std::lock_guard lock(mutex_);
  for (auto [at, end] = entries_.equal_range(process); at != end; ++at) {
    if (at->second.given != given.lanes) continue;
    at->second = std::move(entry);
    return;
  }
  place.front() = entries_.emplace(process, std::move(entry));
  by_age_.splice(by_age_.end(), place);
  if (by_age_.size() <= kMost) return;
  entries_.erase(by_age_.front());
  by_age_.pop_front();
} catch (const std::bad_alloc&) {
  // Later endpoints have only the lanes that they are given.
}

std::optional<Layout> LearntLanes::find(protocol::Incarnation process, const Address& given) const {
  const std::lock_guard lock(mutex_);
  for (auto [at, end] = entries_.equal_range(process); at != end; ++at) {
    if (at->second.given == given.lanes) return at->second.layout;
  }
  return std::nullopt;
}

}  // namespace stile::node
