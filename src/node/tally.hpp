// What transfers, outboxes and the inbox tell their node's snapshots.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "node/transfer_history.hpp"
#include "stile/address.hpp"
#include "stile/snapshot.hpp"
#include "stile/transfers.hpp"

namespace stile::node {

/// Work that has been accepted, and may be in no endpoint yet: transfers, or an outbox's blocks.
class Worker {
 public:
  /// For an I/O thread, so it says yes rather than wait for a lock.
  [[nodiscard]] virtual bool may_have_work_for(const Address& peer) = 0;
  /// Adds at least the slowest of its running transfers.
  virtual void list_running(std::vector<TransferStats>& /*into*/) {}

 protected:
  ~Worker() = default;
};

/// Any thread may use it, and it may outlive its node.
class Tally {
 public:
  class Work {
   public:
    /// What is done is not counted here, but by end().
    void add(TransferState state, std::int64_t count) {
      if (state != TransferState::done) by_state_[static_cast<std::size_t>(state)] += count;
    }
    void end(bool ok) { ++(ok ? succeeded_ : failed_); }
    [[nodiscard]] TransferCounts read() const;

   private:
    std::array<std::atomic<std::int64_t>, 3> by_state_{};
    std::atomic<std::uint64_t> succeeded_{0};
    std::atomic<std::uint64_t> failed_{0};
  };

  [[nodiscard]] static std::shared_ptr<Tally> of(const Node& node);

  /// It is not called again once this has been given another for the same `inbox`, or nothing.
  void watch(const void* inbox, std::function<InboxStatus()> status);
  /// All zeros if there is none.
  [[nodiscard]] InboxStatus inbox();
  /// The same, but its totals include those of the node's earlier inboxes.
  [[nodiscard]] InboxStatus inbox_with_predecessors();
  /// Those that wait in any of its inboxes, open or closed, unless a file keeps them.
  [[nodiscard]] std::uint64_t blocks_that_die_with_the_process() const { return untaken_blocks_; }
  void add_untaken_blocks(std::int64_t count) { untaken_blocks_ += count; }
  /// For a layer that takes notifications before its program does, and says how many it holds. The
  /// last is not called again once this has been given nothing.
  void watch_mailbox(std::function<std::size_t()> size);
  [[nodiscard]] std::size_t notifications_in_mailbox();
  /// Keeps what the node's first inbox has made, for its successors and until the node has gone.
  [[nodiscard]] std::shared_ptr<void> release_book(
      const std::function<std::shared_ptr<void>()>& make);
  void describe(Snapshot& snapshot);

  void enlist(std::weak_ptr<Worker> worker);
  [[nodiscard]] std::vector<std::shared_ptr<Worker>> workers();

  Work transfers;
  Work blocks;
  TransferHistory history;

 private:
  std::atomic<std::int64_t> untaken_blocks_{0};
  std::mutex workers_mutex_;  // No other is taken under it.
  std::vector<std::weak_ptr<Worker>> workers_;
  std::mutex mutex_;
  const void* inbox_ = nullptr;
  std::function<InboxStatus()> inbox_status_;
  InboxStatus earlier_inboxes_;  // Only the totals.
  std::function<std::size_t()> mailbox_size_;
  std::mutex making_;
  std::shared_ptr<void> release_book_;
};

}  // namespace stile::node
