#include "os/descriptors.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/select.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "os/file.hpp"

namespace stile::os {
namespace {

/// Linux's own bound, by default.
constexpr rlim_t kMost = rlim_t{1} << 20U;
/// Sockets keep numbers below this, so a node with few of them changes nothing.
constexpr int kFew = FD_SETSIZE / 4;
/// Each step grows the table, so there are few.
constexpr rlim_t kStep = 8;

rlimit limits() noexcept {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

/// What the soft limit was when we were loaded, or has been raised to since.
std::atomic<rlim_t> expected{limits().rlim_cur};
std::mutex raising;

/// Unless it is `enough` already.
bool raise_limit(rlim_t enough) {
  const std::lock_guard lock(raising);
  rlimit limit = limits();
  if (limit.rlim_cur >= enough) return true;
  const rlim_t wanted =
      std::min<rlim_t>(std::max<rlim_t>(limit.rlim_cur, FD_SETSIZE) * kStep, descriptor_limit());
  if (std::exchange(limit.rlim_cur, wanted) >= wanted || ::setrlimit(RLIMIT_NOFILE, &limit) != 0)
    return false;
  expected = wanted;
  grow_descriptor_table(wanted);
  return true;
}

}  // namespace

std::size_t descriptor_limit() {
  const rlim_t least = expected;  // First, in case another thread is raising it.
  const rlimit limit = limits();
  return std::min(limit.rlim_cur < least ? limit.rlim_cur : limit.rlim_max, kMost);
}

void grow_descriptor_table(std::size_t count) {
  const auto highest = static_cast<int>(std::min<rlim_t>(limits().rlim_cur, count) - 1);
  const File any(::open("/", O_PATH | O_CLOEXEC));
  const File copy(::fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

bool raise_descriptor_limit() {
  const int error_number = errno;
  const bool raised = raise_limit(limits().rlim_cur + 1);
  errno = error_number;
  return raised;
}

int move_out_of_the_way(int descriptor) {
  if (descriptor < kFew || descriptor >= FD_SETSIZE) return descriptor;
  const rlim_t before = limits().rlim_cur;
  const auto copy = [&] { return ::fcntl(descriptor, F_DUPFD_CLOEXEC, FD_SETSIZE); };
  int moved = copy();
  if (moved < 0 && raise_limit(before + 1)) moved = copy();
  if (moved < 0) return descriptor;
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
  // It does not follow fcntl(), and would no longer know that a read comes after the peer's write.
  ::dup3(descriptor, moved, O_CLOEXEC);
#endif
#endif
  const File old(descriptor);
  return moved;
}

}  // namespace stile::os
