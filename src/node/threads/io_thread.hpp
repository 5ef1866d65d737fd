// One I/O thread, with its own tasks, epoll set and timers (docs/threads.md).
//
// Other threads reach it only by its inbox, which takes no lock. All else here is its own, but
// for the figures that it publishes, which are only ever used as estimates.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <thread>

#include "node/threads/load.hpp"
#include "node/threads/task.hpp"
#include "node/threads/work_log.hpp"
#include "stile/error.hpp"
#include "values/cores.hpp"
#include "values/file.hpp"

namespace stile::node {

class Scheduler;

/// What a thread has last seen of all the node's threads.
struct Survey {
  std::size_t waiting_tasks = 0;
  unsigned free_threads = 0;  ///< That have little to do, or have yet to be started.
  bool starved = false;       ///< Those that work are kept waiting for cores.
};

class IoThread {
 public:
  explicit IoThread(Scheduler& scheduler) : scheduler_(scheduler) {}
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;

  /// If it fails, it may be tried again.
  [[nodiscard]] Status start();
  [[nodiscard]] bool has_started() const { return started_.load(std::memory_order_acquire); }
  /// Once the scheduler is stopping. Its tasks are left as they are, in no list of the thread's.
  void join();

  /// From any thread that has set the task's kPosted.
  void deliver(Task& task, Signals* signals);
  void signal() const;
  /// From any thread. It has long been in one run, so its other tasks get nowhere.
  [[nodiscard]] bool is_stuck(Instant now) const;

  // On the thread itself.
  [[nodiscard]] int epoll() const { return epoll_.get(); }
  [[nodiscard]] const Survey& survey() const { return survey_; }
  /// For how long it has computed since `then`, at least.
  [[nodiscard]] Duration worked_since(Instant then) const { return work_log_.since(then); }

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
  [[nodiscard]] bool has_mail() const { return inbox_.load() != nullptr; }
  void take_mail();
  void make_ready(Task& task);
  [[nodiscard]] Task& pop();
  void run(Task& task);
  [[nodiscard]] Task::Next call(Task& task);
  void finish(Task& task);
  [[nodiscard]] IoThread* wanted_place(const Task& task, const Task::Next& next);
  [[nodiscard]] IoThread* roomier_place(Task& task, Instant now);
  /// False if `to` is nobody else.
  bool hand_over(Task& task, IoThread* to);

  [[nodiscard]] Instant stay_awake_until() const;
  void wait_for_work();
  void poll(bool block);
  void add_timer(Task& task, Instant at);
  void drop_timer(Task& task);
  void expire_timers();
  void arm_clock();

  // Fixed before it starts.
  Scheduler& scheduler_;
  values::Cores cores_;  // Empty if it runs wherever its maker may.
  values::File epoll_;
  values::File clock_;
  values::File bell_;
  std::thread thread_;
  std::atomic<bool> started_{false};

  // The thread sets `asleep_` and then looks in the inbox; others do it the other way round. So
  // one of the two notices. Whoever clears the flag owes the thread a signal.
  alignas(64) std::atomic<Task*> inbox_{nullptr};  // Newest first.
  std::atomic<bool> asleep_{false};

  alignas(64) Load load_;
  CoreWait core_wait_;
  std::atomic<std::size_t> waiting_tasks_{0};
  std::atomic<Instant> running_since_{kNever};

  alignas(64) ReadyQueue ready_;
  std::size_t ready_with_lanes_ = 0;
  Timers timers_;
  Instant clock_set_for_ = kNever;
  Instant polled_at_{};
  Instant worked_at_{};
  Duration usual_wait_ = std::chrono::milliseconds(1);
  Instant in_step_until_{};
  Instant surveyed_at_{};
  // When it last found no thread with room: for other work, and for bulk.
  std::array<Instant, 2> crowded_out_at_{};
  bool in_bulk_ = false;  // The last connection that it ran.
  Survey survey_;
  WorkLog work_log_;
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
