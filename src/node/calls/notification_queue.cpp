#include "node/calls/notification_queue.hpp"

#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "lanes/socket.hpp"
#include "node/threads/task.hpp"
#include "protocol/credit.hpp"
#include "values/uncancellable.hpp"

namespace stile {
namespace node {

void NotificationQueue::push(const std::shared_ptr<Sender>& sender, Bytes data) {
  Entry entry{sender, {data.begin(), data.end()}};
  const std::size_t cost = protocol::notification_cost(data.size());
  const std::lock_guard lock(mutex_);
  entries_.push_back(std::move(entry));
  sender->queued_bytes += cost;
  queued_bytes_ += cost;
  changed();
}

void NotificationQueue::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed();
  }
  announce();
}

std::optional<Notification> NotificationQueue::poll() {
  if (size() == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) return std::nullopt;
  Entry& oldest = entries_.front();
  // The address first: if there is no memory for it, the notification stays.
  Notification notification{oldest.sender->address, std::move(oldest.data)};
  const std::size_t cost = protocol::notification_cost(notification.data.size());
  oldest.sender->queued_bytes -= cost;
  queued_bytes_ -= cost;
  entries_.pop_front();
  changed();
  return notification;
}

void NotificationQueue::changed() {
  size_ = entries_.size();
  const bool readable = !entries_.empty() || closed_;
  if (!event_ || std::exchange(event_is_readable_, readable) == readable) return;
  const values::Uncancellable uncancellable;
  eventfd_t value = 1;
  readable ? eventfd_write(event_.get(), value) : eventfd_read(event_.get(), &value);
}

Result<bool> NotificationQueue::wait(std::chrono::nanoseconds timeout) {
  const Instant start = clock_now();
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    const bool closed = closed_;
    if (size() > 0) return true;
    if (closed) return fail(Errc::closed);
    const Duration waited = clock_now() - start;
    if (waited >= timeout) return false;
    doorbell_.wait(seen, timeout - waited);
  }
}

Result<int> NotificationQueue::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!event_) event_ = values::File(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event_) return lanes::system_failure("make a descriptor for notifications");
  changed();
  return event_.get();
}

}  // namespace node

Notifications::Notifications(std::shared_ptr<node::NotificationQueue> queue)
    : queue_(std::move(queue)) {}

std::optional<Notification> Notifications::poll() const {
  return queue_.inherited() ? std::nullopt : queue_->poll();
}

Result<Notification> Notifications::receive(std::chrono::nanoseconds timeout) const {
  timeout = std::max(timeout, std::chrono::nanoseconds::zero());
  for (const Instant start = node::clock_now();;) {
    if (auto notification = poll()) return std::move(*notification);
    const Result<bool> arrived = wait(timeout - (node::clock_now() - start));
    if (!arrived) return tl::unexpected(arrived.error());
    if (!*arrived) return fail(Errc::try_again, "no notification came in time");
  }
}

Result<bool> Notifications::wait(std::chrono::nanoseconds timeout) const {
  if (queue_.inherited()) return Birth::refusal();
  return queue_->wait(timeout);
}

Result<int> Notifications::descriptor() const {
  if (queue_.inherited()) return Birth::refusal();
  return queue_->descriptor();
}

std::size_t Notifications::size() const {
  return queue_.inherited() ? 0 : queue_->size();
}

}  // namespace stile
