// Scattered bytes, taken apart and put together.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "lanes/socket.hpp"

namespace stile::lanes {

/// Moves forward through a list of slices.
template <typename Slice>
class SliceCursor {
 public:
  explicit SliceCursor(std::span<const Slice> slices) : slices_(slices) { pass_spent_slices(); }

  /// Up to `most` bytes of the current slice. Empty only at the end.
  Slice take(std::size_t most) {
    const Slice rest = peek();
    const Slice taken = rest.first(std::min(most, rest.size()));
    offset_ += taken.size();
    pass_spent_slices();
    return taken;
  }

  /// What is left of the current slice or, further `ahead`, a later one. Empty beyond the end.
  [[nodiscard]] Slice peek(std::size_t ahead = 0) const {
    if (ahead >= slices_.size()) return {};
    return ahead == 0 ? slices_.front().subspan(offset_) : slices_[ahead];
  }

  /// There must be that many.
  void skip(std::size_t bytes) {
    while (bytes > 0) bytes -= take(bytes).size();
  }

 private:
  void pass_spent_slices() {
    while (!slices_.empty() && offset_ == slices_.front().size()) {
      slices_ = slices_.subspan(1);
      offset_ = 0;
    }
  }

  std::span<const Slice> slices_;
  std::size_t offset_ = 0;
};

/// The slices for one system call. Neighbours in memory become one.
template <typename Slice>
class SliceList {
 public:
  void push(Slice slice) {
    if (slice.empty()) return;
    if (count_ > 0 && last().data() + last().size() == slice.data()) {
      last() = {last().data(), last().size() + slice.size()};
    } else {
      slices_[count_++] = slice;
    }
    bytes_ += slice.size();
  }

  /// Up to `bytes` from where the cursor is, leaving room for one more slice.
  void push(SliceCursor<Slice> from, std::size_t bytes) {
    for (Slice slice; count_ + 1 < kMaxSlices && !(slice = from.take(bytes)).empty();) {
      push(slice);
      bytes -= slice.size();
    }
  }

  [[nodiscard]] std::span<const Slice> slices() const { return std::span(slices_).first(count_); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  Slice& last() { return slices_[count_ - 1]; }

  std::array<Slice, kMaxSlices> slices_;
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace stile::lanes
