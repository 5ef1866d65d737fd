// The I/O threads, with tasks that do as they are told.
#include "node/threads/scheduler.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <climits>
#include <deque>
#include <random>
#include <set>

#include "support/blocks.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

using node::clock_now;
using node::IoThread;
using node::Scheduler;
using os::Cores;

struct Worker final : node::Task {
  Worker(unsigned lane, bool is_busy) : busy(is_busy) { set_lane(lane); }

  Next run(std::uint32_t /*events*/) override {
    for (const Instant until = clock_now() + 100us; busy && clock_now() < until;) {
    }
    if (only_on && Cores::allowed() != *only_on) strayed = true;
    ran_on = thread();
    waiting_alike = IoThread::survey().waiting_alike();
    ++runs;
    if (wakes_itself) wake();
    return {.again = busy, .move = move, .bulk_bytes = busy && copies ? 128 * kKiB : 0};
  }

  std::atomic<bool> busy;
  std::atomic<bool> copies = true;
  std::atomic<bool> wakes_itself = false;
  std::atomic<Move> move = Move::stay;
  std::optional<Cores> only_on;

  std::atomic<const IoThread*> ran_on = nullptr;
  std::atomic<bool> strayed = false;
  std::atomic<std::size_t> waiting_alike = 0;
  std::atomic<int> runs = 0;
};

class Scheduling : public testing::Test {
 protected:
  void start(std::size_t lanes, unsigned most_threads) {
    must(scheduler_.start(std::vector<Scheduler::Lane>(lanes), most_threads, {}));
  }

  /// Returns once it has run.
  Worker& adopt(unsigned lane, bool busy = false, const std::optional<Cores>& only_on = {}) {
    Worker& worker = *workers_.emplace_back(std::make_shared<Worker>(lane, busy));
    worker.only_on = only_on;
    scheduler_.adopt(workers_.back());
    await("the task runs", [&] { return worker.runs > 0; });
    return worker;
  }

  /// For so many more turns each.
  void let_the_busy_run(int turns) {
    for (const auto& worker : workers_) {
      const int goal = worker->runs + turns;
      await("a busy task has its turns", [&] { return !worker->busy || worker->runs >= goal; });
    }
  }

  [[nodiscard]] std::size_t threads_in_use() const {
    std::set<const IoThread*> threads;
    for (const auto& worker : workers_) threads.insert(worker->ran_on);
    return threads.size();
  }

  std::vector<std::shared_ptr<Worker>> workers_;
  Scheduler scheduler_;
};

TEST_F(Scheduling, ALanesThreadStartsWithItsFirstTaskAndIsSharedByTheLaterOnes) {
  start(3, 8);
  EXPECT_EQ(scheduler_.started_threads(), 1U);
  for (unsigned lane = 0; lane < 3; ++lane) {
    const Worker& first = adopt(lane);
    EXPECT_EQ(adopt(lane).ran_on, first.ran_on);
    EXPECT_EQ(scheduler_.started_threads(), lane + 1);
    EXPECT_EQ(threads_in_use(), lane + 1);
  }
}

TEST_F(Scheduling, WithFewerThreadsThanLanesTheLanesShareThemEvenly) {
  start(4, 2);
  for (unsigned lane = 0; lane < 4; ++lane) adopt(lane);
  EXPECT_EQ(scheduler_.started_threads(), 2U);
  const auto beside_the_first = [&](const auto& each) {
    return each->ran_on == workers_[0]->ran_on;
  };
  EXPECT_EQ(std::ranges::count_if(workers_, beside_the_first), 2);
}

// A sender's window is its share of a budget, by this count.
TEST_F(Scheduling, BulkWorkCountsOnlyOtherBulkWorkAsWaitingAndSmallWorkCountsAll) {
  start(1, 1);
  const Worker& bulk = adopt(0, true);
  adopt(0, true);
  for (int count = 0; count < 8; ++count) {
    Worker& small = adopt(0);
    small.copies = false;
    small.busy = true;
    small.wake();
  }
  await("small work sees all the others", [&] { return workers_.back()->waiting_alike == 9; });
  let_the_busy_run(4);
  EXPECT_GE(bulk.waiting_alike, 1U);
  EXPECT_LE(bulk.waiting_alike, 2U) << "it may itself have been waiting when they were counted";
}

