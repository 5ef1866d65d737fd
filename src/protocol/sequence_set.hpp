// A set of sequence numbers, kept as ranges. Lanes carry runs of consecutive operations,
// so there are seldom more than a few. But a peer can make 32,768, and then fill the
// gaps in any order, so they are in a tree: no change moves the others.
#pragma once

#include <set>

#include "protocol/ids.hpp"

namespace stile::protocol {

class SequenceSet {
 public:
  /// A range in the set. It can grow and shrink in place, which leaves the order as it is.
  struct Run {
    mutable Sequence begin{};
    mutable Sequence end{};

    operator Range() const { return {begin, end}; }  // NOLINT(google-explicit-constructor)
    friend bool operator<(const Run& a, const Run& b) { return a.end < b.end; }
  };

  /// Everything below `floor`.
  [[nodiscard]] static SequenceSet below(Sequence floor) {
    SequenceSet set;
    set.insert({Sequence{0}, floor});
    return set;
  }

  void insert(Range range);
  void insert(Sequence sequence) {
    if (sequence == end_ && runs_.size() == 1) {
      runs_.begin()->end = ++end_;
    } else {
      insert({sequence, sequence + 1});
    }
  }
  void erase_below(Sequence bound);
  /// If there was anything to clear, the next insert() will not allocate.
  void clear() { erase_below(Sequence::none); }
  /// The next insert() will not allocate.
  void make_room() {
    if (!spare_) make_spare();
  }
  void trim() { spare_ = {}; }

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] bool contains(Range range) const;
  [[nodiscard]] bool contains(Sequence sequence) const {
    return sequence < end_ && contains({sequence, sequence + 1});
  }

  /// The lowest member that is not below `bound`, or none.
  [[nodiscard]] Sequence first_from(Sequence bound) const;

  /// For a set made by below(): the lowest number that is missing.
  [[nodiscard]] Sequence floor() const { return runs_.begin()->end; }

  [[nodiscard]] const std::set<Run>& ranges() const { return runs_; }

 private:
  void make_spare();

  std::set<Run> runs_;  // None is empty, and no two touch.
  Sequence end_{};      // Of the last run, or zero.
  // The last to be removed, so that a gap that opens and closes does not allocate.
  std::set<Run>::node_type spare_;
};

}  // namespace stile::protocol
