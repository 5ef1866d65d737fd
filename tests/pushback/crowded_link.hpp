// Trains that all cross one node's link: into a target, or out of an origin.
#pragma once

#include "shaped_network.hpp"

namespace stile::test {

enum class Crowded : std::uint8_t { target, origin };

class CrowdedLink : public ShapedNetwork {
 protected:
  /// The two ends of a train. One is the crowded node, and the other is used for nothing else.
  struct Route {
    Node& origin;
    PeerProcess& target;
  };

  /// Every node gets the same kind of link.
  std::vector<Route> lay_routes(std::size_t count, Crowded side, Link link) {
    Node* one_origin = side == Crowded::origin ? &start_node(host_behind(link)) : nullptr;
    PeerProcess* one_target = side == Crowded::target ? &start_process(host_behind(link)) : nullptr;
    std::vector<Route> routes;
    while (routes.size() < count) {
      routes.push_back({one_origin != nullptr ? *one_origin : start_node(host_behind(link)),
                        one_target != nullptr ? *one_target : start_process(host_behind(link))});
    }
    return routes;
  }

  /// The one after it will be younger by the time of `lead_blocks`.
  Train& start_next(const Route& route, std::uint64_t blocks, std::uint64_t lead_blocks = 1) {
    await("blocks of the older trains", [&] { return odometer >= next_at_; });
    next_at_ = odometer + lead_blocks;
    return start_train(route.origin, route.target, blocks);
  }

 private:
  std::uint64_t next_at_ = 0;
};

[[nodiscard]] inline std::string name_of_side(Crowded side) {
  return side == Crowded::target ? "IntoOneTarget" : "OutOfOneOrigin";
}

}  // namespace stile::test
