// How a domain's outcomes get from Stile to its queues and counters.
//
// Stile's threads move the bytes unasked. What is left is bookkeeping that nobody
// can observe except by a call, so the calls do it, and the provider has no thread.
#pragma once

#include <chrono>
#include <cstddef>
#include <mutex>

#include "stile/completion.hpp"
#include "stile/doorbell.hpp"

namespace stile::fabric {

class Progress {
 public:
  /// The one lock of a domain and all that is opened on it. Nobody sleeps with it.
  [[nodiscard]] std::unique_lock<std::mutex> lock() { return std::unique_lock(mutex_); }

  /// Asks `done`, under the lock, after every change. False if the time ran out
  /// first; a negative time never does.
  template <typename Done>
  [[nodiscard]] bool wait(int timeout_ms, Done done) {
    using Clock = std::chrono::steady_clock;
    const Clock::time_point start = Clock::now();
    for (;;) {
      const std::uint32_t seen = doorbell_.rings();
      {
        const auto held = lock();
        collect();
        if (done()) return true;
      }
      const Clock::duration left =
          timeout_ms < 0 ? std::chrono::hours(1)
                         : std::chrono::milliseconds(timeout_ms) - (Clock::now() - start);
      if (left <= Clock::duration::zero()) return false;
      doorbell_.wait(seen, left);
    }
  }

  /// For a change that is not a completion.
  void wake() { doorbell_.ring(); }

  [[nodiscard]] const CompletionQueue& completions() const { return completions_; }

  // The rest needs the lock.

  /// Gives each completion that has arrived to the Peer that its tag points to.
  void collect();
  void expect_completion() { ++expected_; }
  /// Stile refuses work while a million completions lie unread. It must never get
  /// to, or it could refuse the second half of one libfabric operation.
  [[nodiscard]] bool has_room() const { return expected_ < 1U << 19U; }

 private:
  std::mutex mutex_;
  Doorbell doorbell_;
  CompletionQueue completions_{&doorbell_};
  std::size_t expected_ = 0;
};

}  // namespace stile::fabric
