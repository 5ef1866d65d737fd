// The one thread that takes the completions, and keeps the timers, of a process's outboxes.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "stile/completion.hpp"
#include "values/time.hpp"

namespace stile::handoff {

class OutboxDriver;

class OutboxThread {
 public:
  /// It runs for as long as anybody holds it.
  [[nodiscard]] static Result<std::shared_ptr<OutboxThread>> share();

  OutboxThread();
  OutboxThread(const OutboxThread&) = delete;
  OutboxThread& operator=(const OutboxThread&) = delete;
  ~OutboxThread();

  [[nodiscard]] const CompletionQueue& completions() const { return completions_; }
  [[nodiscard]] Tag new_tag() { return {++tags_}; }

  /// It gets the completions that have this tag.
  void add(Tag tag, std::shared_ptr<OutboxDriver> driver);
  void remove(Tag tag);
  /// Some driver's due_at() has become this.
  void wake_by(Instant due_at);

  /// A caller that waits anyway may take the completions in its place, which saves a wakeup. They
  /// then ring the doorbell that this gives, until hand_back(). Null if another caller has it.
  [[nodiscard]] Doorbell* take_over();
  void handle_completions();
  void hand_back();

 private:
  void run();
  [[nodiscard]] Instant handle_timeouts();

  Doorbell doorbell_;
  Doorbell callers_doorbell_;
  const CompletionQueue completions_;  // They ring one of those two.
  std::atomic<bool> is_taken_over_{false};
  std::mutex in_order_;  // Held from polling for completions until they have been handled.
  std::atomic<std::uint64_t> tags_{0};
  std::atomic<bool> stopping_{false};

  std::mutex mutex_;  // Never held while a driver's is taken.
  std::map<std::uint64_t, std::shared_ptr<OutboxDriver>> drivers_;
  Instant wake_at_ = kNever;  // No driver is due earlier.

  std::thread thread_;
};

}  // namespace stile::handoff
