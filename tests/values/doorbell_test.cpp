#include "stile/doorbell.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>
#include <vector>

#include "support/forked_child.hpp"
#include "support/mapping.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

void add_and_ring(std::uint64_t& counter, Doorbell& doorbell) {
  std::atomic_ref(counter).fetch_add(1, std::memory_order_release);
  doorbell.ring();
}

void die_at_the_next_futex_call() {
  sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_futex, 0, 1),
                          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(filter), filter};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}

TEST(Doorbell, ARingBeforeTheWaitIsNotLost) {
  Doorbell doorbell;
  const auto seen = doorbell.rings();
  doorbell.ring();
  EXPECT_TRUE(doorbell.wait(seen, 0ns));
}

TEST(Doorbell, GivesUpNoSoonerThanAsked) {
  Doorbell doorbell;
  const auto seen = doorbell.rings();
  const auto start = std::chrono::steady_clock::now();
  EXPECT_FALSE(doorbell.wait(seen, 20ms));
  EXPECT_GE(std::chrono::steady_clock::now() - start, 20ms);
  EXPECT_EQ(doorbell.rings(), seen);
  EXPECT_FALSE(doorbell.wait(seen, nanoseconds::min()));
  EXPECT_FALSE(doorbell.wait_until(0, 1, nanoseconds::min()));
}

TEST(Doorbell, RingsForOthersDoNotStretchTheTimeout) {
  Doorbell doorbell;
  const std::jthread ringer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) doorbell.ring();
  });
  EXPECT_FALSE(doorbell.wait_until(0, 1, 10ms));
}

// Each turn waits for the one before, for ever, so a single lost wake-up hangs the test.
TEST(Doorbell, ThreadsTakingTurnsNeverMissAWakeUp) {
  constexpr std::uint64_t kThreads = 4;
  constexpr std::uint64_t kTurns = 20'000;
  Doorbell doorbell;
  std::uint64_t turn = 0;
  std::uint64_t guarded_by_turn = 0;
  const auto play = [&](std::uint64_t first) {
    for (std::uint64_t mine = first; mine < kTurns; mine += kThreads) {
      ASSERT_TRUE(doorbell.wait_until(turn, mine, nanoseconds::max()));
      ASSERT_EQ(guarded_by_turn++, mine);
      add_and_ring(turn, doorbell);
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint64_t first = 0; first < kThreads; ++first) threads.emplace_back(play, first);
}

TEST(DoorbellDeathTest, RingsWithoutASystemCallUnlessSomeoneSlept) {
  Doorbell doorbell;
  const auto ring_and_exit = [&] {
    die_at_the_next_futex_call();
    doorbell.ring();
    ::syscall(SYS_exit_group, 0);
  };
  EXPECT_EXIT(ring_and_exit(), testing::ExitedWithCode(0), "");
  EXPECT_FALSE(doorbell.wait(doorbell.rings(), 50ms));
  EXPECT_EXIT(ring_and_exit(), testing::KilledBySignal(SIGSYS), "");
  doorbell.ring();
  EXPECT_EXIT(ring_and_exit(), testing::ExitedWithCode(0), "");
}

TEST(Doorbell, ARingerThatIsKilledHalfWayDeafensNobody) {
  const Mapping shared(1, PROT_READ | PROT_WRITE, MAP_SHARED);
  auto& counter = *reinterpret_cast<std::uint64_t*>(shared.all().data());
  auto& doorbell = *new (&shared.all()[64]) Doorbell;
  auto sleeper = std::async(std::launch::async,
                            [&] { std::ignore = doorbell.wait_until(counter, 1, kPatience); });
  ASSERT_EQ(sleeper.wait_for(20ms), std::future_status::timeout);
  auto ringer = ForkedChild::at_rest([&] {
    die_at_the_next_futex_call();
    doorbell.ring();
  });
  std::ignore = ringer.succeeds();

  add_and_ring(counter, doorbell);
  EXPECT_EQ(sleeper.wait_for(kPatience / 2), std::future_status::ready);
}

}  // namespace
}  // namespace stile::test
