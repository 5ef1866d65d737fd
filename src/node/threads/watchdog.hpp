// Starts a stand-in for an I/O thread that is blocked in one run, as by a page that is slow to
// fault in (docs/internals/threads.md). No thread can tell beforehand that a page will be slow,
// or leave it afterwards. So the rest of its work leaves instead.
//
// To take a thread for blocked when it is not costs one start of a thread, and nothing else.
//
// Only a thread that is awake can block. So in a node with little to do, the first to wake sets the
// watchdog's alarm and the last to sleep stops it, and the watchdog itself sleeps on. Where they
// wake often it is cheaper to let it ring (journal/a-quiet-rank.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <span>
#include <thread>

#include "node/threads/alarm.hpp"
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

  /// From an I/O thread, in turn. It makes runs only between the two.
  void note_awake(Instant now);
  void note_asleep();
  /// From a thread that ends because another has its place, or for it if it was left behind.
  void note_surplus_gone();

 private:
  enum class State : std::uint8_t {
    off,      ///< No I/O thread is awake, and the alarm is stopped.
    set,      ///< One of them has set it, and the last of them is to stop it.
    ticking,  ///< It is the watchdog's own.
  };
  struct Look {
    std::uint64_t turns = 0;  ///< Two for each run since the last look.
    Duration longest_run{};
  };
  struct Sighting {
    std::uint64_t turn = 0;
    Duration unchanged_for{};  // The end in our own ticks, since the process may have been stopped.
    bool relieved = false;
  };

  // With the lock held.
  void rouse();
  /// False if an I/O thread is awake.
  bool switch_off();

  void watch();
  Look look(std::span<Sighting> sightings, Duration tick, Duration timeout);
  [[nodiscard]] bool relieve(IoThread& thread, std::uint64_t turn) noexcept;

  Scheduler& scheduler_;
  std::thread thread_;

  // Whoever switches it off does so and then counts the threads; they do it the other way round.
  alignas(64) std::atomic<State> state_{State::off};  // Changed under the lock.
  std::atomic<unsigned> awake_{0};
  std::atomic<unsigned> surplus_{0};  // Threads beyond one in each place.

  std::mutex mutex_;
  Alarm alarm_;
  Instant counted_since_{};
  unsigned settings_ = 0;  // By the I/O threads, since then.
  bool has_lost_a_thread_ = false;
  bool stopping_ = false;

  // Its own thread's.
  std::list<Runner> stand_ins_;
  Instant start_failed_at_ = Instant::min();
};

}  // namespace stile::node
