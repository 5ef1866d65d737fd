// One bound on what all of a node's endpoints have outstanding, beyond the little that each is sure
// of. It is also the chore that gives the system its memory back after an overload.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "node/threads/task.hpp"
#include "stile/config.hpp"

namespace stile::node {

class QueueBudget final : public Task {
 public:
  /// Each endpoint may have so many operations whatever the others have, and borrows so many at
  /// once. So light use never comes here, and a flood seldom.
  static constexpr std::size_t kShare = 512;

  /// As much as eight full queues.
  [[nodiscard]] static std::size_t operations_for(std::size_t queue_depth) {
    return 8 * std::max(queue_depth, Config().queue_depth);
  }
  explicit QueueBudget(std::size_t operations = operations_for(0)) : most_(operations / kShare) {}

  // From any thread. They count in shares.
  /// `regardless` is for an endpoint that must not be refused.
  [[nodiscard]] bool borrow(std::size_t shares, bool regardless);
  void repay(std::size_t shares);
  /// An endpoint that had borrowed has freed its buffers, perhaps too late for the first trim.
  void handle_freed();

  Next run(std::uint32_t events) override;

 private:
  void call_for_trim();

  const std::size_t most_;
  std::atomic<std::size_t> lent_{0};
  std::atomic<std::size_t> peak_{0};   // Since a trim was last called for.
  std::atomic<std::size_t> least_{0};  // What was lent then.
  std::atomic<Instant> trim_at_{kNever};
  std::atomic<Instant> recovering_until_{};
};

}  // namespace stile::node
