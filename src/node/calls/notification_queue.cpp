#include "node/calls/notification_queue.hpp"

#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "lanes/socket.hpp"
#include "node/threads/task.hpp"
#include "os/uncancellable.hpp"
#include "protocol/credit.hpp"

namespace stile {
namespace node {

bool NotificationQueue::push(const std::shared_ptr<Sender>& sender, Bytes data,
                             protocol::LeaseEnd expiry) {
  Entry entry{sender, {data.begin(), data.end()}};
  const std::lock_guard lock(mutex_);
  const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
  if (!aside_ || !text.starts_with(prefix_)) return add_in_time(std::move(entry), expiry);
  {
    const std::lock_guard its_lock(aside_->mutex_);
    if (!aside_->add_in_time(std::move(entry), expiry)) return false;
  }
  aside_->announce();
  return true;
}

bool NotificationQueue::add_in_time(Entry entry, protocol::LeaseEnd expiry) {
  is_adding_ = true;  // Before the clock is read.
  const auto clear = [](std::atomic<bool>* flag) { flag->store(false, std::memory_order_release); };
  const std::unique_ptr<std::atomic<bool>, decltype(clear)> adding(&is_adding_, clear);
  if (expiry.has_passed()) return false;
  add(std::move(entry));
  return true;
}

std::size_t NotificationQueue::size() {
  if (!is_adding_) return size_;
  const std::lock_guard lock(mutex_);
  return size_;
}

void NotificationQueue::add(Entry entry) {
  Entry* none = nullptr;
  Entry*& latest = folds_repeats_ ? latest_[entry.sender->address.incarnation] : none;
  if (latest != nullptr && latest->data == entry.data) {
    ++latest->repeats;
    ++repeats_;
  } else {
    latest = &entries_.emplace_back(std::move(entry));
    const std::size_t cost = protocol::notification_cost(latest->data.size());
    latest->sender->queued_bytes += cost;
    *queued_bytes_ += cost;
  }
  changed();
}

std::shared_ptr<NotificationQueue> NotificationQueue::set_aside(std::string_view prefix) {
  const std::lock_guard lock(mutex_);
  if (aside_) return aside_;
  prefix_ = prefix;
  aside_ = std::make_shared<NotificationQueue>();
  aside_->folds_repeats_ = true;
  aside_->queued_bytes_ = queued_bytes_;
  aside_->closed_ = closed_.load();
  return aside_;
}

std::size_t NotificationQueue::total_size() {
  const std::lock_guard lock(mutex_);
  return size() + (aside_ ? aside_->size() : 0);
}

std::size_t NotificationQueue::awaiting_a_reader() {
  const auto awaiting = [](NotificationQueue& queue) {
    const std::size_t size = queue.size();
    return queue.has_reader_ ? size : 0;
  };
  std::unique_lock lock(mutex_);
  const std::shared_ptr<NotificationQueue> aside = aside_;
  lock.unlock();
  return awaiting(*this) + (aside ? awaiting(*aside) : 0);
}

void NotificationQueue::close() {
  for (NotificationQueue* next = this; next != nullptr;) {
    NotificationQueue& queue = *next;
    {
      const std::lock_guard lock(queue.mutex_);
      queue.closed_ = true;
      queue.changed();
      next = queue.aside_.get();
    }
    queue.announce();
  }
}

std::optional<Notification> NotificationQueue::poll() {
  if (size() == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) return std::nullopt;
  has_reader_ = true;
  Entry& oldest = entries_.front();
  if (oldest.repeats > 0) {
    Notification repeat{oldest.sender->address, oldest.data};
    --oldest.repeats;
    --repeats_;
    changed();
    return repeat;
  }
  // The address first: if there is no memory for it, the notification stays.
  Notification notification{oldest.sender->address, std::move(oldest.data)};
  const std::size_t cost = protocol::notification_cost(notification.data.size());
  oldest.sender->queued_bytes -= cost;
  *queued_bytes_ -= cost;
  const auto latest = latest_.find(notification.sender.incarnation);
  if (latest != latest_.end() && latest->second == &oldest) latest_.erase(latest);
  entries_.pop_front();
  taken_.store(taken() + 1, std::memory_order_relaxed);
  changed();
  return notification;
}

void NotificationQueue::changed() {
  size_ = entries_.size() + repeats_;
  const bool readable = !entries_.empty() || closed_;
  if (!event_ || std::exchange(event_is_readable_, readable) == readable) return;
  const os::Uncancellable uncancellable;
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
  if (!event_) event_ = os::File(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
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

Notifications Notifications::set_aside(std::string_view prefix) const {
  return queue_.inherited() ? *this : Notifications(queue_->set_aside(prefix));
}

std::size_t Notifications::size() const {
  return queue_.inherited() ? 0 : queue_->size();
}

}  // namespace stile
