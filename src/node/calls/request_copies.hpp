// The bytes of an endpoint's calls and notifications, from when they are accepted until they have
// retired. Unlike a put's they are copied, since they are short, and usually made on the spot.
// The tables of its lists of pages are kept here for as long.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "values/bytes.hpp"

namespace stile::node {

class RequestCopies {
 public:
  struct Entry {
    std::vector<std::byte> bytes;
    std::uint64_t until = 0;  ///< It is free once so many commands have retired.
  };
  /// One entry, made without a lock. Keeping it then takes no memory.
  using Copy = std::list<Entry>;

  [[nodiscard]] static Copy copy(Bytes request) {
    Copy copy(1);
    copy.front().bytes.assign(request.begin(), request.end());
    return copy;
  }

  struct Words {
    std::unique_ptr<std::uint64_t[]> words;
    std::uint64_t until = 0;
  };
  /// Likewise. The queue's depth bounds these.
  using Table = std::list<Words>;

  [[nodiscard]] static Table table(std::size_t words) {
    Table table(1);
    table.front().words = std::make_unique_for_overwrite<std::uint64_t[]>(words);
    return table;
  }
  /// Leaves some that have retired in its place. They may be large, so they are freed unlocked.
  void keep(Table& table, std::uint64_t until, std::uint64_t retired) {
    table.front().until = until;
    tables_.splice(tables_.end(), table);
    while (table.size() < kFreedAtOnce && tables_.front().until <= retired)
      table.splice(table.end(), tables_, tables_.begin());
  }

  [[nodiscard]] bool is_full() const { return bytes_ >= kMostBytes; }

  void keep(Copy& copy, std::uint64_t until) {
    copy.front().until = until;
    bytes_ += copy.front().bytes.size();
    entries_.splice(entries_.end(), copy);
  }

  /// Frees some that have retired: few, since a lock is held, but enough to make room.
  void release(std::uint64_t retired) {
    for (std::size_t count = 0; count < kFreedAtOnce || is_full(); ++count) {
      if (entries_.empty() || entries_.front().until > retired) return;
      bytes_ -= entries_.front().bytes.size();
      entries_.pop_front();
    }
  }
  [[nodiscard]] bool is_spent(std::uint64_t retired) const {
    return (entries_.empty() || entries_.back().until <= retired) &&
           (tables_.empty() || tables_.back().until <= retired);
  }

 private:
  /// A full queue of the longest would be half a gigabyte.
  static constexpr std::size_t kMostBytes = 16 << 20;
  static constexpr std::size_t kFreedAtOnce = 4;

  std::list<Entry> entries_;
  Table tables_;
  std::size_t bytes_ = 0;
};

}  // namespace stile::node
