// The queue behind a node's Notifications.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/calls/notification_ledger.hpp"
#include "node/mutex.hpp"
#include "os/file.hpp"
#include "protocol/calls.hpp"
#include "stile/doorbell.hpp"
#include "stile/notifications.hpp"
#include "values/bytes.hpp"

namespace stile::node {

class NotificationQueue {
 public:
  /// No credit is given beyond this. What was given before is honoured.
  static constexpr std::size_t kBudgetBytes = 16 << 20;

  /// One endpoint. Its notifications may outlive its session.
  struct Sender {
    explicit Sender(Address of_node) : address(std::move(of_node)) {}

    const Address address;
    std::atomic<std::size_t> queued_bytes{0};
  };

  /// A sender may have as much as is still free. So one alone gets half of the budget, and however
  /// many flood it, they stop before one that has nothing queued does.
  [[nodiscard]] bool has_room_for(const Sender* sender) const {
    const std::size_t own = sender != nullptr ? sender->queued_bytes.load() : 0;
    return own + queued_bytes_->load() < kBudgetBytes;
  }

  /// In two steps, so that nobody is woken into a lock that the caller still holds. If the first
  /// throws, nothing has changed. Nor has it if that gives false, since it has expired. Otherwise
  /// whoever looks after the expiry sees it, even if this thread is stopped on the way.
  [[nodiscard]] bool push(const std::shared_ptr<Sender>& sender, Bytes data,
                          protocol::LeaseEnd expiry);
  void announce() { doorbell_.ring(); }
  /// No more will come.
  void close();

  [[nodiscard]] std::optional<Notification> poll();
  [[nodiscard]] Result<bool> wait(std::chrono::nanoseconds timeout);
  [[nodiscard]] Result<int> descriptor();
  [[nodiscard]] std::size_t size();
  [[nodiscard]] std::uint64_t taken() const { return taken_.load(std::memory_order_relaxed); }

  /// With those that are set aside.
  [[nodiscard]] std::size_t total_size();
  /// The same, but for a queue from which none has ever been taken: it may have no reader.
  [[nodiscard]] std::size_t awaiting_a_reader();

  [[nodiscard]] std::shared_ptr<NotificationQueue> set_aside(std::string_view prefix);

  NotificationLedger ledger;

 private:
  struct Entry {
    std::shared_ptr<Sender> sender;
    std::vector<std::byte> data;
    std::size_t repeats = 0;
  };

  [[nodiscard]] bool add_in_time(Entry entry, protocol::LeaseEnd expiry);
  void add(Entry entry);
  void changed();

  Mutex mutex_;
  std::deque<Entry> entries_;
  std::size_t repeats_ = 0;
  std::string prefix_;
  std::shared_ptr<NotificationQueue> aside_;
  bool folds_repeats_ = false;
  std::map<std::uint64_t, Entry*> latest_;  // If it does: by the sender's incarnation, or null.
  os::File event_;                          // Made on demand: keeping it true costs system calls.
  bool event_is_readable_ = false;
  Doorbell doorbell_;
  // These change under the lock, and are read without it.
  std::atomic<bool> is_adding_{false};
  std::atomic<bool> closed_{false};
  std::atomic<bool> has_reader_{false};
  std::atomic<std::size_t> size_{0};
  std::atomic<std::uint64_t> taken_{0};
  // With those that are set aside.
  std::shared_ptr<std::atomic<std::size_t>> queued_bytes_ =
      std::make_shared<std::atomic<std::size_t>>();
};

}  // namespace stile::node
