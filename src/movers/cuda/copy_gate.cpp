#include "movers/cuda/copy_gate.hpp"

#include <poll.h>

namespace stile::movers::cuda {

void CopyGate::wake() {
  const std::lock_guard lock(mutex_);
  if (is_open_) wake_();
}

void CopyGate::watch(int socket) {
  const std::lock_guard lock(mutex_);
  socket_ = socket;
}

void CopyGate::hear_hang_up() noexcept {
  const std::lock_guard lock(mutex_);
  socket_ = -1;
  if (!is_open_.exchange(false)) return;
  watch_.begin();
  wake_();
}

bool CopyGate::has_either_closed() const {
  pollfd readable{socket_, POLLIN, 0};
  return !is_open_ || ::poll(&readable, 1, 0) > 0;
}

// The peer says that it is closing before any duplicate can settle its work. So whoever frees a
// source after that finds the copy here, or else the copy never begins.
bool CopyGate::is_reading_in_vain() {
  const std::lock_guard lock(mutex_);
  return copies_[static_cast<std::size_t>(Side::lending)] && has_either_closed();
}

bool CopyGate::enter(Side side, int ordinal) {
  const std::lock_guard lock(mutex_);
  if (side == Side::lending ? has_either_closed() : !is_open_) return false;
  copies_.at(static_cast<std::size_t>(side)).emplace(ordinal);
  return true;
}

void CopyGate::leave(Side side) noexcept {
  const std::lock_guard lock(mutex_);
  std::optional<memory::Doubt>& copy = copies_[static_cast<std::size_t>(side)];
  if (copy) copy->end();
  copy.reset();
}

void CopyGate::close() noexcept {
  const std::lock_guard lock(mutex_);
  if (is_open_.exchange(false)) watch_.begin();
}

Mover::Stage CopyGate::stage() noexcept {
  {
    const std::lock_guard lock(mutex_);
    if (!copies_[0] && !copies_[1]) return Mover::Stage::closed;
    if (watch_.look() == Mover::Stage::closing) return Mover::Stage::closing;
  }
  give_up();
  return Mover::Stage::stuck;
}

void CopyGate::give_up() noexcept {
  const std::lock_guard lock(mutex_);
  for (std::optional<memory::Doubt>& copy : copies_) {
    if (copy) copy->begin();
  }
}

}  // namespace stile::movers::cuda
