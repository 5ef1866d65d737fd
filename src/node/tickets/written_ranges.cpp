#include "node/tickets/written_ranges.hpp"

#include <boost/container/static_vector.hpp>
#include <cstring>

namespace stile::node {
namespace {

/// A leaf counts as so many entries.
constexpr std::size_t kLeafSize = 16;
/// A granule that is written in parts usually gets many.
constexpr std::size_t kLeastCapacity = 8;
constexpr std::size_t kMostCounted = 32;

}  // namespace

std::span<WrittenRanges::Entry> WrittenRanges::Granule::overlapping(Entry part) {
  const std::span<Entry> all = entries();
  const auto is_before = [&](Entry each) { return each.end <= part.begin; };
  // Counting has no branch to mispredict, and its cache misses overlap.
  const auto first = all.size() <= kMostCounted
                         ? all.begin() + std::ranges::count_if(all, is_before)
                         : std::ranges::partition_point(all, is_before);
  return {first,
          std::find_if(first, all.end(), [&](Entry each) { return each.begin >= part.end; })};
}

WrittenRanges::Entry WrittenRanges::take_part(AddressRange& range) {
  const std::uintptr_t begin = range.begin % kGranuleBytes;
  const std::uintptr_t size_bytes = std::min(range.end - range.begin, kGranuleBytes - begin);
  range.begin += size_bytes;
  return {static_cast<std::uint16_t>(begin), static_cast<std::uint16_t>(begin + size_bytes), 0};
}

WrittenRanges::Granule* WrittenRanges::find(std::uintptr_t address) const {
  const std::uintptr_t number = address / kLeafBytes;
  Leaf* leaf = buckets_[number % kBuckets].load(std::memory_order_acquire);
  while (leaf != nullptr && leaf->number != number) leaf = leaf->next;
  return leaf != nullptr ? &leaf->granules[address % kLeafBytes / kGranuleBytes] : nullptr;
}

void WrittenRanges::prefetch_granule(std::uintptr_t address) const {
  __builtin_prefetch(find(address), 1);
}

void WrittenRanges::prefetch_entries(std::uintptr_t address) {
  Granule* const granule = find(address);
  if (granule == nullptr) return;
  const std::lock_guard lock(granule->mutex);
  __builtin_prefetch(granule->entries().data(), 1);
}

WrittenRanges::Granule& WrittenRanges::find_or_add(std::uintptr_t address, std::size_t& size) {
  if (Granule* const found = find(address)) return *found;
  const std::lock_guard lock(mutex_);
  if (Granule* const found = find(address)) return *found;
  Leaf& leaf = *std::pmr::polymorphic_allocator<>(&arena_).new_object<Leaf>();
  leaf.number = address / kLeafBytes;
  std::atomic<Leaf*>& bucket = buckets_[leaf.number % kBuckets];
  leaf.next = bucket.load(std::memory_order_relaxed);
  bucket.store(&leaf, std::memory_order_release);
  size += kLeafSize;
  return leaf.granules[address % kLeafBytes / kGranuleBytes];
}

std::size_t WrittenRanges::replace(Granule& granule, std::span<const Entry> covered, Entry part) {
  for (const Entry& entry : covered) part.ticket = std::max(part.ticket, entry.ticket);
  boost::container::static_vector<Entry, 3> replacement;
  if (!covered.empty() && covered.front().begin < part.begin) {
    replacement.push_back({covered.front().begin, part.begin, covered.front().ticket});
  }
  replacement.push_back(part);
  if (!covered.empty() && covered.back().end > part.end) {
    replacement.push_back({part.end, covered.back().end, covered.back().ticket});
  }

  const auto before = static_cast<std::size_t>(covered.data() - granule.entries().data());
  const std::size_t after = granule.count - before - covered.size();
  const std::size_t count = before + replacement.size() + after;
  if (count > granule.capacity) {
    const std::size_t capacity = std::max(std::size_t{4} * granule.capacity, kLeastCapacity);
    const std::lock_guard lock(mutex_);
    auto* const room = std::pmr::polymorphic_allocator<>(&arena_).allocate_object<Entry>(capacity);
    std::ranges::copy(granule.entries(), room);
    granule.many = room;
    granule.capacity = static_cast<std::uint16_t>(capacity);
  }
  Entry* const place = granule.entries().data() + before;
  std::memmove(place + replacement.size(), place + covered.size(), after * sizeof(Entry));
  std::ranges::copy(replacement, place);
  granule.count = static_cast<std::uint16_t>(count);
  return replacement.size() - std::min(replacement.size(), covered.size());
}

}  // namespace stile::node
