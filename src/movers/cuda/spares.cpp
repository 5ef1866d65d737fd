#include "movers/cuda/spares.hpp"

#include <algorithm>

namespace stile::movers::cuda {

DeviceWork& Spares::Loan::work() {
  if (!work_.empty()) return work_.front();
  const std::lock_guard lock(spares_->mutex_);
  std::list<DeviceWork>& idle = spares_->idle_;
  const auto found = std::ranges::find(idle, side_, &DeviceWork::side);
  if (found != idle.end()) {
    work_.splice(work_.end(), idle, found);
  } else {
    work_.emplace_back(side_);
  }
  return work_.front();
}

Spares::Loan::~Loan() {
  if (work_.empty()) return;
  const DeviceWork& work = work_.front();
  const std::lock_guard lock(spares_->mutex_);
  if (!spares_->is_closed_ && work.has_used_a_device() && !work.has_failed())
    spares_->idle_.splice(spares_->idle_.begin(), work_);
}

void Spares::close() noexcept {
  std::list<DeviceWork> freed_after_the_lock;
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  freed_after_the_lock.swap(idle_);
}

}  // namespace stile::movers::cuda
