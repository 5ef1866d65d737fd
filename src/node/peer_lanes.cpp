#include "node/peer_lanes.hpp"

namespace stile::node {

lanes::Sought PeerLanes::sought(protocol::LaneId lane) const {
  return {.dialled = given_.lanes[raw(lane)].socket,
          .address = answerers_ == Answerers::named ? given_ : Address(),
          .alias = alias_};
}

void PeerLanes::learn(const SocketAddress& dialled, const lanes::Answerer& answerer) {
  // With only its first lane behind a relay, a peer looks like a neighbour on the others.
  // So whoever is behind the first is taken at those too.
  if (dialled == given_.lanes.front().socket && answerer.address.validate()) {
    const bool is_own = answerer.recognition == lanes::Recognition::advertised;
    alias_ = is_own ? SocketAddress() : answerer.address.lanes.front().socket;
  }
}

}  // namespace stile::node
