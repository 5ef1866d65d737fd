// Threads that fill and check blocks, so that those that keep time never do.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "stile/doorbell.hpp"

namespace stile::bench::replay {

/// Work in parts that may run at once. It must stay where it is until finished.
class Job {
 public:
  /// What the parts wrote is visible once this says so.
  [[nodiscard]] bool finished() const { return unfinished_parts_.load() == 0; }

 private:
  friend class Crew;
  std::function<void(std::size_t part)> work_;
  std::size_t unstarted_parts_ = 0;
  std::atomic<std::size_t> unfinished_parts_ = 0;
};

/// Jobs take turns part by part, so a huge block does not hold up a small one.
/// Threads are added when there is work for them, and sleep when there is none.
class Crew {
 public:
  /// Rings `doorbell` after each job that run() left unfinished.
  /// A crew that is `absent` leaves every job to the thread that calls run().
  explicit Crew(Doorbell& doorbell, bool absent = false);
  ~Crew();

  /// If so, that thread should look at the clock and the transport between two jobs.
  [[nodiscard]] bool absent() const { return absent_; }

  /// A job that touches few `bytes` takes less time than waking a thread would,
  /// and is finished on return.
  void run(Job& job, std::size_t bytes, std::size_t parts, std::function<void(std::size_t)> work);

 private:
  void serve();

  Doorbell& doorbell_;
  const bool absent_;
  std::mutex mutex_;
  std::condition_variable work_arrived_;
  std::deque<Job*> queue_;
  std::size_t parts_in_hand_ = 0;  ///< Queued or running.
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace stile::bench::replay
