#include "node/grants/range_set.hpp"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

namespace stile::node {
namespace {

std::uint64_t end_of(ByteRange range) {
  return range.offset + range.size_bytes;
}

std::vector<ByteRange> merged(std::span<const ByteRange> given) {
  std::vector<ByteRange> ranges(given.begin(), given.end());
  boost::sort::pdqsort_branchless(ranges.begin(), ranges.end(),
                                  [](ByteRange a, ByteRange b) { return a.offset < b.offset; });
  std::size_t count = 0;
  for (const ByteRange next : ranges) {
    if (count > 0 && next.offset <= end_of(ranges[count - 1])) {
      ByteRange& last = ranges[count - 1];
      last.size_bytes = std::max(last.size_bytes, end_of(next) - last.offset);
    } else {
      ranges[count++] = next;
    }
  }
  ranges.resize(count);
  ranges.shrink_to_fit();
  return ranges;
}

}  // namespace

RangeSet::RangeSet(std::span<const ByteRange> ranges) : ranges_(merged(ranges)) {
  if (ranges_.empty()) return;
  const std::size_t most_buckets = ranges_.size() / 2 + 2;
  while (bucket_of(end_of(ranges_.back())) >= most_buckets) ++bucket_bits_;
  before_.resize(bucket_of(end_of(ranges_.back())) + 2);
  for (const ByteRange range : ranges_) ++before_[bucket_of(range.offset) + 1];
  std::partial_sum(before_.begin(), before_.end(), before_.begin());
}

bool RangeSet::contains(ByteRange range) const {
  if (range.size_bytes == 0) return true;
  if (ranges_.empty() || range.offset < ranges_.front().offset ||
      range.offset >= end_of(ranges_.back())) {
    return false;
  }
  const std::size_t bucket = bucket_of(range.offset);
  const ByteRange* const next = std::ranges::upper_bound(ranges_.data() + before_[bucket],
                                                         ranges_.data() + before_[bucket + 1],
                                                         range.offset, {}, &ByteRange::offset);
  return end_of(range) <= end_of(*std::prev(next));
}

}  // namespace stile::node
