// Keeps an agent's earlier transfer from landing over a later one. An engine that aborts a request
// may give its pages to the next without waiting, and Stile's transfers pass each other.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "nixl/plan.hpp"
#include "stile/transfers.hpp"

namespace stile::nixl {

/// As a Transfer, but it may still be waiting for its turn.
class SequencedTransfer {
 public:
  explicit SequencedTransfer(Doorbell& doorbell) : doorbell_(doorbell) {}

  [[nodiscard]] bool done() const;
  [[nodiscard]] Status wait(
      std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) const;
  void cancel();
  [[nodiscard]] bool is_moving() const;
  [[nodiscard]] std::uint64_t landed_bytes() const;

 private:
  friend class Sequencer;

  /// Unless it has been cancelled.
  template <typename Start>
  void end_waiting(const Start& start);

  Doorbell& doorbell_;  // It lasts while this is waiting.
  std::mutex mutex_;
  mutable Doorbell started_bell_;
  std::atomic<bool> is_waiting_{true};
  std::atomic<bool> was_cancelled_{false};
  Result<Transfer> started_ = fail(Errc::try_again);  // Constant, once it is not waiting.
};

/// A transfer starts once every earlier one that writes any of the same bytes has landed or ended.
/// Others start at once. Any thread may use it, and it has one of its own from the first wait on.
class Sequencer {
 public:
  /// `transfers` rings `doorbell`. `address_space` is this process's.
  Sequencer(Transfers& transfers, Doorbell& doorbell, std::uint64_t address_space,
            std::chrono::nanoseconds deadline)
      : transfers_(transfers),
        doorbell_(doorbell),
        address_space_(address_space),
        deadline_(deadline) {}
  ~Sequencer() { close(); }

  [[nodiscard]] Result<std::shared_ptr<SequencedTransfer>> add(
      const std::shared_ptr<const Plan>& plan, std::optional<std::string> notification);
  /// Cancels those that wait. None may be added from now on.
  void close();

 private:
  using Clock = std::chrono::steady_clock;

  struct Entry {
    std::uint64_t owner = 0;  ///< The address space of its destination.
    Footprint::Bounds bounds;
    std::shared_ptr<const Plan> plan;
    std::shared_ptr<SequencedTransfer> transfer;

    [[nodiscard]] bool may_write() const;
  };

  struct Waiter {
    Entry entry;
    Entry blocker;
    std::optional<std::string> notification;
    Clock::time_point added_at;
    std::chrono::nanoseconds deadline;
  };

  /// The latest of those before `end`, or null.
  [[nodiscard]] const Entry* find_blocker(const Entry& entry, std::size_t end) const;
  [[nodiscard]] Result<Transfer> start(const Plan& plan,
                                       const std::optional<std::string>& notification,
                                       std::chrono::nanoseconds deadline);
  void run();
  void advance(Waiter& waiter);

  Transfers& transfers_;
  Doorbell& doorbell_;
  const std::uint64_t address_space_;
  const std::chrono::nanoseconds deadline_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Entry> entries_;  // Oldest first. Some can no longer write.
  std::size_t prune_at_ = 0;
  std::vector<Waiter> waiters_;
  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
