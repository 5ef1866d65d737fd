// To write references takes less time than to wake a thread. So an origin's connections that do
// nothing else share one, and spread out again when they copy
// (journal/one-thread-for-references.md).
#pragma once

#include <cstdint>
#include <utility>

#include "node/threads/task.hpp"

namespace stile::node {

/// Of one connection.
class Gathering {
 public:
  /// So that one which lends and copies by turns does not keep moving.
  static constexpr std::uint8_t kAfterTurns = 16;

  void note_lending() { has_lent_ = true; }
  [[nodiscard]] bool only_lends() const { return lending_turns_ == kAfterTurns; }

  [[nodiscard]] Task::Move end_turn(bool has_copied_much, bool is_extra_stream) {
    const bool has_lent = std::exchange(has_lent_, false);
    if (has_copied_much) {
      if (std::exchange(lending_turns_, 0) < kAfterTurns) return Task::Move::stay;
      return is_extra_stream ? Task::Move::out : Task::Move::home;
    }
    if (!has_lent) return Task::Move::stay;
    if (!only_lends()) ++lending_turns_;
    return only_lends() ? Task::Move::gather : Task::Move::stay;
  }

 private:
  bool has_lent_ = false;           // In this turn.
  std::uint8_t lending_turns_ = 0;  // Since it last copied much.
};

}  // namespace stile::node
