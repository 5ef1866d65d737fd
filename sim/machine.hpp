// What the endpoints of one node share. Its links are in the Fabric.
#pragma once

#include "protocol/hedge_budget.hpp"
#include "sim/usher.hpp"

namespace stile::sim {

struct Machine {
  explicit Machine(World& world, std::size_t its_index)
      : index(its_index), process(world), clock(world), departures(world, process, clock) {}

  const std::size_t index;
  /// Never stopped. Each endpoint has one of its own, so that one can stall while others go on.
  Process process;
  const LocalClock clock;
  protocol::HedgeBudget hedges;
  Usher departures;
};

}  // namespace stile::sim
