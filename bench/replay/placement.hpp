// Where the nodes of a run are, and which of them this machine starts.
#pragma once

#include <chrono>
#include <iosfwd>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/replay/workload.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"

namespace stile::bench::replay {

struct Placement {
  std::vector<Address> addresses;  ///< By node, as its peers dial it.
  /// Set if the trace spans machines. Otherwise every node runs here.
  std::optional<NodeId> only_node{};
  /// Every node's settings but for its lanes.
  Config settings{};
  /// If above zero, `addresses` are those of a relay that adds it, and the nodes listen behind.
  std::chrono::microseconds round_trip{0};

  [[nodiscard]] bool relayed() const { return round_trip.count() > 0; }
  [[nodiscard]] bool spans_machines() const { return only_node.has_value(); }
  [[nodiscard]] bool is_here(NodeId node) const { return only_node.value_or(node) == node; }
  [[nodiscard]] Config config_of(NodeId node) const;
};

/// A loopback address of its own for every lane of every node, different in every call.
[[nodiscard]] std::vector<Address> loopback_addresses(NodeId nodes);

/// Every node on loopback, `round_trip` away from the others.
[[nodiscard]] Placement on_one_machine(NodeId nodes, const Config& settings,
                                       std::chrono::microseconds round_trip);

/// One node's address a line, as Address::parse() takes it but with host names
/// allowed. Throws std::runtime_error, whose message begins with "name:line: ".
[[nodiscard]] std::vector<Address> read_peers(std::istream& in, std::string_view name);

}  // namespace stile::bench::replay
