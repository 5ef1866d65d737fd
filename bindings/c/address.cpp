#include <algorithm>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(STILE_MAX_LANES == kMaxLanes);

namespace {

stile_socket_address to_c(const SocketAddress& address) {
  stile_socket_address converted{.port = address.port};
  std::copy(address.ip.begin(), address.ip.end(), converted.ip);
  return converted;
}

}  // namespace

stile_address stile::c::address_to_c(const Address& address) {
  stile_address converted{.incarnation = address.incarnation};
  for (const LaneAddress& lane : address.lanes) {
    converted.lanes[converted.lane_count++] = {::to_c(lane.socket), lane.fallback};
  }
  return converted;
}

stile_status stile_socket_address_resolve(const char* text, stile_socket_address* address) {
  return guard({text, address}, [&] {
    return SocketAddress::resolve(text).map(
        [&](const SocketAddress& found) { *address = to_c(found); });
  });
}

stile_status stile_address_parse(const char* text, stile_address* address) {
  return guard({text, address}, [&] {
    return Address::parse(text).map(
        [&](const Address& parsed) { *address = address_to_c(parsed); });
  });
}

stile_status stile_address_format(const stile_address* address, char** text) {
  return guard({address, cleared(text)}, [&]() -> Status {
    if (address->lane_count > kMaxLanes) {
      return fail(Errc::invalid_argument, "lane_count is above STILE_MAX_LANES");
    }
    Address converted{.incarnation = address->incarnation};
    for (const stile_lane_address& lane : std::span(address->lanes, address->lane_count)) {
      converted.lanes.push_back({{std::to_array(lane.socket.ip), lane.socket.port}, lane.fallback});
    }
    if (auto valid = converted.validate(); !valid) return valid;
    return hand_out_text(converted.to_string(), text);
  });
}
