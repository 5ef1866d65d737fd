#include "bench/scenario/scenario.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

namespace stile::bench::scenario {
namespace {

using namespace replay;
using namespace std::chrono_literals;

TEST(Scenarios, TheSameSeedGivesTheSameWorkloadAndAControlWithoutFaults) {
  for (const Scenario& scenario : scenarios()) {
    const std::vector<Variant> variants = scenario.generate(1, scenario.default_size);
    const Workload& run = variants.at(0).workload;
    EXPECT_EQ(variants[0].name, "run");
    EXPECT_TRUE(std::ranges::is_sorted(run.trains, {}, &Train::due));
    EXPECT_EQ(count_nodes(run.trains), scenario.default_size.nodes);
    EXPECT_EQ(scenario.generate(1, scenario.default_size)[0].workload.trains, run.trains);
    EXPECT_NE(scenario.generate(2, scenario.default_size)[0].workload.trains, run.trains);
    EXPECT_EQ(variants.at(1).name, "control");
    EXPECT_TRUE(variants[1].workload.faults.empty());
  }
}

TEST(TrainsScenario, TrafficIsUneven) {
  constexpr unsigned kSeconds = 600;
  std::vector<Train> trains =
      generate_trains(1, {.nodes = 32, .seconds = kSeconds})[0].workload.trains;
  std::vector<double> handoffs(kSeconds);
  for (const Train& train : trains) handoffs.at(train.due / 1s) += double(train.blocks);
  const double mean = std::reduce(handoffs.begin(), handoffs.end()) / kSeconds;
  EXPECT_GT(std::ranges::max(handoffs), 5 * mean);
  EXPECT_LT(std::ranges::max(handoffs), 25 * mean);

  std::ranges::sort(trains, {}, &Train::blocks);
  EXPECT_NEAR(double(trains[trains.size() / 2].blocks), 200, 10);
  EXPECT_GT(trains.back().blocks, 1500);
}

TEST(TrainsScenario, EachSecondsFaultTakesAFabricLaneThatIsAbsentInTheThirdRun) {
  const std::vector<Variant> variants = generate_trains(1, {.nodes = 32, .seconds = 30});
  std::vector<ScheduledFault> faults = variants[0].workload.faults;
  EXPECT_EQ(faults.size(), 30);
  for (ScheduledFault& fault : faults) {
    EXPECT_LT(fault.lane.value(), kLanes - 1);
    fault.action = Action::kill;
  }
  EXPECT_EQ(variants.at(2).workload.faults, faults);
  EXPECT_EQ(variants[2].workload.trains, variants[0].workload.trains);
}

TEST(FleetScenario, LongTailedTrainsCarryTheSameBlocksFromEachNode) {
  Size size{.nodes = 24, .seconds = 20, .scale = 0.14};
  std::vector<std::uint64_t> blocks(size.nodes);
  const std::vector<Train> even = generate_fleet(1, size)[0].workload.trains;
  for (const Train& train : even) blocks[train.src] += train.blocks;
  size.long_tailed = true;
  std::vector<Train> trains = generate_fleet(1, size)[0].workload.trains;
  for (const Train& train : trains) blocks[train.src] -= train.blocks;
  EXPECT_EQ(blocks, std::vector<std::uint64_t>(size.nodes));

  std::ranges::sort(trains, {}, &Train::blocks);
  EXPECT_GT(trains.size(), 1000);
  EXPECT_EQ(trains[trains.size() / 2].blocks, 2);
  EXPECT_GT(trains[trains.size() * 99 / 100].blocks, 20);
}

TEST(SurgeScenario, ItsSecondEighthHasFourTimesTheUsualLoad) {
  const std::vector<Variant> variants = generate_surge(1, {.nodes = 16, .seconds = 40});
  std::array<double, 8> extra{};
  for (const Train& train : variants[0].workload.trains) ++extra.at(train.due / 5s);
  for (const Train& train : variants[1].workload.trains) --extra.at(train.due / 5s);
  EXPECT_NEAR(std::exchange(extra[1], 0) / (double(variants[1].workload.trains.size()) / 8), 3,
              0.02);
  EXPECT_EQ(extra, decltype(extra)());
}

}  // namespace
}  // namespace stile::bench::scenario
