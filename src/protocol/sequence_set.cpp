#include "protocol/sequence_set.hpp"

#include <algorithm>

namespace stile::protocol {

void SequenceSet::insert(Range range) {
  if (range.empty()) return;
  // Those from `first` to `last` overlap or touch the newcomer.
  const auto first = std::partition_point(ranges_.begin(), ranges_.end(),
                                          [&](Range other) { return other.end < range.begin; });
  const auto last = std::partition_point(first, ranges_.end(),
                                         [&](Range other) { return other.begin <= range.end; });
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(first->begin, range.begin), std::max((last - 1)->end, range.end)};
  ranges_.erase(first + 1, last);
}

void SequenceSet::erase_below(Sequence bound) {
  const auto kept = std::partition_point(ranges_.begin(), ranges_.end(),
                                         [&](Range range) { return range.end <= bound; });
  ranges_.erase(ranges_.begin(), kept);
  if (!empty()) ranges_.front().begin = std::max(ranges_.front().begin, bound);
}

bool SequenceSet::contains(Range range) const {
  const auto found = std::partition_point(ranges_.begin(), ranges_.end(),
                                          [&](Range other) { return other.end < range.end; });
  return found != ranges_.end() && found->begin <= range.begin;
}

}  // namespace stile::protocol
