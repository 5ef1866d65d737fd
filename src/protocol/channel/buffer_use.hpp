// Which of the caller's buffers a channel's thread is touching, with no lock held.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/ids.hpp"
#include "values/time.hpp"

namespace stile::protocol {

class BufferUse {
 public:
  /// While a write or a copy is under way, the oldest operation whose buffer it uses. Else none.
  [[nodiscard]] Sequence oldest() const { return oldest_; }

  void add(Sequence sequence) { oldest_ = std::min(oldest_, sequence); }
  void end() { *this = {}; }

  /// For a timer that finds it in use. Gives how long that has gone on since it was last told, once
  /// that is over `least`. The time for which the process was `away` is left out.
  [[nodiscard]] Duration take_time(Duration least, Duration away, Instant now) {
    found_at_ = std::min(found_at_, now - away) + away;
    return now - found_at_ > least ? now - std::exchange(found_at_, now) : Duration();
  }

 private:
  Sequence oldest_ = Sequence::none;
  Instant found_at_ = kNever;
};

}  // namespace stile::protocol
