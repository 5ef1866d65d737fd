// Memory that stops whichever thread touches it, for as long as a test likes.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <mutex>
#include <set>
#include <span>

#include "support/checks.hpp"

namespace stile::test {

/// Once it is closed, a thread that touches it stands still until it is opened, and a system call
/// fails. Not for atomics, which ThreadSanitizer does under a lock of its own. One at a time.
class SlowPage {
 public:
  SlowPage() {
    descriptor_ =
        static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY));
    uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_MINOR_SHMEM};
    control(UFFDIO_API, &api);
    std::ranges::fill(with_the_page_before(), std::byte{});  // Or there is no page to wait for.
  }
  SlowPage(const SlowPage&) = delete;
  SlowPage& operator=(const SlowPage&) = delete;
  ~SlowPage() {
    ::close(descriptor_);
    ::munmap(mapping_, 2 * kBytes);
  }

  [[nodiscard]] std::span<std::byte> bytes() const { return {start_, kBytes}; }
  /// That one is never slow.
  [[nodiscard]] std::span<std::byte> with_the_page_before() const {
    return {start_ - kBytes, 2 * kBytes};
  }
  [[nodiscard]] static bool is_awaited() { return waiting() > 0; }
  /// The threads that have been seen to wait since it was closed.
  [[nodiscard]] static int waiting() {
    const std::lock_guard lock(mutex_);
    for (uffd_msg fault{}; ::read(descriptor_, &fault, sizeof fault) > 0;)
      threads_.insert(fault.arg.pagefault.feat.ptid);
    return static_cast<int>(threads_.size());
  }
  void close() const {
    const std::lock_guard lock(mutex_);
    threads_.clear();
    uffdio_register watch{.range = range(), .mode = UFFDIO_REGISTER_MODE_MINOR};
    control(UFFDIO_REGISTER, &watch);
    ::madvise(start_, kBytes, MADV_DONTNEED);  // It is shared, and so keeps its bytes.
  }
  void open() const {
    static_cast<void>(waiting());  // A fault that has ended cannot be read.
    uffdio_range page = range();
    control(UFFDIO_UNREGISTER, &page);
    control(UFFDIO_WAKE, &page);
  }

 private:
  static constexpr std::size_t kBytes = 4096;

  static void control(unsigned long request, void* argument) {
    if (::ioctl(descriptor_, request, argument) != 0)
      give_up("a slow page needs userfaultfd, of Linux 5.14", __FILE__, __LINE__);
  }
  [[nodiscard]] uffdio_range range() const {
    return {.start = std::bit_cast<std::uintptr_t>(start_), .len = kBytes};
  }

  static inline int descriptor_ = -1;
  static inline std::mutex mutex_;
  static inline std::set<std::uint32_t> threads_;

  void* mapping_ =
      ::mmap(nullptr, 2 * kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  std::byte* start_ = static_cast<std::byte*>(mapping_) + kBytes;
};

}  // namespace stile::test
