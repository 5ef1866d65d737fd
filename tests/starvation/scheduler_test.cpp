#include "node/threads/scheduler.hpp"

#include <gtest/gtest.h>

#include "starvation/shortage.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

struct Counted final : node::Task {
  Next run(std::uint32_t /*events*/) override {
    if (++runs <= failing_runs) throw std::bad_alloc();
    return {};
  }

  std::atomic<int> runs = 0;
  int failing_runs = 0;
};

class AScheduler : public testing::Test {
 protected:
  void start() {
    must(noting_threads(threads, [&] { return scheduler.start({}, 1, {}); }));
    for (const auto& task : {first, second}) scheduler.adopt(task);
    await("both have run", [&] { return first->runs > 0 && second->runs > 0; });
  }

  const std::shared_ptr<Counted> first = std::make_shared<Counted>();
  const std::shared_ptr<Counted> second = std::make_shared<Counted>();
  Threads threads;
  node::Scheduler scheduler;
};

TEST_F(AScheduler, RunsATaskThatRanOutOfMemoryAgainUntilItHasSome) {
  first->failing_runs = 3;
  start();
  await("it gets through", [&] { return first->runs == 4; });
  EXPECT_EQ(scheduler.allocation_failures(), 3);
  EXPECT_EQ(second->runs, 1);
}

TEST_F(AScheduler, BringsTimersForwardWithNoMemoryAndLosesNone) {
  start();
  const Shortage shortage(threads, 0, Shortage::kEndless);
  Shortage::exposed([&] {
    const Instant soon = node::clock_now() + 50ms;
    first->set_timer(soon);
    for (int hours = 1000; hours >= 0; --hours) second->set_timer(soon + hours * 1h);
  });
  await("both timers fire", [&] { return first->runs == 2 && second->runs == 2; });
}

}  // namespace
}  // namespace stile::test
