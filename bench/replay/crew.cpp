#include "bench/replay/crew.hpp"

#include <algorithm>
#include <utility>

namespace stile::bench::replay {
namespace {

constexpr std::size_t kInlineBytes = 32 << 10;
// One thread fills or checks some 10 GB/s of cold memory, and a block is checked twice.
constexpr std::size_t kMaxThreads = 4;

}  // namespace

Crew::Crew(Doorbell& doorbell, bool absent) : doorbell_(doorbell), absent_(absent) {}

Crew::~Crew() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  work_arrived_.notify_all();
}

void Crew::run(Job& job, std::size_t bytes, std::size_t parts,
               std::function<void(std::size_t)> work) {
  if (absent_ || bytes <= kInlineBytes) {
    for (std::size_t part = 0; part < parts; ++part) work(part);
    return;
  }
  job.work_ = std::move(work);
  job.unstarted_parts_ = parts;
  job.unfinished_parts_ = parts;

  std::unique_lock lock(mutex_);
  queue_.push_back(&job);
  parts_in_hand_ += parts;
  const std::size_t threads_wanted = std::min(parts_in_hand_, kMaxThreads);
  lock.unlock();

  for (std::size_t i = 0; i < std::min(parts, kMaxThreads); ++i) work_arrived_.notify_one();
  while (threads_.size() < threads_wanted) threads_.emplace_back([this] { serve(); });
}

void Crew::serve() {
  std::unique_lock lock(mutex_);
  for (;;) {
    work_arrived_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    Job& job = *queue_.front();
    queue_.pop_front();
    const std::size_t part = --job.unstarted_parts_;
    if (part > 0) queue_.push_back(&job);
    lock.unlock();

    job.work_(part);
    if (--job.unfinished_parts_ == 0) doorbell_.ring();

    lock.lock();
    --parts_in_hand_;
  }
}

}  // namespace stile::bench::replay
