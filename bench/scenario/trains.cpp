// The scenario behind the number that matters most: p99 train time under lane faults.
#include <algorithm>
#include <cmath>

#include "bench/scenario/draws.hpp"
#include "bench/scenario/scenario.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;
using namespace std::chrono_literals;

// One second in ten is a peak, at over five times the mean. That is about half of
// what 32 cores can fill, carry over loopback and check.
constexpr unsigned kSecondsPerPeak = 10;
constexpr double kPeakHandoffs = 3000;
constexpr double kCalmHandoffs = 300;
constexpr std::uint64_t kPieceBytes = 64 << 10;

std::vector<Train> trains_of_second(Draws& draws, Time start, double handoffs, const Size& size) {
  std::vector<Train> trains(std::max(1L, std::lround(handoffs / Draws::kMeanTrainBlocks)));
  for (Train& train : trains) {
    const auto [src, dst] = draws.pair();
    train = {start + draws.time_below(1s),
             src,
             dst,
             draws.train_blocks(),
             size.block_bytes,
             kPieceBytes};
  }
  std::ranges::stable_sort(trains, {}, &Train::due);
  return trains;
}

}  // namespace

std::vector<Variant> generate_trains(std::uint64_t seed, const Size& size) {
  Draws draws(seed, size.nodes);
  Workload run;
  unsigned peak = 0;
  for (unsigned second = 0; second < size.seconds; ++second) {
    if (second % kSecondsPerPeak == 0) {
      const unsigned choices = std::min(kSecondsPerPeak, size.seconds - second);
      peak = second + static_cast<unsigned>(draws.below(choices));
    }
    const double handoffs = size.scale * (second == peak ? kPeakHandoffs : kCalmHandoffs);
    std::vector<Train> trains = trains_of_second(draws, second * 1s, handoffs, size);
    // A trace has as many nodes as it names, so the last one must not be left out.
    if (const NodeId last = size.nodes - 1; second == 0 && trains[0].src != last) {
      trains[0].dst = last;
    }
    run.faults.push_back(draws.fault_during(trains[draws.below(trains.size())]));
    run.trains.insert(run.trains.end(), trains.begin(), trains.end());
  }
  std::ranges::stable_sort(run.faults, {}, &ScheduledFault::from);

  return {{"run", "with the faults", run},
          {"control", "the same trains without faults", {.trains = run.trains}},
          with_lanes_absent(run)};
}

}  // namespace stile::bench::scenario
