// A node whose small work waits long for its thread (journal/one-dial-schedule.md).
#include <gtest/gtest.h>

#include "node/node_core.hpp"
#include "node/threads/io_thread.hpp"
#include "support/checks.hpp"

namespace stile::test {
namespace {

using node::clock_now;

struct Hog final : node::Task {
  Hog(const std::atomic<bool>& its_flag, std::atomic<Duration>& its_lag)
      : wanted(its_flag), lag(its_lag) {}
  Next run(std::uint32_t /*events*/) override {
    lag = stile::node::IoThread::survey().own_lag;
    for (const Instant until = clock_now() + 1ms; wanted && clock_now() < until;) continue;
    return {.again = wanted};
  }

  const std::atomic<bool>& wanted;
  std::atomic<Duration>& lag;
};

TEST(ANodeThatLags, TakesADialOnlyBehindTheWorkThatCameBeforeIt) {
  std::atomic<bool> busy = true;
  std::atomic<Duration> lag{};
  const auto target = must(node::NodeCore::start({.io_threads = 1}));
  for (int count = 0; count < 400; ++count)
    target->context->scheduler.adopt(std::make_shared<Hog>(busy, lag));
  await("it lags", [&] { return lag.load() >= 350ms; });

  const Instant began = clock_now();
  const auto dial = must(lanes::Socket::dial({}, target->context->address().lanes.at(0).socket));
  await("it is challenged", [&] { return dial.unread_bytes() > 0; });
  EXPECT_GE(clock_now() - began, 300ms);
  busy = false;
}

}  // namespace
}  // namespace stile::test
