// For copies from scattered pages. The processor's own prefetching starts afresh at each of them.
#pragma once

#include <algorithm>
#include <cstddef>

#include "lanes/seal.hpp"

namespace stile::lanes {

/// A page is asked for while the one so many before it is copied.
inline constexpr std::size_t kPagesAhead = 2;

/// Only as much of it as the processor needs to see where this is going.
inline void prefetch(Bytes page) {
  const std::size_t bytes = std::min<std::size_t>(page.size(), 4 << 10);
  for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(&page[at], 0, 2);
}

}  // namespace stile::lanes
