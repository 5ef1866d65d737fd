#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "bench/pair/driver.hpp"

namespace stile::bench::pair {

/// A number that one thread raises and others wait on.
class Level {
 public:
  Level(std::uint64_t& value, bool spin) : value_(value), spin_(spin) {}

  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_acquire); }

  void raise_to(std::uint64_t value) {
    std::unique_lock lock(mutex_);
    value_.store(value, std::memory_order_release);
    lock.unlock();
    raised_.notify_all();
  }

  /// False after kTimeout.
  bool await_above(std::uint64_t value) {
    const auto above = [&] { return get() > value; };
    if (spin_) {
      spin_until(above);
      return above();
    }
    std::unique_lock lock(mutex_);
    return raised_.wait_for(lock, kTimeout, above);
  }

 private:
  std::atomic_ref<std::uint64_t> value_;
  bool spin_;
  std::mutex mutex_;
  std::condition_variable raised_;
};

}  // namespace stile::bench::pair
