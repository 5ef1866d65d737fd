// Passes only if it sees its bug: journal/bugs/paused-machine-applies-old-writes.md.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>

#include "os/boot_time.hpp"
#include "os/timely.hpp"

namespace stile::os {
namespace {

using namespace std::chrono_literals;

constexpr int kLandedLate = 7;
std::atomic<Duration> deadline;
std::atomic<bool> was_stopped;

void stay_until_the_deadline(int /*signal*/, siginfo_t* info, void* /*context*/) {
  was_stopped = true;
  while (boot_time() <= deadline.load()) ::usleep(1000);
  ::mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
}

// A protected page stops the thread between its reading of the clock and its store.
[[noreturn]] void stop_in_a_copy() {
  struct sigaction action {};
  action.sa_sigaction = stay_until_the_deadline;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);
  void* const page = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::array from{std::byte{1}};
  for (Duration lease = 10ms; true; lease *= 2) {
    deadline = boot_time() + lease;
    const std::size_t copied = copy_before(deadline, from, static_cast<std::byte*>(page));
    if (was_stopped) ::_exit(copied > 0 ? kLandedLate : 0);
  }
}

TEST(TimelyKnownIssue, WithoutRseqAStoppedThreadFinishesItsCopyAfterTheDeadline) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");         // A new program reads the tunable.
  ::setenv("GLIBC_TUNABLES", "glibc.pthread.rseq=0", 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EXIT(stop_in_a_copy(), testing::ExitedWithCode(kLandedLate), "");
  ::unsetenv("GLIBC_TUNABLES");  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace stile::os
