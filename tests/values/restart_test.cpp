// Writes with a deadline, wherever the thread's sequences come to be aborted from.
#include "os/restart.hpp"

#include <gtest/gtest.h>

#ifdef STILE_HAS_SEQUENCES

#include <sys/mman.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>
#include <tuple>
#include <vector>

#include "os/boot_time.hpp"
#include "os/page_faults.hpp"
#include "os/timely.hpp"

namespace stile::os {
namespace {

using namespace std::chrono_literals;

static_assert(kAbortSignature == RSEQ_SIG);

enum class Rseq : std::uint8_t { the_c_librarys, unregistered, another_librarys };

/// Runs it on a thread whose `rseq` is in that state.
template <typename Body>
void run_with(Rseq state, const Body& body) {
  std::thread([&] {
    void* const libcs = static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset;
    if (state != Rseq::the_c_librarys)
      ::syscall(SYS_rseq, libcs, 32, RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
    static thread_local rseq anothers{};
    if (state == Rseq::another_librarys) ::syscall(SYS_rseq, &anothers, 32, 0, RSEQ_SIG);
    body();
  }).join();
}

MutableBytes bytes_of(std::uint64_t& word) {
  return std::as_writable_bytes(std::span(&word, 1));
}

class Restart : public testing::TestWithParam<Rseq> {};

TEST_P(Restart, IsTheKernelsIfItWillHaveIt) {
  const bool has_rseq = ::syscall(SYS_rseq, nullptr, 0, 0, 0) != 0 && errno == EINVAL;
  run_with(GetParam(), [&] {
    const bool is_ours = has_rseq && GetParam() != Rseq::another_librarys;
    EXPECT_EQ(this_threads_restarter(), is_ours ? Restarter::kernel : Restarter::timer);
  });
}

TEST_P(Restart, EveryAtomicDoesWhatTheLanguagesDoes) {
  constexpr std::uint64_t kBefore = 0xF0E1'D2C3'B4A5'9687;
  const auto check = [](const Update& change, std::size_t size) {
    std::uint64_t ours = kBefore;
    std::uint64_t plain = kBefore;
    EXPECT_EQ(update_before(Duration::max(), bytes_of(ours).first(size), change),
              update(bytes_of(plain).first(size), change));
    EXPECT_EQ(ours, plain);
  };
  run_with(GetParam(), [&] {
    using enum AtomicOp;
    for (const AtomicOp op : {add, swap, compare_swap, bit_and, bit_or, bit_xor}) {
      for (const std::uint64_t expected : {kBefore, kBefore ^ 1, kBefore ^ (1UL << 40)}) {
        check({op, 0x8899'AABB'CCDD'EEFF, expected}, 4);
        check({op, 0x8899'AABB'CCDD'EEFF, expected}, 8);
      }
    }
  });
}

TEST_P(Restart, AnAddThatMeetsItsDeadlineIsAppliedOnlyIfItSaysSo) {
  run_with(GetParam(), [] {
    std::uint64_t word = 0;
    std::uint64_t applied = 0;
    for (int lease = 0; lease < 2000; ++lease) {
      const Duration deadline = boot_time() + 100us;
      // The earlier deadline brings the timer's signal into these adds.
      applied += update_before(deadline - 50us, bytes_of(word), {AtomicOp::add, 1}) ? 1 : 0;
      while (update_before(deadline, bytes_of(word), {AtomicOp::add, 1})) ++applied;
    }
    EXPECT_EQ(word, applied);
  });
}

std::atomic<Duration> lease_end;
std::atomic<bool> was_stopped;

void stay_until_the_deadline(int /*signal*/, siginfo_t* info, void* /*context*/) {
  was_stopped = true;
  while (boot_time() <= lease_end.load()) ::usleep(1000);
  ::mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
}

// A protected source stops the thread between its reading of the clock and its store.
[[noreturn]] void stop_in_a_copy() {
  struct sigaction action {};
  action.sa_sigaction = stay_until_the_deadline;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);
  catch_page_faults();
  void* const page = ::mmap(nullptr, 1, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *static_cast<char*>(page) = 1;
  ::mprotect(page, 1, PROT_NONE);
  std::byte to{};
  for (Duration lease = 10ms; true; lease *= 2) {
    lease_end = boot_time() + lease;
    std::ignore = copy_before(lease_end, {static_cast<const std::byte*>(page), 1}, &to);
    if (was_stopped) ::_exit(static_cast<int>(to));
  }
}

TEST_P(Restart, AThreadThatIsHeldUpByAFaultDoesNotFinishItsCopyAfterTheDeadline) {
  EXPECT_EXIT(run_with(GetParam(), stop_in_a_copy), testing::ExitedWithCode(0), "");
}

struct Shared {
  alignas(64) std::array<std::byte, 256 << 10> memory;
  std::uint64_t word;
  std::atomic<Duration> deadline;
};

[[noreturn]] void write_for_ever(Shared& shared) {
  const std::array from{std::vector(shared.memory.size(), std::byte{1}),
                        std::vector(shared.memory.size(), std::byte{2})};
  ::alarm(120);
  for (;;) {
    std::ignore = copy_before(shared.deadline, from[0], shared.memory.data());
    std::ignore = stream_before(shared.deadline, from[1], shared.memory.data());
    for (int add = 0; add < 1000; ++add)
      std::ignore = update_before(shared.deadline, bytes_of(shared.word), {AtomicOp::add, 1});
  }
}

TEST_P(Restart, AProcessThatWakesAfterTheDeadlineWritesNothing) {
  void* page =
      ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Shared& shared = *new (page) Shared{};
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) run_with(GetParam(), [&] { write_for_ever(shared); });
  int late = 0;
  for (int stop = 0; stop < 200 || shared.word == 0; ++stop) {
    shared.deadline = boot_time() + 2ms;
    std::this_thread::sleep_for(500us);
    ::kill(child, SIGSTOP);
    ::waitpid(child, nullptr, WUNTRACED);
    std::this_thread::sleep_for(3ms);
    const auto before = std::pair(shared.memory, shared.word);
    ::kill(child, SIGCONT);
    std::this_thread::sleep_for(1ms);
    late += before != std::pair(shared.memory, shared.word) ? 1 : 0;
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  ::munmap(page, sizeof(Shared));
  EXPECT_EQ(late, 0);
}

INSTANTIATE_TEST_SUITE_P(Rseq, Restart,
                         testing::Values(Rseq::the_c_librarys, Rseq::unregistered,
                                         Rseq::another_librarys));

}  // namespace
}  // namespace stile::os

#endif
