#include "node/peer_lanes.hpp"

#include <algorithm>

namespace stile::node {
namespace {

using lanes::Recognition;
using protocol::LaneId;

bool is_loopback(const LaneAddress& lane) {
  return lane.socket.is_loopback();
}

}  // namespace

std::vector<bool> Layout::fallbacks() const {
  std::vector<bool> kinds(address.lanes.size());
  for (unsigned at = 0; at < kinds.size(); ++at) kinds[trade(at)] = address.lanes[at].fallback;
  return kinds;
}

PeerLanes::PeerLanes(Address given, Answerers answerers)
    : given_(std::move(given)),
      answerers_(answerers),
      follows_(given_.lanes.size() == 1),
      layout_{given_} {}

// What was given is known to work, though the peer may advertise that lane otherwise.
const SocketAddress& PeerLanes::socket(LaneId lane) const {
  return (lane == LaneId{0} ? given_.lanes.front() : address().lanes[number(lane)]).socket;
}

lanes::Sought PeerLanes::sought(LaneId lane) const {
  return {.dialled = socket(lane),
          .address = answerers_ == Answerers::named ? given_ : Address(),
          .alias = alias_};
}

std::optional<Layout> PeerLanes::hear(LaneId lane, const lanes::Answerer& answerer) {
  const Address& told = answerer.address;
  if (answerers_ == Answerers::anyone || !told.validate()) return std::nullopt;
  // With only its first lane behind a relay, a peer looks like a neighbour on the others.
  // So whoever is behind the first is taken at those too.
  if (lane == LaneId{0}) {
    const bool is_own = answerer.recognition == Recognition::advertised;
    alias_ = is_own ? SocketAddress() : told.lanes.front().socket;
  }

  follows_ |= told == given_ || answerer.outgrown;
  if (!follows_ || told == address()) return std::nullopt;
  // Its lanes would go round the relay, or be out of reach, or lead to this machine.
  const LaneAddress& first = given_.lanes.front();
  if (answerer.recognition == Recognition::translated) return std::nullopt;
  if (!is_loopback(first) && std::ranges::any_of(told.lanes, is_loopback)) return std::nullopt;

  const auto found = std::ranges::find(told.lanes, first.socket, &LaneAddress::socket);
  auto place = static_cast<unsigned>(found - told.lanes.begin());
  if (found == told.lanes.end() && lane == LaneId{0}) place = answerer.lane;
  if (place >= told.lanes.size()) return std::nullopt;
  return Layout{told, place};
}

}  // namespace stile::node
