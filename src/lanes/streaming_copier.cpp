#include "lanes/streaming_copier.hpp"

#include <algorithm>
#include <cstdint>

#include "lanes/seal.hpp"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace stile::lanes {

StreamingCopier::~StreamingCopier() {
#if defined(__x86_64__)
  if (streamed_) _mm_sfence();
#endif
}

void StreamingCopier::copy(Bytes from, std::byte* to) {
#if defined(__x86_64__)
  // A short one too, if it has whole lines: an ordinary store would first wait to read each.
  const bool is_aligned =
      (reinterpret_cast<std::uintptr_t>(to) | from.size()) % kCacheLineBytes == 0;
  if (from.size() >= (is_aligned ? 2 : 16) * kCacheLineBytes) {
    const std::size_t head = -reinterpret_cast<std::uintptr_t>(to) % kCacheLineBytes;
    const std::size_t end = from.size() - (from.size() - head) % kCacheLineBytes;
    std::copy_n(from.data(), head, to);
#pragma GCC unroll 4
    for (std::size_t at = head; at < end; at += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(from.data() + at)));
    }
    from = from.subspan(end);
    to += end;
    streamed_ = true;
  }
#endif
  std::copy(from.begin(), from.end(), to);
}

}  // namespace stile::lanes
