#include "movers/cuda/copy_gate.hpp"

namespace stile::movers::cuda {

bool CopyGate::enter(Side side, int ordinal) {
  const std::lock_guard lock(mutex_);
  if (is_open_) copies_.at(static_cast<std::size_t>(side)).emplace(ordinal);
  return is_open_;
}

void CopyGate::leave(Side side) noexcept {
  const std::lock_guard lock(mutex_);
  std::optional<memory::Doubt>& copy = copies_[static_cast<std::size_t>(side)];
  if (copy) copy->end();
  copy.reset();
}

void CopyGate::close() noexcept {
  const std::lock_guard lock(mutex_);
  if (is_open_.exchange(false)) closed_at_ = Instant::clock::now();
}

Mover::Stage CopyGate::stage() noexcept {
  constexpr std::chrono::seconds kStuckAfter{2};
  {
    const std::lock_guard lock(mutex_);
    if (!copies_[0] && !copies_[1]) return Mover::Stage::closed;
    if (Instant::clock::now() - closed_at_ < kStuckAfter) return Mover::Stage::closing;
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
