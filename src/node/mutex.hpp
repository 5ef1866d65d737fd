// A mutex for critical sections of a few microseconds at most.
//
// A waiter spins for about as long as sleeping and waking would take. The C library's adaptive
// mutex gives up far sooner, and then the threads that meet at a fence wake each other one by one.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

#include "values/spin.hpp"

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
  void unlock() {
    looks_held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr std::chrono::microseconds kSpinFor{50};

  void wait() {
    const auto until = std::chrono::steady_clock::now() + kSpinFor;
    while (std::chrono::steady_clock::now() < until) {
      values::spin_politely();
      if (try_lock()) return;
    }
    mutex_.lock();
    looks_held_.store(true, std::memory_order_relaxed);
  }

  std::mutex mutex_;
  std::atomic<bool> looks_held_{false};  // So that waiters only read, and leave the holder be.
};

}  // namespace stile::node
