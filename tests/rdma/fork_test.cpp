// What a forked child has of its parent's card, and of the memory that is pinned for it.
#include <gmock/gmock.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "direct_end.hpp"
#include "lanes/rdma/forks.hpp"
#include "support/blocks.hpp"
#include "support/forked_child.hpp"
#include "support/mapping.hpp"
#include "support/result_matchers.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;

/// Descriptors and mappings.
int count_holds_on_cards() {
  int count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    const std::string file = std::filesystem::read_symlink(entry, closed);
    count += file.find("infiniband") != std::string::npos ? 1 : 0;
  }
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);)
    count += line.find("/dev/infiniband") != std::string::npos ? 1 : 0;
  return count;
}

// Else the READs that a dead receiver had posted would land in memory that has its next user.
TEST(RdmaFork, AChildHasNothingThatKeepsItsParentsQueuePairs) {
  DirectEnd end("198.18.1.1");
  const auto mover = end.make(Role::dialler);
  test::await("it has a queue pair", [&] { return !mover->take_message().empty(); });
  EXPECT_GT(count_holds_on_cards(), 3);
  EXPECT_TRUE(test::ForkedChild([] { EXPECT_EQ(count_holds_on_cards(), 0); }).succeeds());
}

// The library reads that variable once, so the test runs again in a process that has it.
TEST(RdmaFork, AChildHasAllOfTheHeapThoughForkProtectionIsOn) {
  if (::secure_getenv("RDMAV_FORK_SAFE") == nullptr) {
    test::ForkedChild again([] {
      const std::array<const char*, 2> environment{"RDMAV_FORK_SAFE=1"};
      ::execle("/proc/self/exe", "rdma_tests", "--gtest_brief=1",
               "--gtest_filter=RdmaFork.*ProtectionIsOn", nullptr, environment.data());
      FAIL() << "cannot run again";
    });
    EXPECT_TRUE(again.succeeds());
    return;
  }
  DirectEnd end("198.18.1.1");
  const std::shared_ptr<Card> card = end.rail->exposures().card();
  const std::vector<std::byte> expected = test::pattern(20'000, 1);
  std::vector<std::byte> memory = expected;
  for (int round = 0; round < 2; ++round) {
    const auto exposure = test::must(end.kind.expose(memory, /*readable=*/true));
    EXPECT_TRUE(test::ForkedChild([&] {
                  EXPECT_TRUE(test::same(memory, expected));
                  EXPECT_GT(card->most_reads(), 0);
                }).succeeds());
  }
}

TEST(RdmaFork, OnlySharedMemoryIsPinnedOnAKernelThatWouldNotCopyIt) {
  const DirectEnd end("198.18.1.1");
  const test::Mapping own(4);
  const test::Mapping shared(4, PROT_READ | PROT_WRITE, MAP_SHARED);
  auto& asks = const_cast<rdma::Verbs&>(rdma::verbs()).is_fork_initialized;
  const auto real = std::exchange(asks, [] { return IBV_FORK_ENABLED; });
  EXPECT_THAT(end.kind.expose(own.all(), true), test::FailsWith(Errc::system, "across a fork"));
  EXPECT_THAT(end.rail->snapshot().fault, testing::HasSubstr("across a fork"));
  EXPECT_TRUE(end.kind.expose(shared.all(), true));
  asks = real;
}

}  // namespace
}  // namespace stile::movers::verbs
