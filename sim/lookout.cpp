#include "sim/lookout.hpp"

#include <utility>

#include "sim/shortage.hpp"

namespace stile::sim {
namespace {

constexpr std::size_t kDatagramBytes = 72;

}  // namespace

Lookout::Lookout(World& world, Process& process, const LocalClock& clock, Network& network,
                 std::size_t host, WhoAnswers who_answers)
    : Task(world, process),
      watch(world.scenario.lanes(), budget, {}, this),
      clock_(clock),
      network_(network),
      host_(host),
      who_answers_(std::move(who_answers)) {}

void Lookout::wake_by(Instant at) noexcept {
  Shortage::exempt([&] { Task::wake_by(std::max(clock_.when(at), world_.now())); });
}

Routine Lookout::run() {
  for (;;) {
    for (; !unread_.empty(); unread_.pop_front()) {
      world_.trace("machine {}: lane {} answers", host_, unread_.front().lane);
      watch.handle_answer(unread_.front(), clock_.now());
      for (const auto& witness : witnesses) witness(unread_.front());
    }
    if (clock_.now() >= watch.deadline()) {
      const protocol::Watch::Lanes lanes = watch.poll(clock_.now());
      if (lanes.any()) world_.trace("machine {}: asks lanes {:06b}", host_, lanes.to_ulong());
      for (unsigned lane = 0; lane < world_.scenario.lanes(); ++lane) {
        if (lanes[lane]) send({{.lane = lane, .asked_at = clock_.now()}});
      }
    }
    co_await sleep(clock_.when(watch.deadline()));
  }
}

// As with injected faults, what a lane would only hold up is lost.
bool Lookout::is_lost(const Flying& flying) const {
  const LaneCondition& condition = network_.conditions[flying.datagram.lane];
  const Side to = flying.is_answer ? Side::origin : Side::target;
  return world_.scenario.bars_datagrams ||
         world_.now() <
             std::max({condition.deaf_until.at(protocol::raw(to)), condition.stalled_until,
                       condition.dropping_until, condition.refused_until});
}

void Lookout::send(const Flying& flying) {
  const unsigned lane = flying.datagram.lane;
  const auto route = network_.route(host_, lane, flying.is_answer ? Side::origin : Side::target);
  if (!route) return air_.add(world_.now() + world_.scenario.latencies[lane], flying);
  const auto deliver = [this](const Packet& packet) { arrive(on_links_[packet.segment]); };
  on_links_.push_back(flying);
  Path& path = paths_.try_emplace({lane, flying.is_answer}, world_, *route, deliver).first->second;
  path.send({.segment = on_links_.size() - 1, .bytes = kDatagramBytes});
}

void Lookout::arrive(Flying flying) {
  if (is_lost(flying)) return;
  if (flying.is_answer) {
    unread_.push_back(flying.datagram);
    return Task::wake_by(world_.now());
  }
  flying.datagram.process = who_answers_(flying.datagram.lane);
  flying.is_answer = true;
  if (flying.datagram.process != protocol::Incarnation::unknown) send(flying);
}

void Lookout::Air::add(Instant at, const Flying& flying) {
  flying_.emplace(at, flying);
  lookout_.world_.clock.schedule(*this, flying_.begin()->first);
}

void Lookout::Air::act() {
  const Flying flying = flying_.extract(flying_.begin()).mapped();
  if (!flying_.empty()) lookout_.world_.clock.schedule(*this, flying_.begin()->first);
  lookout_.arrive(flying);
}

}  // namespace stile::sim
