#include "sim/fabric.hpp"

namespace stile::sim {
namespace {

constexpr Instant kNeverDeaf{};

}  // namespace

Fabric::Fabric(World& world)
    : scenario_(world.scenario), ports_each_(scenario_.links->per_lane ? scenario_.lanes() : 1) {
  const Links& links = *scenario_.links;
  for (std::size_t lane = 0; lane < ports_each_; ++lane) {
    const bool handicapped = links.handicap && links.handicap->lane == lane;
    ports_.emplace_back(world, links.target_bytes_per_second,
                        handicapped ? &*links.handicap : nullptr);
  }
  while (ports_.size() < (1 + scenario_.hosts) * ports_each_) {
    ports_.emplace_back(world, links.origin_bytes_per_second);
  }
  for (std::size_t at = 0; at < links.neighbours; ++at) {
    const std::size_t host = at % scenario_.hosts;
    const std::size_t lane = at % scenario_.lanes();
    Route there = from_target(host, lane, kNeverDeaf);
    Route back = to_target(host, lane, kNeverDeaf);
    if (scenario_.weather == Weather::pull) std::swap(there, back);
    neighbours_.emplace_back(world, there, back);
  }
}

Route Fabric::to_target(std::size_t host, std::size_t lane, const Instant& deaf_until) {
  return {&port(1 + host, lane).out, &port(0, lane).in, scenario_.latencies[lane], &deaf_until};
}

Route Fabric::from_target(std::size_t host, std::size_t lane, const Instant& deaf_until) {
  return {&port(0, lane).out, &port(1 + host, lane).in, scenario_.latencies[lane], &deaf_until};
}

Fabric::Port& Fabric::port(std::size_t machine, std::size_t lane) {
  return ports_[machine * ports_each_ + (scenario_.links->per_lane ? lane : 0)];
}

Fabric::Neighbour::Neighbour(World& world, const Route& there, const Route& back)
    : world_(world), flow_(world, there, back, *this) {
  flow_.open();
  flow_.allow(UINT64_MAX);
  world.clock.schedule(*this, world.now());
}

// Together, the neighbours fill about half of a link for as long as trains set out. Where origins
// pull, each sends what an origin gets, at the same times.
void Fabric::Neighbour::act() {
  const Scenario& scenario = world_.scenario;
  const Links& links = *scenario.links;
  if (world_.now() > Clock::kStart + scenario.trains.back().due) return;
  Duration pause = kPullInterval;
  if (scenario.weather == Weather::pull) {
    unwritten_bytes_ += kPulledBlocks * kBlockBytes;
  } else {
    pause = world_.random.spread(20ms, 1s);
    unwritten_bytes_ += links.target_bytes_per_second * (pause / 1ms) / 2000 / links.neighbours;
  }
  handle_room();
  world_.clock.schedule(*this, world_.now() + pause);
}

void Fabric::Neighbour::handle_room() {
  const std::size_t bytes = std::min(unwritten_bytes_, flow_.room_bytes());
  unwritten_bytes_ -= bytes;
  if (bytes > 0) flow_.write(bytes);
}

}  // namespace stile::sim
