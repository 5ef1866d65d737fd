#include "node/threads/work_log.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(WorkLog, ALongRunCountsFromWhenTheTimerWasDue) {
  WorkLog log;
  log.note(kStart, 1s);
  log.note(kStart + 100ms, 1s + 100ms);
  EXPECT_EQ(log.since(kStart + 30ms), 70ms);
  EXPECT_EQ(log.since(kStart + 200ms), 0ms);
}

TEST(WorkLog, WorkAfterAPauseDoesNotHideIt) {
  WorkLog log;
  log.note(kStart, 1s);
  for (auto worked = 0ms; worked <= 50ms; worked += 5ms)
    log.note(kStart + 3s + worked, 1s + worked);
  EXPECT_EQ(log.since(kStart), 50ms);
}

TEST(WorkLog, WhatItHasForgottenIsNotCounted) {
  WorkLog log;
  for (auto worked = 0ms; worked <= 1s; worked += 5ms) log.note(kStart + worked, worked);
  EXPECT_GE(log.since(kStart), 100ms);
  EXPECT_LT(log.since(kStart), 1s);
}

}  // namespace
}  // namespace stile::node
