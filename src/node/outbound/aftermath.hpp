// What an endpoint knows of its failure beyond the error, for the layers that recover it.
#pragma once

#include "stile/endpoint.hpp"
#include "values/time.hpp"

namespace stile::node {

struct Aftermath {
  [[nodiscard]] static Aftermath of(const Endpoint& endpoint);

  /// Its `peer_restarted` came from the same process, which no longer has the session.
  bool is_forgotten = false;
  /// Since the process last spoke, every lane has refused a connection, or led to another node.
  bool is_absent = false;
  /// From then on no write that has failed can begin to land, even without a reset.
  Instant writes_expire_at{};
};

}  // namespace stile::node
