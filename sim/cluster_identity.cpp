// The faults that change which process a dial reaches. All the target's processes have the same
// keys, so nothing but the protocol keeps the work of one from another.
#include "sim/cluster.hpp"

namespace stile::sim {

TargetNode& Cluster::start_target() {
  return targets.emplace_back(world_, keys_, targets.size() + 1);
}

void Cluster::succeed(TargetNode& successor) {
  holder_ = &successor;
  keys_.owner = successor.memory.owner;
  for (OriginNode& origin : origins) origin.ledger.excuse_restart();
}

// The old process may be dead, stopped, cut off with bytes on their way to it, or quite well.
void Cluster::take_over(Duration span) {
  TargetNode& old = *holder_;
  TargetNode* successor = &targets[random_.below(targets.size())];
  if (successor == &old || successor->process.dead() || successor->lies)
    successor = &start_target();
  const auto fate = old.process.paused() ? 0 : random_.pick({0, 1, 2, 2, 3, 3});
  world_.trace("fault: process {} has the addresses, and {} {}", successor->memory.owner,
               old.memory.owner,
               std::array{"goes on", "is dead", "is paused", "is cut off"}.at(fate));
  world_.impair(fate < 2 ? 0ns : span);
  if (fate == 1) old.crash(random_.one_in(2));
  if (fate == 2) old.process.pause(world_.now() + span);
  if (fate == 3) old.cut_off(world_.now() + span);
  succeed(*successor);
}

void Cluster::lie(Duration span) {
  liar_ = {&start_target(), random_.below(world_.scenario.lanes()), world_.now() + span};
  liar_.node->lies = true;
  world_.trace("fault: lane {} leads to process {}, a liar, for {} us", liar_.lane,
               liar_.node->memory.owner, span / 1us);
  world_.impair(span, 1U << liar_.lane);
}

}  // namespace stile::sim
