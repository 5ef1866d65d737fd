// What the endpoints of one node share. Its links are in the Fabric.
#pragma once

#include "protocol/credits/scheduler.hpp"
#include "protocol/debts.hpp"
#include "protocol/multipath/congestion.hpp"
#include "protocol/multipath/port_records.hpp"
#include "sim/deadline_checker.hpp"
#include "sim/descriptors.hpp"
#include "sim/local_clock.hpp"
#include "sim/lookout.hpp"

namespace stile::sim {

struct Machine {
  Machine(World& world, std::size_t its_index)
      : index(its_index),
        clock(world),
        credits(world.scenario.credits.value_or(protocol::CreditTuning())),
        process(world),
        descriptors(world, world.scenario.descriptors) {}

  const std::size_t index;
  const LocalClock clock;
  protocol::Congestion congestion;
  protocol::Debts debts;
  protocol::PortRecords port_records;
  protocol::CreditScheduler credits;  ///< For the replies to its gets.
  std::size_t resets = 0;             ///< How many of its endpoints' are known to have succeeded.

  // Only a throng uses these.
  Process process;  ///< The lookout's, which is never paused.
  std::optional<Lookout> lookout;
  Descriptors descriptors;
  Core core;
  DeadlineChecker::Shared heard;
};

}  // namespace stile::sim
