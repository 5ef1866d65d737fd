// Frees what the node remembers of origins that have long been gone, and what it holds
// for those that have stood still since the last sweep.
#pragma once

#include <vector>

#include "node/roster.hpp"
#include "node/threads/task.hpp"
#include "protocol/tuning.hpp"

namespace stile::node {

class Sweeper final : public Task {
 public:
  /// `linger` is far longer than an origin goes on trying, unless it is stopped itself.
  /// There are four sweeps in that time.
  explicit Sweeper(Roster& roster, Duration linger = protocol::kSessionKept)
      : roster_(roster), linger_(linger) {}

  Next run(std::uint32_t events) override;

 private:
  Roster& roster_;
  const Duration linger_;
  // Peers decide how many sessions there are and how large, so a sweep may take many turns.
  std::vector<protocol::EndpointId> unswept_;
  std::size_t freed_bytes_ = 0;  // Since the heap was last trimmed.
  Instant next_sweep_{};
};

}  // namespace stile::node
