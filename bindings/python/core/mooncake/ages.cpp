#include "ages.hpp"

#include <atomic>
#include <utility>

namespace stile::python {

void Ages::note(std::uint32_t count) noexcept {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (now.time_since_epoch() / kTick != notes_[newest_].at.time_since_epoch() / kTick) {
    newest_ = (newest_ + 1) % notes_.size();
  }
  notes_[newest_] = {now, count};
  std::atomic_ref(words_[0]).store(count);
  if (due_ != Clock::time_point::max()) return;
  due_ = now + kTick;
  news_ = true;
}

bool Ages::take_news() noexcept {
  const std::lock_guard lock(mutex_);
  return std::exchange(news_, false);
}

Ages::Clock::time_point Ages::refresh(Clock::time_point now) noexcept {
  const std::lock_guard lock(mutex_);
  if (now < due_) return due_;
  std::size_t back = 0;
  const auto note = [&] { return notes_[(newest_ + notes_.size() - back) % notes_.size()]; };
  for (std::size_t word = 1; word < kWords; ++word) {
    while (back + 1 < notes_.size() && now - note().at < static_cast<int>(word) * kStep) ++back;
    std::atomic_ref(words_[word]).store(note().count);
  }
  return due_ = back == 0 ? Clock::time_point::max() : now + kTick;
}

}  // namespace stile::python
