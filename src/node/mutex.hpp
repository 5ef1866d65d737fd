// A mutex for critical sections of a few microseconds at most.
//
// A waiter spins for about as long as sleeping and waking would take. The C library's adaptive
// mutex gives up far sooner, and then the threads that meet at a fence wake each other one by one.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

#include "os/spin.hpp"

namespace stile::node {

class Mutex {
 public:
  void lock() {
    if (!try_lock()) wait();
  }
  [[nodiscard]] bool try_lock() {
    if (looks_held_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
    looks_held_.store(true, std::memory_order_relaxed);
    return true;
  }
  /// False if it is still held after so long.
  [[nodiscard]] bool try_lock_for(std::chrono::nanoseconds time) {
    if (try_lock() || spin()) return true;
    // By the steady clock it would be a call that ThreadSanitizer does not know.
    if (!mutex_.try_lock_until(std::chrono::system_clock::now() + time)) return false;
    looks_held_.store(true, std::memory_order_relaxed);
    return true;
  }
  /// For a chore that can pass over a holder who has met a slow page. One wait finds that out.
  [[nodiscard]] bool lock_unless_stuck() {
    if (try_lock()) return true;
    if (!looks_stuck_.load(std::memory_order_relaxed) && try_lock_for(kLongestWait)) return true;
    looks_stuck_.store(true, std::memory_order_relaxed);
    return false;
  }
  void unlock() {
    looks_stuck_.store(false, std::memory_order_relaxed);
    looks_held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr std::chrono::microseconds kSpinFor{50};
  static constexpr std::chrono::milliseconds kLongestWait{20};

  bool spin() {
    const auto until = std::chrono::steady_clock::now() + kSpinFor;
    while (std::chrono::steady_clock::now() < until) {
      os::spin_politely();
      if (try_lock()) return true;
    }
    return false;
  }
  void wait() {
    if (spin()) return;
    mutex_.lock();
    looks_held_.store(true, std::memory_order_relaxed);
  }

  std::timed_mutex mutex_;
  std::atomic<bool> looks_held_{false};  // So that waiters only read, and leave the holder be.
  std::atomic<bool> looks_stuck_{false};
};

}  // namespace stile::node
