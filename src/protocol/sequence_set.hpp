// A set of sequence numbers, kept as sorted ranges. Lanes carry runs of
// consecutive operations, so there are seldom more than a few.
#pragma once

#include <span>
#include <vector>

#include "protocol/ids.hpp"
#include "values/room.hpp"

namespace stile::protocol {

class SequenceSet {
 public:
  /// Everything below `floor`.
  [[nodiscard]] static SequenceSet below(Sequence floor) {
    SequenceSet set;
    set.insert({Sequence{0}, floor});
    return set;
  }

  void insert(Range range);
  void insert(Sequence sequence) {
    if (ranges_.size() == 1 && ranges_.front().end == sequence) {
      ++ranges_.front().end;
    } else {
      insert({sequence, sequence + 1});
    }
  }
  void erase_below(Sequence bound);
  void clear() { ranges_.clear(); }
  /// The next insert() will not allocate.
  void make_room() { stile::make_room(ranges_, ranges_.size() + 1); }

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool contains(Range range) const;
  [[nodiscard]] bool contains(Sequence sequence) const {
    return !empty() && sequence < ranges_.back().end && contains({sequence, sequence + 1});
  }

  /// For a set made by below(): the lowest number that is missing.
  [[nodiscard]] Sequence floor() const { return ranges_.front().end; }

  [[nodiscard]] std::span<const Range> ranges() const { return ranges_; }

 private:
  std::vector<Range> ranges_;  // Not empty, not touching.
};

}  // namespace stile::protocol
