#include "node/sweeper.hpp"

#include "node/session.hpp"

namespace stile::node {

Task::Next Sweeper::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  // Two sweeps close together would take any origin that waits at a fence for stuck.
  if (now < next_sweep_) return {.at = next_sweep_};
  if (unswept_.empty()) unswept_ = roster_.origins();

  while (!unswept_.empty()) {
    if (const auto session = roster_.forget_if_gone(unswept_.back(), now - linger_)) {
      Session::Access(*session)->evict_if_stuck();
    }
    unswept_.pop_back();
    if (!unswept_.empty() && clock_now() >= now + kLongTurn) return {.again = true};
  }
  unswept_.shrink_to_fit();
  next_sweep_ = clock_now() + linger_ / 4;
  return {.at = next_sweep_};
}

}  // namespace stile::node
