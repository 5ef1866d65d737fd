#include "nixl/completion_monitor.hpp"

#include <pthread.h>

#include "os/thread.hpp"

namespace stile::nixl {
namespace {

/// A failure says that a peer is dead only if it is seen promptly.
constexpr std::chrono::milliseconds kLongestSleep{200};

}  // namespace

CompletionMonitor::~CompletionMonitor() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stops_ = true;
  }
  changed_.notify_all();
  doorbell_->ring();
  thread_.join();
}

void CompletionMonitor::watch(std::shared_ptr<Request> request) {
  const std::lock_guard lock(mutex_);
  const std::size_t count = running_.size() + ended_.size() + 1;
  if (ended_.capacity() < count) ended_.reserve(2 * count);
  running_.push_back(std::move(request));
  if (!flag_) return;
  changed_.notify_all();
  if (running_.back()->check().value_or(true)) look();  // The doorbell has rung for it already.
}

void CompletionMonitor::forget(const Request& request) {
  const std::lock_guard lock(mutex_);
  std::erase_if(running_, [&](const auto& each) { return each.get() == &request; });
  std::erase_if(ended_, [&](const Ended& each) { return each.request.get() == &request; });
  if (flag_ && ended_.empty()) flag_->lower();
}

std::size_t CompletionMonitor::size() const {
  const std::lock_guard lock(mutex_);
  return running_.size() + ended_.size();
}

bool CompletionMonitor::wait(bool for_all, std::chrono::nanoseconds timeout) {
  const auto began = std::chrono::steady_clock::now();
  for (;;) {
    const std::uint32_t seen = doorbell_->rings();
    {
      const std::lock_guard lock(mutex_);
      look();
      if (running_.empty() || (!for_all && !ended_.empty())) return true;
    }
    const auto left = timeout - (std::chrono::steady_clock::now() - began);
    if (left.count() <= 0) return false;
    doorbell_->wait(seen, std::min<std::chrono::nanoseconds>(left, kLongestSleep));
  }
}

std::vector<CompletionMonitor::Ended> CompletionMonitor::take() {
  const std::lock_guard lock(mutex_);
  std::vector<Ended> taken = ended_;
  ended_.clear();
  if (flag_) flag_->lower();
  return taken;
}

Result<int> CompletionMonitor::descriptor() try {
  const std::lock_guard lock(mutex_);
  if (flag_) return flag_->descriptor();
  Result<Flag> flag = Flag::make();
  if (!flag) return tl::unexpected(flag.error());
  thread_ = os::start_thread([this] { run(); });
  flag_ = std::move(*flag);
  if (!ended_.empty()) flag_->raise();
  look();
  return flag_->descriptor();
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

void CompletionMonitor::look() {
  const bool had_none = ended_.empty();
  std::erase_if(running_, [this](const std::shared_ptr<Request>& each) {
    const Result<bool> done = each->check();
    if (done.value_or(true)) ended_.push_back({each, done.has_value()});
    return done.value_or(true);
  });
  if (flag_ && had_none && !ended_.empty()) flag_->raise();
}

void CompletionMonitor::run() {
  ::pthread_setname_np(::pthread_self(), "stile-nixl-done");
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return stops_ || !running_.empty(); });
    if (stops_) return;
    const std::uint32_t seen = doorbell_->rings();
    look();
    if (running_.empty()) continue;
    lock.unlock();
    doorbell_->wait(seen, kLongestSleep);
    lock.lock();
  }
}

}  // namespace stile::nixl
