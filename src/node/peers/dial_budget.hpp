// The node's one budget for redials (journal/one-object-for-a-peer.md).
//
// A lone lane or peer that fails is redialled at once, and often. But a port dies toward hundreds
// of peers together, and so does a rack, and those dials would take the threads from the living.
#pragma once

#include <atomic>
#include <cstdint>

#include "node/mutex.hpp"
#include "values/time.hpp"

namespace stile::node {

class DialBudget {
 public:
  /// One peer's part in it.
  class Member {
    friend class DialBudget;
    std::atomic<Instant> unheard_at_{};  // When an endpoint last said so. Zero once it is heard.
    Instant unheard_since_{};
  };

  /// Whether a lane may be redialled while a sibling works. If not, that is a failed attempt.
  [[nodiscard]] bool admit_spare(Instant now);

  /// At each tick of an endpoint that has work, and gets no answer.
  void note_unheard(Member& peer, Instant now);
  void note_heard(Member& peer, Instant now) {
    if (peer.unheard_at_.load(std::memory_order_relaxed) != Instant{}) note_return(peer, now);
  }
  /// What each such peer is to leave between its redials, as in Origin::set_redial_gap().
  [[nodiscard]] Duration redial_gap(Instant now);

 private:
  void note_return(Member& peer, Instant now);
  void advance_to(Instant now);

  Mutex mutex_;
  Instant next_spare_at_{};
  // Peers are counted afresh in each period, so one that is closed or given up need not say so.
  Instant period_began_at_{};
  std::uint32_t unheard_ = 0;
  std::uint32_t unheard_before_ = 0;
  Instant lifted_at_{};
};

}  // namespace stile::node
