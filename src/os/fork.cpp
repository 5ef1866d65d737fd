#include "os/fork.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <mutex>
#include <thread>

#include "os/uncancellable.hpp"
#include "stile/process_local.hpp"
#include "values/check.hpp"
#include "values/time.hpp"

namespace stile {
namespace {

/// How many lie between the program's start and this process.
std::atomic<unsigned> forks{0};

// A fork goes ahead only while `holds` is 0, and a hold begins only while `forking` is. This is
// a readers' and writers' lock, but pthread's cannot be released by the child.
struct ForkLock {
  std::atomic<unsigned> forking{0};
  std::atomic<unsigned> holds{0};
  /// Holds that a fork has kept waiting. They go ahead of the next one.
  std::atomic<unsigned> waiting{0};
};
/// One for each kind of hold. A fork shuts them in this order.
constinit std::array<ForkLock, 3> gates{};
constexpr Duration kLongestLookup = std::chrono::milliseconds(100);

// A fork also has the allocator's locks and the address space's, and leaves every page to be
// faulted in again. So forks that come back to back leave a node part of the time, however short
// of fair those locks are.
constexpr int kForkTimePerPause = 4;
constexpr Duration kLongestPause = std::chrono::milliseconds(100);
std::mutex one_at_a_time;  // From before a fork to after it. It guards these two.
Instant fork_began;
Instant pause_ends;

// A bit for each descriptor that Linux allows by default. Marking one needs no memory, and so
// cannot fail. A child keeps any beyond these.
constexpr unsigned kWordBits = 64;
std::array<std::atomic<std::uint64_t>, (1U << 20U) / kWordBits> marks{};
std::atomic<unsigned> marked{0};

void await_zero(const std::atomic<unsigned>& count, Instant until = Instant::max()) {
  const os::Uncancellable uncancellable;
  while (count != 0 && std::chrono::steady_clock::now() < until) {
    std::this_thread::sleep_for(std::chrono::microseconds(10));
  }
}

void before_fork() {
  const os::Uncancellable uncancellable;
  one_at_a_time.lock();
  if (marked != 0) std::this_thread::sleep_until(pause_ends);
  for (ForkLock& gate : gates) {
    await_zero(gate.waiting);
    gate.forking = 1;
    const bool is_for_lookups = &gate == &gates.front();
    await_zero(gate.holds,
               is_for_lookups ? std::chrono::steady_clock::now() + kLongestLookup : Instant::max());
  }
  fork_began = std::chrono::steady_clock::now();
}

void in_parent() {
  const Instant now = std::chrono::steady_clock::now();
  pause_ends = now + std::min((now - fork_began) / kForkTimePerPause, kLongestPause);
  for (ForkLock& gate : gates) gate.forking = 0;
  one_at_a_time.unlock();
}

void in_child() {
  const os::Uncancellable uncancellable;
  ++forks;
  for (ForkLock& gate : gates) {
    gate.forking = 0;
    gate.holds = 0;
    gate.waiting = 0;
  }
  marked = 0;
  one_at_a_time.unlock();
  for (unsigned word = 0; word < marks.size(); ++word) {
    while (const std::uint64_t bits = marks[word]) {
      ::close(static_cast<int>(word * kWordBits) + std::countr_zero(bits));
      marks[word] = bits & (bits - 1);
    }
  }
}

// Ahead of the program's own static objects, which may be nodes.
[[gnu::constructor(101)]] void watch_for_forks() {
  STILE_CHECK(::pthread_atfork(before_fork, in_parent, in_child) == 0);
}

}  // namespace

Birth::Birth() : forks_(forks.load(std::memory_order_relaxed)) {}

bool Birth::inherited() const {
  return forks_ != forks.load(std::memory_order_relaxed);
}

tl::unexpected<Error> Birth::refusal() {
  return fail(Errc::closed,
              "this belongs to the process that this one was forked from; make a new one here");
}

namespace os {

ForkHeldOff::ForkHeldOff(For what) : what_(what) {
  auto& [forking, holds, waiting] = gates[static_cast<std::size_t>(what_)];
  ++holds;
  if (forking == 0) return;
  ++waiting;
  for (; forking != 0; ++holds) {
    --holds;
    await_zero(forking);
  }
  --waiting;
}

ForkHeldOff::~ForkHeldOff() {
  --gates[static_cast<std::size_t>(what_)].holds;
}

void set_close_on_fork(const ForkHeldOff& /*hold*/, int descriptor, bool close) {
  const auto number = static_cast<unsigned>(descriptor);
  if (number / kWordBits >= marks.size()) return;
  const std::uint64_t bit = std::uint64_t{1} << number % kWordBits;
  close ? marks[number / kWordBits] |= bit : marks[number / kWordBits] &= ~bit;
  close ? ++marked : --marked;
}

}  // namespace os
}  // namespace stile
