// Promise 6: peer_failed comes after two seconds with no working lane, not before
// and not after. And while a lane does work, nothing waits nearly that long.
#pragma once

#include <vector>

#include "sim/local_clock.hpp"

namespace stile::sim {

class DeadlineChecker {
 public:
  /// What any endpoint of a throng has had from the target. It holds for them all.
  struct Shared {
    Instant probed_at{};   ///< The latest probe that was answered.
    Instant written_at{};  ///< The latest bytes.
    Instant read_at{};
    Instant greeted_at{};
  };

  /// The two seconds are by the origin's `clock`. `shared` is null but in a throng.
  DeadlineChecker(World& world, const LocalClock& clock, Shared* shared);

  /// The origin now knows the target's first so many lanes, and no others.
  void told_of(std::size_t lanes);

  /// The origin has hung up altogether, so the next to answer may be another machine.
  void starts_afresh();
  void work_began_to_wait();
  /// A connection that is up has been offered bytes, which `waited` for its thread.
  void asked(Duration waited);
  /// A connection is being opened or given up, which `waited` for its thread.
  void dialled(Duration waited);
  [[nodiscard]] bool has_asked() const { return asked_; }
  /// Bytes came on a connection that had been welcomed. Times are by the origin's clock.
  struct Arrival {
    Instant at;
    Instant written_at;
    Instant earlier_at;   ///< When it last brought any, before this burst.
    Instant probed_at;    ///< If they answer a probe, and else never.
    Instant answered_at;  ///< When the target wrote that answer.
    bool progress = false;
  };
  void heard(const Arrival& arrival);
  /// The target said that it is busy, which may count as an answer and need not.
  void perhaps_answered();
  /// The target's kernel acknowledged something so long `ago`, on a connection that is up.
  void delivered(Duration ago);
  /// A datagram of then has been answered, by the process that it wants, or where any will do.
  void answered(std::size_t lane, Instant asked_at, bool is_wanted);
  /// A handshake has advanced.
  void greeted();
  void welcomed(std::size_t lane);
  /// The origin's process is being stopped for this long.
  void paused(Duration span);
  /// Or until it is thawed.
  void frozen();
  void thawed();

  /// The origin's timer has run, `late` after it was due, and work still waits.
  void still_waiting(Duration late);
  void peer_failed(Instant last_progress);
  /// The same, while its own node holds it.
  void still_held();
  /// A reset has been answered, and is to complete then.
  void reset_is_held(Instant until);
  /// Work waits, and none of it has moved since `moved_at`.
  void standing_still(Instant moved_at);
  /// The same, where no fault excuses it, and a timeout of TCP's is no excuse either.
  void waiting_for_the_link(Instant moved_at);
  /// When work that last moved then must have had its share of the link.
  [[nodiscard]] Instant turn_due_by(Instant moved_at) const;

 private:
  [[nodiscard]] bool is_unasked(Instant at) const;
  [[nodiscard]] Instant findable_since(std::size_t lane) const;
  void allow_from(Instant sign_at);
  [[nodiscard]] Duration paused_since(Instant at) const;
  void compare_clocks(const Arrival& arrival);
  [[nodiscard]] Duration uncertainty() const;
  [[nodiscard]] Duration longest_sound_spell(std::size_t lane, Instant since, Instant end) const;

  World& world_;
  const LocalClock& clock_;
  Shared* const shared_;
  std::vector<Instant> known_since_;  // For each lane.
  std::vector<Instant> measured_since_;
  // By the origin's clock.
  Instant answered_at_{};
  Instant perhaps_answered_at_{};
  Instant heard_us_at_{};  // Or when work began to wait. Unlike the next, no pause puts it off.
  Instant not_before_{};
  Instant not_after_{};
  Instant greeted_at_{};
  Instant paused_at_{};
  Instant resumed_at_{};
  Instant compared_at_ = kNever;  // When an answer last let the two clocks be compared,
  Duration uncertainty_{};        // and how far out that may be.
  bool datable_ = false;
  bool asked_ = false;
};

}  // namespace stile::sim
