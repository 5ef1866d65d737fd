#include "lanes/streaming_copier.hpp"

#include <algorithm>
#include <cstdint>

#include "lanes/record.hpp"
#include "os/timely.hpp"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace stile::lanes {
namespace {

bool has_whole_lines(Bytes place) {
  return (reinterpret_cast<std::uintptr_t>(place.data()) | place.size()) % kCacheLineBytes == 0;
}

/// A short one too, if it has whole lines: an ordinary store would first wait to read each.
bool is_streamed(Bytes place) {
  return place.size() >= (has_whole_lines(place) ? 2 : 16) * kCacheLineBytes;
}

}  // namespace

void StreamingCopier::prefetch(Bytes place) {
  if (place.empty() || (is_streamed(place) && has_whole_lines(place))) return;
  const std::size_t step = is_streamed(place) ? place.size() : kCacheLineBytes;
  for (std::size_t at = 0; at < place.size(); at += step) __builtin_prefetch(&place[at], 1);
  __builtin_prefetch(&place.back(), 1);
}

StreamingCopier::~StreamingCopier() {
#if defined(__x86_64__)
  if (streamed_) _mm_sfence();
#endif
}

void StreamingCopier::copy(Bytes from, std::byte* to) {
#if defined(__x86_64__)
  if (is_streamed({to, from.size()})) {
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

std::size_t StreamingCopier::copy_before(Duration deadline, Bytes from, std::byte* to) {
  if (deadline == Duration::max()) {
    copy(from, to);
    return from.size();
  }
  if (!is_streamed({to, from.size()})) return os::copy_before(deadline, from, to);
  const std::size_t head = -reinterpret_cast<std::uintptr_t>(to) % kCacheLineBytes;
  const std::size_t end = from.size() - (from.size() - head) % kCacheLineBytes;
  streamed_ = true;
  std::size_t done = os::copy_before(deadline, from.first(head), to);
  if (done == head) done += os::stream_before(deadline, from.subspan(head, end - head), to + head);
  if (done == end) done += os::copy_before(deadline, from.subspan(end), to + end);
  return done;
}

}  // namespace stile::lanes
