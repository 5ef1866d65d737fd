#include "nixl/footprint.hpp"

#include <algorithm>

namespace stile::nixl {

Footprint::Bounds Footprint::Part::page(std::uint64_t index) const {
  return {address + index * page_bytes, address + (index + 1) * page_bytes};
}

Footprint::Indices::const_iterator Footprint::Part::first_beyond(std::uint64_t byte) const {
  return std::ranges::partition_point(*indices,
                                      [&](std::uint64_t at) { return page(at).end <= byte; });
}

bool Footprint::Part::has_some_of(Bounds range) const {
  if (indices == nullptr) return meets(range);
  const auto first = first_beyond(range.begin);
  return first != indices->end() && page(*first).meets(range);
}

bool Footprint::Part::overlaps(const Part& other) const {
  const Part& few = count() <= other.count() ? *this : other;
  const Part& many = &few == this ? other : *this;
  if (few.indices == nullptr) return many.has_some_of({few.begin, few.end});
  // It advances with no branch, since which list is behind cannot be predicted.
  auto a = few.indices->begin();
  auto b = many.first_beyond(few.begin);
  while (a != few.indices->end() && b != many.indices->end()) {
    const int a_is_behind = few.page(*a).end <= many.page(*b).begin ? 1 : 0;
    const int b_is_behind = many.page(*b).end <= few.page(*a).begin ? 1 : 0;
    if (a_is_behind + b_is_behind == 0) return true;
    a += a_is_behind;
    b += b_is_behind;
  }
  return false;
}

bool Footprint::Part::is_like(const Part& other) const {
  return indices != nullptr && indices == other.indices && page_bytes == other.page_bytes;
}

void Footprint::add(std::uint64_t address, std::uint64_t page_bytes,
                    std::span<const std::uint64_t> indices) {
  Part part{{}, address, page_bytes};
  if (indices.size() > 1) {
    if (lists_.empty() || !std::ranges::equal(*lists_.back(), indices)) {
      lists_.push_back(std::make_unique<Indices>(indices.begin(), indices.end()));
    }
    part.indices = lists_.back().get();
  }
  part.begin = part.page(std::ranges::min(indices)).begin;
  part.end = part.page(std::ranges::max(indices)).end;
  parts_.push_back(part);
  bounds_ = {std::min(bounds_.begin, part.begin), std::max(bounds_.end, part.end)};
  is_sorted_ = false;
}

void Footprint::sort() {
  if (is_sorted_) return;
  const auto meet = [](const Bounds& a, const Bounds& b) { return a.meets(b); };
  std::ranges::sort(parts_, {}, &Part::begin);
  if (std::ranges::adjacent_find(parts_, meet) != parts_.end()) {  // Pools interleave.
    std::vector<Bounds> pages;
    for (const Part& part : parts_) {
      if (part.indices == nullptr) {
        pages.push_back({part.begin, part.end});
      } else {
        for (const std::uint64_t index : *part.indices) pages.push_back(part.page(index));
      }
    }
    std::ranges::sort(pages, {}, &Bounds::begin);
    std::vector<Part> merged;
    for (const Bounds page : pages) {
      if (merged.empty() || merged.back().end < page.begin) merged.push_back({page});
      merged.back().end = std::max(merged.back().end, page.end);
    }
    parts_ = std::move(merged);
    lists_.clear();
  }
  for (const auto& list : lists_) std::ranges::sort(*list);
  is_sorted_ = true;
}

bool Footprint::overlaps(Footprint& other) {
  sort();
  other.sort();
  const Part* our_last = nullptr;
  const Part* their_last = nullptr;
  auto ours = parts_.begin();
  auto theirs = other.parts_.begin();
  while (ours != parts_.end() && theirs != other.parts_.end()) {
    if (ours->meets({theirs->begin, theirs->end})) {
      const bool as_before =
          our_last != nullptr && ours->is_like(*our_last) && theirs->is_like(*their_last) &&
          ours->address - our_last->address == theirs->address - their_last->address;
      if (!as_before && ours->overlaps(*theirs)) return true;
      our_last = &*ours;
      their_last = &*theirs;
    }
    ++(ours->end <= theirs->end ? ours : theirs);
  }
  return false;
}

}  // namespace stile::nixl
