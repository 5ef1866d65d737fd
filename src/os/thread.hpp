// How the library starts a thread.
//
// In a library that was loaded late, as by Python, a thread gets its thread-local storage at first
// use, and so does the C++ runtime, at the thread's first exception. If there is no memory then,
// the C library ends the process. So that memory is set aside first, and claimed at once.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

#include "os/core_claim.hpp"
#include "os/pages.hpp"
#include "os/signals_blocked.hpp"

namespace stile::os {

class ThreadReserve {
 public:
  /// Throws std::system_error if there is not the memory.
  ThreadReserve();

  /// For the new thread, which gives it back and takes its storage out of that.
  void claim() noexcept;
  /// For its creator, which might otherwise take the memory first. It waits only under RLIMIT_AS.
  void await_claim() noexcept;

 private:
  std::optional<MappedPages> pages_;
  std::atomic<bool> claimed_{false};
};

/// It takes none of the application's signals. Throws as the constructor of `Thread` does.
template <typename Thread = std::thread, typename Body>
[[nodiscard]] Thread start_thread(Body body) {
  CoreClaim::release_this_threads();
  const auto reserve = std::make_shared<ThreadReserve>();
  const SignalsBlocked blocked;
  Thread thread([reserve, body = std::move(body)](auto... stop) mutable {
    reserve->claim();
    body(stop...);
  });
  reserve->await_claim();
  return thread;
}

}  // namespace stile::os
