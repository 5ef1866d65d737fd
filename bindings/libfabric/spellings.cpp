#include "spellings.hpp"

#include <algorithm>

namespace stile::fabric {
namespace {

/// Whether its first lane leads to this node, which is another: a bridge that each machine has. At
/// another port it most likely leads nowhere, and does less harm than a relay that is not dialled.
bool first_lane_is_private(const Address& node, const Address& here) {
  return has_lane(here, node.lanes.front().socket) && !nested(node, here);
}

}  // namespace

bool has_lane(const Address& address, const SocketAddress& socket) {
  return std::ranges::find(address.lanes, socket, &LaneAddress::socket) != address.lanes.end();
}

bool covers(const Address& whole, const Address& part) {
  return std::ranges::all_of(part.lanes,
                             [&](const LaneAddress& lane) { return has_lane(whole, lane.socket); });
}

bool overlap(const Address& one, const Address& other) {
  return std::ranges::any_of(one.lanes,
                             [&](const LaneAddress& lane) { return has_lane(other, lane.socket); });
}

bool on_two_machines(const Address& one, const Address& other) {
  const auto has_more = [](const Address& more, const Address& fewer) {
    return std::ranges::any_of(more.lanes, [&](const LaneAddress& lane) {
      return std::ranges::none_of(
          fewer.lanes, [&](const LaneAddress& each) { return each.socket.ip == lane.socket.ip; });
    });
  };
  return has_more(one, other) && has_more(other, one);
}

Address widen(const Address& present, const Address& next) {
  if (covers(next, present)) return next;
  Address both = present;
  for (const LaneAddress& lane : next.lanes) {
    if (!has_lane(both, lane.socket)) both.lanes.push_back(lane);
  }
  return both.validate() ? both : next;
}

Address anchor(Address address, const Address& node, const Address& here) {
  std::vector<LaneAddress>& lanes = address.lanes;
  auto first = std::ranges::find(lanes, node.lanes.front().socket, &LaneAddress::socket);
  if (first == lanes.end() || first_lane_is_private(node, here)) {
    first = std::ranges::find_if(
        lanes, [&](const LaneAddress& lane) { return !has_lane(node, lane.socket); });
  }
  if (first != lanes.end()) std::rotate(lanes.begin(), first, first + 1);
  return address;
}

bool nested(const Address& one, const Address& other) {
  return covers(one, other) || covers(other, one);
}

bool same_node(const Address& one, const Address& other) {
  return one.lanes.front().socket == other.lanes.front().socket || nested(one, other);
}

Address common(const Address& address, const Address& node) {
  Address both = address;
  std::erase_if(both.lanes, [&](const LaneAddress& lane) { return !has_lane(node, lane.socket); });
  return both;
}

std::optional<Address> listed_address(std::string_view answer) {
  Result<Address> listed = Address::parse(answer.substr(0, answer.find('\0')));
  if (!listed) return std::nullopt;
  return std::move(*listed);
}

std::optional<Address> told_address(std::string_view text, const Address& dialled) {
  std::optional<Address> told = listed_address(text);
  if (!told) return std::nullopt;
  if (!dialled.lanes.front().socket.is_loopback()) {
    std::erase_if(told->lanes, [](const LaneAddress& lane) { return lane.socket.is_loopback(); });
  }
  if (!overlap(dialled, *told)) return std::nullopt;
  return told;
}

}  // namespace stile::fabric
