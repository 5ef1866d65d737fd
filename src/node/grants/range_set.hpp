// A fixed set of bytes, which every operation under a grant is looked up in.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "stile/region.hpp"

namespace stile::node {

class RangeSet {
 public:
  RangeSet() = default;
  /// They may come in any order, touch or overlap, but none may wrap around.
  explicit RangeSet(std::span<const ByteRange> ranges);

  [[nodiscard]] bool contains(ByteRange range) const;

 private:
  [[nodiscard]] std::size_t bucket_of(std::uint64_t offset) const {
    return (offset - ranges_.front().offset) >> bucket_bits_;
  }

  std::vector<ByteRange> ranges_;  // In order, and no two touch.
  // How many ranges begin before each bucket of offsets. To search all of a long list would miss
  // the cache a dozen times, and take as long as the rest of a small put.
  std::vector<std::size_t> before_;
  unsigned bucket_bits_ = 0;
};

}  // namespace stile::node
