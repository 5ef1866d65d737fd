// Two mappings of one file have the same bytes at different addresses. So the ledger knows such a
// byte by its file and offset, as a number that no address has.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <span>

#include "node/mutex.hpp"
#include "node/tickets/written_ranges.hpp"
#include "os/memory_map.hpp"

namespace stile::node {

/// Any thread may use it.
///
/// What it says of memory that is no longer registered stays until those addresses are registered
/// again, and two files may get the same numbers. Either can only make the ledger refuse a write,
/// which is then repeated.
class FilePlaces {
 public:
  /// Addresses whose places are all at one distance from them.
  struct Stretch : AddressRange {
    std::uintptr_t shift = 0;  ///< It may wrap. It is 0 outside files.
  };

  /// `files` are all that is mapped in `memory`. If this throws, no place has changed.
  void note(AddressRange memory, std::span<const os::SharedFile> files);

  /// Asks of each part of the range, by its place, until the answer is no. `last` spares most calls
  /// the lock. It starts empty, and holds only for memory that had been noted by then.
  template <typename Test>
  [[nodiscard]] bool all_places_of(AddressRange range, Stretch& last, const Test& test) const {
    if (!has_any_ || range.begin == range.end) return test(range);
    while (range.begin < range.end) {
      if (range.begin < last.begin || range.begin >= last.end) last = stretch_at(range.begin);
      const std::uintptr_t end = std::min(range.end, last.end);
      if (!test(AddressRange{range.begin + last.shift, end + last.shift})) return false;
      range.begin = end;
    }
    return true;
  }

 private:
  using Windows = std::map<std::uintptr_t, Stretch>;  // By their ends.

  [[nodiscard]] Stretch stretch_at(std::uintptr_t address) const;
  void split_at(std::uintptr_t address);
  void join_at(std::uintptr_t address);

  mutable Mutex mutex_;
  Windows windows_;
  std::atomic<bool> has_any_{false};
};

}  // namespace stile::node