TEST_F(Scheduling, ABusyTaskThatIsAloneNeverMovesAndStartsNoThread) {
  start(1, 8);
  const Worker& worker = adopt(0, true);
  let_the_busy_run(500);
  EXPECT_EQ(scheduler_.started_threads(), 1U);
  EXPECT_EQ(worker.ran_on, adopt(0).ran_on);
}

TEST_F(Scheduling, AThreadWithSeveralBusyTasksPassesSomeOnAndTheyCanComeHomeAgain) {
  start(2, 2);
  const IoThread* const home = adopt(0).ran_on;
  adopt(1);  // So the other thread is there, however busy the machine is.
  workers_.clear();
  for (int count = 0; count < 4; ++count) adopt(0, true);
  await("both threads work", [&] { return threads_in_use() == 2; });

  for (const auto& worker : workers_) worker->busy = false;
  for (const auto& worker : workers_) {
    worker->move = node::Task::Move::home;
    await("it is home", [&] {
      worker->wake();
      return worker->ran_on == home;
    });
  }
}

TEST_F(Scheduling, ALanesTasksKeepToItsCoresThoughAnotherLanesThreadIsIdle) {
  std::vector<Scheduler::Lane> lanes;
  for (unsigned core = 0; core < CPU_SETSIZE && lanes.size() < 2; ++core) {
    const Cores one = Cores::parse(std::to_string(core)).value() & Cores::allowed();
    if (!one.empty()) lanes.push_back({.cores = one});
  }
  if (lanes.size() < 2) GTEST_SKIP() << "it takes two cores";
  must(scheduler_.start(lanes, 8, {}));
  adopt(0, false, lanes[0].cores);
  for (int count = 0; count < 4; ++count) adopt(1, true, lanes[1].cores);
  let_the_busy_run(200);
  for (const auto& worker : workers_) EXPECT_FALSE(worker->strayed);
  EXPECT_EQ(scheduler_.started_threads(), 2U) << "a core has no use for a second thread";
}

/// It says that each run has copied so much, and notes the first cores that it is confined to.
struct Copier final : node::Task {
  Copier(unsigned lane, std::size_t bytes_a_run) : bytes(bytes_a_run) { set_lane(lane); }

  Next run(std::uint32_t /*events*/) override {
    if (!confined && Cores::allowed() != cores) {
      cores = Cores::allowed();
      confined = true;
    }
    // A thread looks at its claim once in a millisecond.
    return {.bulk_bytes = bytes, .at = ++runs < 3 ? clock_now() + 2ms : kNever};
  }

  const std::size_t bytes;
  Cores cores = Cores::allowed();
  bool confined = false;
  std::atomic<int> runs = 0;
};

class TheThreadsOfTwoLanes : public Scheduling {
 protected:
  void SetUp() override {
    if (Cores::allowed().size() < 4) GTEST_SKIP() << "it takes four cores";
    start(2, 2);
  }

  Cores after_copying(unsigned lane, std::size_t bytes) {
    const auto copier = std::make_shared<Copier>(lane, bytes);
    scheduler_.adopt(copier);
    await("it has had its runs", [&] { return copier->runs >= 3; });
    return copier->cores;
  }
};

TEST_F(TheThreadsOfTwoLanes, KeepToSeveralCoresEachAndShareNoneOnceTheyCopyBlocks) {
  // In this order, since the first thread lets its cores go to start the second.
  const Cores second = after_copying(1, 1024 * kKiB);
  const Cores first = after_copying(0, 1024 * kKiB);
  EXPECT_GT(first.size(), 1U);
  EXPECT_EQ(second.size(), first.size());
  EXPECT_TRUE((first & second).empty());
}

TEST_F(TheThreadsOfTwoLanes, MayRunAnywhereWhileTheyCopyLess) {
  for (const unsigned lane : {0, 1}) EXPECT_EQ(after_copying(lane, 128 * kKiB), Cores::allowed());
}

/// No thread is started for load while other tests take the cores.
class SchedulingTimed : public Scheduling {};

