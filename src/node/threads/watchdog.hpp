// Starts a stand-in for an I/O thread that is blocked in one run, as by a page that is slow to
// fault in (docs/internals/threads.md). No thread can tell beforehand that a page will be slow,
// or leave it afterwards. So the rest of its work leaves instead.
//
// To take a thread for blocked when it is not costs one start of a thread, and nothing else.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "node/threads/runner.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::node {

class IoThread;
class Scheduler;

class Watchdog {
 public:
  explicit Watchdog(Scheduler& scheduler) : scheduler_(scheduler) {}
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;

  [[nodiscard]] Status start();
  /// Once the I/O threads have been told to stop. Waits for the stand-ins too, as Runner does.
  void stop();

  /// From an I/O thread that has just shown that it is in a run.
  void note_run() {
    if (dormant_.load()) rouse();
  }
  /// From a thread that ends because another has its place, or for it if it was left behind.
  void note_surplus_gone() { --surplus_; }

 private:
  struct Sighting {
    std::uint64_t turn = 0;
    Duration unchanged_for{};  // The end in our own ticks, since the process may have been stopped.
    bool relieved = false;
  };

  void rouse();
  void watch();
  /// How long the longest run has lasted. Nothing if there has been none since the last look.
  std::optional<Duration> look(std::span<Sighting> sightings, Duration tick, Duration timeout);
  [[nodiscard]] bool relieve(IoThread& thread, std::uint64_t turn) noexcept;

  Scheduler& scheduler_;
  std::thread thread_;

  // It sets `dormant_` and then looks at the threads; they do it the other way round.
  alignas(64) std::atomic<bool> dormant_{false};
  std::atomic<unsigned> surplus_{0};  // Threads beyond one in each place.

  alignas(64) std::mutex mutex_;  // Only to sleep by.
  std::condition_variable alarm_;
  bool stopping_ = false;

  // Its own thread's.
  std::list<Runner> stand_ins_;
  Instant start_failed_at_ = Instant::min();
};

}  // namespace stile::node
