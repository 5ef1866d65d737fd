// What a node's endpoints tell each other of how slow their work is. The usual endpoint is new, and
// has to act before it has seen anything for itself.
#pragma once

#include <atomic>

#include "protocol/multipath/repeat_budget.hpp"

namespace stile::protocol {

/// Any thread may use it.
struct Congestion {
  RepeatBudget repeats;
  /// At the rate of the node's latest put, a whole first window would arrive well within a lease.
  std::atomic<bool> puts_are_quick{false};
};

}  // namespace stile::protocol
