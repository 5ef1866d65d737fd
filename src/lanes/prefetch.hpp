// For copies from scattered pages. The processor's own prefetching starts afresh at each of them.
#pragma once

#include <algorithm>
#include <cstddef>

#include "lanes/record.hpp"

namespace stile::lanes {

/// Pages of this size are asked for while the one so many before them is copied. Short ones are
/// copied in far less time than memory takes to answer.
[[nodiscard]] constexpr std::size_t pages_ahead(std::size_t page_bytes) {
  return page_bytes <= 512 ? 8 : 2;
}

/// It asks for the rest of the `page`, and then for a `later` one, a little at a time as it goes.
/// Asked for much at once, the processor would stand still until most of that had come.
inline void copy_cold_page(Bytes page, std::byte* to, Bytes later) {
  constexpr std::size_t kStepBytes = 512;
  const std::size_t lead_bytes = std::min<std::size_t>(page.size(), 4 << 10);
  for (std::size_t begin = 0; begin < page.size(); begin += kStepBytes) {
    const std::size_t end = std::min(begin + kStepBytes, page.size());
    for (std::size_t at = begin + lead_bytes; at < end + lead_bytes; at += kCacheLineBytes) {
      if (at < page.size()) {
        __builtin_prefetch(&page[at], 0, 2);
      } else if (at - page.size() < later.size()) {
        __builtin_prefetch(&later[at - page.size()], 0, 2);
      }
    }
    std::copy(page.data() + begin, page.data() + end, to + begin);
  }
}

}  // namespace stile::lanes
