#include "nixl/mailbox.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "os/thread.hpp"
#include "values/text.hpp"

namespace stile::nixl {
namespace {

/// How often it looks whether a full queue has been emptied.
constexpr int kFullPauseMs = 2;

std::size_t cost_bytes(const Messages::value_type& message) {
  return sizeof message + message.first.size() + message.second.size();
}

}  // namespace

Mailbox::Mailbox(Backend& backend) : backend_(backend), tally_(node::Tally::of(backend.node())) {
  tally_->watch_mailbox([this] { return untaken(); });
}

std::size_t Mailbox::untaken() {
  const std::lock_guard lock(mutex_);
  std::size_t count = unsorted_.size() - sorted_ + (has_reader_ ? unclaimed_.size() : 0);
  for (const auto& [prefix, monitor] : subscriptions_) count += monitor->size();
  return count;
}

void Mailbox::receive(Messages& messages) {
  const std::lock_guard lock(mutex_);
  has_reader_ = true;
  if (subscriptions_.empty() && unsorted_.empty() && unclaimed_.empty()) {
    if (backend_.has_messages()) backend_.receive(messages);
    return;
  }
  if (has_room()) sort_arrivals();
  if (unclaimed_.empty()) return;
  messages.reserve(messages.size() + unclaimed_.size());
  std::ranges::move(unclaimed_, std::back_inserter(messages));
  unclaimed_.clear();
  unclaimed_bytes_ = 0;
  if (has_unclaimed_) has_unclaimed_->lower();
}

void Mailbox::put_back(Messages messages) {
  if (messages.empty()) return;
  const std::lock_guard lock(mutex_);
  unclaimed_.reserve(unclaimed_.size() + messages.size());
  for (const auto& each : messages) unclaimed_bytes_ += cost_bytes(each);
  unclaimed_.insert(unclaimed_.begin(), std::make_move_iterator(messages.begin()),
                    std::make_move_iterator(messages.end()));
  if (has_unclaimed_) has_unclaimed_->raise();
}

Result<int> Mailbox::descriptor() {
  const std::lock_guard lock(mutex_);
  return open_descriptors().map([this] { return either_.get(); });
}

Status Mailbox::subscribe(std::string prefix, std::shared_ptr<NotificationMonitor> monitor) try {
  const std::lock_guard lock(mutex_);
  if (closed_) return fail(Errc::closed, "the agent has been closed");
  drop_closed_monitors();
  for (const auto& [other, subscriber] : subscriptions_) {
    const bool is_nested = prefix.starts_with(other) || other.starts_with(prefix);
    if (other == prefix || (is_nested && !prefix.empty() && !other.empty())) {
      return fail(Errc::invalid_argument,
                  fmt::format("a monitor has the prefix {}, which overlaps {}; remove that first",
                              values::quote(other), values::quote(prefix)));
    }
  }
  if (Status opened = open_descriptors(); !opened) return opened;
  if (!thread_.joinable()) thread_ = os::start_thread([this] { run(); });
  if (has_room()) sort_arrivals();
  subscriptions_.emplace(std::move(prefix), std::move(monitor));
  if (has_changed_) has_changed_->raise();
  return {};
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

bool Mailbox::unsubscribe(std::string_view prefix, const NotificationMonitor& monitor) {
  const std::lock_guard lock(mutex_);
  drop_closed_monitors();
  const auto found = subscriptions_.find(prefix);
  if (found == subscriptions_.end() || found->second.get() != &monitor) return false;
  if (has_room()) sort_arrivals();
  subscriptions_.erase(found);
  return true;
}

void Mailbox::close() {
  tally_->watch_mailbox(nullptr);
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    subscriptions_.clear();
    if (has_changed_) has_changed_->raise();
  }
  std::call_once(joined_, [this] {
    if (thread_.joinable()) thread_.join();
  });
}

Status Mailbox::open_descriptors() {
  if (either_) return {};
  const Result<int> arrivals = backend_.descriptor();
  if (!arrivals) return tl::unexpected(arrivals.error());
  Result<Flag> has_unclaimed = Flag::make();
  Result<Flag> has_changed = has_unclaimed ? Flag::make() : tl::unexpected(has_unclaimed.error());
  if (!has_changed) return tl::unexpected(has_changed.error());
  os::File either(::epoll_create1(EPOLL_CLOEXEC));
  for (const int each : {*arrivals, has_unclaimed->descriptor()}) {
    epoll_event readable{.events = EPOLLIN, .data = {}};
    if (!either || ::epoll_ctl(either.get(), EPOLL_CTL_ADD, each, &readable) != 0)
      return os::cannot("make", "a descriptor to wait on");
  }
  if (!unclaimed_.empty()) has_unclaimed->raise();
  arrivals_ = *arrivals;
  has_unclaimed_ = std::move(*has_unclaimed);
  has_changed_ = std::move(*has_changed);
  either_ = std::move(either);
  return {};
}

void Mailbox::drop_closed_monitors() {
  std::erase_if(subscriptions_, [](const auto& each) { return each.second->is_closed(); });
}

bool Mailbox::has_room() const {
  const auto is_full = [](const auto& each) { return each.second->is_full(); };
  return unclaimed_bytes_ < kMostUnreadBytes && std::ranges::none_of(subscriptions_, is_full);
}

void Mailbox::sort_arrivals() {
  if (unsorted_.empty()) backend_.receive(unsorted_);
  for (; sorted_ < unsorted_.size(); ++sorted_) {
    Messages::value_type& message = unsorted_[sorted_];
    if (give_to_monitor(message)) continue;
    unclaimed_bytes_ += cost_bytes(unclaimed_.emplace_back(std::move(message)));
    if (unclaimed_.size() == 1 && has_unclaimed_) has_unclaimed_->raise();
  }
  unsorted_.clear();
  sorted_ = 0;
}

bool Mailbox::give_to_monitor(const Messages::value_type& message) const {
  const auto takes = [&](const Subscriptions::value_type& each) {
    return message.second.starts_with(each.first) &&
           each.second->deliver(backend_.self()->name, message.first, message.second);
  };
  // Prefixes do not nest, so only the last before the text can match, or else the empty one.
  const auto after = subscriptions_.upper_bound(message.second);
  return after != subscriptions_.begin() &&
         (takes(*std::prev(after)) || takes(*subscriptions_.begin()));
}

void Mailbox::run() {
  ::pthread_setname_np(::pthread_self(), "stile-nixl-mail");
  std::unique_lock lock(mutex_);
  while (!closed_ && has_changed_) {
    has_changed_->lower();
    drop_closed_monitors();
    const bool is_wanted = !subscriptions_.empty();
    bool pauses = is_wanted && !has_room();
    try {
      if (is_wanted && !pauses) sort_arrivals();
    } catch (const std::bad_alloc&) {
      pauses = true;
    }
    std::array watched{pollfd{has_changed_->descriptor(), POLLIN, 0},
                       pollfd{is_wanted && !pauses ? arrivals_ : -1, POLLIN, 0}};
    lock.unlock();
    ::poll(watched.data(), watched.size(), pauses ? kFullPauseMs : -1);
    lock.lock();
  }
}

}  // namespace stile::nixl
