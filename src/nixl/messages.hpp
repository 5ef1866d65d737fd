// NIXL's notifications, here called messages, inside Stile's. A message names its sender, and may
// be longer than a notification. So a notification has a name, and then fragments of messages.
#pragma once

#include <cstdint>
#include <list>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace stile::nixl {

inline constexpr std::size_t kMaxMessageBytes = 1 << 20;
/// Every notification of an agent's begins with it.
inline constexpr std::string_view kMessageMagic = "nx1";

/// Each is a sender's name and its message.
using Messages = std::vector<std::pair<std::string, std::string>>;

/// Fills one notification.
class MessageWriter {
 public:
  explicit MessageWriter(std::string_view sender);

  /// The longest fragment that still fits. With none, add() must not be called.
  [[nodiscard]] std::size_t room_bytes() const;
  /// Adds as much of `message` from `offset` on as fits, and says how much that was.
  std::size_t add(std::string_view message, std::size_t offset = 0);

  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  std::string bytes_;
};

/// Puts messages together again. A sender has one in fragments at a time, and sends those in order.
class MessageReader {
 public:
  /// What senders that died have left unfinished is forgotten beyond this, oldest first.
  static constexpr std::size_t kMostUnfinished = 4096;

  /// Appends the messages that `notification` completes. What no MessageWriter wrote is ignored.
  void read(std::uint64_t incarnation, std::string_view notification, Messages& messages);

 private:
  struct Unfinished {
    std::uint64_t incarnation = 0;
    std::size_t message_bytes = 0;
    std::string text{};
  };
  std::list<Unfinished> unfinished_;
};

}  // namespace stile::nixl
