#include "lanes/scratch.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>
#include <thread>
#include <utility>

namespace stile::lanes {
namespace {

TEST(Scratch, ABusyConnectionDoesNotKeepTheBuffersOfThreadsThatHaveEnded) {
  Scratch scratch;
  std::set<std::byte*> buffers;
  for (int count = 0; count < 100; ++count) {
    std::jthread([&] {
      const Scratch::Shared shared;
      buffers.insert(scratch.of_this_thread().data());
    }).join();
  }
  const auto is_mapped = [](std::byte* start) { return ::msync(start, 1, MS_ASYNC) == 0; };
  // Something else may have been mapped where one was.
  EXPECT_LT(std::ranges::count_if(buffers, is_mapped), 10);
}

class ABurstyThread : public testing::Test {
 protected:
  static constexpr Duration kKeptFor = Scratch::Shared::kKeptFor;

  /// Whether both its buffers still had what the last burst left in them.
  bool finds_its_buffers_after(Duration pause) {
    now += pause;
    keeps = shared.keep_or_release(now);
    Scratch scratch;
    Shelf shelf;
    constexpr std::byte kMark{1};
    const bool has_scratch = std::exchange(scratch.of_this_thread().front(), kMark) == kMark;
    const bool has_shelf = std::exchange(shelf.take().front(), kMark) == kMark;
    EXPECT_EQ(has_scratch, has_shelf);
    keeps = shared.keep_or_release(now);
    return has_scratch;
  }

  Scratch::Shared shared;
  Instant now{};
  bool keeps = false;
};

TEST_F(ABurstyThread, KeepsItsBuffersFromTheSecondBurstUntilTheyStop) {
  EXPECT_FALSE(finds_its_buffers_after({}));
  EXPECT_FALSE(keeps);
  EXPECT_FALSE(finds_its_buffers_after(kKeptFor / 2));
  for (int burst = 0; burst < 5; ++burst) EXPECT_TRUE(finds_its_buffers_after(kKeptFor / 2));
  EXPECT_TRUE(keeps);
  EXPECT_FALSE(shared.keep_or_release(now + kKeptFor));
  EXPECT_FALSE(finds_its_buffers_after(kKeptFor));
}

TEST_F(ABurstyThread, KeepsNothingBetweenRareBursts) {
  for (int burst = 0; burst < 5; ++burst) {
    EXPECT_FALSE(finds_its_buffers_after(kKeptFor));
    EXPECT_FALSE(keeps);
  }
}

}  // namespace
}  // namespace stile::lanes
