// The scheduler's waiting and waking, where each thread has an io_uring.
//
// Watches and alarms queue up in the scheduler, and the next thread to turn its
// ring takes them along. That is usually the one that asked, so a connection tends
// to stay with a thread.
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "node/scheduler.hpp"
#include "node/uring.hpp"

namespace stile::node {
namespace {

constexpr std::uint64_t kAlarmToken = Uring::kFirstToken;
constexpr int kLooksPerSpin = 256;
constexpr std::size_t kMostWoken = 8;

// A task may have several polls, for different events. Each one's token says which,
// in bits that no slot number reaches.
constexpr unsigned kFirstEventBit = 29;
constexpr std::array<std::uint32_t, 3> kEvents = {EPOLLIN, EPOLLOUT, EPOLLRDHUP};

std::uint64_t with_events(std::uint64_t token, std::uint32_t events) {
  for (unsigned at = 0; at < kEvents.size(); ++at) {
    if ((events & kEvents[at]) != 0) token |= std::uint64_t{1} << (kFirstEventBit + at);
  }
  return token;
}

std::uint32_t take_events(std::uint64_t& token) {
  std::uint32_t events = 0;
  for (unsigned at = 0; at < kEvents.size(); ++at) {
    const std::uint64_t bit = std::uint64_t{1} << (kFirstEventBit + at);
    if ((token & bit) != 0) events |= kEvents[at];
    token &= ~bit;
  }
  return events;
}

thread_local const Scheduler* this_threads_scheduler = nullptr;
thread_local Uring* this_threads_ring = nullptr;

}  // namespace

bool Scheduler::make_rings() {
  while (rings_.size() < thread_count_) {
    if (rings_.emplace_back(Uring::make()) == nullptr) {
      rings_.clear();
      return false;
    }
  }
  return true;
}

Uring* Scheduler::own_ring() const {
  return this_threads_scheduler == this ? this_threads_ring : nullptr;
}

void Scheduler::work(Uring& ring) {
  this_threads_scheduler = this;
  this_threads_ring = &ring;
  ring.claim();
  Lock lock(mutex_);
  while (!stopping_) {
    if (ready_.empty()) {
      wait_for_work(lock, ring);
      continue;
    }
    run_next(lock);
    if (ready_.empty()) continue;
    arm(ring);
    if (ring.has_news()) collect(lock, ring, false);
  }
  lock.unlock();
  ring.cancel_all();
}

void Scheduler::wait_for_work(Lock& lock, Uring& ring) {
  const bool busy = busy_poll_ > Duration::zero() && clock_now() - worked_at_ < busy_poll_;
  if (busy && !spinning_ && short_runs_ == 0) return spin(lock, ring);
  // While another thread spins, it is the better one to listen.
  if (!busy) arm(ring);
  if (!busy && !unarmed_.empty()) return collect(lock, ring, false);
  asleep_.push_back(&ring);
  collect(lock, ring, true);
  if (std::erase(asleep_, &ring) == 0) --roused_;
}

void Scheduler::spin(Lock& lock, Uring& ring) {
  spinning_ = true;
  arm(ring);
  lock.unlock();
  for (int look = 0; look < kLooksPerSpin; ++look) {
    if (ring.has_news() || has_ready_.load(std::memory_order_relaxed)) break;
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  lock.lock();
  if (ring.has_news()) collect(lock, ring, false);
  spinning_ = false;
}

void Scheduler::arm(Uring& ring) {
  if (!timers_.empty() && (alarms_.empty() || timers_.top().first < *alarms_.begin())) {
    alarms_.insert(timers_.top().first);
    ring.set_alarm(timers_.top().first, kAlarmToken);
  }
  for (; !unarmed_.empty() && ring.room() > 0; unarmed_.pop_back()) {
    const Watch& watch = unarmed_.back();
    ring.poll(watch.fd, watch.events, with_events(watch.token, watch.events));
  }
}

void Scheduler::collect(Lock& lock, Uring& ring, bool block) {
  std::array<Uring::Event, 32> found;
  lock.unlock();
  const std::size_t count = ring.collect(found, block);
  lock.lock();
  for (auto [token, events] : std::span(found).first(count)) {
    if (token == kAlarmToken) {
      alarms_.erase(alarms_.begin(), alarms_.upper_bound(clock_now()));
      expire_timers();
      continue;
    }
    const std::uint32_t asked = take_events(token);
    if (Task* task = find(token)) {
      task->events_ |= events & (asked | EPOLLHUP | EPOLLERR);
      task->spent_ |= asked;
      make_ready(*task);
    }
  }
}

// Gives up the lock. The thread that slept last has the warmest cache.
void Scheduler::wake_rings(Lock& lock, std::size_t wanted) {
  std::array<Uring*, kMostWoken> chosen;
  std::size_t count = 0;
  for (; roused_ < wanted && count < chosen.size() && !asleep_.empty(); ++roused_) {
    chosen[count++] = asleep_.back();
    asleep_.pop_back();
  }
  lock.unlock();
  if (count == 0) return;
  const std::span sleepers = std::span(chosen).first(count);
  if (Uring* ring = own_ring()) return ring->wake(sleepers);
  for (const Uring* sleeper : sleepers) sleeper->wake();
}

void Scheduler::queue_watch(Task& task, int fd, std::uint32_t events) {
  const Lock lock(mutex_);
  unarmed_.push_back({task.token_, fd, events & ~task.watched_});
  task.watched_ |= events;
}

// A poll keeps its socket open, and only its own thread could cancel it. But every
// poll ends when the socket is shut for reading, which the peer does not see.
void Scheduler::end_polls(Task& task, int fd) {
  if (std::exchange(task.watched_, 0) == 0) return;
  Lock lock(mutex_);
  std::erase_if(unarmed_, [&](const Watch& watch) { return watch.token == task.token_; });
  lock.unlock();
  // Once the descriptor is closed, its number may be somebody else's.
  for (const auto& ring : rings_) {
    while (ring->is_submitting()) std::this_thread::yield();
  }
  ::shutdown(fd, SHUT_RD);
}

}  // namespace stile::node
