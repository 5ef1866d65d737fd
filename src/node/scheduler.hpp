// The I/O threads, and the tasks that they share (docs/threads.md).
//
// No connection belongs to a thread. Any idle thread runs any task that is ready,
// so one peer's lanes spread over the cores when they are free, and close ranks
// when they are not.
//
// Only adopt() takes memory. It takes all that its task can ever need here, so waking a
// task or setting its timer is possible when memory has run out.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "lanes/socket.hpp"
#include "node/mutex.hpp"
#include "node/ready_queue.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::node {

inline Instant clock_now() {
  return std::chrono::steady_clock::now();
}

/// When buffers that were last used `now` are to be given back. It is rounded, so that one
/// wakeup serves many.
inline Instant trim_time(Instant now) {
  using Quarters = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;
  return std::chrono::floor<Quarters>(now) + std::chrono::seconds(1);
}

/// Runs on one thread at a time, never blocks, and must put up with being run
/// for no reason.
class Task {
 public:
  struct Next {
    bool finished = false;
    bool again = false;  ///< There is more to do, after others have had a turn.
    /// It expects another thread to wake it by then. If there is nothing else to do,
    /// this one stays awake for that.
    Instant expected_by{};
    std::optional<Line> line{};  ///< Where its next run belongs, if it knows better.
    Instant at = kNever;
  };

  virtual ~Task() = default;

  /// `events` are the epoll events that have come since the last run.
  virtual Next run(std::uint32_t events) = 0;
  /// Takes over from a run that has thrown std::bad_alloc. Most tasks can just try later.
  virtual Next handle_no_memory() noexcept { return {.at = clock_now() + kAwaitMemory}; }

 protected:
  static constexpr Duration kAwaitMemory = std::chrono::milliseconds(10);
  /// A run that has lasted so long leaves the rest for its next turn.
  static constexpr Duration kLongTurn = std::chrono::milliseconds(1);

 private:
  friend class Scheduler;
  enum class State : std::uint8_t { idle, queued, running, rerun, finished };

  void join(Line line, std::uint8_t runs = 1);

  State state_ = State::idle;
  Line line_ = Line::small;
  std::uint8_t runs_in_line_ = 0;  // After so many more, it is small work again.
  std::uint64_t token_ = 0;        // Its slot, and how often that has been used.
  std::uint32_t events_ = 0;
  Instant timer_ = kNever;

  std::uint32_t watched_ = 0;  // The task's own: what epoll has yet to report.
  bool registered_ = false;
};

class Scheduler {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() { stop(); }

  [[nodiscard]] Status start(unsigned threads, Duration busy_poll);
  /// Waits for the threads, then destroys the tasks.
  void stop();

  // These three only queue tasks, and so may be called with locks held. A call of
  // notify() must follow.
  /// Owns the task until it has finished. Its first runs are in `line`.
  void adopt(std::shared_ptr<Task> task, Line line = Line::small);
  void enqueue(Task& task);
  void enqueue_all();

  /// Wakes threads for what is queued, unless those that are awake will soon get to it.
  void notify();

  /// From inside a run: it is about to copy enough to be worth a second thread.
  /// Until a run says so it is taken to be short, and what is queued waits for it.
  void going_long();

  /// From inside a run: for how long this thread has computed since `then`, at least.
  [[nodiscard]] static Duration worked_since(Instant then);

  /// Runs the task at `at`, or up to half a millisecond later.
  void set_timer(Task& task, Instant at);

  /// From inside its own run: run the task when one of `events` next holds for `fd`.
  [[nodiscard]] bool watch(Task& task, int fd, std::uint32_t events);
  /// From inside its own run, before closing `fd`.
  void unwatch(Task& task, int fd);

  /// For a caller's thread that has done a task's work, and caught what its run would have thrown.
  void count_allocation_failure() { allocation_failures_.fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t allocation_failures() const { return allocation_failures_; }

  /// How many tasks were waiting when one last began its run.
  [[nodiscard]] std::size_t backlog() const { return backlog_.load(std::memory_order_relaxed); }
  [[nodiscard]] unsigned threads() const { return thread_count_; }

 private:
  using Lock = std::unique_lock<Mutex>;
  using Timer = std::pair<Instant, std::uint64_t>;

  void work();
  void run_next(Lock& lock);
  Task::Next run_task(Task& task, std::uint32_t events);
  void wait_for_work(Lock& lock);
  void poll(Lock& lock, bool block);
  void dispatch(std::uint64_t token, std::uint32_t events);
  void hover(Lock& lock);
  void rest(Lock& lock);
  void wake_sleepers(Lock& lock);
  void make_ready(Task& task);
  void add_timer(Task& task, Instant at);
  void drop_stale_timers();
  void expire_timers();
  void arm_clock();
  [[nodiscard]] Task* find(std::uint64_t token) const;

  values::File epoll_;
  values::File clock_;
  values::File stop_signal_;
  std::vector<values::File> wake_signals_;  // Each wakes one sleeper.
  std::vector<std::thread> threads_;
  unsigned thread_count_ = 0;
  Duration busy_poll_{};

  Mutex mutex_;
  std::vector<std::shared_ptr<Task>> tasks_;
  std::vector<std::uint64_t> free_tokens_;
  ReadyQueue<Task*> ready_;
  // A heap, soonest first. An entry is stale unless it is its task's `timer_`. There is
  // room for a quarter more than there are tasks, so dropping the stale ones is rare.
  std::vector<Timer> timers_;
  Instant clock_set_for_ = kNever;
  std::uint64_t signals_sent_ = 0;  // A bit for each wake signal that is on its way.
  unsigned started_ = 0;
  unsigned sleepers_ = 0;
  unsigned short_runs_ = 0;
  unsigned hoverers_ = 0;  // Awake in the hope of a task that is expected back.
  // Busy polling: one thread looks for work, and the others rest outside epoll,
  // where every packet would wake them.
  bool spinning_ = false;
  unsigned resters_ = 0;
  unsigned roused_ = 0;
  std::condition_variable_any rousing_;
  bool stopping_ = false;
  Instant worked_at_{};
  std::atomic<bool> has_ready_{false};  // For looking without the lock.
  std::atomic<std::size_t> backlog_{0};
  std::atomic<std::uint64_t> allocation_failures_{0};
};

}  // namespace stile::node
