// Bounds what a node's endpoints together let pile up. An endpoint is refused only once its own
// work is late, and one that moves is never refused for what the stuck ones hold. It is also the
// chore that gives the system its memory back after an overload.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "node/threads/task.hpp"
#include "stile/config.hpp"

namespace stile::node {

/// How an endpoint's work is getting on.
enum class Pace : std::uint8_t {
  prompt,  ///< It may fill its queue, whatever the others have.
  behind,  ///< It moves, but is late. It shares the budget with those that are so too.
  stuck,   ///< It gets what all the others leave of the budget.
};

class QueueBudget final : public Task {
 public:
  /// Each endpoint may have so many operations whatever the others have, and borrows so many at
  /// once. So light use never comes here, and a flood seldom.
  static constexpr std::size_t kShare = 512;
  /// Longer than a first contact or a failover takes.
  static constexpr Duration kLate = std::chrono::seconds(1);

  /// Of an endpoint that has work: since when that has not moved, and when the oldest was issued.
  [[nodiscard]] static Pace pace_of(Instant unmoved_since, Instant issued_at, Instant now) {
    if (unmoved_since <= now - kLate) return Pace::stuck;
    return issued_at <= unmoved_since - kLate ? Pace::behind : Pace::prompt;
  }

  /// As much as eight full queues.
  [[nodiscard]] static std::size_t operations_for(std::size_t queue_depth) {
    return 8 * std::max(queue_depth, Config().queue_depth);
  }
  explicit QueueBudget(std::size_t operations = operations_for(0)) : most_(operations / kShare) {}

  // From any thread. They count in shares.
  /// `regardless` is for an endpoint that must not be refused.
  [[nodiscard]] bool borrow(std::size_t shares, Pace pace, bool regardless);
  void repay(std::size_t shares, Pace pace);
  void change_pace(std::size_t shares, Pace from, Pace to);
  /// An endpoint that had borrowed has freed its buffers, perhaps too late for the first trim.
  void handle_freed();

  Next run(std::uint32_t events) override;

 private:
  void call_for_trim();

  const std::size_t most_;
  std::atomic<std::size_t> lent_{0};
  std::atomic<std::size_t> lent_behind_{0};  // Of those.
  std::atomic<std::size_t> peak_{0};         // Since a trim was last called for.
  std::atomic<std::size_t> least_{0};        // What was lent then.
  std::atomic<std::size_t> most_ever_{0};
  std::atomic<Instant> trim_at_{kNever};
  std::atomic<Instant> recovering_until_{};
};

}  // namespace stile::node
