#include "nixl/file_ranges.hpp"

#include <algorithm>
#include <map>

namespace stile::nixl {

FileRanges::FileRanges(std::span<const FileWindow> windows, Footprint::Bounds written) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, Footprint::Bounds> by_mapping;
  for (const FileWindow& each : windows) {
    if (!written.meets({each.begin, each.end})) continue;
    const std::uint64_t origin = each.begin - each.offset;
    Footprint::Bounds& offsets = by_mapping[{each.file, origin}];
    offsets.begin = std::min(offsets.begin, std::max(written.begin, each.begin) - origin);
    offsets.end = std::max(offsets.end, std::min(written.end, each.end) - origin);
  }
  for (const auto& [mapping, offsets] : by_mapping)
    ranges_.push_back({mapping.first, mapping.second, offsets});
}

bool FileRanges::meet(const FileRanges& other, bool in_one_process) const {
  auto first = other.ranges_.begin();
  for (const Range& ours : ranges_) {
    while (first != other.ranges_.end() && first->file < ours.file) ++first;
    for (auto each = first; each != other.ranges_.end() && each->file == ours.file; ++each) {
      const bool is_one_mapping = in_one_process && each->origin == ours.origin;
      if (!is_one_mapping && each->offsets.meets(ours.offsets)) return true;
    }
  }
  return false;
}

}  // namespace stile::nixl
