// The life of one node.
#pragma once

#include "bench/pool/ledger.hpp"
#include "bench/replay/placement.hpp"
#include "bench/socket.hpp"

namespace stile::bench::pool {

/// Sends `parent` its Keys, is sent everyone's and the starting time, and works
/// until its entry says to stop. Then it sends a byte and waits for one, twice:
/// when it has stopped, and when its entry is complete.
void run_node(const Job& job, const replay::Placement& placement, NodeId node, Ledger& ledger,
              const Socket& parent);

}  // namespace stile::bench::pool
