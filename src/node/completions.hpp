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
  /// Room for one completion, taken before its operation is accepted, so that an
  /// outcome can be told when memory has run out. It is given back unless it is kept.
  class Place {
   public:
    explicit Place(Completions& completions);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      if (completions_ != nullptr) completions_->places_.fetch_sub(1, std::memory_order_relaxed);
    }
    void keep() { completions_ = nullptr; }

   private:
    Completions* completions_;
  };

  explicit Completions(Doorbell* doorbell)
      : doorbell_(doorbell != nullptr ? *doorbell : own_doorbell_) {}

  /// In two steps, so that nobody is woken into a lock that the caller still holds.
  /// Each completion has had a Place kept for it.
  void push(std::span<const Completion> completions);
  void announce() {
    doorbell_.ring();
    if (Doorbell* second = second_doorbell_.load()) second->ring();
  }
  void also_ring(Doorbell& doorbell) { second_doorbell_.store(&doorbell); }

  [[nodiscard]] std::size_t poll(std::span<Completion> out);
  [[nodiscard]] std::size_t wait(std::span<Completion> out, std::chrono::nanoseconds timeout);
  [[nodiscard]] Result<int> descriptor();

  [[nodiscard]] bool is_full() const { return full_.load(std::memory_order_relaxed); }

 private:
  void make_room(std::size_t places);
  void size_changed(bool was_empty);

  Doorbell own_doorbell_;
  Doorbell& doorbell_;
  std::atomic<Doorbell*> second_doorbell_{nullptr};
  Mutex mutex_;
  protocol::Ring<Completion> queue_;
  os::File event_;  // Made on demand: keeping it true costs system calls.
  std::atomic<bool> empty_{true};
  // Every tagged operation uses these, and the I/O threads seldom do.
  alignas(64) std::atomic<bool> full_{false};
  std::atomic<std::size_t> places_{0};  // Owed or unread. Never more than there is room for.
  std::atomic<std::size_t> room_{0};
};

}  // namespace stile::node
