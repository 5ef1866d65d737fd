// What the I/O threads of a node with little to do are spared.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <set>

#include "node/threads/scheduler.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

using node::clock_now;
using node::IoThread;
using node::is_time_to_trim;
using node::Scheduler;
using node::trim_time;

constexpr unsigned kLanes = 3;

/// Like a connection.
struct Lodger final : node::Task {
  explicit Lodger(unsigned lane) {
    set_lane(lane);
    lodge_while_quiet();
  }

  Next run(std::uint32_t /*events*/) override {
    ran_on = thread();
    ++runs;
    std::this_thread::sleep_for(takes.load());
    while (blocks) std::this_thread::sleep_for(1ms);
    return {.again = again, .move = move, .bulk_bytes = bulk_bytes};
  }

  std::atomic<bool> again = false;
  std::atomic<bool> blocks = false;
  std::atomic<Duration> takes{};
  std::atomic<Move> move = Move::stay;
  std::atomic<std::size_t> bulk_bytes = 0;
  std::atomic<const IoThread*> ran_on = nullptr;
  std::atomic<int> runs = 0;
};

std::string sleeps_of_the_watchdog() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(thread.path() / "status");
    std::string line;
    if (!std::getline(status, line) || line != "Name:\tstile-watchdog") continue;
    while (std::getline(status, line)) {
      if (line.starts_with("voluntary_ctxt_switches")) return line;
    }
  }
  return {};
}

class QuietThreads : public testing::Test {
 protected:
  void SetUp() override { start_afresh(); }

  void start_afresh() {
    scheduler_ = std::make_unique<Scheduler>();
    lodgers_.clear();
    must(scheduler_->start(std::vector<Scheduler::Lane>(kLanes), 8, {}));
  }

  /// A machine that stalls may make a thread seem busy, so it is then tried again.
  template <typename Work>
  void expect_one_thread_for(const Work& work) {
    await("one thread has done it all", [&] {
      start_afresh();
      work();
      return scheduler_->started_threads() == 1;
    });
  }

  /// Returns once it has run.
  Lodger& adopt(unsigned lane) {
    Lodger& lodger = *lodgers_.emplace_back(std::make_shared<Lodger>(lane));
    scheduler_->adopt(lodgers_.back());
    await("the task runs", [&] { return lodger.runs > 0; });
    return lodger;
  }

  static void run_once(Lodger& lodger) {
    const int before = lodger.runs;
    lodger.wake();
    await("the task runs", [&] { return lodger.runs > before; });
  }

  [[nodiscard]] std::size_t threads_in_use() const {
    std::set<const IoThread*> threads;
    for (const auto& lodger : lodgers_) threads.insert(lodger->ran_on);
    return threads.size();
  }

  std::vector<std::shared_ptr<Lodger>> lodgers_;
  std::unique_ptr<Scheduler> scheduler_;
};

// A thread that is kept from its core does wake it, so one such spell is enough.
TEST_F(QuietThreads, TheWatchdogSleepsThroughRunsThatComeSeldom) {
  Lodger& lodger = adopt(0);
  await("it sleeps through twenty runs", [&] {
    const std::string before = sleeps_of_the_watchdog();
    for (int count = 0; count < 20; ++count) {
      run_once(lodger);
      std::this_thread::sleep_for(20ms);
    }
    return !before.empty() && sleeps_of_the_watchdog() == before;
  });
}

TEST_F(QuietThreads, ARunThatBlocksIsRelievedThoughAnotherThreadWakesAndSleepsMeanwhile) {
  Lodger& blocked = adopt(0);
  blocked.bulk_bytes = 128 * kKiB;
  run_once(blocked);
  run_once(blocked);
  Lodger& neighbour = adopt(0);
  Lodger& other = adopt(1);
  ASSERT_NE(other.ran_on, blocked.ran_on);
  for (const auto pause : {50us, 1000us, 20'000us}) {
    std::this_thread::sleep_for(400ms);  // It has forgotten the last.
    const std::jthread waker([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(pause)) other.wake();
    });
    blocked.blocks = true;
    EXPECT_NO_THROW(run_once(blocked));
    EXPECT_NO_THROW(run_once(neighbour));
    blocked.blocks = false;
  }
}

