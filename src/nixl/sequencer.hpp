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

  [[nodiscard]] Result<Transfer> add(const std::shared_ptr<const Plan>& plan,
                                     const std::optional<std::string>& notification);
  /// Cancels those that wait. None may be added from now on.
  void close();

 private:
  struct Entry {
    std::uint64_t serial = 0;
    std::uint64_t owner = 0;  ///< The address space of its destination.
    Footprint::Bounds bounds;
    std::shared_ptr<const Plan> plan;
    Transfer transfer;

    [[nodiscard]] bool may_write() const;
  };

  struct Waiter {
    Entry entry;
    std::optional<Entry> blocker;  ///< Until it waits no longer.
  };

  /// The latest of those before `end`, or null.
  [[nodiscard]] const Entry* find_blocker(const Plan& plan, std::size_t end) const;
  [[nodiscard]] std::uint64_t owner_of(const Plan& plan) const;
  [[nodiscard]] Result<Transfer> start(const Plan& plan,
                                       const std::optional<std::string>& notification, bool waits);
  void run();
  void advance(Waiter& waiter);

  Transfers& transfers_;
  Doorbell& doorbell_;
  const std::uint64_t address_space_;
  const std::chrono::nanoseconds deadline_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Entry> entries_;  // Oldest first. Some can no longer write.
  std::uint64_t added_ = 0;
  std::size_t prune_at_ = 0;
  std::vector<Waiter> waiters_;
  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
