// Each thread of the HTTP library begins by making the whole process ignore SIGPIPE.
// That would take away the application's handler, and every program that it starts
// would inherit it. Those threads block all signals, so they do not need it.
#pragma once

#include <CivetServer.h>

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <mutex>

namespace stile::operations {

/// Puts back, when it ends, what SIGPIPE did when it began.
class SigpipeKept {
 public:
  SigpipeKept() {
    ::sigaction(SIGPIPE, nullptr, &before_);
    callbacks_.init_thread = note_thread;
    const std::lock_guard lock(count_mutex);
    threads_started = 0;
  }
  SigpipeKept(const SigpipeKept&) = delete;
  SigpipeKept& operator=(const SigpipeKept&) = delete;
  ~SigpipeKept() { ::sigaction(SIGPIPE, &before_, nullptr); }

  /// For the server that is to be started.
  [[nodiscard]] const CivetCallbacks* callbacks() const { return &callbacks_; }

  /// Until so many have done their harm. Another version of the library may start fewer.
  static void await_threads(unsigned count) {
    std::unique_lock lock(count_mutex);
    counted.wait_for(lock, std::chrono::seconds(5), [&] { return threads_started >= count; });
  }

 private:
  static void* note_thread(const mg_context* /*server*/, int /*kind*/) {
    const std::lock_guard lock(count_mutex);
    ++threads_started;
    counted.notify_one();
    return nullptr;
  }

  static inline std::mutex turn_mutex;  // A second server must not save the first one's change.
  static inline std::mutex count_mutex;
  static inline std::condition_variable counted;
  static inline unsigned threads_started = 0;

  const std::lock_guard<std::mutex> turn_{turn_mutex};
  struct sigaction before_ {};
  CivetCallbacks callbacks_;
};

}  // namespace stile::operations
