#include "os/timely.hpp"

#include <algorithm>
#include <atomic>
#include <tuple>

#include "os/boot_time.hpp"
#include "os/page_faults.hpp"
#include "os/restart.hpp"

namespace stile::os {
namespace {

/// No kernel knows that its virtual machine was paused, so the clock is read this often anyway.
constexpr std::size_t kStepBytes = 64 << 10;

/// By a counter that takes no system call.
std::uint64_t cycles() {
  std::uint64_t count = 0;
#if defined(__x86_64__)
  count = __builtin_ia32_rdtsc();
#else
  asm volatile("isb; mrs %0, cntvct_el0" : "=r"(count) : : "memory");
#endif
  return count;
}

/// A few milliseconds, which is less than a lease's slack.
std::uint64_t cycles_in_a_moment() {
#ifdef __aarch64__
  std::uint64_t per_second = 0;
  asm("mrs %0, cntfrq_el0" : "=r"(per_second));
  return per_second / 256 + 1;
#else
  return 1 << 23;
#endif
}

// With some clock sources a reading is a system call, and a stop in one may abort no sequence. So a
// reading that took long is repeated.
bool has_come(Duration deadline) {
  for (;;) {
    const std::uint64_t before = cycles();
    if (boot_time() >= deadline) return true;
    if (cycles() - before < cycles_in_a_moment()) return false;
  }
}

template <typename Word>
std::atomic_ref<Word> atomic_at(MutableBytes word) {
  return std::atomic_ref(*reinterpret_cast<Word*>(word.data()));
}

template <typename Word>
Word update_word(std::atomic_ref<Word> word, const Update& change) {
  // ThreadSanitizer survives a fault in this, but not in a write, for which it takes a lock.
  std::ignore = word.load(std::memory_order_relaxed);
  const auto operand = static_cast<Word>(change.operand);
  switch (change.op) {
    case AtomicOp::add:
      return word.fetch_add(operand);
    case AtomicOp::swap:
      return word.exchange(operand);
    case AtomicOp::bit_and:
      return word.fetch_and(operand);
    case AtomicOp::bit_or:
      return word.fetch_or(operand);
    case AtomicOp::bit_xor:
      return word.fetch_xor(operand);
    case AtomicOp::compare_swap:
      break;
  }
  auto found = static_cast<Word>(change.expected);
  word.compare_exchange_strong(found, operand);
  return found;
}

// A stop inside a system call may abort no sequence, and try_access() can make some. So the clock
// is read last of all. False if the deadline has come, or the memory is missing.
template <typename Write>
bool write_before(Duration deadline, Bytes memory, const Write& write) {
  bool is_in_time = false;
  const auto write_if_in_time = [&] {
    is_in_time = !has_come(deadline);
    if (is_in_time) write();
  };
  return try_access(memory, write_if_in_time) && is_in_time;
}

#ifdef STILE_HAS_SEQUENCES

std::size_t copy_by(const Sequence<CopyCode>& sequence, Duration deadline, Bytes from,
                    std::byte* to) {
  std::size_t done = 0;
  while (done < from.size()) {
    const Armed armed(sequence.section, deadline);
    const std::size_t step = std::min(from.size() - done, kStepBytes);
    const auto copy = [&] {
      done += step - sequence.run(to + done, from.data() + done, armed.slot(), step);
    };
    if (!write_before(deadline, {to + done, step}, copy)) break;
  }
  return done;
}

#endif

}  // namespace

std::uint64_t update(MutableBytes word, const Update& change) noexcept {
  return word.size() == 4 ? update_word(atomic_at<std::uint32_t>(word), change)
                          : update_word(atomic_at<std::uint64_t>(word), change);
}

#ifdef STILE_HAS_SEQUENCES

bool has_restartable_writes() noexcept {
  return this_threads_restarter() != Restarter::none;
}

std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  return copy_by(stile_copy, deadline, from, to);
}

std::size_t stream_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  return copy_by(stile_stream, deadline, from, to);
}

std::optional<std::uint64_t> update_before(Duration deadline, MutableBytes word,
                                           const Update& change) noexcept {
  const bool is_wide = word.size() == 8;
  const Sequence<AtomicCode>& sequence = atomic_sequence(change.op, is_wide);
  std::uint64_t old = is_wide ? change.expected : static_cast<std::uint32_t>(change.expected);
  for (bool done = false; !done;) {
    const Armed armed(sequence.section, deadline);
    const auto write = [&] {
      done = sequence.run(word.data(), &old, armed.slot(), change.operand);
    };
    if (!write_before(deadline, word, write)) return std::nullopt;
  }
  return old;
}

#else

bool has_restartable_writes() noexcept {
  return false;
}

std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  std::size_t done = 0;
  while (done < from.size()) {
    const std::size_t step = std::min(from.size() - done, kStepBytes);
    const auto copy = [&] { std::copy_n(&from[done], step, to + done); };
    if (!write_before(deadline, {to + done, step}, copy)) break;
    done += step;
  }
  return done;
}

std::size_t stream_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  return copy_before(deadline, from, to);
}

std::optional<std::uint64_t> update_before(Duration deadline, MutableBytes word,
                                           const Update& change) noexcept {
  std::uint64_t old = 0;
  if (!write_before(deadline, word, [&] { old = update(word, change); })) return std::nullopt;
  return old;
}

#endif

}  // namespace stile::os
