// Threads of the module's own, which never take the interpreter's lock.
#pragma once

#include <atomic>
#include <csignal>
#include <memory>
#include <system_error>
#include <thread>

#include "failure.hpp"

namespace stile::python {

/// Has this thread's storage allocated now, if there is the memory. See static_storage.cpp.
bool claim_thread_storage() noexcept;

/// Memory that is set aside for a new thread's storage.
class ThreadRoom {
 public:
  ThreadRoom();
  ThreadRoom(const ThreadRoom&) = delete;
  ThreadRoom& operator=(const ThreadRoom&) = delete;
  ~ThreadRoom();

  /// The thread's first act.
  void claim() noexcept;
  /// For its creator, which might otherwise take the memory first. It waits only under RLIMIT_AS.
  void await_claim() const noexcept;

 private:
  void* memory_;
  std::atomic<bool> claimed_{false};
};

template <typename Body>
std::thread start_thread(Body body) {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);  // They are for the application's threads.
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<const sigset_t, decltype(restore)> blocked(&before);
  try {
    const auto room = std::make_shared<ThreadRoom>();
    std::thread thread([room, body = std::move(body)]() mutable {
      room->claim();
      body();
    });
    room->await_claim();
    return thread;
  } catch (const std::system_error& error) {
    throw Failure(Errc::system, std::string("cannot start a thread: ") + error.what());
  }
}

}  // namespace stile::python
