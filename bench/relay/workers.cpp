#include "bench/relay/workers.hpp"

#include <thread>

namespace stile::bench::relay {

void Workers::add(std::size_t count) {
  for (std::size_t made = 0; made < count; ++made) spawn();
  const std::lock_guard lock(mutex_);
  unclaimed_ += count;
}

std::future<void> Workers::post(std::packaged_task<void()> job) {
  std::future<void> done = job.get_future();
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool has_worker = unclaimed_ > 0;
  unclaimed_ -= has_worker ? 1 : 0;
  lock.unlock();
  has_worker ? posted_.notify_one() : spawn();
  return done;
}

void Workers::spawn() {
  std::thread([this] { work(); }).detach();
}

void Workers::work() {
  for (std::unique_lock lock(mutex_);; ++unclaimed_) {
    posted_.wait(lock, [&] { return !jobs_.empty(); });
    {
      std::packaged_task<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
    lock.lock();
  }
}

}  // namespace stile::bench::relay
