#include "node/ready_queue.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

enum Work { bulk, small };

// Runs the next item, which has more to do afterwards.
Work run_next(ReadyQueue<Work>& queue, Duration bulk_run, Duration small_run) {
  const Work work = queue.pop();
  queue.charge(work == bulk, work == bulk ? bulk_run : small_run);
  queue.push(work, work == bulk);
  return work;
}

TEST(ReadyQueue, OneBulkTaskGetsSevenEighthsOfTheTimeAgainstFiveHundredSmallOnes) {
  ReadyQueue<Work> queue;
  for (int peer = 0; peer < 500; ++peer) queue.push(small, false);
  queue.push(bulk, true);
  int small_runs = 0;
  for (int run = 0; run < 8000; ++run) small_runs += run_next(queue, 70us, 70us) == small ? 1 : 0;
  EXPECT_NEAR(small_runs, 1000, 1);
}

TEST(ReadyQueue, LightSmallWorkPassesABacklog) {
  ReadyQueue<Work> queue;
  for (int lane = 0; lane < 24; ++lane) queue.push(bulk, true);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(run_next(queue, 500us, 0us), bulk);
    queue.push(small, false);
    ASSERT_EQ(queue.pop(), small);
    queue.charge(false, 20us);
  }
}

TEST(ReadyQueue, TimeThatOneClassHadToItselfIsNotHeldAgainstItForLong) {
  ReadyQueue<Work> queue;
  queue.charge(false, 1h);
  queue.push(bulk, true);
  queue.push(small, false);
  int bulk_runs = 0;
  while (bulk_runs < 100 && run_next(queue, 1ms, 1ms) == bulk) ++bulk_runs;
  EXPECT_LE(bulk_runs, 8);
}

}  // namespace
}  // namespace stile::node
