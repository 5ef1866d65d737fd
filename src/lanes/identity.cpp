#include "lanes/identity.hpp"

#include <algorithm>

namespace stile::lanes {
namespace {

bool has(const Address& node, const SocketAddress& socket) {
  return std::ranges::count(node.lanes, socket, &LaneAddress::socket) > 0;
}

/// The node's address as one who goes by where it listens would write it. A wildcard
/// stands for whichever host `address` has for that port.
Address as_bound(const Identity& self, const Address& address) {
  Address bound;
  for (const SocketAddress& socket : self.listening) {
    const auto same_port = std::ranges::find_if(
        address.lanes, [&](const LaneAddress& lane) { return lane.socket.port == socket.port; });
    const bool stands_for = socket.is_wildcard() && same_port != address.lanes.end();
    bound.lanes.push_back({stands_for ? same_port->socket : socket});
  }
  return bound;
}

}  // namespace

bool names(const Address& address, const Address& node) {
  if (address.lanes.empty()) return true;
  if (node.lanes.empty()) return false;
  return address.lanes.front().socket == node.lanes.front().socket ||
         std::ranges::all_of(address.lanes,
                             [&](const LaneAddress& lane) { return has(node, lane.socket); });
}

Recognition recognise(const Identity& self, const SocketAddress& local, const Sought& sought) {
  const bool advertised = has(self.address, sought.dialled);
  if (!advertised && sought.dialled != local) return Recognition::translated;
  // A node that has restarted without its first port has only some of the address that it had.
  const bool part_of_it = self.incomplete && names(self.address, sought.address);
  if (sought.alias != self.name() && !part_of_it &&
      !names(sought.address, advertised ? self.address : as_bound(self, sought.address))) {
    return Recognition::someone_else;
  }
  return advertised ? Recognition::advertised : Recognition::bound;
}

}  // namespace stile::lanes
