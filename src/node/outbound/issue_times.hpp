// Since when an endpoint's oldest work has waited, from the caller's point of view.
#pragma once

#include <cstdint>
#include <memory>

#include "protocol/ring.hpp"
#include "values/time.hpp"

namespace stile::node {

class IssueTimes {
 public:
  /// The commands from number `first` on were issued at `at`, or were behind some that were.
  void note(std::uint64_t first, Instant at, std::uint64_t retired) {
    if (!marks_) marks_ = std::make_unique<Marks>();
    forget_below(retired);
    if (marks_->empty() || at > marks_->back().by) marks_->push({first, at + kGrain});
  }
  /// It is never too early.
  [[nodiscard]] Instant oldest(std::uint64_t retired) {
    if (!marks_ || marks_->empty()) return kNever;
    forget_below(retired);
    return marks_->front().by;
  }
  void clear() { marks_.reset(); }

 private:
  static constexpr Duration kGrain = std::chrono::milliseconds(10);

  struct Mark {
    std::uint64_t first;
    Instant by;
  };
  using Marks = protocol::Ring<Mark>;

  void forget_below(std::uint64_t retired) {
    Marks& marks = *marks_;
    while (marks.size() > 1 && marks[marks.head() + 1].first <= retired) marks.pop();
  }

  std::unique_ptr<Marks> marks_;  // An idle endpoint has none.
};

}  // namespace stile::node
