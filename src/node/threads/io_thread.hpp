// One I/O thread, with its own tasks, epoll set and timers (docs/internals/threads.md).
//
// Other threads reach it only by its inbox, which takes no lock. All else here is its own, but
// for the figures that it publishes, which are only ever used as estimates.
//
// A run touches none of that but the epoll set. So while one is blocked, a stand-in may take the
// place of the system's thread, for good. That one ends when its run does.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <optional>
#include <thread>

#include "node/threads/alarm.hpp"
#include "node/threads/load.hpp"
#include "node/threads/runner.hpp"
#include "node/threads/task.hpp"
#include "os/cores.hpp"
#include "os/file.hpp"
#include "stile/error.hpp"

namespace stile::node {

class Scheduler;

/// What a thread has last seen of all the node's threads.
struct Survey {
  std::size_t waiting_tasks = 0;
  std::size_t waiting_in_bulk = 0;  ///< Those of them that are in that line.
  unsigned free_threads = 0;        ///< With little to do or not yet started, and an idle core.
  bool starved = false;             ///< Those that work are kept waiting for cores.
  bool own_run_is_bulk = false;     ///< The task that it is running has come from that line.
  float own_load = 0;               ///< Its own Load.
  Duration own_lag{};               ///< How long small work has been waiting for this thread.

  /// Those with which that task competes. Bulk work does not wait for a crowd in another line.
  [[nodiscard]] std::size_t waiting_alike() const {
    return own_run_is_bulk ? waiting_in_bulk : waiting_tasks;
  }
};

class IoThread {
 public:
  explicit IoThread(Scheduler& scheduler) : scheduler_(scheduler) {}
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;

  /// If it fails, it may be tried again.
  [[nodiscard]] Status start();
  [[nodiscard]] bool has_started() const { return started_.load(std::memory_order_acquire); }
  /// Once it has been signalled to stop, and its stand-ins have ended. Its tasks are left as they
  /// are, in no list of the thread's.
  void join();
  /// Frees the first thread, which ends early if it is relieved. Only for the watchdog.
  void join_if_ended();

  /// From any thread that has set the task's kPosted.
  void deliver(Task& task, Signals* signals);
  void signal() const;
  /// From any thread. It has long been in one run with no stand-in, so its other tasks get nowhere.
  [[nodiscard]] bool is_stuck(Instant now) const;

  // For the watchdog.
  /// It rises as each run begins and ends.
  [[nodiscard]] std::uint64_t turn() const { return turn_.load(); }
  [[nodiscard]] static bool is_a_run(std::uint64_t turn) { return turn % 2 == 1; }
  /// Zero between runs.
  [[nodiscard]] Duration time_in_run(Instant now) const {
    return now - std::min(now, running_since_.load(std::memory_order_relaxed));
  }
  /// It is on a core, or waits for one. False if the system does not say.
  [[nodiscard]] bool is_runnable() const;
  /// Takes over on the calling thread, unless that run is over.
  void stand_in(std::uint64_t turn);

  // From a task's run.
  [[nodiscard]] int epoll() const { return epoll_.get(); }
  /// A task has been woken since the run began: perhaps this one.
  [[nodiscard]] bool has_mail() const { return inbox_.load() != nullptr; }
  /// Others were ready when it began.
  [[nodiscard]] bool keeps_tasks_waiting() const { return waiting_tasks_.load() > 0; }
  [[nodiscard]] static Survey survey();
  /// For how long it has computed since `then`, at least.
  [[nodiscard]] static Duration worked_since(Instant then);

 private:
  friend class Scheduler;

  struct DueAt {
    using type = Instant;
    Instant operator()(const Task& task) const { return task.timer_; }
  };
  using Timers = boost::intrusive::multiset<
      Task, boost::intrusive::key_of_value<DueAt>,
      boost::intrusive::member_hook<Task, decltype(Task::among_timers_), &Task::among_timers_>>;

  void work();
  void take_mail();
  void make_ready(Task& task);
  void promote_those_kept_waiting();
  [[nodiscard]] Task& pop();
  /// False if a stand-in has taken over meanwhile.
  [[nodiscard]] bool run(Task& task);
  [[nodiscard]] std::optional<Task::Next> call(Task& task, Instant now);
  [[nodiscard]] Duration lag(Instant now) const;
  void requeue(Task& task, const Task::Next& next, Instant began);
  void finish(Task& task);
  [[nodiscard]] IoThread* home_of(Task& task, Instant now);
  [[nodiscard]] IoThread* wanted_place(Task& task, const Task::Next& next);
  [[nodiscard]] IoThread* roomier_place(Task& task, Instant now);
  /// False if `to` is nobody else.
  bool hand_over(Task& task, IoThread* to);

  [[nodiscard]] Instant stay_awake_until() const;
  void wait_for_work();
  void sleep(Instant now);
  void poll(bool block);
  void add_timer(Task& task, Instant at);
  void drop_timer(Task& task);
  void spare_wakeups(Instant now);
  [[nodiscard]] static bool may_trim(Task& task, Instant now);
  void expire_timers(Instant now);
  void set_clock(bool exactly);

  // Fixed before it starts.
  Scheduler& scheduler_;
  os::Cores cores_;  // Empty if it runs wherever its maker may.
  os::File epoll_;
  Alarm clock_;
  os::File bell_;
  Runner first_;
  std::atomic<bool> started_{false};

  // The thread sets `asleep_` and then looks in the inbox; others do it the other way round. So
  // one of the two notices. Whoever clears the flag owes the thread a signal.
  alignas(64) std::atomic<Task*> inbox_{nullptr};  // Newest first.
  std::atomic<bool> asleep_{false};

  alignas(64) Load load_;
  CoreWait core_wait_;
  std::atomic<std::size_t> waiting_tasks_{0};
  std::atomic<std::size_t> waiting_in_bulk_{0};
  std::atomic<Duration> lag_{};  // As of its last run.
  std::atomic<Instant> running_since_{kNever};
  // Whoever raises it from a run has all that follows: that run's thread, or a stand-in.
  std::atomic<std::uint64_t> turn_{0};
  std::atomic<pid_t> system_id_{0};

  alignas(64) ReadyQueue ready_;
  std::shared_ptr<Runner::State> runner_;
  Task* running_ = nullptr;
  std::size_t ready_with_lanes_ = 0;
  Timers timers_;
  Instant clock_set_for_ = kNever;  // It is needed only for sleeping.
  Instant polled_at_{};
  Instant worked_at_{};
  Instant rested_at_{};  // When its last long sleep ended.
  Duration usual_wait_ = std::chrono::milliseconds(1);
  Instant surveyed_at_{};
  Instant promoted_at_{};
  // When it last found no thread with room: for other work, and for bulk.
  std::array<Instant, 2> crowded_out_at_{};
  bool is_watched_ = false;  // The watchdog takes it for awake.
  bool in_bulk_ = false;     // The last connection that it ran.
};

/// Wakes threads once its owner has let go of a lock, which they would otherwise wake to wait for.
class Signals {
 public:
  Signals() = default;
  Signals(const Signals&) = delete;
  Signals& operator=(const Signals&) = delete;
  ~Signals() { send(); }

  void add(const IoThread& thread) {
    if (count_ == threads_.size()) send();
    threads_[count_++] = &thread;
  }
  void send() {
    for (std::size_t at = 0; at < count_; ++at) threads_[at]->signal();
    count_ = 0;
  }

 private:
  std::array<const IoThread*, 16> threads_;
  std::size_t count_ = 0;
};

}  // namespace stile::node
