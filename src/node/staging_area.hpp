// What the node holds, over all its origins, for operations that came early.
//
// That is nothing until a lane stalls, and then a whole window at once, while a train
// waits. So large pieces go into huge pages, which are kept for as long as they are used.
#pragma once

#include <atomic>
#include <bitset>
#include <cstddef>
#include <optional>

#include "node/mutex.hpp"
#include "node/scheduler.hpp"
#include "protocol/held_operations.hpp"
#include "values/pages.hpp"

namespace stile::node {

class StagingArea final : public protocol::StagingBudget, public Task {
 public:
  /// The scheduler is to adopt it.
  explicit StagingArea(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool borrow(std::size_t bytes) override;
  void repay(std::size_t bytes) override;
  std::byte* take_slot() override;
  void return_slot(std::byte* slot) override;

  /// Gives back the pages that have not been used since the last run.
  Next run(std::uint32_t events) override;

 private:
  static constexpr std::size_t kBytes = 256 << 20;
  static constexpr std::size_t kSlotBytes = protocol::wire::kMaxPieceBytes;
  static constexpr std::size_t kSlots = kBytes / kSlotBytes;

  Scheduler& scheduler_;
  std::atomic<std::size_t> borrowed_bytes_{0};

  Mutex mutex_;
  std::optional<Pages> pages_;
  // The lowest free slot is taken first, so what is not needed is at the end.
  std::bitset<kSlots> taken_;
  std::size_t first_free_ = 0;  // None before this one is.
  std::size_t used_slots_ = 0;  // Lately.
  std::size_t resident_slots_ = 0;
  bool releasing_ = false;
};

}  // namespace stile::node
