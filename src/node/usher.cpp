#include "node/usher.hpp"

#include <mutex>
#include <new>

namespace stile::node {

bool Usher::update(const std::shared_ptr<Guest>& guest, const protocol::Train& train) noexcept try {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_now();
  const Instant before = turns_.deadline();
  turns_.update(*guest, train, now);
  guest->self_ = train.unsent_bytes > 0 ? guest : nullptr;
  if (turns_.deadline() < before) set_timer(turns_.deadline());
  return guest->is_held();
} catch (const std::bad_alloc&) {
  scheduler_.count_allocation_failure();
  return false;
}

void Usher::note_thread_wait(Duration wait) {
  if (wait < protocol::kLongThreadWait) return;
  const std::lock_guard lock(mutex_);
  turns_.note_thread_wait(wait);
}

bool Usher::is_held(const Guest& guest) const {
  const std::lock_guard lock(mutex_);
  return guest.is_held();
}

void Usher::clear() noexcept {
  while (auto* guest = static_cast<Guest*>(turns_.any())) {
    turns_.update(*guest, {}, clock_now());
    const auto last = std::move(guest->self_);
  }
}

Task::Next Usher::run(std::uint32_t /*events*/) {
  for (;;) {
    std::unique_lock lock(mutex_);
    auto* const place = turns_.poll_release(clock_now());
    if (place == nullptr) return {.line = Line::urgent, .at = turns_.deadline()};
    const std::shared_ptr<Guest> guest = static_cast<Guest*>(place)->self_;
    lock.unlock();
    guest->released();
  }
}

}  // namespace stile::node
