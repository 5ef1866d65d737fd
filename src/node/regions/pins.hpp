// How a revocation shuts out new uses of memory, and waits for those under way.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

#include "os/uncancellable.hpp"

namespace stile::node {

/// A pin is counted before the flag is read, and a revocation sets the flag before it reads the
/// count. So either the pin is refused, or it is waited for.
class Pins {
 public:
  /// False after a revocation.
  [[nodiscard]] bool pin() {
    ++count_;
    if (!revoked_) return true;
    unpin();
    return false;
  }
  /// The revoker may destroy this as soon as the count has fallen.
  void unpin() { --count_; }

  /// True the first time.
  bool revoke() { return !revoked_.exchange(true); }
  [[nodiscard]] bool is_revoked() const { return revoked_; }
  [[nodiscard]] bool is_pinned() const { return count_ != 0; }

  /// A pin lasts for one non-blocking system call or until a sleeper has woken, never across a
  /// wait for bytes. Only a mover's could, and `recall` ends those (mover_pins.hpp).
  template <typename Recall>
  void await_unpinned(const Recall& recall) const {
    if (!is_pinned()) return;
    const os::Uncancellable uncancellable;
    for (recall(); is_pinned(); recall())
      std::this_thread::sleep_for(std::chrono::microseconds(10));
  }

 private:
  std::atomic<std::uint32_t> count_{0};
  std::atomic<bool> revoked_{false};
};

}  // namespace stile::node
