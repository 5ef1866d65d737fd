// The verdict on a run, from ledgers written by hand.
#include "bench/replay/report.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "bench/replay/output.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

// Node 0 sends node 1 two blocks at 2 s, 4 s and 6 s, and all goes well.
struct Books {
  explicit Books(std::vector<ScheduledFault> faults = {}, Options options = {})
      : plan({{{2s, 0, 1, 2}, {4s, 0, 1, 2}, {6s, 0, 1, 2}}, std::move(faults)}, options) {
    for (ProcessId process = 0; process < plan.lives.size(); ++process) {
      const bool crashed = plan.lives[process].until != kNever;
      ledger.processes[process].stage = crashed ? Stage::ready : Stage::audited;
      ledger.processes[process].shared_counter = shared_counter_base(process);
    }
    for (std::size_t row = 0; row < 3; ++row) {
      const Time due = plan.workload.trains[row].due;
      ledger.sent[row] = {.issued = 2, .done = 2, .ended = due + 30us};
      ledger.received[row] = {.announced = 2, .seen = due + 20us};
    }
  }

  // What the six handoffs fetched from the shared counter (-1: nothing), and its last value.
  void set_shared(std::array<int, 6> fetched, std::uint64_t last) {
    const std::uint64_t base = shared_counter_base(1);
    for (std::size_t i = 0; i < fetched.size(); ++i) {
      ledger.shared_fetches[i] = fetched[i] < 0 ? 0 : base + fetched[i];
    }
    ledger.processes[1].shared_counter = base + last;
  }

  [[nodiscard]] Report report() const { return summarise(plan, ledger); }

  Plan plan;
  Ledger ledger{plan};
};

std::string trains_of(const Report& report) {
  std::ostringstream text;
  write_trains(text, report);
  return text.str();
}

TEST(Report, FailedAndUnfinishedTrainsAreInfinitelyLateAndOnlyUnfinishedOnesFailTheRun) {
  Books books;
  books.ledger.sent[1] = {.issued = 2, .done = 1, .failed = 1, .ended = 5s};
  EXPECT_TRUE(books.report().passed());
  books.ledger.sent[2] = {.issued = 2};

  const Report report = books.report();
  EXPECT_FALSE(report.passed());
  EXPECT_EQ(trains_of(report),
            "row,seen_us,confirmed_us,status\n0,20,30,ok\n1,,,failed\n2,,,unfinished\n");
  EXPECT_EQ(report.handoffs.done, 3);
  EXPECT_EQ(report.handoffs.failed, 1);
  EXPECT_EQ(report.handoffs.unfinished, 2);
  EXPECT_EQ(report.all_us.n, 3);
  EXPECT_EQ(report.all_us.p50, kInfinitelyLate);
}

TEST(Report, ASendersCrashFailsWhatWasUnderWayAndSkipsWhatWasDueMeanwhile) {
  Books books({{3s, 5s, Action::crash, 0}});
  books.ledger.sent[0] = {.issued = 2, .done = 1, .ended = 2500ms};
  books.ledger.sent[1] = {};
  books.ledger.received[1] = {};

  const Report report = books.report();
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(trains_of(report),
            "row,seen_us,confirmed_us,status\n0,,,failed\n1,,,skipped\n2,20,30,ok\n");
  EXPECT_EQ(report.handoffs.skipped, 2);
  EXPECT_EQ(report.affected_us.n, 1);
  EXPECT_EQ(report.all_us.n, 2);
}

TEST(Report, ATrainIsAffectedOnlyByAFaultBetweenItsDueTimeAndItsEnd) {
  const Report report = Books({{1s, 2s - 1us, Action::drop, 0},
                               {2s + 21us, 3s, Action::drop, 0},
                               {4s + 19us, 5s, Action::drop, 1}})
                            .report();
  EXPECT_FALSE(report.trains[0].affected);
  EXPECT_TRUE(report.trains[1].affected);
  EXPECT_FALSE(report.trains[2].affected);
}

TEST(Report, ACounterThatShowsAnAddThatWasNeverIssuedIsWrong) {
  Books books;
  books.ledger.sent[2] = {.issued = 1, .failed = 2, .ended = 8s};
  EXPECT_EQ(books.report().wrong.counters, 1);
}

TEST(Report, ACounterThatLacksACompletedAddIsWrongUnlessTheReceiverCrashed) {
  Books healthy;
  healthy.ledger.received[1] = {.announced = 1};
  EXPECT_EQ(healthy.report().wrong.counters, 1);

  Books crashed({{4s + 25us, 5s, Action::crash, 1}});
  crashed.ledger.received[1] = {.announced = 1};
  EXPECT_TRUE(crashed.report().passed());
  EXPECT_EQ(crashed.report().trains[1].outcome, Outcome::failed);
}

TEST(Report, ASharedValueThatIsFetchedTwiceIsWrong) {
  Books books({}, {.shared_counter = true});
  books.set_shared({1, 0, 2, 3, 5, 4}, 6);
  EXPECT_TRUE(books.report().passed());
  books.set_shared({0, 1, 2, 2, 3, 4}, 5);
  EXPECT_EQ(books.report().wrong.fetches, 1);
}

TEST(Report, ASharedCounterMayHaveOneGapForEachFailedAdd) {
  Books books({}, {.shared_counter = true});
  books.ledger.sent[1] = {.issued = 2, .done = 1, .failed = 1, .ended = 5s};
  books.set_shared({0, 1, 2, -1, 4, 5}, 6);
  EXPECT_TRUE(books.report().passed());
  books.set_shared({0, 1, 2, -1, 4, 5}, 7);
  EXPECT_EQ(books.report().wrong.fetches, 1);
}

TEST(Timeline, ASenderThatWaitsThroughASecondIsTheLeastServedInIt) {
  Books books;
  // The first train is held up until 4.5 s, and the last one fails.
  books.ledger.sent[0].ended = books.ledger.received[0].seen = 4500ms;
  books.ledger.sent[1].ended = books.ledger.received[1].seen = 4600ms;
  books.ledger.processes[0].count_delivered(4500ms, 4);
  books.ledger.sent[2] = {.issued = 2, .failed = 2, .ended = 7s};

  const std::vector<Second> timeline = books.report().timeline;
  std::vector<std::uint64_t> backlog;
  for (const Second& second : timeline) backlog.push_back(second.backlog_bytes);
  ASSERT_EQ(backlog, (std::vector<std::uint64_t>{0, 0, 2, 2, 0, 0, 2, 0}));
  EXPECT_EQ(timeline[2].least_served_bytes, std::nullopt);
  EXPECT_EQ(timeline[3].least_served_bytes, 0);
  EXPECT_EQ(timeline[4].due_bytes, 2);
  EXPECT_EQ(timeline[4].delivered_bytes, 4);
  EXPECT_EQ(timeline[2].train_us.p50, 2'500'000);
  EXPECT_EQ(timeline[6].train_us.p50, kInfinitelyLate);
}

}  // namespace
}  // namespace stile::bench::replay
