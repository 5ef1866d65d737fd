// Where the nodes of a run are, and which of them this machine starts.
#pragma once

#include <iosfwd>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/replay/workload.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"

namespace stile::bench::replay {

struct Placement {
  std::vector<Address> addresses;  ///< By node.
  /// Set if the trace spans machines. Otherwise every node runs here.
  std::optional<NodeId> only_node{};
  /// Every node's settings but for its lanes.
  Config settings{};

  [[nodiscard]] bool spans_machines() const { return only_node.has_value(); }
  [[nodiscard]] bool is_here(NodeId node) const { return only_node.value_or(node) == node; }
  [[nodiscard]] Config config_of(NodeId node) const;
};

/// A loopback address of its own for every lane of every node, different in every call.
[[nodiscard]] std::vector<Address> loopback_addresses(NodeId nodes);

/// One node's address a line, as Address::parse() takes it but with host names
/// allowed. Throws std::runtime_error, whose message begins with "name:line: ".
[[nodiscard]] std::vector<Address> read_peers(std::istream& in, std::string_view name);

}  // namespace stile::bench::replay
