#include "bell.hpp"

#include <sys/eventfd.h>

#include "readiness.hpp"
#include "thread.hpp"

namespace stile::python {

int Alarms::open() {
  return checked_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
}

void Alarms::raise() const {
  for (const int descriptor : descriptors_) eventfd_write(descriptor, 1);
}

Bell::~Bell() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  doorbell_->ring();
  thread_.join();
}

void Bell::add(int alarm) {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable()) thread_ = start_thread([this] { relay(); });
  alarms_.add(alarm);
  changed_.notify_one();
}

void Bell::remove(int alarm) {
  const std::lock_guard lock(mutex_);
  alarms_.remove(alarm);
}

void Bell::relay() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return stopping_ || !alarms_.empty(); });
    if (stopping_) return;
    // The alarms answer for every ring up to here, and the wait for every later one.
    const std::uint32_t seen = doorbell_->rings();
    alarms_.raise();
    lock.unlock();
    doorbell_->wait(seen, std::chrono::nanoseconds::max());
    lock.lock();
  }
}

}  // namespace stile::python
