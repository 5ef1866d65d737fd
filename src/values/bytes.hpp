#pragma once

#include <cstddef>
#include <span>

namespace stile {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

template <typename Slice>
std::size_t total_size(std::span<const Slice> slices) {
  std::size_t total = 0;
  for (const Slice& slice : slices) total += slice.size();
  return total;
}

}  // namespace stile
