// An agent's incoming messages, each of which goes to a monitor or else waits for receive().
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "nixl/backend.hpp"
#include "nixl/notification_monitor.hpp"
#include "node/tally.hpp"

namespace stile::nixl {

/// Any thread may use it. It has one of its own from the first subscription on.
class Mailbox {
 public:
  explicit Mailbox(Backend& backend);
  ~Mailbox() { close(); }

  /// Appends those that no monitor wants.
  void receive(Messages& messages);
  /// Undoes that, for a caller that could not hand them over. They come before all others.
  void put_back(Messages messages);
  /// Readable while there may be any.
  [[nodiscard]] Result<int> descriptor();

  /// For those that arrive from now on. The empty prefix gets what no other does. Otherwise no
  /// prefix may begin with another: invalid_argument.
  [[nodiscard]] Status subscribe(std::string prefix, std::shared_ptr<NotificationMonitor> monitor);
  /// False unless that monitor had that prefix.
  bool unsubscribe(std::string_view prefix, const NotificationMonitor& monitor);

  /// Before the backend's node goes. Monitors get nothing more.
  void close();

 private:
  using Subscriptions = std::map<std::string, std::shared_ptr<NotificationMonitor>, std::less<>>;

  /// Those that have left the node's queue, and that the program can be expected to take.
  [[nodiscard]] std::size_t untaken();
  [[nodiscard]] Status open_descriptors();
  void drop_closed_monitors();
  [[nodiscard]] bool has_room() const;
  void sort_arrivals();
  [[nodiscard]] bool give_to_monitor(const Messages::value_type& message) const;
  void run();

  Backend& backend_;
  const std::shared_ptr<node::Tally> tally_;

  std::mutex mutex_;
  Subscriptions subscriptions_;
  Messages unsorted_;  // From `sorted_` on. They stay here if memory runs out.
  std::size_t sorted_ = 0;
  Messages unclaimed_;
  std::size_t unclaimed_bytes_ = 0;
  bool has_reader_ = false;  // Of the unclaimed.

  // All or none.
  int arrivals_ = -1;  // The backend's.
  std::optional<Flag> has_unclaimed_;
  std::optional<Flag> has_changed_;
  os::File either_;  // Of the first two.

  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
