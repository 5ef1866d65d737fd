#include "handoff/inbox/outbox_thread.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <array>

#include "handoff/inbox/outbox_driver.hpp"
#include "os/thread.hpp"

namespace stile::handoff {
namespace {

struct Current {
  Birth birth;
  std::mutex mutex;
  std::weak_ptr<OutboxThread> thread;
  Current* parents = nullptr;  // Only so that it is no leak.
};

/// A forked child gets one of its own, since its parent's may be locked.
Current& current() {
  static std::atomic<Current*> latest{nullptr};
  Current* known = latest.load();
  if (known != nullptr && !known->birth.inherited()) return *known;
  auto made = std::make_unique<Current>();
  made->parents = known;
  return latest.compare_exchange_strong(known, made.get()) ? *made.release() : *known;
}

}  // namespace

Result<std::shared_ptr<OutboxThread>> OutboxThread::share() try {
  Current& ours = current();
  const std::lock_guard lock(ours.mutex);
  std::shared_ptr<OutboxThread> thread = ours.thread.lock();
  if (!thread) ours.thread = thread = std::make_shared<OutboxThread>();
  return thread;
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

OutboxThread::OutboxThread() : thread_(os::start_thread([this] { run(); })) {
  completions_.also_ring(doorbell_);
}

OutboxThread::~OutboxThread() {
  stopping_ = true;
  doorbell_.ring();
  thread_.join();
}

void OutboxThread::add(Tag tag, std::shared_ptr<OutboxDriver> driver) {
  const std::lock_guard lock(mutex_);
  drivers_.emplace(tag.value, std::move(driver));
}

void OutboxThread::remove(Tag tag) {
  const std::lock_guard lock(mutex_);
  drivers_.erase(tag.value);
}

void OutboxThread::wake_by(Instant due_at) {
  const std::lock_guard lock(mutex_);
  if (due_at >= wake_at_) return;
  wake_at_ = due_at;
  doorbell_.ring();
}

Doorbell* OutboxThread::take_over() {
  if (is_taken_over_.exchange(true)) return nullptr;
  completions_.also_ring(callers_doorbell_);
  return &callers_doorbell_;
}

void OutboxThread::hand_back() {
  completions_.also_ring(doorbell_);
  is_taken_over_ = false;
  handle_completions();  // Whatever has rung the other doorbell is in the queue by now.
}

void OutboxThread::run() {
  ::pthread_setname_np(::pthread_self(), "stile-outboxes");
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    if (stopping_) return;
    handle_completions();
    const Instant wake_at = handle_timeouts();
    doorbell_.wait(seen, wake_at - Instant::clock::now());
  }
}

void OutboxThread::handle_completions() {
  const std::lock_guard in_order(in_order_);
  std::array<Completion, 64> all;
  const auto end = all.begin() + completions_.poll(all);
  for (auto first = all.begin(); first != end;) {
    const auto last = std::find_if(first, end, [&](auto& each) { return each.tag != first->tag; });
    std::unique_lock lock(mutex_);
    const auto found = drivers_.find(first->tag);
    const auto driver = found != drivers_.end() ? found->second : nullptr;
    lock.unlock();
    if (driver) driver->handle_completions({first, last});
    first = last;
  }
  if (end == all.end()) doorbell_.ring();  // There may be more.
}

/// Gives when it is next needed.
Instant OutboxThread::handle_timeouts() {
  std::unique_lock lock(mutex_);
  const Instant now = Instant::clock::now();
  if (now < wake_at_) return wake_at_;
  wake_at_ = kNever;
  for (auto next = drivers_.begin(); next != drivers_.end();) {
    if (const Instant due_at = next->second->due_at(); now < due_at) {
      wake_at_ = std::min(wake_at_, due_at);
      ++next;
      continue;
    }
    const auto [tag, driver] = *next;
    lock.unlock();
    driver->handle_completions({});
    lock.lock();
    next = drivers_.upper_bound(tag);
  }
  return wake_at_;
}

}  // namespace stile::handoff
