#include "memory/copy_queue.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::memory {
namespace {

// Age is counted in polls and not read off the clock. Otherwise a process that had been paused
// would give its device up on waking, before the thread had had a chance to look at it.
constexpr int kTicksInATimeout = 8;

}  // namespace

CopyQueue::CopyQueue(int device, const Wake& wake, const CopierOptions& options)
    : device_(device),
      tick_(options.timeout / kTicksInATimeout),
      wake_(wake),
      pool_(std::make_shared<PinnedPool>(options.buffers, options.buffer_bytes, wake)),
      most_ticks_(kTicksInATimeout) {
  new_.reserve(options.buffers);
}

bool CopyQueue::push(Copy& copy) {
  {
    const std::lock_guard lock(mutex_);
    if (failure_) return false;
    new_.push_back(unfinished_.emplace(unfinished_.end(), copy));
    recordings_asked_ += new_.back()->is_unheld ? 1 : 0;
    has_news_ = true;
  }
  changed_.notify_all();
  return true;
}

void CopyQueue::set_timeout(Duration timeout) {
  const std::lock_guard lock(mutex_);
  most_ticks_ = timeout / tick_;
}

void CopyQueue::cancel(CopyId id) {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : unfinished_) {
    if (entry.copy.id == id) entry.cancelled = true;
  }
  has_news_ = true;
  changed_.notify_all();
}

std::optional<EndedCopy> CopyQueue::poll(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now >= next_tick_) {
    next_tick_ = now + tick_;
    tick();
  }
  if (!ended_.empty()) {
    EndedCopy ended{ended_.front().code, std::move(ended_.front().copy)};
    ended_.pop_front();
    return ended;
  }
  if (!failure_ || next_to_report_ == unfinished_.end()) return std::nullopt;
  return EndedCopy{Errc::device_failed, {.id = next_to_report_++->copy.id}};
}

void CopyQueue::tick() {
  if (failure_) return;
  for (Entry& entry : unfinished_) {
    if (!entry.waits_for_event() && ++entry.age_ticks > most_ticks_) {
      return fail_locked({"copying", "it has hung"});
    }
  }
}

Instant CopyQueue::next_poll() const {
  const std::lock_guard lock(mutex_);
  return failure_ || unfinished_.empty() ? kNever : next_tick_;
}

std::size_t CopyQueue::waiting_for_events() const {
  const std::lock_guard lock(mutex_);
  return failure_ ? 0 : std::ranges::count_if(unfinished_, &Entry::waits_for_event);
}

Status CopyQueue::health() const {
  const std::lock_guard lock(mutex_);
  if (!failure_) return {};
  return stile::fail(Errc::device_failed, fmt::format("CUDA device {} failed while {}: {}", device_,
                                                      failure_->step, failure_->reason));
}

bool CopyQueue::has_failed() const {
  const std::lock_guard lock(mutex_);
  return failure_.has_value();
}

bool CopyQueue::has_left() const {
  const std::lock_guard lock(mutex_);
  return left_;
}

bool CopyQueue::has_drained() const {
  const std::lock_guard lock(mutex_);
  return drained_;
}

std::uint64_t CopyQueue::recordings_asked() const {
  const std::lock_guard lock(mutex_);
  return recordings_asked_;
}

void CopyQueue::await_recordings(std::uint64_t count) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return recordings_held_ >= count || !open_; });
}

void CopyQueue::set_held(Job job) {
  const std::lock_guard lock(mutex_);
  job->is_unheld = false;
  job->age_ticks = 0;
  ++recordings_held_;
  changed_.notify_all();
}

bool CopyQueue::close(Duration timeout) {
  pool_->close();
  std::unique_lock lock(mutex_);
  open_ = false;
  closed_ = true;
  changed_.notify_all();
  // A device that has failed has had its time.
  if (!failure_ || drained_) changed_.wait_for(lock, timeout, [&] { return left_; });
  if (!drained_) doubt_.begin();
  abandoned_ = true;
  return left_;
}

void CopyQueue::await(std::optional<Duration> limit, std::vector<Job>& jobs) {
  std::unique_lock lock(mutex_);
  const auto is_roused = [&] { return has_news_ || !open_; };
  if (!limit) {
    changed_.wait(lock, is_roused);
  } else if (*limit > Duration::zero()) {
    changed_.wait_for(lock, *limit, is_roused);
  }
  has_news_ = false;
  jobs.insert(jobs.end(), new_.begin(), new_.end());
  new_.clear();
}

void CopyQueue::end(std::span<const Job> jobs) {
  const std::lock_guard lock(mutex_);
  if (!open_) return;
  for (const Job& job : jobs) ended_.splice(ended_.end(), unfinished_, job);
  wake_();
}

void CopyQueue::fail(Failure failure) {
  const std::lock_guard lock(mutex_);
  fail_locked(failure);
}

void CopyQueue::fail_locked(Failure failure) {
  if (!open_) return;
  open_ = false;
  failure_ = failure;
  doubt_.begin();
  next_to_report_ = unfinished_.begin();
  pool_->close();
  changed_.notify_all();
  wake_();
}

void CopyQueue::set_drained() {
  const std::lock_guard lock(mutex_);
  drained_ = true;
  doubt_.end();
  if (!closed_) wake_();
}

void CopyQueue::leave() {
  const std::lock_guard lock(mutex_);
  left_ = true;
  changed_.notify_all();
}

}  // namespace stile::memory
