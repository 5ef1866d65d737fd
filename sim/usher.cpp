#include "sim/usher.hpp"

#include "sim/markers.hpp"

namespace stile::sim {

Routine Usher::run() {
  for (;;) {
    co_await preemption();
    if (protocol::Turns::Place* place = turns_.poll_release(clock_.now())) {
      static_cast<Seat*>(place)->wake();
    } else {
      co_await sleep(clock_.when(turns_.deadline()));
    }
  }
}

void Usher::Seat::take_turns(const std::optional<protocol::Train>& news) {
  if (news) {
    train_runs_ = news->unsent_bytes > 0;
    if (!train_runs_) imposed_until_ = kNever;
    const auto update = [&] { usher_.turns_.update(*this, *news, usher_.clock_.now()); };
    STILE_RARE_IF(!owner_.shortage.spares(update), "usher: no memory to join the line");
    usher_.wake_by(usher_.clock_.when(usher_.turns_.deadline()));
  }
  const Instant imposed_until = imposed_until_;
  perhaps_impose_hold();
  if (news || imposed_until != imposed_until_) tell_owner();
}

void Usher::Seat::perhaps_impose_hold() {
  const Scenario& scenario = world_.scenario;
  if (!train_runs_ || imposed_until_ != kNever || holds_left_ == 0 || !world_.holds_allowed ||
      !world_.random.one_in(scenario.hold_odds)) {
    return;
  }
  --holds_left_;
  const Duration longest = scenario.longest_hold;
  imposed_until_ =
      world_.now() + (world_.random.one_in(4) ? longest : world_.random.spread(1us, longest));
  world_.held_until = std::max(world_.held_until, imposed_until_);
  wake_by(imposed_until_);
}

Routine Usher::Seat::run() {
  for (;;) {
    co_await preemption();
    if (world_.now() >= imposed_until_) imposed_until_ = kNever;
    tell_owner();
    owner_.follow_up();
    co_await sleep(imposed_until_);
  }
}

void Usher::Seat::tell_owner() {
  const Hold hold = imposed_until_ != kNever ? Hold::imposed
                    : is_held()              ? Hold::by_turns
                                             : Hold::none;
  owner_.checker.decided(owner_.side, hold);
  owner_.set_held(hold != Hold::none);
}

}  // namespace stile::sim
