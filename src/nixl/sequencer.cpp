#include "nixl/sequencer.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "handoff/gated_transfers.hpp"
#include "os/thread.hpp"

namespace stile::nixl {
namespace {

using handoff::GatedTransfers;

/// Nothing rings for a transfer whose pages have landed while its notification is held.
constexpr std::chrono::milliseconds kLookInterval{20};

}  // namespace

// A push that has failed is not done while any of it can begin to land.
bool Sequencer::Entry::may_write() const {
  return !transfer.done() && transfer.landed_bytes() < plan->local.size_bytes();
}

Result<Transfer> Sequencer::add(const std::shared_ptr<const Plan>& plan,
                                const std::optional<std::string>& notification) try {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= prune_at_) {
    std::erase_if(entries_, [](const Entry& each) { return !each.may_write(); });
    entries_.reserve(2 * entries_.size() + 1);  // So nothing throws once it has started.
    prune_at_ = 2 * entries_.size() + 1;
  }
  const Entry* const blocker = find_blocker(*plan, entries_.size());
  if (blocker != nullptr) {
    if (!thread_.joinable()) thread_ = os::start_thread([this] { run(); });
    if (waiters_.size() == waiters_.capacity()) waiters_.reserve(2 * waiters_.size() + 1);
  }
  return start(*plan, notification, blocker != nullptr).map([&](const Transfer& transfer) {
    const Entry entry{added_++, owner_of(*plan), plan->destination.bounds(), plan, transfer};
    if (blocker != nullptr) {
      waiters_.push_back({entry, *blocker});
      changed_.notify_all();
      doorbell_.ring();
    }
    entries_.push_back(entry);
    return transfer;
  });
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

void Sequencer::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    for (const Waiter& each : waiters_) each.entry.transfer.cancel();
  }
  changed_.notify_all();
  std::call_once(joined_, [this] {
    if (thread_.joinable()) thread_.join();
  });
}

std::uint64_t Sequencer::owner_of(const Plan& plan) const {
  return plan.operation == Operation::write ? plan.peer->address_space : address_space_;
}

const Sequencer::Entry* Sequencer::find_blocker(const Plan& plan, std::size_t end) const {
  const std::uint64_t owner = owner_of(plan);
  const Footprint::Bounds bounds = plan.destination.bounds();
  while (end > 0) {
    const Entry& earlier = entries_[--end];
    if (earlier.owner == owner && earlier.bounds.meets(bounds) && earlier.may_write() &&
        (earlier.plan.get() == &plan || earlier.plan->destination.overlaps(plan.destination))) {
      return &earlier;
    }
    if (!plan.files.empty() && plan.files.meet(earlier.plan->files, earlier.owner == owner) &&
        earlier.may_write())
      return &earlier;
  }
  return nullptr;
}

Result<Transfer> Sequencer::start(const Plan& plan, const std::optional<std::string>& notification,
                                  bool waits) {
  TransferOptions options{.deadline = deadline_};
  if (notification) options.notify = std::as_bytes(std::span(*notification));
  const Address& peer = plan.peer->address;
  if (plan.operation == Operation::write) {
    options.ticketed = true;
    return waits ? GatedTransfers::push(transfers_, peer, plan.local, plan.remote, options)
                 : transfers_.push(peer, plan.local, plan.remote, options);
  }
  return waits ? GatedTransfers::pull(transfers_, peer, plan.remote, plan.local, options)
               : transfers_.pull(peer, plan.remote, plan.local, options);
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
        advance(each);
      } catch (const std::bad_alloc&) {
        continue;  // It is looked at again.
      }
    }
    std::erase_if(waiters_, [](const Waiter& each) { return !each.blocker; });
    if (waiters_.empty()) continue;
    lock.unlock();
    doorbell_.wait(seen, kLookInterval);
    lock.lock();
  }
}

void Sequencer::advance(Waiter& waiter) {
  const Entry& entry = waiter.entry;
  if (entry.transfer.done()) return waiter.blocker.reset();
  if (waiter.blocker && waiter.blocker->may_write()) return;
  const auto place = std::ranges::lower_bound(entries_, entry.serial, {}, &Entry::serial);
  const auto earlier = static_cast<std::size_t>(place - entries_.begin());
  if (const Entry* const blocker = find_blocker(*entry.plan, earlier)) {
    waiter.blocker = *blocker;
  } else {
    GatedTransfers::open(entry.transfer);
    waiter.blocker.reset();
  }
}

}  // namespace stile::nixl
