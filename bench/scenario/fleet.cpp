// The load for separate machines: each node at its share of 40,000 handoffs a second among 512.
#include <algorithm>
#include <array>
#include <cmath>

#include "bench/scenario/draws.hpp"
#include "bench/scenario/scenario.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;
using namespace std::chrono_literals;

constexpr std::uint64_t kTrainBlocks = 4;
constexpr std::uint64_t kPieceBytes = 64 << 10;

// Every node sends the same number of blocks, however they are cut into trains.
std::vector<Train> fleet_trains(Draws& draws, const Size& size) {
  const long even_trains =
      std::max(1L, std::lround(size.scale * size.seconds * kFleetHandoffs / kTrainBlocks));
  std::vector<Train> trains;
  for (NodeId src = 0; src < size.nodes; ++src) {
    for (std::uint64_t left = even_trains * kTrainBlocks; left > 0; left -= trains.back().blocks) {
      auto dst = static_cast<NodeId>((src + 1 + draws.below(size.nodes - 1)) % size.nodes);
      if (const NodeId hot = size.hot_receivers ? draws.pair().second : src; hot != src) dst = hot;
      const std::uint64_t blocks = size.long_tailed ? draws.short_train_blocks() : kTrainBlocks;
      trains.push_back({draws.time_below(size.seconds * 1s), src, dst, std::min(blocks, left),
                        size.block_bytes, kPieceBytes});
    }
  }
  std::ranges::stable_sort(trains, {}, &Train::due);
  return trains;
}

// Each begins as a train does, so that it is sure to meet one.
std::vector<ScheduledFault> port_faults(Draws& draws, const std::vector<Train>& trains,
                                        std::size_t count) {
  constexpr std::array<std::pair<Action, Time>, 3> kKinds = {
      {{Action::stall, 50ms}, {Action::drop, 500ms}, {Action::kill, 100ms}}};
  std::vector<ScheduledFault> faults;
  while (faults.size() < count) {
    const Train& victim = trains[draws.below(trains.size())];
    const auto [action, duration] = kKinds[faults.size() % kKinds.size()];
    const Time from = victim.due + draws.time_below(1ms);
    faults.push_back({.from = from,
                      .until = from + duration,
                      .action = action,
                      .node = draws.below(2) == 0 ? victim.src : victim.dst,
                      .lane = static_cast<unsigned>(draws.below(kLanes - 1))});
  }
  std::ranges::stable_sort(faults, {}, &ScheduledFault::from);
  return faults;
}

}  // namespace

Workload fleet_with_faults(std::uint64_t seed, const Size& size) {
  Draws draws(seed, size.nodes);
  Workload run{.trains = fleet_trains(draws, size)};
  run.faults = port_faults(draws, run.trains, 3UL * size.seconds);
  return run;
}

std::vector<Variant> generate_fleet(std::uint64_t seed, const Size& size) {
  const Workload run = fleet_with_faults(seed, size);
  const std::vector<Train>& trains = run.trains;
  const Time third = size.seconds * 333ms;
  const std::vector<ScheduledFault> outages = {
      {.from = third, .until = third + 1s, .action = Action::pause, .node = 0},
      {.from = 2 * third, .until = 2 * third + 3s, .action = Action::crash, .node = 1}};
  return {{"run", "with the faults", run},
          {"control", "the same trains without faults", {.trains = trains}},
          {"outages", "node 0 is paused for 1 s, and node 1 dead for 3 s", {trains, outages}},
          with_lanes_absent(run)};
}

std::vector<Variant> generate_surge(std::uint64_t seed, const Size& size) {
  constexpr int kParts = 8;
  constexpr double kExtraLoad = 3;
  Draws draws(seed, size.nodes);
  const std::vector<Train> usual = fleet_trains(draws, size);
  Size extra = size;
  extra.scale *= kExtraLoad / kParts;
  std::vector<Train> trains = fleet_trains(draws, extra);
  for (Train& train : trains) {
    train.due =
        std::chrono::floor<std::chrono::microseconds>((size.seconds * 1s + train.due) / kParts);
  }
  trains.insert(trains.end(), usual.begin(), usual.end());
  std::ranges::stable_sort(trains, {}, &Train::due);
  return {{"run", "with the surge", {.trains = trains}},
          {"control", "the usual trains alone", {.trains = usual}}};
}

}  // namespace stile::bench::scenario
