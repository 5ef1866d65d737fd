#include "protocol/sequence_set.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace stile::protocol {

void SequenceSet::insert(Range range) {
  if (range.empty()) return;
  const auto run = runs_.lower_bound({.end = range.begin});
  if (run != runs_.end() && run->begin <= range.end) {
    // It overlaps or touches the newcomer, and takes in all the others that do.
    for (auto next = std::next(run); next != runs_.end() && next->begin <= range.end;) {
      range.end = std::max(range.end, next->end);
      spare_ = runs_.extract(next++);
    }
    run->begin = std::min(run->begin, range.begin);
    run->end = std::max(run->end, range.end);
  } else if (spare_) {
    spare_.value() = {range.begin, range.end};
    runs_.insert(run, std::exchange(spare_, {}));
  } else {
    runs_.insert(run, {range.begin, range.end});
  }
  end_ = std::max(end_, range.end);
}

void SequenceSet::erase_below(Sequence bound) {
  while (!empty() && runs_.begin()->end <= bound) spare_ = runs_.extract(runs_.begin());
  if (empty()) {
    end_ = {};
  } else {
    runs_.begin()->begin = std::max(runs_.begin()->begin, bound);
  }
}

void SequenceSet::make_spare() {
  std::set<Run> one{Run{}};
  spare_ = one.extract(one.begin());
}

Sequence SequenceSet::first_from(Sequence bound) const {
  const auto run = runs_.upper_bound({.end = bound});
  return run == runs_.end() ? Sequence::none : std::max(run->begin, bound);
}

bool SequenceSet::contains(Range range) const {
  const auto run = runs_.lower_bound({.end = range.end});
  return run != runs_.end() && run->begin <= range.begin;
}

}  // namespace stile::protocol
