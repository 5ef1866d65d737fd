#include "ranges.hpp"

#include <algorithm>

namespace stile::python {
namespace {

std::uint64_t end_of(std::uint64_t start, std::uint64_t size_bytes) {
  return start + std::min(size_bytes, UINT64_MAX - start);
}

}  // namespace

void Ranges::add(std::uint64_t start, std::uint64_t end) {
  auto joined = ends_.upper_bound(start);
  if (joined != ends_.begin() && std::prev(joined)->second >= start) {
    --joined;
  } else {
    joined = ends_.emplace_hint(joined, start, end);
  }
  end = std::max(end, joined->second);
  for (auto next = std::next(joined); next != ends_.end() && next->first <= end;) {
    end = std::max(end, next->second);
    next = ends_.erase(next);
  }
  joined->second = end;
}

void Ranges::add(const AddressMap& buffers) {
  for (const auto& [start, buffer] : buffers.all()) add(start, end_of(start, buffer.size_bytes));
}

void Ranges::add(const Ranges& others) {
  for (const auto& [start, end] : others.ends_) add(start, end);
}

bool Ranges::meets(std::uint64_t start, std::uint64_t size_bytes) const {
  if (size_bytes == 0) return false;
  const auto beyond = ends_.lower_bound(end_of(start, size_bytes));
  return beyond != ends_.begin() && std::prev(beyond)->second > start;
}

std::optional<std::uint64_t> Ranges::first_among(const Numbers& addresses,
                                                 const Numbers& sizes_bytes) const {
  for (std::size_t at = 0; at < std::min(addresses.size(), sizes_bytes.size()); ++at) {
    if (meets(addresses[at], sizes_bytes[at])) return addresses[at];
  }
  return std::nullopt;
}

}  // namespace stile::python
