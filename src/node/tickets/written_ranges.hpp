// Which ticket has last written each byte, by the byte's address in this process.
#pragma once

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory_resource>
#include <unordered_map>
#include <vector>

namespace stile::node {

struct AddressRange {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;

  [[nodiscard]] bool overlaps(AddressRange other) const {
    return begin < other.end && other.begin < end;
  }
  friend bool operator==(AddressRange, AddressRange) = default;
};

struct Author {
  std::uint64_t ticket = 0;
  std::uint64_t writer = 0;
};

/// A short sorted array for each granule of addresses. It only grows, and is freed all at once.
class WrittenRanges {
 public:
  /// If it overlaps a newer ticket's bytes, more of the range may count as that ticket's.
  /// If it throws, a part may have been recorded, and nothing is lost.
  void record(AddressRange range, Author author);

  /// Asks of each author of some bytes of the range, until the answer is yes.
  template <typename Test>
  [[nodiscard]] bool any_author_of(AddressRange range, const Test& test) const {
    while (range.begin < range.end) {
      const auto [granule, part] = take_part(range);
      const auto found = granules_.find(granule);
      if (found == granules_.end()) continue;
      for (const Entry& entry : overlapping(found->second, part)) {
        if (test(authors_[entry.author])) return true;
      }
    }
    return false;
  }

  /// Its entries and authors, which bound its memory. To write the same ranges again adds none.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::uint64_t newest_ticket() const { return newest_ticket_; }

 private:
  static constexpr std::uintptr_t kGranuleBytes = 32 << 10;

  struct Entry {
    std::uint16_t begin = 0;  ///< Within its granule.
    std::uint16_t end = 0;
    std::uint32_t author = 0;
  };
  using Entries = std::pmr::vector<Entry>;
  using Granules = std::pmr::unordered_map<std::uintptr_t, Entries>;

  /// Takes what lies in one granule off the front of the range.
  static std::pair<std::uintptr_t, Entry> take_part(AddressRange& range);

  template <typename SomeEntries>
  static boost::iterator_range<std::ranges::iterator_t<SomeEntries>> overlapping(
      SomeEntries& entries, Entry part) {
    const auto first = std::ranges::upper_bound(entries, part.begin, {}, &Entry::end);
    const auto is_beyond = [&](const Entry& entry) { return entry.begin >= part.end; };
    return {first, std::find_if(first, entries.end(), is_beyond)};
  }

  std::pmr::monotonic_buffer_resource arena_;
  // It is never destroyed, which would visit every granule.
  Granules& granules_ = *std::pmr::polymorphic_allocator<>(&arena_).new_object<Granules>();
  std::pmr::deque<Author> authors_{&arena_};
  std::pmr::unordered_map<std::uint64_t, std::uint32_t> author_by_ticket_{&arena_};
  std::size_t size_ = 0;
  std::uint64_t newest_ticket_ = 0;
};

}  // namespace stile::node
