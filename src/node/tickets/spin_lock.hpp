// A lock of one byte, for critical sections of some tens of nanoseconds that seldom meet.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "os/spin.hpp"

namespace stile::node {

class SpinLock {
 public:
  void lock() {
    for (unsigned spins = 0; is_locked_.exchange(true, std::memory_order_acquire); ++spins) {
      // The holder has then lost its core, which a yield need not give back.
      spins < kMostSpins ? os::spin_politely() : std::this_thread::sleep_for(kNap);
    }
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  static constexpr unsigned kMostSpins = 256;
  static constexpr std::chrono::microseconds kNap{20};

  std::atomic<bool> is_locked_{false};
};

}  // namespace stile::node
