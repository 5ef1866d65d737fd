// A queue for the messages that begin in some way, from any number of agents.
#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "nixl/flag.hpp"

namespace stile::nixl {

/// Beyond this, whoever fills a queue of messages leaves further ones with their senders.
inline constexpr std::size_t kMostUnreadBytes = 8 << 20;

/// Any thread may use it. Once it is closed, calls give `closed`.
class NotificationMonitor {
 public:
  struct Message {
    std::string receiver;
    std::string sender;
    std::string text;
  };

  explicit NotificationMonitor(Flag flag) : flag_(std::move(flag)) {}

  /// False if it is closed.
  [[nodiscard]] bool deliver(const std::string& receiver, const std::string& sender,
                             const std::string& text);
  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_closed() const;

  /// All that it has, once it has any or the time has run out.
  [[nodiscard]] Result<std::vector<Message>> take(std::chrono::nanoseconds timeout);
  /// Readable while it has any.
  [[nodiscard]] Result<int> descriptor() const;
  /// Makes that readable until the next take(), for a caller that has yet to hand some over.
  void remind() const;
  /// Drops what it has.
  void close();

 private:
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Flag> flag_;  // Until it is closed.
  std::vector<Message> messages_;
  std::size_t cost_bytes_ = 0;
};

}  // namespace stile::nixl
