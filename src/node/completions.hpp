// The queue behind a CompletionQueue.
#pragma once

#include <atomic>
#include <span>

#include "lanes/socket.hpp"
#include "node/mutex.hpp"
#include "protocol/ring.hpp"
#include "stile/completion.hpp"

namespace stile::node {

class Completions {
 public:
  explicit Completions(Doorbell* doorbell)
      : doorbell_(doorbell != nullptr ? *doorbell : own_doorbell_) {}

  /// In two steps, so that nobody is woken into a lock that the caller still holds.
  void push(std::span<const Completion> completions);
  void announce() { doorbell_.ring(); }

  [[nodiscard]] std::size_t poll(std::span<Completion> out);
  [[nodiscard]] std::size_t wait(std::span<Completion> out, std::chrono::nanoseconds timeout);
  [[nodiscard]] Result<int> descriptor();

  [[nodiscard]] bool is_full() const { return full_.load(std::memory_order_relaxed); }

 private:
  void size_changed(bool was_empty);

  Doorbell own_doorbell_;
  Doorbell& doorbell_;
  Mutex mutex_;
  protocol::Ring<Completion> queue_;
  values::File event_;  // Made on demand: keeping it true costs system calls.
  std::atomic<bool> empty_{true};
  alignas(64) std::atomic<bool> full_{false};  // Read by every tagged operation.
};

}  // namespace stile::node
