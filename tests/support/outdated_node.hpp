// A stand-in for a node of release 0.3.
#pragma once

#include "node/context.hpp"
#include "node/node_core.hpp"

namespace stile::test {

/// From now on its handshakes make that release's offer. It must have no connection yet.
inline void make_outdated(Node& node) {
  const lanes::Credentials& credentials = node::NodeCore::of(node).context->editions.current();
  lanes::Offer& offer = const_cast<lanes::Credentials&>(credentials).offer;
  offer.features = 1;
  offer.required_features = 0;
}

}  // namespace stile::test
