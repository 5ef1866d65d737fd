// Flow control for notifications, which unlike other operations take the target's memory until its
// application has read them.
//
// Both ends add up the cost of an era's notifications. The target names a limit for that sum, which
// never falls, so it does not matter in what order lanes bring it, or how often. An origin sends
// nothing beyond it. So a notification never waits at the target, where it would block a lane.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "values/time.hpp"

namespace stile::protocol {

/// With what it takes to keep one in a queue.
constexpr std::uint64_t notification_cost(std::size_t bytes) {
  return bytes + 128;
}

/// The target's side, for one era. An origin that has not asked has none, and is told nothing.
class GrantedCredit {
 public:
  void handle_question() { asked_ = true; }
  [[nodiscard]] bool is_asked_for() const { return asked_; }

  /// Lets the origin send `more` beyond what has arrived, and returns the limit.
  [[nodiscard]] std::uint64_t extend(std::uint32_t more) {
    left_ = std::max(left_, more);
    return spent_ + left_;
  }
  [[nodiscard]] bool covers(std::size_t bytes) const { return notification_cost(bytes) <= left_; }
  void spend(std::size_t bytes) {
    spent_ += notification_cost(bytes);
    left_ -= static_cast<std::uint32_t>(notification_cost(bytes));
  }

 private:
  std::uint64_t spent_ = 0;
  std::uint32_t left_ = 0;
  bool asked_ = false;
};

/// The origin's side.
class Credit {
 public:
  /// From its first notification on, an endpoint asks for credit in all that it sends.
  void begin_to_ask() { asks_ = true; }
  [[nodiscard]] bool asks() const { return asks_; }

  void begin_era() {
    spent_ = limit_ = 0;
    answered_ = false;
    held_since_ = kNever;
  }
  void handle_limit(std::uint64_t limit) {
    limit_ = std::max(limit_, limit);
    answered_ = true;
  }

  [[nodiscard]] bool covers(std::size_t bytes) const {
    return spent_ + notification_cost(bytes) <= limit_;
  }
  /// The target has named a limit in this era.
  [[nodiscard]] bool is_known() const { return answered_; }
  /// When a notification first leaves. Its retransmissions are paid for.
  void spend(std::size_t bytes) { spent_ += notification_cost(bytes); }

  void set_held(bool held, Instant now) {
    held_since_ = held ? std::min(held_since_, now) : kNever;
  }
  /// Since when the endpoint has waited for nothing but credit, or kNever.
  [[nodiscard]] Instant held_since() const { return held_since_; }

 private:
  std::uint64_t spent_ = 0;
  std::uint64_t limit_ = 0;
  Instant held_since_ = kNever;
  bool asks_ = false;
  bool answered_ = false;
};

}  // namespace stile::protocol
