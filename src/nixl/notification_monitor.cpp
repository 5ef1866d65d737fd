#include "nixl/notification_monitor.hpp"

namespace stile::nixl {
namespace {

tl::unexpected<Error> closed() {
  return fail(Errc::closed, "the monitor has been closed");
}

}  // namespace

bool NotificationMonitor::deliver(const std::string& receiver, const std::string& sender,
                                  const std::string& text) {
  const std::lock_guard lock(mutex_);
  if (!flag_) return false;
  messages_.push_back({receiver, sender, text});
  cost_bytes_ += sizeof(Message) + receiver.size() + sender.size() + text.size();
  if (messages_.size() == 1) {
    flag_->raise();
    changed_.notify_all();
  }
  return true;
}

std::size_t NotificationMonitor::size() const {
  const std::lock_guard lock(mutex_);
  return messages_.size();
}

bool NotificationMonitor::is_full() const {
  const std::lock_guard lock(mutex_);
  return cost_bytes_ >= kMostUnreadBytes;
}

bool NotificationMonitor::is_closed() const {
  const std::lock_guard lock(mutex_);
  return !flag_;
}

Result<std::vector<NotificationMonitor::Message>> NotificationMonitor::take(
    std::chrono::nanoseconds timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [this] { return !flag_ || !messages_.empty(); });
  if (!flag_) return closed();
  flag_->lower();
  cost_bytes_ = 0;
  return std::exchange(messages_, {});
}

Result<int> NotificationMonitor::descriptor() const {
  const std::lock_guard lock(mutex_);
  if (!flag_) return closed();
  return flag_->descriptor();
}

void NotificationMonitor::remind() const {
  const std::lock_guard lock(mutex_);
  if (flag_) flag_->raise();
}

void NotificationMonitor::close() {
  const std::lock_guard lock(mutex_);
  flag_.reset();
  messages_.clear();
  cost_bytes_ = 0;
  changed_.notify_all();
}

}  // namespace stile::nixl
