// Memory that stops whichever thread touches it, for as long as a test likes.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <span>
#include <thread>

namespace stile::test {

/// Once it is closed, a thread that touches it stands still until it is opened. Not for
/// atomics, which ThreadSanitizer does under a lock of its own.
class SlowPage {
 public:
  SlowPage() {
    struct sigaction action {};
    action.sa_handler = [](int) {
      ++waiting_;
      // Hundreds that looked every millisecond would take the cores.
      while (closed_) std::this_thread::sleep_for(std::chrono::milliseconds(1 + waiting_ / 8));
    };
    ::sigaction(SIGSEGV, &action, &before_);
  }
  SlowPage(const SlowPage&) = delete;
  SlowPage& operator=(const SlowPage&) = delete;
  ~SlowPage() {
    ::munmap(mapping_, 2 * kBytes);
    ::sigaction(SIGSEGV, &before_, nullptr);
  }

  [[nodiscard]] std::span<std::byte> bytes() const { return {start_, kBytes}; }
  /// That one is never slow.
  [[nodiscard]] std::span<std::byte> with_the_page_before() const {
    return {start_ - kBytes, 2 * kBytes};
  }
  [[nodiscard]] static bool is_awaited() { return waiting_ > 0; }
  [[nodiscard]] static int waiting() { return waiting_; }
  void close() const {
    waiting_ = 0;
    closed_ = true;
    ::mprotect(start_, kBytes, PROT_NONE);
  }
  void open() const {
    ::mprotect(start_, kBytes, PROT_READ | PROT_WRITE);
    closed_ = false;
  }

 private:
  static constexpr std::size_t kBytes = 4096;
  static inline std::atomic<bool> closed_{false};
  static inline std::atomic<int> waiting_{0};

  void* mapping_ =
      ::mmap(nullptr, 2 * kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::byte* start_ = static_cast<std::byte*>(mapping_) + kBytes;
  struct sigaction before_ {};
};

}  // namespace stile::test
