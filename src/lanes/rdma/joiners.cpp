#include "lanes/rdma/joiners.hpp"

#include <algorithm>

#include "os/thread.hpp"

namespace stile::lanes::rdma {

Joiners::Joiners() {
  const std::lock_guard lock(mutex_);
  threads_.reserve(kMostThreads);
  threads_.push_back(os::start_thread([this] { work(); }));
}

void Joiners::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void Joiners::add(Job& job, const Gid& peer) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({.job = &job, .peer = peer});
  changed_.notify_one();
}

bool Joiners::withdraw(const Job& job) {
  const auto is_it = [&](const Turn& turn) { return turn.job == &job; };
  const std::lock_guard lock(mutex_);
  waiting_.remove_if(is_it);
  return std::ranges::none_of(running_, is_it);
}

Joiners::Turns::iterator Joiners::next() {
  const std::size_t suspects = std::ranges::count_if(running_, &Turn::is_suspect);
  return std::ranges::find_if(waiting_, [&](const Turn& turn) {
    return std::ranges::count(running_, turn.peer, &Turn::peer) == 0 &&
           (suspects < kMostForSuspects || !suspects_.contains(turn.peer));
  });
}

void Joiners::work() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    const auto turn = next();
    if (turn == waiting_.end()) {
      changed_.wait(lock);
      continue;
    }
    turn->is_suspect = suspects_.contains(turn->peer);
    running_.splice(running_.end(), waiting_, turn);
    keep_a_thread_free();
    if (next() != waiting_.end()) changed_.notify_one();
    lock.unlock();
    const bool reached = turn->job->join();
    lock.lock();
    note(turn->peer, reached);
    running_.erase(turn);
  }
}

void Joiners::keep_a_thread_free() noexcept {
  if (running_.size() < threads_.size() || threads_.size() == kMostThreads) return;
  try {
    threads_.push_back(os::start_thread([this] { work(); }));
  } catch (const std::exception&) {
    return;  // Those that there are get to every job in time.
  }
}

void Joiners::note(const Gid& peer, bool reached) noexcept {
  constexpr std::size_t kMostSuspects = 16 << 10;
  if (reached) {
    suspects_.erase(peer);
    return;
  }
  if (suspects_.size() == kMostSuspects) suspects_.erase(suspects_.begin());
  try {
    suspects_.insert(peer);
  } catch (const std::bad_alloc&) {
    return;  // It is noted when it fails again.
  }
}

}  // namespace stile::lanes::rdma
