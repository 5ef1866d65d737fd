#include "os/timely.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "os/boot_time.hpp"

namespace {
thread_local bool stops_in_next_reading = false;
}

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int result = __real_clock_gettime(clock, time);
  if (clock == CLOCK_BOOTTIME && std::exchange(stops_in_next_reading, false)) ::usleep(200'000);
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace stile::os {
namespace {

using namespace std::chrono_literals;

TEST(Timely, CopiesEveryLengthAndNoMore) {
  std::vector<std::byte> from(1100);
  for (std::size_t at = 0; at < from.size(); ++at) from[at] = static_cast<std::byte>(at % 251 + 1);
  for (std::size_t size = 0; size < from.size(); ++size) {
    std::vector<std::byte> to(size + 1);
    const Bytes some = Bytes(from).first(size);
    ASSERT_EQ(copy_before(0s, some, to.data()), 0U);
    ASSERT_EQ(copy_before(Duration::max(), some, to.data()), size);
    ASSERT_TRUE(std::equal(some.begin(), some.end(), to.begin()));
    ASSERT_EQ(to.back(), std::byte{0});
  }
}

#ifdef __x86_64__
TEST(Timely, AThreadThatStopsInASystemCallForTheTimeWritesNothingLate) {
  std::uint64_t value = 0;
  const MutableBytes word = std::as_writable_bytes(std::span(&value, 1));
  const auto in_the_stop = [] {
    const Duration deadline = boot_time() + 100ms;
    stops_in_next_reading = true;
    return deadline;
  };
  EXPECT_EQ(update_before(in_the_stop(), word, {AtomicOp::add, 1}), std::nullopt);
  EXPECT_EQ(copy_before(in_the_stop(), std::array{std::byte{1}}, word.data()), 0U);
  EXPECT_EQ(value, 0U);
}
#endif

// A loop of compare-and-swap would.
TEST(TimelyTimed, AnAddDoesNotStarveBesideThreadsThatAdd) {
  alignas(64) std::uint64_t counter = 0;
  const auto add_for_ever = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ++std::atomic_ref(counter);
  };
  const std::array others{std::jthread(add_for_ever), std::jthread(add_for_ever)};
  const auto count = [](const auto& add) {
    std::uint64_t adds = 0;
    for (const Duration end = boot_time() + 50ms; boot_time() < end; ++adds) add();
    return adds;
  };
  const MutableBytes word = std::as_writable_bytes(std::span(&counter, 1));
  int starved = 0;
  for (int round = 0; round < 10; ++round) {
    const auto plain = count([&] { ++std::atomic_ref(counter); });
    const auto timely = count([&] {
      std::ignore = update_before(Duration::max(), word, {AtomicOp::add, 1});
    });
    starved += 50 * timely < plain ? 1 : 0;
  }
  EXPECT_LT(starved, 5);
}

struct Shared {
  alignas(64) std::array<std::byte, 256 << 10> memory;
  std::uint64_t word;
  std::atomic<Duration> deadline;
};

[[noreturn]] void write_for_ever(Shared& shared) {
  const std::array from{std::vector(shared.memory.size(), std::byte{1}),
                        std::vector(shared.memory.size(), std::byte{2})};
  const MutableBytes word = std::as_writable_bytes(std::span(&shared.word, 1));
  ::alarm(120);
  for (;;) {
    std::ignore = copy_before(shared.deadline, from[0], shared.memory.data());
    std::ignore = stream_before(shared.deadline, from[1], shared.memory.data());
    for (int add = 0; add < 1000; ++add)
      std::ignore = update_before(shared.deadline, word, {AtomicOp::add, 1});
  }
}

TEST(Timely, AProcessThatWakesAfterTheDeadlineWritesNothing) {
  void* page =
      ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Shared& shared = *new (page) Shared{};
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) write_for_ever(shared);
  std::size_t late_bytes = 0;
  for (int stop = 0; stop < 200 || shared.word == 0; ++stop) {
    shared.deadline = boot_time() + 2ms;
    std::this_thread::sleep_for(500us);
    ::kill(child, SIGSTOP);
    ::waitpid(child, nullptr, WUNTRACED);
    std::this_thread::sleep_for(2ms);
    const auto before = std::pair(shared.memory, shared.word);
    ::kill(child, SIGCONT);
    std::this_thread::sleep_for(1ms);
    std::size_t changed = before.second != shared.word ? sizeof shared.word : 0;
    for (std::size_t at = 0; at < shared.memory.size(); ++at)
      changed += before.first[at] != shared.memory[at] ? 1 : 0;
    late_bytes = std::max(late_bytes, changed);
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  ::munmap(page, sizeof(Shared));
  EXPECT_LE(late_bytes, has_restartable_writes() ? 0U : 64U << 10);
}

}  // namespace
}  // namespace stile::os
