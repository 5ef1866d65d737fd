// A node in a program that was started with the usual soft limit, and a higher hard one.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/select.h>

#include <cstdlib>
#include <vector>

#include "stile/node.hpp"
#include "support/checks.hpp"
#include "support/descriptors.hpp"

namespace stile::test {
namespace {

rlimit limits() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

/// Both ends are in this process, so each endpoint takes two descriptors or more.
struct Crowd {
  void grow_to(std::size_t count) {
    while (endpoints.size() < count) {
      must(endpoints.emplace_back(origin.connect(target.address())).ping(Tag{}));
      ASSERT_TRUE(origin.completions().wait(kPatience).value().ok());
    }
  }

  Node target = must(Node::start({.io_threads = 1}));
  Node origin = must(Node::start({.io_threads = 1}));
  std::vector<Endpoint> endpoints;
};

class TheSoftLimitOnDescriptors : public testing::Test {
 protected:
  /// The program starts again for it.
  static void start_with_1024(void (*scene)()) {
    if (limits().rlim_max < 8192) GTEST_SKIP() << "the hard limit is too low";
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    const DescriptorLimit usual(FD_SETSIZE);
    EXPECT_EXIT((scene(), std::_Exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
  }
};

TEST_F(TheSoftLimitOnDescriptors, IsRaisedOnlyWhenNeededAndLowNumbersStayFree) {
  start_with_1024([] {
    Crowd crowd;
    crowd.grow_to(10);
    EXPECT_EQ(limits().rlim_cur, 1024U);
    crowd.grow_to(600);
    EXPECT_GT(open_descriptors(), 1200);
    for (int count = 0; count < 700; ++count) {
      const int own = ::open("/", O_PATH | O_CLOEXEC);
      ASSERT_TRUE(own >= 0 && own < FD_SETSIZE) << own;
    }
  });
}

TEST_F(TheSoftLimitOnDescriptors, StaysWhereTheProgramHasLoweredIt) {
  start_with_1024([] {
    const DescriptorLimit chosen(1000);
    Crowd crowd;
    while (open_descriptors() < 400) crowd.grow_to(crowd.endpoints.size() + 10);
    EXPECT_EQ(limits().rlim_cur, 1000U);
  });
}

}  // namespace
}  // namespace stile::test
