// Puts and gets whose bytes lie in equal slices, at either end. Transfers use them for sliced
// pools.
#pragma once

#include <cstddef>
#include <cstdint>

#include "stile/region.hpp"

namespace stile {

/// Bytes lie in equal slices. All zeros means that they are contiguous.
struct Stride {
  static constexpr std::uint32_t kLeastSliceBytes = 32;
  /// Of one operation that has a stride.
  static constexpr std::uint64_t kMostBytes = 64 << 10;

  std::uint32_t slice_bytes = 0;
  std::uint32_t step_bytes = 0;  ///< From the start of one to the next.

  explicit operator bool() const { return slice_bytes != 0; }
  [[nodiscard]] bool suits(std::uint64_t size_bytes) const {
    return slice_bytes >= kLeastSliceBytes && step_bytes >= slice_bytes && size_bytes > 0 &&
           size_bytes <= kMostBytes && size_bytes % slice_bytes == 0;
  }
  /// From the first of so many bytes to the last, gaps included.
  [[nodiscard]] std::uint64_t extent_of(std::uint64_t size_bytes) const {
    if (!*this) return size_bytes;
    return size_bytes + (size_bytes - 1) / slice_bytes * (step_bytes - slice_bytes);
  }
};

struct StridedCopy {
  std::byte* local = nullptr;  ///< Only a get writes there.
  RemoteAddress remote;
  std::uint64_t size_bytes = 0;  ///< Not counting gaps.
  Stride local_stride{};
  Stride remote_stride{};
};

}  // namespace stile
