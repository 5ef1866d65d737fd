// Two mappings of one file have the same bytes at different addresses, even in different processes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "nixl/footprint.hpp"
#include "nixl/metadata.hpp"

namespace stile::nixl {

/// From the first to the last byte that a transfer may write through each mapping of a file.
class FileRanges {
 public:
  FileRanges() = default;
  FileRanges(std::span<const FileWindow> windows, Footprint::Bounds written);

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  /// Within one mapping they never do: there Footprint is exact.
  [[nodiscard]] bool meet(const FileRanges& other, bool in_one_process) const;

 private:
  struct Range {
    std::uint64_t file = 0;
    std::uint64_t origin = 0;  ///< Where its mapping would have the file's first byte. It may wrap.
    Footprint::Bounds offsets;
  };

  std::vector<Range> ranges_;  // Sorted by file.
};

}  // namespace stile::nixl
