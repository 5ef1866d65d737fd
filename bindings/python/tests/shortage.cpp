// Preloaded into an interpreter, so that it can make one of a thread's C++ allocations fail.
#include <cstdlib>
#include <new>
#include <utility>

namespace {

[[gnu::tls_model("initial-exec")]] thread_local int until_failure = 0;

}  // namespace

/// This thread's `nth` allocation from now fails, or with zero none. Gives what was left of the
/// last.
extern "C" [[gnu::visibility("default")]] int fail_allocation(int nth) {
  return std::exchange(until_failure, nth);
}

// NOLINTNEXTLINE(misc-new-delete-overloads): the usual operator delete calls free().
void* operator new(std::size_t bytes) {
  const bool fails = until_failure > 0 && --until_failure == 0;
  void* const memory = fails ? nullptr : std::malloc(bytes == 0 ? 1 : bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
