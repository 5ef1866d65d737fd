#include "node/threads/ready_queue.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

using enum Line;

struct Work : Queued {
  explicit Work(Line its_line) : line(its_line) {}
  Line line;
};

/// A queue of items that are known by their lines.
class Lines {
 public:
  void push(Line line) { queue_.push(items_.emplace_back(line), line); }
  Line pop() { return static_cast<Work&>(queue_.pop()).line; }
  void charge(Line line, Duration time) { queue_.charge(line, time); }

 private:
  std::deque<Work> items_;
  ReadyQueue queue_;
};

// Runs the next item, which has more to do afterwards.
Line run_next(Lines& queue, Duration bulk_run, Duration small_run) {
  const Line line = queue.pop();
  queue.charge(line, line == bulk ? bulk_run : small_run);
  queue.push(line);
  return line;
}

TEST(ReadyQueue, OneBulkTaskGetsSevenEighthsOfTheTimeAgainstFiveHundredSmallOnes) {
  Lines queue;
  for (int peer = 0; peer < 500; ++peer) queue.push(small);
  queue.push(bulk);
  int small_runs = 0;
  for (int run = 0; run < 8000; ++run) small_runs += run_next(queue, 70us, 70us) == small ? 1 : 0;
  EXPECT_NEAR(small_runs, 1000, 1);
}

TEST(ReadyQueue, AFewSmallTasksGetAThirdOfIt) {
  Lines queue;
  for (int peer = 0; peer < 24; ++peer) queue.push(small);
  queue.push(bulk);
  int small_runs = 0;
  for (int run = 0; run < 9000; ++run) small_runs += run_next(queue, 70us, 70us) == small ? 1 : 0;
  EXPECT_NEAR(small_runs, 3000, 1);
}

TEST(ReadyQueue, LightSmallWorkPassesABacklog) {
  Lines queue;
  for (int lane = 0; lane < 24; ++lane) queue.push(bulk);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(run_next(queue, 500us, 0us), bulk);
    queue.push(small);
    ASSERT_EQ(queue.pop(), small);
    queue.charge(small, 20us);
  }
}

TEST(ReadyQueue, LightSmallWorkPassesBatchesAndLeavesThemHalfTheTime) {
  std::deque<Work> batches(400, Work(small));
  Work light(small);
  ReadyQueue queue;
  for (Work& batch : batches) {
    batch.note_run(true);
    queue.push(batch, small);
  }
  queue.push(light, small);
  int light_runs = 0;
  for (int run = 0; run < 1100; ++run) {
    Queued& next = queue.pop();
    light_runs += &next == &light ? 1 : 0;
    queue.charge(small, &next == &light ? 20us : 200us);
    queue.push(next, small);
  }
  EXPECT_NEAR(light_runs, 1000, 10);
}

TEST(ReadyQueue, TimeThatOneClassHadToItselfIsNotHeldAgainstItForLong) {
  Lines queue;
  queue.charge(small, 1h);
  queue.push(bulk);
  for (int peer = 0; peer < 500; ++peer) queue.push(small);
  int bulk_runs = 0;
  while (bulk_runs < 100 && run_next(queue, 1ms, 1ms) == bulk) ++bulk_runs;
  EXPECT_LE(bulk_runs, 8);
}

TEST(ReadyQueue, AHandshakePassesBothABacklogAndAStorm) {
  Lines queue;
  for (int peer = 0; peer < 500; ++peer) queue.push(peer % 2 == 0 ? small : bulk);
  for (int step = 0; step < 100; ++step) {
    run_next(queue, 500us, 100us);
    queue.push(urgent);
    ASSERT_EQ(queue.pop(), urgent);
    queue.charge(urgent, 50us);
  }
}

TEST(ReadyQueue, AFewUrgentTasksGetHalfTheTime) {
  Lines queue;
  for (int peer = 0; peer < 24; ++peer) queue.push(urgent);
  queue.push(bulk);
  int bulk_runs = 0;
  for (int run = 0; run < 8000; ++run) bulk_runs += run_next(queue, 70us, 70us) == bulk ? 1 : 0;
  EXPECT_NEAR(bulk_runs, 4000, 1);
}

TEST(ReadyQueue, AFloodOfHandshakesLeavesThreeQuartersOfTheTime) {
  Lines queue;
  for (int stranger = 0; stranger < 5000; ++stranger) queue.push(urgent);
  queue.push(bulk);
  int bulk_runs = 0;
  for (int run = 0; run < 8000; ++run) bulk_runs += run_next(queue, 70us, 70us) == bulk ? 1 : 0;
  EXPECT_NEAR(bulk_runs, 6000, 1);
}

TEST(ReadyQueue, AFailoverPassesBothToo) {
  Lines queue;
  for (int peer = 0; peer < 500; ++peer) queue.push(peer % 2 == 0 ? small : bulk);
  for (int step = 0; step < 100; ++step) {
    run_next(queue, 500us, 100us);
    queue.push(overdue);
    ASSERT_EQ(queue.pop(), overdue);
    queue.charge(overdue, 50us);
  }
}

TEST(ReadyQueue, AFloodOfOverdueWorkLeavesAQuarterOfTheTime) {
  Lines queue;
  for (int peer = 0; peer < 5000; ++peer) queue.push(overdue);
  queue.push(bulk);
  int bulk_runs = 0;
  for (int run = 0; run < 8000; ++run) bulk_runs += run_next(queue, 70us, 70us) == bulk ? 1 : 0;
  EXPECT_NEAR(bulk_runs, 2000, 1);
}

TEST(ReadyQueue, ALongRunIsMadeUpFor) {
  Lines queue;
  queue.push(bulk);
  for (int peer = 0; peer < 500; ++peer) queue.push(small);
  queue.charge(bulk, 70ms);
  int small_runs = 0;
  while (run_next(queue, 1ms, 1ms) == small) ++small_runs;
  EXPECT_EQ(small_runs, 11);
}

TEST(ReadyQueue, PeersGetEqualBytesWhateverTheSizeOfTheirWrites) {
  Work frugal(bulk);
  Work greedy(bulk);
  ReadyQueue queue;
  queue.push(frugal, bulk);
  queue.push(greedy, bulk);
  std::size_t frugal_kib = 0;
  std::size_t greedy_kib = 0;
  while (frugal_kib + greedy_kib < 200 << 10) {
    Queued& next = queue.pop();
    const std::size_t kib = &next == &frugal ? 100 : 700;
    (&next == &frugal ? frugal_kib : greedy_kib) += kib;
    queue.push_again(next, bulk, kib << 10);
  }
  EXPECT_NEAR(static_cast<double>(frugal_kib), 100 << 10, 1 << 10);
}

TEST(ReadyQueue, SmallWorkDoesNotWaitForTheEndOfABulkTurn) {
  Work train(bulk);
  Work add(small);
  ReadyQueue queue;
  queue.push(add, small);
  queue.push_again(train, bulk, 100 << 10);
  EXPECT_EQ(&queue.pop(), &add);
}

}  // namespace
}  // namespace stile::node