TEST_F(SchedulingTimed, LoadStartsThreadsUpToTheLimitAndNoFurther) {
  start(1, 2);
  for (int count = 0; count < 8; ++count) adopt(0, true);
  await("a second thread works", [&] { return threads_in_use() >= 2; });
  let_the_busy_run(500);
  EXPECT_EQ(scheduler_.started_threads(), 2U);
}

TEST_F(SchedulingTimed, SmallWorkStartsNoThreadHoweverMuchThereIs) {
  start(1, 8);
  for (int count = 0; count < 8; ++count) adopt(0).copies = false;
  for (const auto& worker : workers_) worker->busy = true;
  scheduler_.wake_all();
  let_the_busy_run(500);
  EXPECT_EQ(scheduler_.started_threads(), 1U);
}

TEST_F(Scheduling, ATaskThatIsWokenInEveryRunKeepsNoTimerFromFiring) {
  start(1, 1);
  Worker& timed = adopt(0);
  Worker& eager = adopt(0);
  eager.wakes_itself = true;
  eager.wake();
  timed.set_timer(clock_now() + 20ms);
  await("the timer fires", [&] { return timed.runs == 2; });
}

class SchedulingWithoutDescriptors : public Scheduling {};

TEST_F(SchedulingWithoutDescriptors, OneThreadServesEveryLaneUntilThereAreSomeAgain) {
  start(3, 3);
  {
    struct NoDescriptors {
      NoDescriptors() {
        ::getrlimit(RLIMIT_NOFILE, &before);
        const rlimit none{0, before.rlim_max};
        ::setrlimit(RLIMIT_NOFILE, &none);
      }
      ~NoDescriptors() { ::setrlimit(RLIMIT_NOFILE, &before); }
      rlimit before{};
    } const shortage;
    for (unsigned lane = 0; lane < 3; ++lane) adopt(lane);
  }
  EXPECT_EQ(scheduler_.started_threads(), 1U);

  for (const auto& worker : workers_) worker->move = node::Task::Move::home;
  await("each lane has its thread", [&] {
    scheduler_.wake_all();
    return threads_in_use() == 3;
  });
}

// A thread whose waits are long sleeps as soon as a run is over, and the next wake is aimed at
// that.
TEST_F(Scheduling, AWakeThatComesJustAsTheThreadFallsAsleepIsNotLost) {
  start(1, 1);
  Worker& worker = adopt(0);
  const auto run_once = [&] {
    const int before = worker.runs;
    worker.wake();
    const auto began = Clock::now();
    while (worker.runs == before && Clock::now() < began + 200us) continue;
    await("the task runs", [&] { return worker.runs > before; });
  };
  for (int delay_ns = 0; delay_ns < 3000; ++delay_ns) {
    std::this_thread::sleep_for(200us);
    run_once();
    for (const auto at = Clock::now() + delay_ns % 600 * 1ns; Clock::now() < at;) continue;
    run_once();
  }
}

/// Each run sleeps until it is let go.
struct Sleeper final : node::Task {
  Next run(std::uint32_t /*events*/) override {
    EXPECT_FALSE(std::exchange(running, true));
    const int number = ++runs;
    while (let_go < number) std::this_thread::sleep_for(200us);
    running = false;
    return {.finished = number == last_run};
  }

  std::atomic<int> runs = 0;
  std::atomic<int> let_go = 0;
  int last_run = 0;
  bool running = false;  // Not atomic, so that TSan sees two runs which nothing orders.
};

TEST_F(Scheduling, ARunThatBlocksHoldsUpNoOtherTaskAndIsNotOverlappedByItsNext) {
  start(1, 1);
  Worker& worker = adopt(0);
  std::vector<std::shared_ptr<Sleeper>> sleepers(20);
  for (auto& each : sleepers) {
    each = std::make_shared<Sleeper>();
    each->last_run = 2;
    scheduler_.adopt(each);
  }
  const auto all_are_in = [&](int run) {
    await("all are blocked", [&] {
      return std::ranges::all_of(sleepers, [&](const auto& each) { return each->runs == run; });
    });
    scheduler_.wake_all();
    for (const auto& each : sleepers) each->set_timer(clock_now());
    for (int count = 0; count < 2; ++count) {
      const int before = worker.runs;
      worker.set_timer(clock_now() + 1ms);
      await("the other's timer fires", [&] { return worker.runs > before; });
    }
  };
  for (int run = 1; run <= 2; ++run) {
    EXPECT_NO_THROW(all_are_in(run));
    for (const auto& each : sleepers) each->let_go = HasFailure() ? 2 : run;
  }
  for (const auto& each : sleepers) {
    await("it is let go", [&] { return each.use_count() == 1; });
    EXPECT_EQ(each->runs, 2);
  }
}

