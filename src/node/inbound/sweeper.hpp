// Frees what the node remembers of origins that have long been gone, and what it holds
// for those that have stood still since the last sweep.
//
// A member can leave any number of endpoints behind. If they come to too much, some of its own are
// forgotten before their time. That is as safe, but an origin with work outstanding then fails.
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
  explicit Sweeper(Roster& roster, Duration linger = protocol::kSessionKept,
                   std::size_t most_departed_bytes = 512 << 20)
      : roster_(roster), most_departed_bytes_(most_departed_bytes), linger_(linger) {}

  /// From any thread, when a session has lost a connection.
  void handle_departure() {
    if (roster_.departed_bytes() > most_departed_bytes_) wake();
  }

  Next run(std::uint32_t events) override;

 private:
  void choose_surplus(Instant now);
  void let_go(std::shared_ptr<Session> session);

  Roster& roster_;
  const std::size_t most_departed_bytes_;
  const Duration linger_;
  // Peers decide how many sessions there are and how large, so a sweep may take many turns.
  std::vector<OriginId> unswept_;
  std::vector<OriginId> surplus_;
  std::size_t freed_bytes_ = 0;      // Since the heap was last trimmed.
  std::size_t untrimmed_bytes_ = 0;  // Freed before those, but too little beside the application.
  Instant next_sweep_{};
};

}  // namespace stile::node
