#include "sim/cluster.hpp"

#include "sim/markers.hpp"

namespace stile::sim {

Cluster::Cluster(World& world)
    : world_(world), random_(world.random), keys_(world.scenario), network_(world) {
  succeed(start_target());
  while (machines.size() < world.scenario.hosts) machines.emplace_back(world, machines.size());
  for (std::size_t index = 0; index < world.scenario.origins; ++index) {
    origins.emplace_back(
        world, machines[index % machines.size()], network_, keys_, index,
        [this](Socket& end, OriginNode& origin) { return accept(end, origin); },
        [this](std::size_t lane) { return who_answers(lane); });
    applications.emplace_back(world, keys_, origins.back());
  }
}

OriginNode::Answerer Cluster::accept(Socket& socket, OriginNode& origin) {
  if (world_.now() >= std::max(down_until_, network_.conditions[socket.lane()].refused_until)) {
    const bool diverted = world_.now() < liar_.until && socket.lane() == liar_.lane;
    TargetNode& target = diverted ? *liar_.node : *holder_;
    if (diverted) origin.ledger.excuse_restart();
    origin.ledger.note_process(target.memory.owner);
    const protocol::wire::Preview preview = target.preview();
    return {&target.accept(socket, origin.index, origin.ledger, preview.session),
            protocol::Incarnation{target.memory.owner}, preview};
  }
  socket.close();
  return {};
}

protocol::Incarnation Cluster::who_answers(std::size_t lane) const {
  const bool diverted = world_.now() < liar_.until && lane == liar_.lane;
  const TargetNode& target = diverted ? *liar_.node : *holder_;
  if (world_.now() < down_until_ || target.process.paused()) return protocol::Incarnation::unknown;
  return protocol::Incarnation{target.memory.owner};
}

void Cluster::strike(Fault fault) {
  if (fault == Fault::desertion) return desert(origins[random_.below(origins.size())]);
  if (fault == Fault::eclipse) return eclipse();
  const Duration longest = world_.scenario.longest_fault;
  const Duration span = random_.spread(random_.one_in(2) ? longest / 4 : 100us, longest);
  OriginNode& origin = origins[random_.below(origins.size())];
  TargetNode& target = *holder_;

  if (fault == Fault::outage || fault == Fault::blackout || fault == Fault::narrowing) {
    impair_lanes(fault, span);
  } else if (fault == Fault::deafness) {
    deafen_target(longest);
  } else if (fault == Fault::sever) {
    target.sever_a_connection();
  } else if (fault == Fault::crash) {
    crash(random_.one_in(2) ? 0ns : span);
  } else if (fault == Fault::takeover) {
    take_over(span);
  } else if (fault == Fault::liar) {
    lie(span);
  } else if (fault == Fault::forget) {
    to_forget_ = &origin;
  } else if (fault == Fault::revoke) {
    revoke();
  } else if (fault == Fault::pause && !target.process.paused() && random_.one_in(2)) {
    world_.trace("fault: the target is paused for {} us", span / 1us);
    world_.impair(span);
    target.process.pause(world_.now() + span);
  } else if (fault == Fault::trim && random_.one_in(2)) {
    target.trim();
  } else if (fault == Fault::disconnect && !target.process.paused() && random_.one_in(2)) {
    world_.trace("fault: the target disconnects origin {}, if it is idle or holds work",
                 origin.index);
    world_.impair(0ns);
    target.disconnect(origin.index);
  } else if (!origin.process.paused()) {
    meddle(origin, fault, span);
  }
}

void Cluster::fail_port(std::size_t lane, Duration span) {
  world_.trace("fault: the target's port {} is down for {} us", lane, span / 1us);
  world_.impair(span, 1U << lane);
  network_.conditions[lane].deaf_until.fill(world_.now() + span);
}

void Cluster::strike(const LaneFault& fault) {
  world_.trace(
      "fault: lane {} {} for {} us", fault.lane,
      std::array{"stalls", "drops everything", "is killed"}.at(protocol::raw(fault.action)),
      fault.span / 1us);
  world_.impair(fault.span, 1U << fault.lane);
  LaneCondition& condition = network_.conditions[fault.lane];
  const Instant until = world_.now() + fault.span;
  switch (fault.action) {
    case LaneFault::Action::stall:
      condition.stalled_until = until;
      break;
    case LaneFault::Action::drop:
      condition.dropping_until = until;
      break;
    case LaneFault::Action::kill:
      condition.refused_until = std::max(condition.refused_until, until);
      network_.sever(fault.lane);
  }
}

void Cluster::impair_lanes(Fault fault, Duration span) {
  // Long enough for an endpoint that gets answers, and makes no progress, to give up.
  if (random_.one_in(400)) span = 32s;
  unsigned fabric = 0;
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    fabric |= world_.scenario.fallbacks[lane] ? 0 : 1U << lane;
  }
  const auto some = static_cast<unsigned>(random_.bits());
  unsigned lanes = random_.pick({some, some, fabric, Impairment::kAllLanes});
  if (fault == Fault::blackout) {
    span = 3s;
    lanes &= ~(1U << (world_.scenario.lanes() - 1));
  }
  const unsigned deaf_sides = fault == Fault::narrowing ? 0 : random_.pick({1, 2, 3, 3});
  world_.trace("fault: lanes {:06b} {} for {} us", lanes & 0x3fU,
               std::array{"narrow", "lose replies", "lose requests", "are down"}.at(deaf_sides),
               span / 1us);
  world_.impair(span, lanes);

