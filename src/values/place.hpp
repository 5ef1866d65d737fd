// Where the bytes of one put or get lie, at either end.
#pragma once

#include <cstddef>
#include <cstdint>

#include "stile/stride.hpp"
#include "values/bytes.hpp"

namespace stile {

struct Place {
  std::byte* start = nullptr;
  std::size_t size_bytes = 0;  ///< Not counting gaps.
  Stride stride{};
  /// Zero, or one more than the ordinal of the GPU that it is on. The CPU cannot touch that.
  std::uint8_t device = 0;

  [[nodiscard]] std::size_t size() const { return size_bytes; }

  /// From its byte number `position` up to the next gap.
  [[nodiscard]] MutableBytes slice_at(std::size_t position) const {
    if (!stride) return {start + position, size_bytes - position};
    const std::size_t within = position % stride.slice_bytes;
    return {start + position / stride.slice_bytes * stride.step_bytes + within,
            stride.slice_bytes - within};
  }

  /// Gives `visit` each slice from byte number `position` on, and that slice's own position. There
  /// is always one, though it may be empty.
  template <typename Visit>
  void for_each_slice(std::size_t position, const Visit& visit) const {
    for (MutableBytes slice = slice_at(position);;) {
      visit(slice, position);
      position += slice.size();
      if (position == size_bytes) return;
      slice = {slice.data() + slice.size() + (stride.step_bytes - stride.slice_bytes),
               stride.slice_bytes};
    }
  }
};

}  // namespace stile