TEST_F(QuietThreads, ShareOneUntilTheFirstLargeCopyAndThenHaveOneForEachLane) {
  expect_one_thread_for([&] {
    for (unsigned lane = 0; lane < kLanes; ++lane) adopt(lane);
  });

  lodgers_[1]->bulk_bytes = 128 * kKiB;
  run_once(*lodgers_[1]);
  for (const auto& lodger : lodgers_) run_once(*lodger);
  EXPECT_EQ(threads_in_use(), kLanes);
}

TEST_F(QuietThreads, SpreadForACrowdOfSmallWorkAndGatherAgainOnceItHasGone) {
  for (unsigned count = 0; count < 16 * kLanes; ++count) adopt(count % kLanes);
  for (const auto& lodger : lodgers_) lodger->again = true;
  scheduler_->wake_all();
  await("each lane's thread works", [&] { return threads_in_use() == kLanes; });

  for (const auto& lodger : lodgers_) {
    lodger->again = false;
    lodger->move = node::Task::Move::home;
  }
  await("one does", [&] {
    for (const auto& lodger : lodgers_) run_once(*lodger);
    std::this_thread::sleep_for(50ms);
    return threads_in_use() == 1;
  });
}

// As on pages that are slow, but not so slow that a run is taken for blocked.
TEST_F(QuietThreads, SpreadForAFewRunsThatWaitAndComputeNothing) {
  for (unsigned lane = 0; lane < kLanes; ++lane) adopt(lane);
  for (const auto& lodger : lodgers_) {
    lodger->takes = 10ms;
    lodger->again = true;
  }
  scheduler_->wake_all();
  await("each lane's thread works", [&] { return threads_in_use() == kLanes; });
}

// As on a full machine, where they wait though their thread computes little.
TEST_F(QuietThreads, DoNotSpreadForADozenThatTakeLittleOfACore) {
  expect_one_thread_for([&] {
    for (unsigned count = 0; count < 4 * kLanes; ++count) adopt(count % kLanes);
    for (int round = 0; round < 10; ++round) {
      std::this_thread::sleep_for(20ms);
      scheduler_->wake_all();
    }
  });
}

TEST_F(QuietThreads, ATaskThatIsAdoptedIdleRunsOnlyOnceItIsWoken) {
  const auto idle = std::make_shared<Lodger>(0);
  const auto woken_early = std::make_shared<Lodger>(0);
  woken_early->wake();
  scheduler_->adopt_idle(idle, nullptr);
  scheduler_->adopt_idle(woken_early, nullptr);
  await("the second runs", [&] { return woken_early->runs > 0; });
  EXPECT_EQ(idle->runs, 0);
  run_once(*idle);
}

TEST_F(QuietThreads, BuffersAreGivenBackALittleSoonerByAThreadThatIsAwakeAnyway) {
  struct Trimmer final : node::Task {
    Next run(std::uint32_t /*events*/) override {
      const Instant now = clock_now();
      if (due != kNever) {
        EXPECT_TRUE(is_time_to_trim(due, now));
        was_early = was_early || now < due;
      }
      return {.at = due = trim_time(now)};
    }
    bool trims_at(Instant at) noexcept override { return at == due; }

    Instant due = kNever;
    std::atomic<bool> was_early = false;
  };
  const auto trimmer = std::make_shared<Trimmer>();
  scheduler_->adopt(trimmer);
  Lodger& lodger = adopt(0);
  await("it needs no wakeup of its own", [&] {
    std::this_thread::sleep_for(20ms);
    run_once(lodger);
    return trimmer->was_early.load();
  });
}

}  // namespace
}  // namespace stile::test
