// Where the nodes of a run are, and which of them this machine starts.
#pragma once

#include <chrono>
#include <iosfwd>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/fabric.hpp"
#include "bench/network.hpp"
#include "bench/replay/workload.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"
#include "stile/fault.hpp"

namespace stile::bench::replay {

struct Placement {
  std::vector<Address> addresses;  ///< By node, as its peers dial it.
  /// Set if the trace spans machines. Otherwise every node runs here.
  std::optional<NodeId> only_node{};
  /// Every node's settings but for its lanes.
  Config settings{};
  /// If above zero, `addresses` are those of a relay that adds it, and the nodes listen behind.
  std::chrono::microseconds round_trip{0};
  /// If set, each node is on a machine of this network, and not on loopback.
  std::shared_ptr<const Network> network{};
  /// A lane that is dialled at the first, where a relay of its own is, and listens at the second.
  std::optional<std::pair<SocketAddress, SocketAddress>> moved_lane{};
  bool plain_sockets = false;  ///< For comparison: the nodes do without Stile.
  unsigned stripes = 1;        ///< Of plain sockets, where the lanes share a link.
  bool start_on_cue = false;   ///< Standard input says when the clock starts.
  Fabric fabric{};

  [[nodiscard]] bool relayed() const { return round_trip.count() > 0; }
  [[nodiscard]] bool spans_machines() const { return only_node.has_value(); }
  [[nodiscard]] bool is_here(NodeId node) const { return only_node.value_or(node) == node; }
  [[nodiscard]] Config config_of(NodeId node) const;
  /// What its node injects, if it does so on time.
  [[nodiscard]] Fault lane_fault(const ScheduledFault& scheduled) const;
  /// For a node's process to call before it opens a socket or starts a thread.
  void enter(NodeId node) const;
  /// The share of a block that each plain socket carries, in proportion: one for each link that
  /// fabric lanes are known to have, or else `stripes` equal ones.
  [[nodiscard]] std::vector<double> fabric_link_rates() const;
};

/// A loopback address of its own for every lane of every node, different in every call.
[[nodiscard]] std::vector<Address> loopback_addresses(NodeId nodes);

/// Every node on loopback, `round_trip` away from the others.
[[nodiscard]] Placement on_one_machine(NodeId nodes, const Config& settings,
                                       std::chrono::microseconds round_trip);

/// Every node in a network namespace of its own, with one link for all its lanes or one for each.
[[nodiscard]] Placement on_shaped_links(NodeId nodes, const Config& settings,
                                        const std::vector<Link>& links,
                                        Network::Wiring wiring = Network::Wiring::switches);

/// One node's address a line, as Address::parse() takes it but with host names
/// allowed. Throws std::runtime_error, whose message begins with "name:line: ".
[[nodiscard]] std::vector<Address> read_peers(std::istream& in, std::string_view name);

}  // namespace stile::bench::replay
