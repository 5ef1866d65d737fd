#include "spellings.hpp"

#include <algorithm>

namespace stile::fabric {

bool has_lane(const Address& address, const SocketAddress& socket) {
  return std::ranges::find(address.lanes, socket, &LaneAddress::socket) != address.lanes.end();
}

bool covers(const Address& whole, const Address& part) {
  return std::ranges::all_of(part.lanes,
                             [&](const LaneAddress& lane) { return has_lane(whole, lane.socket); });
}

Address widen(const Address& present, const Address& next) {
  if (covers(next, present)) return next;
  Address both = present;
  for (const LaneAddress& lane : next.lanes) {
    if (!has_lane(both, lane.socket)) both.lanes.push_back(lane);
  }
  return both.validate() ? both : next;
}

bool Spellings::has(const Address& address) const {
  return std::ranges::find(all_, address) != all_.end();
}

bool Spellings::match(const Address& address) const {
  return std::ranges::any_of(
      all_, [&](const Address& own) { return covers(own, address) || covers(address, own); });
}

bool Spellings::match(const Spellings& others) const {
  return std::ranges::any_of(others.all_, [&](const Address& other) { return match(other); });
}

}  // namespace stile::fabric
