// Has the loader put thread-local storage, ours and the C++ runtime's, beside each thread's stack.
//
// Otherwise a thread allocates it at first use, such as its first exception, and the C library ends
// the process if that fails. The loader tries this for any library that a TLS descriptor refers
// to. It cannot once the storage has been used, and then a thread claims it at its first call.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdlib>
#include <exception>
#include <mutex>
#include <optional>
#include <tuple>

#include "thread.hpp"

namespace stile::python {

[[gnu::used]] thread_local const void* own_storage asm("stile_own_storage") = nullptr;

bool claim_thread_storage() noexcept {
  // Unlike a thread_local, a key can be read without allocating.
  static const std::optional<pthread_key_t> claimed = [] {
    pthread_key_t key{};
    return ::pthread_key_create(&key, nullptr) == 0 ? std::optional(key) : std::nullopt;
  }();
  if (!claimed || ::pthread_getspecific(*claimed) != nullptr) return true;
  constexpr std::size_t kEnoughBytes = 16 << 10;
  // NOLINTBEGIN(*-no-malloc): the C library will take the storage from there.
  void* volatile room = std::malloc(kEnoughBytes);
  if (room == nullptr) return false;
  std::free(room);
  // NOLINTEND(*-no-malloc)
  std::ignore = std::current_exception();
  ::pthread_setspecific(*claimed, static_cast<const void*>(&own_storage));
  return true;
}

constexpr std::size_t kRoomBytes = 1 << 20;  // The most by which malloc grows for a few bytes.

ThreadRoom::ThreadRoom()
    : memory_(
          ::mmap(nullptr, kRoomBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (memory_ == MAP_FAILED) throw Failure(Errc::system, "cannot start a thread: no memory");
}

ThreadRoom::~ThreadRoom() {
  if (!claimed_) ::munmap(memory_, kRoomBytes);
}

void ThreadRoom::claim() noexcept {
  ::munmap(memory_, kRoomBytes);
  claim_thread_storage();
  claimed_ = true;
  claimed_.notify_one();
}

void ThreadRoom::await_claim() const noexcept {
  rlimit limit{};
  if (::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) claimed_.wait(false);
}

/// Never called.
[[gnu::used]] void refer_to_thread_storage() {
#if defined(__GLIBCXX__) && defined(__x86_64__)
  // Descriptors are not the default here, and not every compiler has the option for them.
  asm("leaq stile_own_storage@tlsdesc(%%rip), %%rax\n"
      "leaq _ZSt15__once_callable@tlsdesc(%%rip), %%rax"
      :
      :
      : "rax");
#elif defined(__GLIBCXX__)
  own_storage = &std::__once_callable;
#endif
}

}  // namespace stile::python
