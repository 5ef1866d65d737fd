// How much of the heap this process has in use.
#pragma once

#include <malloc.h>

#include <cstddef>
#include <cstdint>

// The sanitizers replace malloc, and keep their own account of it.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace stile::test {

inline std::int64_t heap_bytes() {
  if (__sanitizer_get_current_allocated_bytes != nullptr) {
    return static_cast<std::int64_t>(__sanitizer_get_current_allocated_bytes());
  }
  const auto heap = ::mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

}  // namespace stile::test
