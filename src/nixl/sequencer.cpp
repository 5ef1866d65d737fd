#include "nixl/sequencer.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "values/thread.hpp"

namespace stile::nixl {
namespace {

/// Nothing rings for a transfer whose pages have landed while its notification is held.
constexpr std::chrono::milliseconds kLookInterval{20};

}  // namespace

bool SequencedTransfer::done() const {
  return !is_waiting_ && (!started_ || started_->done());
}

Status SequencedTransfer::wait(std::chrono::nanoseconds timeout) const {
  const std::uint32_t seen = started_bell_.rings();
  if (is_waiting_) {
    const auto began = std::chrono::steady_clock::now();
    if (!started_bell_.wait(seen, timeout)) return fail(Errc::try_again);
    timeout -= std::min(timeout, std::chrono::steady_clock::now() - began);
  }
  return started_.and_then([&](const Transfer& transfer) { return transfer.wait(timeout); });
}

template <typename Start>
void SequencedTransfer::end_waiting(const Start& start) {
  const std::lock_guard lock(mutex_);
  if (!is_waiting_) return;
  started_ = start();
  is_waiting_ = false;
  started_bell_.ring();
  if (done()) doorbell_.ring();  // If it rang itself, that was too soon to be seen.
}

void SequencedTransfer::cancel() {
  was_cancelled_ = true;
  end_waiting([] { return fail(Errc::cancelled); });
  if (started_) started_->cancel();
}

bool SequencedTransfer::is_moving() const {
  return !is_waiting_ && started_ && started_->state() == TransferState::moving;
}

std::uint64_t SequencedTransfer::landed_bytes() const {
  return !is_waiting_ && started_ ? started_->landed_bytes() : 0;
}

// A push that has failed is not done while any of it can begin to land.
bool Sequencer::Entry::may_write() const {
  return !transfer->done() && transfer->landed_bytes() < plan->local.size_bytes();
}

Result<std::shared_ptr<SequencedTransfer>> Sequencer::add(
    const std::shared_ptr<const Plan>& plan, std::optional<std::string> notification) try {
  const bool is_write = plan->operation == Operation::write;
  const Entry entry{is_write ? plan->peer->address_space : address_space_,
                    plan->destination.bounds(), plan,
                    std::make_shared<SequencedTransfer>(doorbell_)};
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= prune_at_) {
    std::erase_if(entries_, [](const Entry& each) { return !each.may_write(); });
    entries_.reserve(2 * entries_.size() + 1);  // So nothing throws once it has started.
    prune_at_ = 2 * entries_.size() + 1;
  }
  if (const Entry* const blocker = find_blocker(entry, entries_.size())) {
    if (!thread_.joinable()) thread_ = values::start_thread([this] { run(); });
    waiters_.push_back({entry, *blocker, std::move(notification), Clock::now(), deadline_});
    changed_.notify_all();
    doorbell_.ring();
  } else {
    Result<Transfer> started = start(*plan, notification, deadline_);
    if (!started) return tl::unexpected(started.error());
    entry.transfer->end_waiting([&] { return std::move(started); });
  }
  entries_.push_back(entry);
  return entry.transfer;
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

void Sequencer::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    for (const Waiter& each : waiters_) each.entry.transfer->cancel();
  }
  changed_.notify_all();
  std::call_once(joined_, [this] {
    if (thread_.joinable()) thread_.join();
  });
}

const Sequencer::Entry* Sequencer::find_blocker(const Entry& entry, std::size_t end) const {
  while (end > 0) {
    const Entry& earlier = entries_[--end];
    if (earlier.owner == entry.owner && earlier.bounds.meets(entry.bounds) && earlier.may_write() &&
        (earlier.plan == entry.plan ||
         earlier.plan->destination.overlaps(entry.plan->destination))) {
      return &earlier;
    }
  }
  return nullptr;
}

Result<Transfer> Sequencer::start(const Plan& plan, const std::optional<std::string>& notification,
                                  std::chrono::nanoseconds deadline) {
  TransferOptions options{.deadline = deadline};
  if (notification) options.notify = std::as_bytes(std::span(*notification));
  return plan.operation == Operation::write
             ? transfers_.push(plan.peer->address, plan.local, plan.remote, options)
             : transfers_.pull(plan.peer->address, plan.remote, plan.local, options);
}

void Sequencer::run() {
  ::pthread_setname_np(::pthread_self(), "stile-nixl-turn");
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return closed_ || !waiters_.empty(); });
    if (closed_) return;
    const std::uint32_t seen = doorbell_.rings();
    for (Waiter& each : waiters_) {
      try {
        if (each.entry.transfer->is_waiting_ && !each.blocker.may_write()) advance(each);
      } catch (const std::bad_alloc&) {
        each.entry.transfer->end_waiting([] { return fail(Errc::origin_failed); });
      }
    }
    std::erase_if(waiters_, [](const Waiter& each) { return !each.entry.transfer->is_waiting_; });
    if (waiters_.empty()) continue;
    lock.unlock();
    doorbell_.wait(seen, kLookInterval);
    lock.lock();
  }
}

void Sequencer::advance(Waiter& waiter) {
  const Entry& entry = waiter.entry;
  // Silence that it has waited through counts, or a dead peer's transfers would fail one by one.
  const Status before = waiter.blocker.transfer->wait({});
  if (!before && before.error().code() == Errc::peer_failed &&
      !waiter.blocker.transfer->was_cancelled_ && waiter.blocker.plan->peer == entry.plan->peer) {
    const auto left = deadline_ - (Clock::now() - waiter.added_at);
    if (left.count() <= 0) {
      return entry.transfer->end_waiting([&] { return tl::unexpected(before.error()); });
    }
    waiter.deadline = std::max<std::chrono::nanoseconds>(left, TransferOptions::kLeastDeadline);
  }
  const auto place = std::ranges::find(entries_, entry.transfer, &Entry::transfer);
  const auto earlier = static_cast<std::size_t>(place - entries_.begin());
  if (const Entry* const blocker = find_blocker(entry, earlier)) {
    waiter.blocker = *blocker;
  } else {
    entry.transfer->end_waiting(
        [&] { return start(*entry.plan, waiter.notification, waiter.deadline); });
  }
}

}  // namespace stile::nixl