  const auto extend = [&](Instant& until) { until = std::max(until, world_.now() + span); };
  for (std::size_t lane = 0; lane < network_.conditions.size(); ++lane) {
    if ((lanes >> lane & 1U) == 0) continue;
    LaneCondition& condition = network_.conditions[lane];
    if (deaf_sides == 0) extend(condition.narrow_until);
    if (deaf_sides == 0) extend(world_.narrow_until);
    if ((deaf_sides & 1U) != 0) extend(condition.deaf_until[0]);
    if ((deaf_sides & 2U) != 0) extend(condition.deaf_until[1]);
  }
}

void Cluster::eclipse() {
  if (!world_.impairments.empty() && world_.now() < world_.impairments.back().until) return;
  const std::size_t first = random_.below(world_.scenario.lanes());
  const Duration soon = 2050ms - random_.spread(30ms, 1500ms);
  fail_port(first, soon);
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    if (lane != first) fail_port(lane, 4s);
  }
}

void Cluster::deafen_target(Duration span) {
  if (world_.now() < world_.deaf_until) return;
  world_.trace("fault: the target is deaf for {} us", span / 1us);
  world_.impair(span);
  world_.deaf_since = world_.now();
  world_.deaf_until = world_.now() + span;
  for (LaneCondition& condition : network_.conditions) {
    condition.deaf_until.at(protocol::raw(Side::target)) = world_.deaf_until;
  }
}

// The replacement may well have the same keys, as the node's own regions do. So
// nothing but the protocol keeps old operations from it.
void Cluster::crash(Duration down) {
  world_.trace("fault: the target crashes, and is back in {} us", down / 1us);
  world_.impair(down);
  down_until_ = world_.now() + down;
  holder_->crash(random_.one_in(3));
  if (random_.one_in(4)) keys_.replace(0);
  succeed(start_target());
}

void Cluster::follow_up() {
  if (to_forget_ == nullptr || !holder_->forget(to_forget_->index)) return;
  OriginNode& origin = *std::exchange(to_forget_, nullptr);
  world_.trace("fault: the target forgets origin {}", origin.index);
  STILE_RARE_IF(!origin.engaged(), "cluster: idle session forgotten");
  if (origin.engaged()) origin.ledger.excuse_restart();
}

void Cluster::revoke() {
  const std::size_t region = random_.below(world_.scenario.regions.size());
  world_.trace("fault: key {:x} is revoked", protocol::raw(keys_[region]));
  keys_.replace(region);
  holder_->rekey(keys_[region]);
}

// A sender stops in the middle of a train. To the others a frozen one is as good as dead. It is no
// impairment, since it excuses nothing that happens to them.
void Cluster::desert(OriginNode& origin) {
  if (origin.process.paused() || origin.ledger.drained()) return;
  STILE_RARE("cluster: a sender stalls in mid-train");
  const bool freezes = origin.index == 0 && random_.one_in(2);
  frozen_ |= freezes;
  const Duration span = random_.spread(10ms, 1500ms);
  world_.trace("fault: origin {} {}", origin.index, freezes ? "is frozen" : "stalls");
  origin.stall(freezes ? kNever : world_.now() + span);
}

void Cluster::meddle(OriginNode& origin, Fault fault, Duration span) {
  const auto tell = [&](std::string_view what) {
    world_.trace("fault: origin {} {}", origin.index, what);
  };
  if (fault == Fault::pause) {
    tell("is paused");
    world_.impair(span);
    origin.pause(world_.now() + span);
  } else if (fault == Fault::freeze && origin.index == 0 && origins.size() > 1) {
    tell("is frozen");
    frozen_ = true;
    origin.pause(kNever);
  } else if (fault == Fault::cancel) {
    tell("cancels");
    origin.cancel();
    origin.submit();
  } else if (fault == Fault::reset) {
    origin.reset(random_.one_in(2));
    origin.submit();
  } else if (fault == Fault::disconnect) {
    tell("disconnects, if it is idle");
    origin.disconnect();
  } else if (fault == Fault::trim) {
    origin.trim();
  }
}

void Cluster::thaw() {
  if (!std::exchange(frozen_, false)) return;
  STILE_RARE("cluster: others finish while one origin is frozen");
  world_.trace("origin 0 thaws");
  world_.impairments.insert(world_.impairments.begin(),
                            {.from = Clock::kStart, .until = world_.now()});
  origins.front().thaw();
}

}  // namespace stile::sim
