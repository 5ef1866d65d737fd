// How the machines of one run learn each other's addresses from etcd, with no peers file.
#pragma once

#include <string>
#include <vector>

#include "bench/replay/workload.hpp"
#include "stile/config.hpp"
#include "stile/registry.hpp"

namespace stile::bench::replay {

struct Rendezvous {
  RegistryConfig etcd{.prefix = "/stile-bench/"};
  /// Ours: "host", "host:port", or a line of a peers file, in which a port may be 0.
  /// Empty: this machine's name.
  std::string lanes;
};

/// Every node's address, once every node has them all. No thread and no name is left
/// behind, so the caller may fork and the next run may follow at once. Throws.
[[nodiscard]] std::vector<Address> meet(const Rendezvous& rendezvous, const Config& settings,
                                        NodeId self, NodeId nodes);

}  // namespace stile::bench::replay
