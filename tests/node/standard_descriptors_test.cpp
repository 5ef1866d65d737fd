// A program that runs with standard input, output or error closed, and prints all the same.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "stile/shared_region.hpp"
#include "stile/stile.hpp"
#include "support/forked_child.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

void close_the_three() {
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) ::close(descriptor);
}

void expect_that_the_three_lead_nowhere() {
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    const std::uint64_t noise = 1;
    EXPECT_EQ(::write(descriptor, &noise, sizeof noise), -1);
    EXPECT_EQ(errno, EBADF);
  }
}

TEST(ClosedStandardError, WhatIsPrintedDoesNotReachASharedRegion) {
  const ScratchDirectory scratch;
  EXPECT_TRUE(ForkedChild::at_rest([&] {
                close_the_three();
                const SharedRegion created = must(SharedRegion::create(scratch / "region", 64));
                expect_that_the_three_lead_nowhere();
                close_the_three();
                const SharedRegion opened = must(SharedRegion::open(scratch / "region"));
                expect_that_the_three_lead_nowhere();
                EXPECT_FALSE(opened.abandoned());
              }).succeeds());
}

TEST(ClosedStandardError, WhatIsPrintedDoesNotReachANodesDescriptors) {
  EXPECT_TRUE(ForkedChild::at_rest([] {
                close_the_three();
                Node node = must(Node::start({}));
                expect_that_the_three_lead_nowhere();
                close_the_three();  // As a daemon may, once it has started.
                EXPECT_GT(must(node.completions().descriptor()), STDERR_FILENO);
                Endpoint self = node.connect(node.address());
                must(self.ping({}));
                EXPECT_TRUE(node.completions().wait(kPatience).value().ok());
                expect_that_the_three_lead_nowhere();
              }).succeeds());
}

}  // namespace
}  // namespace stile::test
