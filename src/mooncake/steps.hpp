// Procedures that wait, as coroutines. A caller can run one to its end, or leave it to a thread
// that tends thousands, and the procedure is written once, from top to bottom.
#pragma once

#include <algorithm>
#include <coroutine>
#include <exception>
#include <optional>
#include <thread>
#include <utility>

#include "stile/doorbell.hpp"
#include "stile/transfers.hpp"
#include "values/time.hpp"

namespace stile::mooncake {

[[nodiscard]] inline Instant steady_now() {
  return std::chrono::steady_clock::now();
}

/// `timeout` from now, which may be for ever.
[[nodiscard]] inline Instant after(Duration timeout) {
  const Instant now = steady_now();
  return timeout < kNever - now ? now + timeout : kNever;
}

/// What to sleep on until the next step is worth taking. A step may be taken at any time.
struct Pause {
  Duration longest{};
  const Transfer* transfer = nullptr;
  Doorbell* doorbell = nullptr;  ///< One that rings only once.

  void sleep(Duration most) const {
    const Duration time = std::min(longest, most);
    if (transfer != nullptr) {
      std::ignore = transfer->wait(time);
    } else if (doorbell != nullptr) {
      doorbell->wait(0, time);
    } else {
      std::this_thread::sleep_for(time);
    }
  }
};

/// Where a procedure, with all that it has called, stands between two steps.
struct Progress {
  std::coroutine_handle<> innermost;
  Pause pause;
};

/// In one of these, `co_await` another for its result, and `co_yield` a Pause to end a step.
template <typename T>
class [[nodiscard]] Steps {
 public:
  // NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type {
    struct Return : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle self) noexcept { return self.promise().caller; }
    };

    Steps get_return_object() { return Steps(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    Return final_suspend() noexcept { return {}; }
    void return_value(T result) { value.emplace(std::move(result)); }
    void unhandled_exception() { thrown = std::current_exception(); }
    std::suspend_always yield_value(const Pause& pause) {
      // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): it does not see a promise being made.
      *progress = {Handle::from_promise(*this), pause};
      return {};
    }

    Progress own{Handle::from_promise(*this), {}};
    Progress* progress = &own;  ///< That of the outermost.
    std::coroutine_handle<> caller = std::noop_coroutine();
    std::optional<T> value{};
    std::exception_ptr thrown{};
  };

  [[nodiscard]] bool await_ready() const { return false; }
  template <typename Promise>
  Handle await_suspend(std::coroutine_handle<Promise> caller) {
    handle_.promise().progress = caller.promise().progress;
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return take(); }
  // NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

  Steps(Steps&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Steps& operator=(Steps&&) = delete;
  ~Steps() {
    if (handle_) handle_.destroy();
  }

  /// Takes steps for so long, and at least one. False if there are more.
  [[nodiscard]] bool run_for(Duration time) {
    const Progress& progress = handle_.promise().own;
    for (const Instant stop_at = after(time); !handle_.done();) {
      progress.innermost.resume();
      if (handle_.done()) break;
      const Duration left = stop_at - steady_now();
      if (left <= Duration()) return false;
      progress.pause.sleep(left);
    }
    return true;
  }

  /// Once, when it has ended. It throws what the procedure has thrown.
  [[nodiscard]] T take() {
    if (handle_.promise().thrown) std::rethrow_exception(handle_.promise().thrown);
    return std::move(*handle_.promise().value);
  }

 private:
  explicit Steps(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace stile::mooncake
