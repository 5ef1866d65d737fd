// How many streams an endpoint should have in all.
//
// A stream is a thread's worth of copying at each end. So more can help only if the threads that
// it has are full at one end, and both ends have others to spare. Threads that mostly sleep cost
// more in wakeups than fewer would that had more to do.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

class Width {
 public:
  /// Zero for one on each lane.
  [[nodiscard]] std::size_t streams() const { return streams_; }

  /// A train has begun. Its threads' loads are low for a while, since they were idle.
  void observe_start(Instant now) { changed_at_ = now; }

  /// A train on so many `lanes` could have `most` streams. `load` is as in wire::Ack, and of the
  /// busier end.
  void observe_round(unsigned load, std::size_t lanes, std::size_t most, Instant now) {
    const std::size_t width = std::max<std::size_t>(streams_, lanes);
    const bool settled = now >= changed_at_ + kFall;
    if (streams_ > most && settled) {
      rests_until_ = now + kLapse;
      change(width - lanes, lanes, now);
    } else if (load >= kBusyLoad && most > width && now >= rests_until_) {
      rests_until_ = now + kRise;
      change(std::min(2 * width, most), lanes, now);
    } else if (load < kIdleLoad && streams_ > 0 && settled) {
      change(width - lanes, lanes, now);
    }
  }

 private:
  static constexpr unsigned kBusyLoad = wire::kFullLoad * 3 / 4;
  static constexpr unsigned kIdleLoad = wire::kFullLoad / 2;
  /// A load is an average over about the first. It takes the second to be sure of a low one, or
  /// that threads wait for cores, which for a moment they do whenever several wake at once.
  static constexpr Duration kRise = 4ms;
  static constexpr Duration kFall = 20ms;

  void change(std::size_t width, std::size_t lanes, Instant now) {
    streams_ = static_cast<std::uint8_t>(width > lanes ? width : 0);
    changed_at_ = now;
  }

  Instant changed_at_{};
  Instant rests_until_{};  // It does not grow before.
  std::uint8_t streams_ = 0;
};

}  // namespace stile::protocol
