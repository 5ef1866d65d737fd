// The order in which ready tasks run: in turn within two classes, which share the
// threads by time.
//
// In one line, a block would wait behind every peer that has a few bytes to say,
// and those behind every block of a backlog. Here neither class waits for the
// other while it uses less than its share. Bulk work has the larger one, because
// small work gets cheaper by waiting: it comes in bigger batches.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "protocol/ring.hpp"
#include "values/time.hpp"

namespace stile::node {

template <typename Item>
class ReadyQueue {
 public:
  [[nodiscard]] bool empty() const { return bulk_.empty() && small_.empty(); }
  [[nodiscard]] std::size_t size() const { return bulk_.size() + small_.size(); }
  void clear() { *this = ReadyQueue(); }

  /// Up to this many items, push() cannot fail. A task that is to be woken has work already.
  void reserve(std::size_t count) {
    bulk_.reserve(count);
    small_.reserve(count);
  }

  void push(Item item, bool bulk) { (bulk ? bulk_ : small_).push(item); }

  Item pop() {
    const bool small = bulk_.empty() || (!small_.empty() && owed_to_small_ >= Duration::zero());
    protocol::Ring<Item>& line = small ? small_ : bulk_;
    const Item item = line.front();
    line.pop();
    return item;
  }

  /// A run of that class took so long.
  void charge(bool bulk, Duration time) {
    owed_to_small_ += bulk ? time / kBulkWeight : -time;
    owed_to_small_ = std::clamp(owed_to_small_, -kLongestDebt, kLongestDebt);
  }

 private:
  static constexpr int kBulkWeight = 7;
  static constexpr Duration kLongestDebt = std::chrono::milliseconds(1);

  protocol::Ring<Item> bulk_;
  protocol::Ring<Item> small_;
  Duration owed_to_small_{};
};

}  // namespace stile::node
