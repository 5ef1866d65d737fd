#include "late_writes.hpp"

#include <algorithm>
#include <new>

namespace stile::python {

std::list<LateWrites::Places>& LateWrites::left() {
  static std::list<Places> places;
  return places;
}

void LateWrites::add(std::span<const Put> pieces) noexcept {
  try {
    for (const auto& [from, to] : pieces) {
      if (!from.empty()) own_.front().offsets[to.key].add(to.offset, to.offset + from.size());
    }
  } catch (const std::bad_alloc&) {
    own_.front().anywhere = true;
  }
}

void LateWrites::clear() noexcept {
  own_.front().offsets.clear();
  own_.front().anywhere = false;
}

void LateWrites::leave_to_process() noexcept {
  if (own_.front().anywhere || !own_.front().offsets.empty()) left().splice(left().end(), own_);
}

bool LateWrites::threaten(RegionKey table, std::span<const Put> pieces) {
  return std::ranges::any_of(left(), [&](const Places& places) {
    const auto is_there = [&](const Put& piece) {
      const auto region = places.offsets.find(piece.to.key);
      return region != places.offsets.end() &&
             region->second.meets(piece.to.offset, piece.from.size());
    };
    return places.table == table && (places.anywhere || std::ranges::any_of(pieces, is_there));
  });
}

}  // namespace stile::python
