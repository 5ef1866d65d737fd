// What a node has found out about one peer, once for all its endpoints to that peer
// (journal/one-search-for-a-peer.md). Each takes part through its Seeker, from any thread.
#pragma once

#include "protocol/search/lag_watch.hpp"
#include "protocol/search/last_proof.hpp"
#include "protocol/search/liveness.hpp"
#include "protocol/search/shared_deadline.hpp"
#include "protocol/search/silent_ports.hpp"
#include "protocol/search/succession.hpp"

namespace stile::protocol {

struct PeerSearch {
  LastProof proof;    ///< That it lives.
  Liveness liveness;  ///< That it has failed, and which endpoint asks for the rest.
  SharedDeadline deadline{liveness};
  Succession succession;
  LagWatch lag;
  SilentPorts ports;
};

}  // namespace stile::protocol
