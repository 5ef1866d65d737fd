#include "bench/replay/plan.hpp"

#include <gtest/gtest.h>

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

Pair pair_of(std::vector<Train> trains) {
  return Plan({std::move(trains)}, {.ring_mib = 8}).pairs.at(0);
}

TEST(Plan, ARingHoldsAsManyOfThePairsLargestBlockAsFit) {
  EXPECT_EQ(pair_of({{0s, 0, 1, 100, 1, 1}, {1s, 0, 1, 1, (1 << 20) + 1, 1}}).slots, 7);
}

TEST(Plan, OnShapedLinksTheDeadlineAllowsForTheBusiestLinksBacklog) {
  // Each train takes a link 8 s, and both end at node 0.
  const Workload workload{{{0s, 1, 0, 1, 1'000'000, 1}, {1s, 2, 0, 1, 1'000'000, 1}}};
  EXPECT_EQ(Plan(workload, {}).deadline, 11s);
  EXPECT_EQ(Plan(workload, {.node_mbit = 1}).deadline, 26s);
}

TEST(Plan, ARingHasTwoSlotsHoweverLargeTheBlocks) {
  EXPECT_EQ(pair_of({{0s, 0, 1, 100, 9 << 20, 1}}).slots, 2);
}

TEST(Plan, ARingHasNoSlotThatWouldGoUnused) {
  EXPECT_EQ(pair_of({{0s, 0, 1, 3, 1, 1}}).slots, 3);
}

TEST(Plan, SlotsOfAnySizeHaveGuardsOnBothSides) {
  for (const std::uint64_t bytes : {1, 8, 1023, 1024, 1025, 65536}) {
    const Pair pair = pair_of({{0s, 0, 1, 2, bytes, 1}});
    EXPECT_GE(pair.guard_bytes, 8);
    EXPECT_GE(pair.slot_offset(0), sizeof(std::uint64_t) + pair.guard_bytes);
    EXPECT_EQ(pair.slot_offset(1), pair.slot_offset(0) + bytes + pair.guard_bytes);
    EXPECT_EQ(pair.ring_bytes(), pair.slot_offset(1) + bytes + pair.guard_bytes);
  }
}

TEST(Plan, ANodeIsDownFromACrashUntilEveryOverlappingOneHasEnded) {
  const Plan plan({{{0s, 0, 1}},
                   {{1s, 4s, Action::crash, 1},
                    {2s, 3s, Action::crash, 1},
                    {4s, 5s, Action::crash, 1},
                    {6s, 6s, Action::crash, 1},
                    {7s, kNever, Action::crash, 1}}},
                  {});
  const std::vector<ProcessId>& processes = plan.nodes[1].processes;
  ASSERT_EQ(processes.size(), 3);
  EXPECT_EQ(plan.process_at(1, 999ms), processes[0]);
  for (const Time down : {1s, 3s, 4s, 7s, 1000s}) EXPECT_FALSE(plan.process_at(1, down));
  EXPECT_EQ(plan.process_at(1, 5s), processes[1]);
  EXPECT_EQ(plan.process_at(1, 6s), processes[2]);
}

TEST(Plan, TheDeadlineIsTenSecondsAfterTheLastRowAndTheLastFaultsEnd) {
  EXPECT_EQ(Plan({{{3s, 0, 1}}, {{1s, 2s}}}, {}).deadline, 13s);
  EXPECT_EQ(Plan({{{3s, 0, 1}}, {{1s, 5s}}}, {}).deadline, 15s);
  EXPECT_EQ(Plan({{{3s, 0, 1}}, {{4s, kNever, Action::crash}}}, {}).deadline, 14s);
}

}  // namespace
}  // namespace stile::bench::replay