// While one is blocked the watchdog is quick, so here runs often end just as a stand-in comes.
TEST_F(Scheduling, ARunThatEndsAsItsStandInComesLosesNoWake) {
  struct Napper final : node::Task {
    Next run(std::uint32_t /*events*/) override {
      std::this_thread::sleep_for(1ms + 1us * (random() % 2000));
      return {.finished = ++runs == 100, .again = true};
    }
    std::minstd_rand random;  // Not atomic, so that TSan sees two runs which nothing orders.
    std::atomic<int> runs = 0;
  };
  start(1, 1);
  const auto sleeper = std::make_shared<Sleeper>();
  scheduler_.adopt(sleeper);
  std::vector<std::shared_ptr<Napper>> nappers(4);
  for (auto& each : nappers) scheduler_.adopt(each = std::make_shared<Napper>());
  for (const auto& each : nappers) {
    EXPECT_NO_THROW(await("it has finished", [&] { return each.use_count() == 1; }));
    if (HasFailure()) break;
    EXPECT_EQ(each->runs, 100);
  }
  sleeper->let_go = INT_MAX;
}

/// Answers each question that it is asked, and wanders from thread to thread.
struct Wanderer final : node::Task {
  static constexpr unsigned kLanes = 4;
  static constexpr int kLastQuestion = 100;

  explicit Wanderer(unsigned seed) : random(seed) { set_lane(seed % kLanes); }

  Next run(std::uint32_t /*events*/) override {
    EXPECT_FALSE(has_finished);
    const int question = asked;
    answered = question;
    has_finished = question == kLastQuestion;
    set_lane(random() % kLanes);
    constexpr std::array kMoves{Move::stay, Move::stay, Move::home, Move::out};
    return {.finished = has_finished, .move = kMoves.at(random() % kMoves.size())};
  }

  std::atomic<int> asked = 0;
  std::atomic<int> answered = 0;
  // Not atomic, so that TSan sees two runs which nothing orders.
  std::minstd_rand random;
  bool has_finished = false;
};

TEST_F(Scheduling, NoWakeOrTimerIsLostWhileTasksMoveAndFinish) {
  constexpr unsigned kAskers = 6;
  constexpr unsigned kTasksEach = 12;
  start(Wanderer::kLanes, 6);
  std::vector<std::shared_ptr<Wanderer>> tasks;
  while (tasks.size() < kAskers * kTasksEach)
    tasks.push_back(std::make_shared<Wanderer>(tasks.size()));

  // Distant timers put tasks in inboxes and run nothing, so they cannot hide a wake that was lost.
  const auto disturb_all = [&] {
    for (const auto& task : tasks) task->set_timer(clock_now() + 1h);
  };
  const auto question = [&](Wanderer& task) {
    while (task.asked < Wanderer::kLastQuestion) {
      const int number = ++task.asked;
      number % 4 == 1 ? task.set_timer(clock_now()) : task.wake();
      const auto deadline = Clock::now() + kPatience;
      for (; task.answered < number; std::this_thread::sleep_for(1us)) {
        ASSERT_LT(Clock::now(), deadline) << "question " << number << " was lost";
        disturb_all();
      }
    }
    task.wake();
  };
  {
    std::deque<std::jthread> askers;
    for (unsigned asker = 0; asker < kAskers; ++asker) {
      askers.emplace_back([&, asker] {
        for (unsigned at = asker; at < tasks.size() && !HasFailure(); at += kAskers) {
          scheduler_.adopt(tasks[at]);
          question(*tasks[at]);
        }
      });
    }
  }
  ASSERT_FALSE(HasFailure());
  for (const auto& task : tasks) await("it is let go", [&] { return task.use_count() == 1; });
  EXPECT_GE(scheduler_.started_threads(), Wanderer::kLanes);
}

}  // namespace
}  // namespace stile::test
