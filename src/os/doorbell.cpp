// One futex word: the upper 31 bits count rings, and the lowest says that
// someone may be asleep. A sleeper sets that bit only if the count is still the
// one it saw, and the kernel puts it to sleep only if the word is still the same,
// so a ring either stops it from sleeping or finds the bit and wakes it.
#include "stile/doorbell.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <ctime>

namespace stile {
namespace {

using std::chrono::nanoseconds;
using Clock = std::chrono::steady_clock;

static_assert(sizeof(Doorbell) == sizeof(std::uint32_t));
static_assert(std::atomic<std::uint32_t>::is_always_lock_free);

// Neither call is FUTEX_PRIVATE, because the word may be mapped by several processes.
void sleep_while_equal(std::atomic<std::uint32_t>& word, std::uint32_t value, nanoseconds timeout) {
  const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(timeout);
  const timespec relative{.tv_sec = seconds.count(), .tv_nsec = (timeout - seconds).count()};
  ::syscall(SYS_futex, &word, FUTEX_WAIT, value, &relative, nullptr, 0);
}

// In one step, since a process that was killed between the two would leave sleepers that no later
// ring knew of.
void clear_and_wake_all(std::atomic<std::uint32_t>& word, std::uint32_t bit) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_OP, INT_MAX, nullptr, &word,
            FUTEX_OP(FUTEX_OP_ANDN, bit, FUTEX_OP_CMP_EQ, 0));
}

/// Subtracts the time that has passed, since a deadline would overflow for a huge timeout.
class Countdown {
 public:
  explicit Countdown(nanoseconds timeout) : timeout_(std::max(timeout, nanoseconds::zero())) {}
  [[nodiscard]] nanoseconds left() const { return timeout_ - (Clock::now() - start_); }

 private:
  nanoseconds timeout_;
  Clock::time_point start_ = Clock::now();
};

}  // namespace

bool Doorbell::wait(std::uint32_t seen, nanoseconds timeout) {
  if (rings() != seen) return true;
  const Countdown countdown(timeout);
  for (;;) {
    std::uint32_t word = word_.load();
    if ((word & ~kSleeping) != seen) return true;
    const nanoseconds left = countdown.left();
    if (left <= nanoseconds::zero()) return false;
    if ((word & kSleeping) != 0 || word_.compare_exchange_weak(word, seen | kSleeping)) {
      sleep_while_equal(word_, seen | kSleeping, left);
    }
  }
}

bool Doorbell::wait_until(const std::uint64_t& counter, std::uint64_t value, nanoseconds timeout) {
  if (read_counter(counter) >= value) return true;
  const Countdown countdown(timeout);
  for (;;) {
    const std::uint32_t seen = rings();
    if (read_counter(counter) >= value) return true;
    // Rings for other counters must not keep us here past our time.
    const nanoseconds left = countdown.left();
    if (left <= nanoseconds::zero()) return false;
    wait(seen, left);
  }
}

void Doorbell::ring() {
  constexpr std::uint32_t kOneRing = kSleeping << 1U;
  if ((word_.fetch_add(kOneRing) & kSleeping) == 0) return;
  // This may clear the bit under a sleeper who came after our ring. The wake-up
  // reaches that one too, and it sets the bit again.
  clear_and_wake_all(word_, kSleeping);
}

}  // namespace stile
