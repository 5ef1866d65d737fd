// How long fences wait: from when the origin takes one until all that it follows is settled.
//
// Fences that are taken together share a starting time, so one sample stands for a
// group of them, and counts as many times. Every fence is in the histogram, however
// slow or fast its neighbours, and most cost one addition.
#pragma once

#include <cstdint>
#include <utility>

#include "protocol/ids.hpp"
#include "protocol/ring.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::protocol {

class FenceTimer {
 public:
  /// A group is timed by its last fence, so this bounds the error.
  static constexpr std::uint64_t kLargestGroup = 32;

  void note(Sequence barrier) {
    open_barrier_ = barrier;
    if (++open_fences_ == kLargestGroup) close_group();
  }

  /// Starts the clock for what has been noted since the last call.
  void start(Instant now) {
    if (open_fences_ > 0) close_group();
    for (; started_ < groups_.tail(); ++started_) groups_[started_].since = now;
  }

  void stop_below(Sequence floor, Instant now) {
    for (; groups_.head() < started_ && groups_.front().barrier <= floor; groups_.pop()) {
      // Threads read the clock before they take their turn, so it can seem to go back.
      waits_.record(std::max(now - groups_.front().since, Duration::zero()),
                    groups_.front().fences);
    }
  }

  /// These fences have failed, which is not a wait that ended.
  void abandon() {
    open_fences_ = 0;
    groups_.clear();
    started_ = groups_.tail();
  }

  void trim() { groups_.trim(); }
  [[nodiscard]] const WaitHistogram& waits() const { return waits_; }

 private:
  struct Group {
    Sequence barrier{};
    std::uint64_t fences = 0;
    Instant since{};
  };

  void close_group() { groups_.push({open_barrier_, std::exchange(open_fences_, 0)}); }

  Sequence open_barrier_{};
  std::uint64_t open_fences_ = 0;
  Ring<Group> groups_;
  std::uint64_t started_ = 0;
  WaitHistogram waits_;
};

}  // namespace stile::protocol
