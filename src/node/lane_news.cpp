#include "node/lane_news.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "os/uncancellable.hpp"

namespace stile::node {
namespace {

/// With room for a few changes, so that the news that memory has run out gets through.
LaneWatch::Batch empty_batch() {
  LaneWatch::Batch batch;
  batch.changes.reserve(kMaxLanes);
  return batch;
}

}  // namespace

LaneSubscription::LaneSubscription(bool routine, std::shared_ptr<std::mutex> mutex)
    : routine_(routine), mutex_(std::move(mutex)), batch_(empty_batch()) {}

void LaneSubscription::offer(const LaneChange& change, std::string_view reason) noexcept {
  if (closed_ || (is_routine(change.event) && !routine_)) return;
  if (batch_.changes.size() == LaneWatch::kCapacity) {
    ++batch_.missed;
    return;
  }
  try {
    LaneChange copy = change;
    copy.reason = reason;
    batch_.changes.push_back(std::move(copy));
  } catch (const std::bad_alloc&) {
    ++batch_.missed;
  }
  if (batch_.changes.size() == 1) arrived_.notify_one();
}

LaneWatch::Batch LaneSubscription::take(std::chrono::nanoseconds timeout) {
  // Any longer might overflow the clock.
  timeout = std::min<std::chrono::nanoseconds>(timeout, std::chrono::years(100));
  std::unique_lock lock(*mutex_);
  arrived_.wait_for(lock, timeout, [&] { return closed_ || !batch_.changes.empty(); });
  return std::exchange(batch_, empty_batch());
}

void LaneSubscription::close() {
  const std::lock_guard lock(*mutex_);
  closed_ = true;
  arrived_.notify_all();
}

std::shared_ptr<LaneSubscription> LaneNews::subscribe(bool routine) {
  auto subscription = std::make_shared<LaneSubscription>(routine, mutex_);
  const std::lock_guard lock(*mutex_);
  std::erase_if(subscriptions_, [](const auto& old) { return old.expired(); });
  subscriptions_.push_back(subscription);
  for (const LaneChange& trouble : port_troubles_) subscription->offer(trouble, trouble.reason);
  return subscription;
}

void LaneNews::tell(LaneChange change, std::string_view reason) noexcept {
  change.at = std::chrono::system_clock::now();
  const std::lock_guard lock(*mutex_);
  spread(change, reason);
}

void LaneNews::tell_of_ports(std::vector<LaneChange> changes, std::vector<LaneChange> troubles) {
  const auto now = std::chrono::system_clock::now();
  for (LaneChange& change : changes) change.at = now;
  for (LaneChange& trouble : troubles) trouble.at = now;
  const std::lock_guard lock(*mutex_);
  port_troubles_ = std::move(troubles);
  for (const LaneChange& change : changes) spread(change, change.reason);
}

void LaneNews::spread(const LaneChange& change, std::string_view reason) noexcept {
  ++changes_[change.lane][static_cast<std::size_t>(change.event)];
  for (const auto& weak : subscriptions_) {
    if (const auto subscription = weak.lock()) subscription->offer(change, reason);
  }
}

void LaneNews::count_endpoint_error(Errc code) {
  ++endpoint_errors_[static_cast<std::size_t>(code)];
}

void LaneNews::describe(Snapshot& snapshot) const {
  std::ranges::copy(endpoint_errors_, snapshot.endpoint_errors.begin());
  const std::lock_guard lock(*mutex_);
  for (std::size_t lane = 0; lane < snapshot.lanes.size(); ++lane) {
    std::ranges::copy(changes_[lane], snapshot.lanes[lane].changes.begin());
    snapshot.lanes[lane].sent_bytes += served_bytes(lane);
  }
}

}  // namespace stile::node

namespace stile {

LaneWatch::LaneWatch(std::shared_ptr<node::LaneSubscription> subscription)
    : subscription_(std::move(subscription)) {}

LaneWatch::Batch LaneWatch::wait(std::chrono::nanoseconds timeout) const {
  const os::Uncancellable uncancellable;
  return subscription_.inherited() ? Batch() : subscription_->take(timeout);
}

void LaneWatch::close() const {
  if (subscription_.usable()) subscription_->close();
}

}  // namespace stile
