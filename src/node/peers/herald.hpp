// The chore that takes the verdict on a peer to its endpoints. Left to their own turns, the last
// would wait behind the hang-ups and resets of the first.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "node/roster.hpp"
#include "node/threads/task.hpp"

namespace stile::node {

class Herald final : public Task {
 public:
  explicit Herald(const Roster& roster) : roster_(roster) { set_urgency({.overdue = true}); }

  /// From any thread. An endpoint has found its peer failed.
  void handle_failure(Instant now);

  Next run(std::uint32_t events) override;

 private:
  const Roster& roster_;
  std::atomic<Instant> wanted_until_{};
  Instant next_round_{};
  std::vector<std::weak_ptr<Outbound>> untold_;  // Each keeps the context, and so this.
};

}  // namespace stile::node
