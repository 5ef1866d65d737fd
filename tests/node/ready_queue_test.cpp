#include "node/ready_queue.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

using enum Line;
using Work = Line;

// Runs the next item, which has more to do afterwards.
Work run_next(ReadyQueue<Work>& queue, Duration bulk_run, Duration small_run) {
  const Work work = queue.pop();
  queue.charge(work, work == bulk ? bulk_run : small_run);
  queue.push(work, work);
  return work;
}

TEST(ReadyQueue, OneBulkTaskGetsSevenEighthsOfTheTimeAgainstFiveHundredSmallOnes) {
  ReadyQueue<Work> queue;
  for (int peer = 0; peer < 500; ++peer) queue.push(small, small);
  queue.push(bulk, bulk);
  int small_runs = 0;
  for (int run = 0; run < 8000; ++run) small_runs += run_next(queue, 70us, 70us) == small ? 1 : 0;
  EXPECT_NEAR(small_runs, 1000, 1);
}

TEST(ReadyQueue, AFewSmallTasksGetAThirdOfIt) {
  ReadyQueue<Work> queue;
  for (int peer = 0; peer < 24; ++peer) queue.push(small, small);
  queue.push(bulk, bulk);
  int small_runs = 0;
  for (int run = 0; run < 9000; ++run) small_runs += run_next(queue, 70us, 70us) == small ? 1 : 0;
  EXPECT_NEAR(small_runs, 3000, 1);
}

TEST(ReadyQueue, LightSmallWorkPassesABacklog) {
  ReadyQueue<Work> queue;
  for (int lane = 0; lane < 24; ++lane) queue.push(bulk, bulk);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(run_next(queue, 500us, 0us), bulk);
    queue.push(small, small);
    ASSERT_EQ(queue.pop(), small);
    queue.charge(small, 20us);
  }
}

TEST(ReadyQueue, TimeThatOneClassHadToItselfIsNotHeldAgainstItForLong) {
  ReadyQueue<Work> queue;
  queue.charge(small, 1h);
  queue.push(bulk, bulk);
  for (int peer = 0; peer < 500; ++peer) queue.push(small, small);
  int bulk_runs = 0;
  while (bulk_runs < 100 && run_next(queue, 1ms, 1ms) == bulk) ++bulk_runs;
  EXPECT_LE(bulk_runs, 8);
}

TEST(ReadyQueue, AHandshakePassesBothABacklogAndAStorm) {
  ReadyQueue<Work> queue;
  for (int peer = 0; peer < 500; ++peer)
    queue.push(peer % 2 == 0 ? small : bulk, peer % 2 == 0 ? small : bulk);
  for (int step = 0; step < 100; ++step) {
    run_next(queue, 500us, 100us);
    queue.push(urgent, urgent);
    ASSERT_EQ(queue.pop(), urgent);
    queue.charge(urgent, 50us);
  }
}

TEST(ReadyQueue, AFewUrgentTasksGetHalfTheTime) {
  ReadyQueue<Work> queue;
  for (int peer = 0; peer < 24; ++peer) queue.push(urgent, urgent);
  queue.push(bulk, bulk);
  int bulk_runs = 0;
  for (int run = 0; run < 8000; ++run) bulk_runs += run_next(queue, 70us, 70us) == bulk ? 1 : 0;
  EXPECT_NEAR(bulk_runs, 4000, 1);
}

TEST(ReadyQueue, AFloodOfHandshakesLeavesThreeQuartersOfTheTime) {
  ReadyQueue<Work> queue;
  for (int stranger = 0; stranger < 5000; ++stranger) queue.push(urgent, urgent);
  queue.push(bulk, bulk);
  int bulk_runs = 0;
  for (int run = 0; run < 8000; ++run) bulk_runs += run_next(queue, 70us, 70us) == bulk ? 1 : 0;
  EXPECT_NEAR(bulk_runs, 6000, 1);
}

TEST(ReadyQueue, ALongRunIsMadeUpFor) {
  ReadyQueue<Work> queue;
  queue.push(bulk, bulk);
  for (int peer = 0; peer < 500; ++peer) queue.push(small, small);
  queue.charge(bulk, 70ms);
  int small_runs = 0;
  while (run_next(queue, 1ms, 1ms) == small) ++small_runs;
  EXPECT_EQ(small_runs, 11);
}

}  // namespace
}  // namespace stile::node
