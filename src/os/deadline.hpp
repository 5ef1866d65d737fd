// For how long a caller will wait for the network, and how it says that it no longer will.
#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "stile/error.hpp"

namespace stile::os {

struct Deadline {
  using Clock = std::chrono::steady_clock;

  std::stop_token stop{};
  Clock::time_point until = Clock::time_point::max();
  /// Where there are several servers to try, the last is to have its turn within this time.
  Clock::duration failover = Clock::duration::max();
  /// For as long as none answers, all are asked again this often.
  Clock::duration repeat = Clock::duration::max();

  [[nodiscard]] Clock::duration left() const {
    return std::max(until - Clock::now(), Clock::duration::zero());
  }

  /// Ends early if a stop is requested. It takes no memory.
  void sleep(Clock::duration time) const {
    std::mutex mutex;
    std::condition_variable woken;
    const std::stop_callback wake(stop, [&] {
      const std::lock_guard lock(mutex);
      woken.notify_one();
    });
    std::unique_lock lock(mutex);
    woken.wait_for(lock, time, [&] { return stop.stop_requested(); });
  }

  /// What a call gives that has been stopped.
  [[nodiscard]] static tl::unexpected<Error> stopped() {
    return fail(Errc::cancelled, "the call was told to stop");
  }
};

}  // namespace stile::os
