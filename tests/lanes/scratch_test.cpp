#include "lanes/scratch.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>
#include <thread>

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

}  // namespace
}  // namespace stile::lanes
