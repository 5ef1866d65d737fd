#include "sim/task.hpp"

#include <utility>

namespace stile::sim {

void Process::pause(Instant until) {
  paused_ = true;
  world_.clock.schedule(*this, until);
}

void Process::resume() {
  paused_ = false;
  for (Task* task : std::exchange(stopped_, {})) {
    world_.clock.schedule(*task, world_.now() + world_.random.spread(1us, 200us));
  }
}

Task::~Task() {
  if (routine_.handle) routine_.handle.destroy();
}

void Task::wake() {
  if (finished()) return;
  if (!std::exchange(asleep_, false)) {
    woken_ = true;
    return;
  }
  const Duration to_find_a_core = world_.random.spread(1us, 15us);
  world_.clock.schedule(*this, world_.now() + to_find_a_core + draw_delay());
}

void Task::act() {
  if (process_.dead()) return;
  asleep_ = false;
  if (process_.paused()) {
    process_.stopped_.push_back(this);
    return;
  }
  if (!take_core()) return;
  if (!routine_.handle) routine_ = run();
  routine_.handle.resume();
}

bool Task::take_core() {
  Core* const core = process_.core_;
  if (core == nullptr || std::exchange(in_line_, false)) return true;
  const Instant turn = std::max(world_.now(), core->free_at);
  core->free_at = turn + world_.scenario.step_cost;
  in_line_ = turn > world_.now();
  if (in_line_) world_.clock.schedule(*this, turn);
  return !in_line_;
}

Task::Suspension Task::delay(Duration span) {
  if (span > 0ns) world_.clock.schedule(*this, world_.now() + span);
  return {.skipped = span == 0ns};
}

Task::Suspension Task::sleep(Instant until) {
  asleep_ = true;
  if (std::exchange(woken_, false) || ready()) {
    wake();
  } else {
    world_.clock.schedule(*this, until);
  }
  return {.skipped = false};
}

Duration Task::draw_delay() {
  const Scenario& scenario = world_.scenario;
  if (world_.faults_allowed && world_.random.one_in(scenario.long_delay_odds)) {
    const Duration span = world_.random.spread(scenario.longest_delay / 16, scenario.longest_delay);
    world_.impair(span);
    return span;
  }
  return world_.random.one_in(scenario.short_delay_odds)
             ? world_.random.spread(1us, kLongestShortDelay)
             : 0ns;
}

}  // namespace stile::sim
