// A hub and its peers, a process each, going through the same rounds in step.
//
// A trace cannot say "when 3,000 operations are unacknowledged", or "as fast as
// back-pressure allows". Scenarios that need to are programs, and run on this.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/replay/placement.hpp"
#include "bench/star/tally.hpp"
#include "stile/node.hpp"

namespace stile::bench::star {

using replay::NodeId;
inline constexpr NodeId kHub = 0;

/// One process's view of the star.
class Member {
 public:
  Member(const replay::Placement& placement, NodeId id, const Socket& parent);

  [[nodiscard]] NodeId id() const { return id_; }
  [[nodiscard]] Node& node() { return node_; }
  [[nodiscard]] const Address& address_of(NodeId id) const { return placement_.addresses[id]; }

  /// Waits for every other process to call it, and gives the sum of their shares.
  double meet(double share = 0);

  /// A round, which every process begins and ends together. The node's counters
  /// and CPU time in between go to the variant's tally, which is returned.
  Tally& measure(const std::string& variant, const std::function<void(Tally&)>& round = {});

  /// Hands the tallies to the parent.
  void leave();

 private:
  const replay::Placement& placement_;
  const NodeId id_;
  const Socket& parent_;
  Node node_;
  Tallies tallies_;
};

/// Runs `part` in a process for each node, and adds up their tallies. Throws if
/// any of them does. The caller must have no other threads.
[[nodiscard]] Tallies run_star(const replay::Placement& placement,
                               const std::function<void(Member&)>& part,
                               const std::function<void(NodeId)>& before_node_starts = {});
/// On loopback.
[[nodiscard]] Tallies run_star(NodeId nodes, const Config& settings,
                               const std::function<void(Member&)>& part,
                               const std::function<void(NodeId)>& before_node_starts = {});

/// For the calling process, before its node starts.
void keep_to_half_of_the_cores(bool upper);
[[nodiscard]] double peak_rss_mib();

}  // namespace stile::bench::star
