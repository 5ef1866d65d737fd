// Short messages that say what has arrived: the receiving end of Endpoint::notify().
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {

namespace node {
class NotificationQueue;
}

inline constexpr std::size_t kMaxNotificationBytes = 4096;

struct Notification {
  Address sender;  ///< Its Node::address(), with the incarnation that its handshake proved.
  std::vector<std::byte> data;
};

/// What Transfers puts before a notification, in a call to Service::transfers, so that it can
/// repeat the call after a reset. Every node has that service. Its status is ok if this call or an
/// earlier one has delivered the notification, try_again if none has, and not_found if it no longer
/// knows.
struct NotificationNumber {
  /// So many of a stream's latest serials are remembered. No more may be in flight.
  static constexpr std::size_t kRemembered = 256;
  /// As `repeat`, it asks whether an earlier call has delivered it, and delivers nothing.
  static constexpr std::uint64_t kOnlyAsks = 2;

  /// When it began, in nanoseconds since 1970, and no other stream's of its node. A clock that is
  /// wrong can only turn an answer into not_found.
  std::uint64_t stream = 0;
  std::uint64_t serial = 0;  ///< From 1.
  std::uint64_t repeat = 0;  ///< 1 if it has been sent before.
};

/// A node's one queue of notifications, from all its peers. Copies share the queue, any thread may
/// use it, and each notification is given out once. Whoever takes one sees all that its endpoint
/// wrote before it.
///
/// Nothing is ever dropped. While they are not taken, their senders wait, and do not fail.
///
/// It may outlive its node, and keeps what had arrived. In a forked child an inherited queue is
/// empty and closed.
class Notifications {
 public:
  explicit Notifications(std::shared_ptr<node::NotificationQueue> queue);

  /// Takes the oldest, if there is one.
  [[nodiscard]] std::optional<Notification> poll() const;

  /// As poll(), but sleeps while there is none. It gives try_again when the time has run out, and
  /// `closed` once the node has gone and none is left.
  [[nodiscard]] Result<Notification> receive(std::chrono::nanoseconds timeout) const;

  /// Sleeps until there is one, and leaves it. False if the time ran out first; `closed` likewise.
  [[nodiscard]] Result<bool> wait(std::chrono::nanoseconds timeout) const;

  /// A descriptor for event loops, readable while receive() would not sleep. It stays the queue's:
  /// do not read or close it.
  [[nodiscard]] Result<int> descriptor() const;

  /// How many are waiting to be taken.
  [[nodiscard]] std::size_t size() const;

  /// For one library that shares the node with its program. From now on, those that begin with
  /// `prefix` go to the queue that this gives. There they keep only each sender's order, and one
  /// that repeats its sender's last takes no room. A second call gives the same queue.
  [[nodiscard]] Notifications set_aside(std::string_view prefix) const;

 private:
  detail::ProcessLocal<node::NotificationQueue> queue_;
};

}  // namespace stile
