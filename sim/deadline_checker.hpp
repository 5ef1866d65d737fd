// Promise 6: peer_failed comes after two seconds with no working lane, not before
// and not after. And while a lane does work, nothing waits nearly that long.
#pragma once

#include <vector>

#include "sim/world.hpp"

namespace stile::sim {

class DeadlineChecker {
 public:
  explicit DeadlineChecker(World& world);

  /// The origin now knows the target's first so many lanes, and no others.
  void told_of(std::size_t lanes);

  void work_began_to_wait();
  /// Bytes came on a connection that had been welcomed.
  void answered(Instant at);
  /// The target said that it is busy, which may count as an answer and need not.
  void perhaps_answered();
  /// The origin's process is being stopped for this long.
  void paused(Duration span);

  /// The origin's timer has run, `late` after it was due, and work still waits.
  void still_waiting(Duration late);
  void peer_failed(Instant last_progress);
  /// Work waits, and none of it has moved since `moved_at`.
  void standing_still(Instant moved_at);

 private:
  [[nodiscard]] Duration longest_sound_spell(std::size_t lane, Instant since) const;

  World& world_;
  std::vector<Instant> known_since_;  // For each lane.
  Instant answered_at_{};
  Instant not_before_{};
  Instant not_after_{};
};

}  // namespace stile::sim
