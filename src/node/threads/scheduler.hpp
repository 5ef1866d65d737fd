// A node's I/O threads: how many, on which cores, and which has room (docs/internals/threads.md).
//
// Each lane has a first thread, its *home*, so that one block is copied on as many cores as there
// are lanes, and light traffic stays on few. A thread that has more than it can do passes
// connections to others, which start when they are first needed.
//
// A node is *quiet* if it has never made a large copy, and no thread has lately had much to do. Its
// connections then *lodge* with the first thread that has their cores (journal/a-quiet-rank.md).
//
// The lock is taken when a task begins, ends or moves, and never to run or to wake one.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <span>

#include "node/mutex.hpp"
#include "node/threads/io_thread.hpp"
#include "node/threads/spare_cores.hpp"
#include "node/threads/task.hpp"
#include "node/threads/watchdog.hpp"
#include "os/cores.hpp"
#include "stile/address.hpp"
#include "stile/error.hpp"

namespace stile::node {

class Scheduler {
 public:
  static constexpr unsigned kMaxThreads = 256;

  struct Lane {
    os::Cores cores{};  ///< Empty for any.
    bool fallback = false;
  };

  Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() { stop(); }

  /// There must be a thread for each different set of cores. Tasks may have been adopted already.
  [[nodiscard]] Status start(std::span<const Lane> lanes, unsigned most_threads,
                             Duration busy_poll);
  /// Waits for the threads, then destroys the tasks.
  void stop();

  // From any thread, with any locks held. None takes memory.
  /// Owns the task until it has finished. Its first runs are in `line`.
  void adopt(const std::shared_ptr<Task>& task, Line line = Line::small,
             Signals* signals = nullptr);
  /// The same for one that has nothing to do until it is woken. It waits on `thread`, or the first.
  void adopt_idle(const std::shared_ptr<Task>& task, IoThread* thread);
  void wake_all();

  /// For a caller's thread that has done a task's work, and caught what its run would have thrown.
  void count_allocation_failure() { allocation_failures_.fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t allocation_failures() const { return allocation_failures_; }
  [[nodiscard]] unsigned most_threads() const { return most_threads_; }
  [[nodiscard]] unsigned started_threads() const;
  /// How long small work is waiting for the thread that is furthest behind.
  [[nodiscard]] Duration lag(Instant now) const;
  /// Where a new connection on that lane would go, or null if that thread has not started.
  [[nodiscard]] IoThread* started_home(unsigned lane, Instant now) const {
    IoThread* const home = is_quiet(now) ? lodgings_[lane] : homes_[lane];
    return home->has_started() ? home : nullptr;
  }

 private:
  friend class IoThread;
  friend class Watchdog;

  // For the I/O threads. Only they start others, which so inherit the node's namespaces, priority
  // and cores, and not those of whoever happened to call.
  /// Null if it cannot be started.
  [[nodiscard]] IoThread* home(unsigned lane, bool to_lodge);
  [[nodiscard]] bool is_quiet(Instant now) const {
    return !has_had_bulk_.load(std::memory_order_relaxed) &&
           now >= loaded_until_.load(std::memory_order_relaxed);
  }
  void note_load(Instant now);
  /// For good, since a block after a pause must find its connections on their own threads.
  void note_bulk() {
    if (!has_had_bulk_.load(std::memory_order_relaxed)) has_had_bulk_ = true;
  }
  /// The first thread that has the lane's cores, or null if it is busy.
  [[nodiscard]] IoThread* gathering_place(unsigned lane, Instant now) const;
  /// A thread for the lane that would have less than `load` with one more task, or null.
  [[nodiscard]] IoThread* find_room(unsigned lane, Line line, float load, Instant now);
  [[nodiscard]] Survey survey(Instant now) const;
  void forget(Task& task);
  void note_running();
  [[nodiscard]] bool is_stopping() const { return stopping_.load(std::memory_order_relaxed); }
  [[nodiscard]] Duration busy_poll() const { return busy_poll_; }

  // With the lock held.
  void assign_homes(std::span<const Lane> lanes);
  void enlist(const std::shared_ptr<Task>& task, Line line, IoThread& thread);
  IoThread& add_thread(const os::Cores& cores);
  [[nodiscard]] IoThread* recruit(const os::Cores& cores) noexcept;
  [[nodiscard]] bool is_running(IoThread& thread) noexcept;

  [[nodiscard]] std::span<const std::unique_ptr<IoThread>> threads() const {
    return std::span(threads_).first(count_.load(std::memory_order_acquire));
  }

  // Fixed once it has started.
  unsigned home_count_ = 1;
  unsigned most_threads_ = 1;
  Duration busy_poll_{};
  std::unique_ptr<SpareCores> spare_cores_;
  /// By our lane's number. The last is for connections that cross none.
  std::array<IoThread*, kMaxLanes + 1> homes_{};
  std::array<IoThread*, kMaxLanes + 1> lodgings_{};

  // Those below `count_` never change, so any thread may look at them. A task only ever belongs
  // to one that has started, or to the first.
  std::array<std::unique_ptr<IoThread>, kMaxThreads> threads_;
  std::atomic<unsigned> count_{0};
  std::atomic<Instant> wide_at_{};   // About when an extra stream last made a large copy.
  std::atomic<Instant> train_at_{};  // About when a connection last had blocks queued.
  std::atomic<Instant> loaded_until_{};
  std::atomic<bool> has_had_bulk_{false};
  std::atomic<bool> running_{false};
  std::atomic<bool> stopping_{false};  // Set under the lock. No task or thread comes after.
  std::atomic<std::uint64_t> allocation_failures_{0};
  Watchdog watchdog_{*this};

  Mutex mutex_;
  Instant start_failed_at_ = Instant::min();
  boost::intrusive::list<
      Task, boost::intrusive::member_hook<Task, decltype(Task::among_all_), &Task::among_all_>>
      tasks_;
};

}  // namespace stile::node
