// Which ticket has last written each byte, by the byte's address in this process.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <mutex>
#include <span>

#include "node/mutex.hpp"
#include "node/tickets/spin_lock.hpp"

namespace stile::node {

struct AddressRange {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;

  [[nodiscard]] bool overlaps(AddressRange other) const {
    return begin < other.end && other.begin < end;
  }
  friend bool operator==(AddressRange, AddressRange) = default;
};

/// A short sorted array for each granule of addresses. Each has a lock of its own, and is found
/// with none, so threads that write different pages share no cache line that changes.
///
/// It only grows, and is freed all at once.
class WrittenRanges {
 public:
  /// It is told of no ticket below `first_ticket`.
  explicit WrittenRanges(std::uint64_t first_ticket) : first_ticket_(first_ticket) {}

  [[nodiscard]] bool can_hold(std::uint64_t ticket) const {
    return ticket - first_ticket_ <= UINT32_MAX;
  }

  /// Records the range a granule at a time, until `bars` says yes of a ticket that has written
  /// there. If it overlaps a newer ticket's bytes, more of it may count as that ticket's.
  /// If it throws, a part may have been recorded, and nothing is lost.
  ///
  /// `size` grows in step with the memory taken. To write the same ranges again takes none.
  template <typename Test>
  [[nodiscard]] bool record_unless(AddressRange range, std::uint64_t ticket, const Test& bars,
                                   std::size_t& size) {
    while (range.begin < range.end) {
      Granule& granule = find_or_add(range.begin, size);
      Entry part = take_part(range);
      part.ticket = static_cast<std::uint32_t>(ticket - first_ticket_);
      const std::lock_guard lock(granule.mutex);
      const std::span<Entry> covered = granule.overlapping(part);
      if (any_ticket_of(covered, bars)) return false;
      size += replace(granule, covered, part);
    }
    return true;
  }

  /// Asks of each ticket that has written some of the range, until the answer is yes.
  template <typename Test>
  [[nodiscard]] bool any_ticket_in(AddressRange range, const Test& test) {
    while (range.begin < range.end) {
      Granule* const granule = find(range.begin);
      const Entry part = take_part(range);
      if (granule == nullptr) continue;
      const std::lock_guard lock(granule->mutex);
      if (any_ticket_of(granule->overlapping(part), test)) return true;
    }
    return false;
  }

  /// The second needs what the first brings.
  void prefetch_granule(std::uintptr_t address) const;
  void prefetch_entries(std::uintptr_t address);

 private:
  static constexpr std::uintptr_t kGranuleBytes = 8 << 10;
  static constexpr std::uintptr_t kLeafBytes = 1 << 20;
  static constexpr std::size_t kBuckets = 8191;

  struct Entry {
    std::uint16_t begin;  ///< Within its granule.
    std::uint16_t end;
    std::uint32_t ticket;  ///< From the first.
  };

  struct Granule {
    [[nodiscard]] std::span<Entry> entries() { return {capacity == 1 ? &only : many, count}; }
    [[nodiscard]] std::span<Entry> overlapping(Entry part);

    SpinLock mutex;
    std::uint16_t count = 0;
    std::uint16_t capacity = 1;
    union {
      Entry only{};
      Entry* many;
    };
  };

  struct Leaf {
    std::uintptr_t number = 0;
    Leaf* next = nullptr;
    alignas(64) std::array<Granule, kLeafBytes / kGranuleBytes> granules{};
  };

  /// Takes what lies in one granule off the front of the range.
  static Entry take_part(AddressRange& range);
  [[nodiscard]] Granule* find(std::uintptr_t address) const;
  [[nodiscard]] Granule& find_or_add(std::uintptr_t address, std::size_t& size);
  /// Says how many more entries there are.
  std::size_t replace(Granule& granule, std::span<const Entry> covered, Entry part);

  template <typename Test>
  [[nodiscard]] bool any_ticket_of(std::span<const Entry> entries, const Test& test) const {
    return std::ranges::any_of(entries,
                               [&](Entry each) { return test(first_ticket_ + each.ticket); });
  }

  const std::uint64_t first_ticket_;
  std::array<std::atomic<Leaf*>, kBuckets> buckets_{};
  Mutex mutex_;  // For the arena, and to add a leaf.
  std::pmr::monotonic_buffer_resource arena_;
};

}  // namespace stile::node
