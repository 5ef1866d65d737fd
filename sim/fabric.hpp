// The links of a whole cluster, and the traffic of others on them.
#pragma once

#include <deque>

#include "sim/flow.hpp"

namespace stile::sim {

class Fabric {
 public:
  /// The scenario must have links.
  explicit Fabric(World& world);

  [[nodiscard]] Route to_target(std::size_t host, std::size_t lane, const Instant& deaf_until);
  [[nodiscard]] Route from_target(std::size_t host, std::size_t lane, const Instant& deaf_until);

 private:
  struct Port {
    Port(World& world, std::uint64_t bytes_per_second, const Handicap* handicap = nullptr)
        : out(world, bytes_per_second, handicap), in(world, bytes_per_second, handicap) {}

    Link out;
    Link in;
  };

  /// A plain connection that goes against the blocks. Any to any, a node sends as much as it
  /// receives, and its acknowledgements queue and are dropped among its own blocks.
  class Neighbour final : public Actor, Flow::Ends {
   public:
    Neighbour(World& world, const Route& there, const Route& back);

   private:
    void act() override;
    void handle_delivered(std::uint64_t /*end*/) override {}
    void handle_room() override;
    void handle_reset() override {}

    World& world_;
    Flow flow_;
    std::size_t unwritten_bytes_ = 0;
  };

  /// Machine 0 is the target's.
  [[nodiscard]] Port& port(std::size_t machine, std::size_t lane);

  const Scenario& scenario_;
  const std::size_t ports_each_;
  std::deque<Port> ports_;
  std::deque<Neighbour> neighbours_;
};

}  // namespace stile::sim
