// A node's protocol::Turns for one direction, driven as the node's Usher drives them.
//
// Left to themselves they hold nothing until several trains have filled a link for a while,
// which small runs never do. So a seat also imposes holds, at any moment and for any time.
#pragma once

#include <functional>
#include <optional>

#include "protocol/turns.hpp"
#include "sim/hold_checker.hpp"
#include "sim/local_clock.hpp"
#include "sim/shortage.hpp"
#include "sim/task.hpp"

namespace stile::sim {

class Usher final : public Task {
 public:
  class Seat;

  Usher(World& world, Process& process, const LocalClock& clock)
      : Task(world, process), clock_(clock), turns_(world.scenario.tuning) {}

 private:
  Routine run() override;

  const LocalClock& clock_;
  protocol::Turns turns_;
};

/// The place of one Origin or Target. As a task, it tells its owner of a release, a little later.
class Usher::Seat final : public Task, protocol::Turns::Place {
 public:
  struct Owner {
    Process& process;
    Shortage& shortage;
    HoldChecker& checker;
    Side side;
    std::function<void(bool held)> set_held;
    /// What follows any call into the protocol.
    std::function<void()> follow_up;
  };

  Seat(World& world, Usher& usher, Owner owner)
      : Task(world, owner.process), usher_(usher), owner_(std::move(owner)) {}

  /// After every call into the protocol, with what poll_train() gives.
  void take_turns(const std::optional<protocol::Train>& news);

 private:
  friend class Usher;

  Routine run() override;
  void perhaps_impose_hold();
  void tell_owner();

  Usher& usher_;
  const Owner owner_;
  bool train_runs_ = false;
  Instant imposed_until_ = kNever;  // Never, if no hold is imposed.
  std::size_t holds_left_ = world_.scenario.holds;
};

}  // namespace stile::sim
