#include "node/completions.hpp"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <bit>
#include <mutex>

#include "lanes/socket.hpp"
#include "node/threads/task.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace node {
namespace {

constexpr std::size_t kMaxUnread = 1 << 20;

}  // namespace

Completions::Place::Place(Completions& completions) : completions_(&completions) {
  std::size_t taken = completions.places_.load(std::memory_order_relaxed);
  do {
    if (taken >= completions.room_.load(std::memory_order_acquire))
      completions.make_room(taken + 1);
  } while (!completions.places_.compare_exchange_weak(taken, taken + 1, std::memory_order_relaxed));
}

void Completions::make_room(std::size_t places) {
  const std::lock_guard lock(mutex_);
  const std::size_t room = std::max(std::bit_ceil(places), room_.load(std::memory_order_relaxed));
  queue_.reserve(room);
  room_.store(room, std::memory_order_release);
}

void Completions::push(std::span<const Completion> completions) {
  const std::lock_guard lock(mutex_);
  const bool was_empty = queue_.empty();
  for (const Completion& completion : completions) queue_.push(completion);
  size_changed(was_empty);
}

std::size_t Completions::poll(std::span<Completion> out) {
  if (empty_.load()) return 0;
  const std::lock_guard lock(mutex_);
  const bool was_empty = queue_.empty();
  std::size_t count = 0;
  for (; count < out.size() && !queue_.empty(); queue_.pop()) out[count++] = queue_.front();
  places_.fetch_sub(count, std::memory_order_relaxed);
  // A reader that keeps up touches little of the room.
  if (queue_.empty()) queue_.rewind();
  size_changed(was_empty);
  return count;
}

void Completions::size_changed(bool was_empty) {
  if (const bool full = queue_.size() >= kMaxUnread; full != is_full()) full_.store(full);
  if (was_empty == queue_.empty()) return;
  empty_.store(queue_.empty());
  if (!event_) return;
  const os::Uncancellable uncancellable;
  eventfd_t value = 1;
  was_empty ? eventfd_write(event_.get(), value) : eventfd_read(event_.get(), &value);
}

std::size_t Completions::wait(std::span<Completion> out, std::chrono::nanoseconds timeout) {
  if (const std::size_t count = poll(out); count > 0 || out.empty()) return count;
  const Instant start = clock_now();
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    const std::size_t count = poll(out);
    const Duration waited = clock_now() - start;
    if (count > 0 || waited >= timeout) return count;
    doorbell_.wait(seen, timeout - waited);
  }
}

Result<int> Completions::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!event_) {
    event_ = os::File(eventfd(queue_.empty() ? 0 : 1, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!event_) return lanes::system_failure("make a descriptor for a completion queue");
  }
  return event_.get();
}

}  // namespace node

CompletionQueue::CompletionQueue(Doorbell* doorbell)
    : queue_(std::make_shared<node::Completions>(doorbell)) {}

std::size_t CompletionQueue::poll(std::span<Completion> out) const {
  return queue_.inherited() ? 0 : queue_->poll(out);
}

std::size_t CompletionQueue::wait(std::span<Completion> out,
                                  std::chrono::nanoseconds timeout) const {
  // Here nothing has been taken, and a thread that only sends and waits has no other such point.
  if (timeout.count() > 0) ::pthread_testcancel();
  return queue_.inherited() ? 0 : queue_->wait(out, timeout);
}

std::optional<Completion> CompletionQueue::wait(std::chrono::nanoseconds timeout) const {
  Completion completion;
  if (wait({&completion, 1}, timeout) == 0) return std::nullopt;
  return completion;
}

void CompletionQueue::also_ring(Doorbell& doorbell) const {
  if (!queue_.inherited()) queue_->also_ring(doorbell);
}

Result<int> CompletionQueue::descriptor() const {
  if (queue_.inherited()) return Birth::refusal();
  return queue_->descriptor();
}

}  // namespace stile
