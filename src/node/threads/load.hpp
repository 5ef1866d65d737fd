// The two things that decide whether work should go to another thread: how much this one has, and
// whether the system gives it a core when it wants one.
#pragma once

#include <atomic>
#include <cmath>
#include <limits>

#include "values/time.hpp"

namespace stile::node {

/// A thread's load average: how many connections it has lately been running or keeping waiting.
/// Any thread may use it. Of two changes that race, one may be lost.
class Load {
 public:
  [[nodiscard]] float at(Instant now) const {
    const float tasks = tasks_.load(kRelaxed);
    const std::chrono::duration<float> age = now - std::min(now, since_.load(kRelaxed));
    return tasks + (average_.load(kRelaxed) - tasks) * std::exp(-age / kMemory);
  }
  /// From now on it has so many.
  void set(std::size_t tasks, Instant now) {
    if (static_cast<float>(tasks) == tasks_.load(kRelaxed)) return;
    shift(0, now);
    tasks_.store(static_cast<float>(tasks), kRelaxed);
  }
  /// For work that has moved, so that the next choice is not made as if it had not.
  void shift(float tasks, Instant now) {
    average_.store(std::max(0.0F, at(now) + tasks), kRelaxed);
    since_.store(now, kRelaxed);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  /// Several blocks' time, so that one which meets another is no reason to move.
  static constexpr Duration kMemory = std::chrono::milliseconds(4);

  std::atomic<float> tasks_{0};
  std::atomic<float> average_{0};  // As of `since_`.
  std::atomic<Instant> since_{};
};

/// Of the time for which a thread has lately wanted a core, the share that it had none. Unlike the
/// machine's load average, that is true in a container too.
class CoreWait {
 public:
  /// On the thread itself, as often as it likes, with its Load.
  void look(Instant now, float load = 1);
  /// The next look is by another thread.
  void restart() { ran_ = waited_ = Duration(); }
  /// The thread has moved to where its earlier waits say nothing.
  void forget(Instant now) {
    looked_at_ = {};
    passed_over_ = std::numeric_limits<unsigned>::max();
    look(now);
    share_.store(0, std::memory_order_relaxed);
  }
  /// From any thread. Zero if the system does not say.
  [[nodiscard]] float share() const { return share_.load(std::memory_order_relaxed); }

 private:
  Instant looked_at_{};
  Duration ran_{};
  Duration waited_{};
  unsigned passed_over_ = 0;  // Looks since then.
  std::atomic<float> share_{0};
};

/// Whether a thread's runs fill its time, by computing or by waiting for pages. On that thread.
class Occupancy {
 public:
  /// True if its latest runs have taken half of their time, beyond its waits for a core.
  [[nodiscard]] bool note_run(Instant began, Instant ended);

 private:
  Instant since_{};
  Duration in_runs_{};  // Since then.
  Duration waited_{};   // Ever, as of then.
};

}  // namespace stile::node
