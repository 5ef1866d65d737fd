// Threads that are made beforehand, and used again.
//
// Starting one maps memory, and on a crowded virtual machine that can stop the whole
// process for milliseconds. A relay that is slow to connect provokes more connections.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <future>
#include <mutex>

namespace stile::bench::relay {

/// Its threads end with the process, so it must not be destroyed.
class Workers {
 public:
  void add(std::size_t count);
  /// The job begins at once, on a new thread if all are busy.
  template <typename Job>
  std::future<void> start(Job job) {
    return post(std::packaged_task<void()>(std::move(job)));
  }

 private:
  std::future<void> post(std::packaged_task<void()> job);
  void spawn();
  void work();

  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::packaged_task<void()>> jobs_;
  std::size_t unclaimed_ = 0;
};

}  // namespace stile::bench::relay
