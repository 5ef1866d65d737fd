// Two mappings of one file have the same bytes at different addresses. So the ledger knows such a
// byte by its file and offset, as a number that no address has.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "node/tickets/written_ranges.hpp"
#include "os/memory_map.hpp"

namespace stile::node {

/// It never changes, so a copy can use it with no lock.
///
/// What it says of memory that is no longer registered may be stale, and two files may get the same
/// numbers. Either can only make the ledger refuse a write, which is then repeated.
class FilePlaces {
 public:
  /// As `known`, but that `files` are all that is mapped in `memory`. Null stands for none at all.
  [[nodiscard]] static std::shared_ptr<const FilePlaces> with(
      std::shared_ptr<const FilePlaces> known, AddressRange memory,
      std::span<const os::SharedFile> files);

  /// Asks of each part of the range, by its place, until the answer is no.
  template <typename Test>
  [[nodiscard]] bool all_places_of(AddressRange range, const Test& test) const {
    for (auto next = first_ending_after(range.begin); range.begin < range.end;) {
      const bool is_in_file = next != windows_.end() && next->begin <= range.begin;
      std::uintptr_t end = range.end;
      if (next != windows_.end()) end = std::min(end, is_in_file ? next->end : next->begin);
      const std::uintptr_t shift = is_in_file ? next++->shift : 0;
      if (!test(AddressRange{range.begin + shift, end + shift})) return false;
      range.begin = end;
    }
    return true;
  }

 private:
  struct Window : AddressRange {
    std::uintptr_t shift = 0;  ///< From an address to its place. It may wrap.
  };

  [[nodiscard]] std::vector<Window>::const_iterator first_ending_after(std::uintptr_t at) const {
    return std::ranges::upper_bound(windows_, at, {}, &Window::end);
  }
  void append(Window window);

  std::vector<Window> windows_;  // Sorted, and apart.
};

}  // namespace stile::node
