// Simulated threads. A task is a coroutine, and each co_await in it is a place
// where the real one could lose its core while others go on.
#pragma once

#include <coroutine>
#include <exception>
#include <vector>

#include "sim/world.hpp"

namespace stile::sim {

class Task;

/// A thread that tasks share. They have it in the order in which they ask.
struct Core {
  Instant free_at{};
};

/// Tasks that are stopped, and killed, together.
class Process final : public Actor {
 public:
  /// Without a `core`, each task has one of its own.
  explicit Process(World& world, Core* core = nullptr) : world_(world), core_(core) {}

  /// kNever means until resume().
  void pause(Instant until);
  void resume();
  void kill() { dead_ = true; }

  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] bool dead() const { return dead_; }

 private:
  friend class Task;
  void act() override { resume(); }

  World& world_;
  Core* const core_;
  bool paused_ = false;
  bool dead_ = false;
  std::vector<Task*> stopped_;
};

struct Routine {
  struct promise_type {  // NOLINT(readability-identifier-naming)
    Routine get_return_object() {
      return {std::coroutine_handle<promise_type>::from_promise(*this)};
    }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
  std::coroutine_handle<> handle;
};

/// Runs only when it is woken, its socket is ready or its timer is due, so that
/// a lost wake-up is a hang.
class Task : public Actor {
 public:
  Task(World& world, Process& process) : world_(world), process_(process) {}
  ~Task() override;

  /// Starts the task, or has it run once more.
  void wake();
  /// Its socket has changed.
  void notify() {
    if (asleep_ && ready()) wake();
  }
  /// Brings a sleeping task's timer forward.
  void wake_by(Instant at) {
    if (asleep_ && at < due()) world_.clock.schedule(*this, at);
  }
  [[nodiscard]] bool finished() const { return routine_.handle && routine_.handle.done(); }

 protected:
  struct Suspension {
    bool skipped;
    [[nodiscard]] bool await_ready() const { return skipped; }
    void await_suspend(std::coroutine_handle<> /*task*/) const {}
    void await_resume() const {}
  };

  [[nodiscard]] Suspension preemption() { return delay(draw_delay()); }
  [[nodiscard]] Suspension delay(Duration span);
  /// Until wake(), until ready(), or until the time.
  [[nodiscard]] Suspension sleep(Instant until = kNever);

  World& world_;  // NOLINT(readability-identifier-naming)

 private:
  virtual Routine run() = 0;
  /// What epoll would say.
  [[nodiscard]] virtual bool ready() const { return false; }
  void act() final;
  [[nodiscard]] bool take_core();
  [[nodiscard]] Duration draw_delay();

  Process& process_;
  Routine routine_;
  bool asleep_ = true;
  bool woken_ = false;
  bool in_line_ = false;  // For its core.
};

}  // namespace stile::sim
