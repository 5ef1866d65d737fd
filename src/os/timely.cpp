#include "os/timely.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <tuple>

#include "os/boot_time.hpp"
#include "os/page_faults.hpp"

// A sanitizer sees no access that is made in assembly.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define STILE_SANITIZED
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define STILE_SANITIZED
#endif
#endif

#if defined(__x86_64__) && __has_include(<sys/rseq.h>) && !defined(STILE_SANITIZED)
#define STILE_HAS_RSEQ
#include <sys/rseq.h>
#endif

namespace stile::os {
namespace {

/// No kernel knows that its virtual machine was paused, so the clock is read this often anyway.
constexpr std::size_t kStepBytes = 64 << 10;

/// Zero where there are no sequences to protect.
std::uint64_t cycles() {
#ifdef __x86_64__
  return __builtin_ia32_rdtsc();
#else
  return 0;
#endif
}

// With some clock sources a reading is a system call, and a stop in one may abort no sequence. So a
// reading that took long is repeated.
bool has_come(Duration deadline) {
  constexpr std::uint64_t kMostCycles = 1 << 23;  // Far less than a lease allows for drift.
  for (;;) {
    const std::uint64_t before = cycles();
    if (boot_time() >= deadline) return true;
    if (cycles() - before < kMostCycles) return false;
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

#ifdef STILE_HAS_RSEQ

// Each sequence begins by checking that the thread's slot still names it. The kernel empties the
// slot if it finds the thread outside the sequence, and jumps to the abort label if inside. A copy
// counts what is left in rcx. One that is aborted between a store and its count repeats the store.
asm(R"(
  .macro stile_begin name
  .pushsection .data.rel.ro, "aw"
  .balign 32
  .globl \name\()_section
  .hidden \name\()_section
\name\()_section:
  .long 0, 0
  .quad .L\name\()_start, .L\name\()_end - .L\name\()_start, .L\name\()_abort
  .popsection
  .pushsection .text
  .balign 32
  .globl \name
  .hidden \name
  .type \name, @function
\name:
  .cfi_startproc
  endbr64
  lea \name\()_section(%rip), %r9
  .endm

  .macro stile_start name
.L\name\()_start:
  cmp %r9, (%rdx)
  jne .L\name\()_abort
  .endm

  .macro stile_abort name, result
  .byte 0x0f, 0xb9, 0x3d
  .long 0x53053053
.L\name\()_abort:
  mov \result, %rax
  ret
  .cfi_endproc
  .size \name, . - \name
  .popsection
  .endm

  .macro stile_move size, load, store, register
  jmp 2f
1:
  \load (%rsi), \register
  \store \register, (%rdi)
  sub $\size, %rcx
  add $\size, %rsi
  add $\size, %rdi
2:
  cmp $\size, %rcx
  jae 1b
  .endm

  stile_begin stile_copy
  stile_start stile_copy
  cmp $1024, %rcx
  jb 3f
  rep movsb
3:
  stile_move 16, movdqu, movdqu, %xmm0
  stile_move 8, mov, mov, %rax
  stile_move 4, mov, mov, %eax
  stile_move 1, mov, mov, %al
.Lstile_copy_end:
  mov %rcx, %rax
  ret
  stile_abort stile_copy, %rcx

  stile_begin stile_stream
  stile_start stile_stream
  stile_move 16, movdqu, movntdq, %xmm0
.Lstile_stream_end:
  mov %rcx, %rax
  ret
  stile_abort stile_stream, %rcx

  .macro stile_atomic name, instruction, register, result
  stile_begin \name
  mov (%rsi), %rax
  stile_start \name
  lock \instruction \register, (%rdi)
.L\name\()_end:
  mov \result, (%rsi)
  mov $1, %eax
  ret
  stile_abort \name, $0
  .endm

  .macro stile_bitwise name, instruction, register
  stile_begin \name
  mov (%rsi), %rax
  stile_start \name
  mov %rcx, %r8
  \instruction %rax, %r8
  lock cmpxchg \register, (%rdi)
.L\name\()_end:
  jne .L\name\()_start
  mov %rax, (%rsi)
  mov $1, %eax
  ret
  stile_abort \name, $0
  .endm

  stile_atomic stile_add4, xadd, %ecx, %rcx
  stile_atomic stile_add8, xadd, %rcx, %rcx
  stile_atomic stile_swap4, xchg, %ecx, %rcx
  stile_atomic stile_swap8, xchg, %rcx, %rcx
  stile_atomic stile_compare4, cmpxchg, %ecx, %rax
  stile_atomic stile_compare8, cmpxchg, %rcx, %rax
  stile_bitwise stile_and4, and, %r8d
  stile_bitwise stile_and8, and, %r8
  stile_bitwise stile_or4, or, %r8d
  stile_bitwise stile_or8, or, %r8
  stile_bitwise stile_xor4, xor, %r8d
  stile_bitwise stile_xor8, xor, %r8
)");
static_assert(RSEQ_SIG == 0x53053053);

using Slot = const rseq_cs* volatile;
/// Returns how many bytes are left.
using CopySequence = std::size_t(std::byte* to, const std::byte* from, Slot*, std::size_t size);
/// False if it was aborted. Otherwise `expected` has what the word held.
using AtomicSequence = bool(std::byte* word, std::uint64_t* expected, Slot*, std::uint64_t operand);

}  // namespace

extern "C" {
CopySequence stile_copy, stile_stream;
AtomicSequence stile_add4, stile_add8, stile_swap4, stile_swap8, stile_compare4, stile_compare8,
    stile_and4, stile_and8, stile_or4, stile_or8, stile_xor4, stile_xor8;
extern const rseq_cs stile_copy_section, stile_stream_section;
extern const rseq_cs stile_add4_section, stile_add8_section, stile_swap4_section,
    stile_swap8_section, stile_compare4_section, stile_compare8_section, stile_and4_section,
    stile_and8_section, stile_or4_section, stile_or8_section, stile_xor4_section,
    stile_xor8_section;
}

namespace {

/// To be made before the clock is read. The C library has the slot even if the kernel ignores it.
struct Armed {
  explicit Armed(const rseq_cs& section) { *slot = &section; }
  Armed(const Armed&) = delete;
  Armed& operator=(const Armed&) = delete;
  ~Armed() { *slot = nullptr; }

  Slot* const slot = reinterpret_cast<Slot*>(static_cast<char*>(__builtin_thread_pointer()) +
                                             __rseq_offset + offsetof(rseq, rseq_cs));
};

std::size_t copy_by(CopySequence& sequence, const rseq_cs& section, Duration deadline, Bytes from,
                    std::byte* to) {
  std::size_t done = 0;
  while (done < from.size()) {
    const Armed armed(section);
    if (has_come(deadline)) break;
    const std::size_t step = std::min(from.size() - done, kStepBytes);
    const auto copy = [&] {
      done += step - sequence(to + done, from.data() + done, armed.slot, step);
    };
    if (!try_abortable_write({to + done, step}, copy)) break;
  }
  return done;
}

struct Instruction {
  AtomicSequence& sequence;
  const rseq_cs& section;
};

// By AtomicOp, and then by width. A loop of compare-and-swap can starve beside threads that add, so
// only bitwise operations have one: x86-64 has no other way to fetch with them.
constexpr std::array<Instruction, 12> kInstructions{{
    {stile_add4, stile_add4_section},
    {stile_add8, stile_add8_section},
    {stile_swap4, stile_swap4_section},
    {stile_swap8, stile_swap8_section},
    {stile_compare4, stile_compare4_section},
    {stile_compare8, stile_compare8_section},
    {stile_and4, stile_and4_section},
    {stile_and8, stile_and8_section},
    {stile_or4, stile_or4_section},
    {stile_or8, stile_or8_section},
    {stile_xor4, stile_xor4_section},
    {stile_xor8, stile_xor8_section},
}};

#endif

}  // namespace

std::uint64_t update(MutableBytes word, const Update& change) noexcept {
  return word.size() == 4 ? update_word(atomic_at<std::uint32_t>(word), change)
                          : update_word(atomic_at<std::uint64_t>(word), change);
}

#ifdef STILE_HAS_RSEQ

bool has_restartable_writes() noexcept {
  return __rseq_size > 0;
}

std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  return copy_by(stile_copy, stile_copy_section, deadline, from, to);
}

std::size_t stream_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  return copy_by(stile_stream, stile_stream_section, deadline, from, to);
}

std::optional<std::uint64_t> update_before(Duration deadline, MutableBytes word,
                                           const Update& change) noexcept {
  const bool is_wide = word.size() == 8;
  const Instruction& it =
      kInstructions[2 * static_cast<std::size_t>(change.op) + (is_wide ? 1 : 0)];
  std::uint64_t old = is_wide ? change.expected : static_cast<std::uint32_t>(change.expected);
  for (bool done = false; !done;) {
    const Armed armed(it.section);
    const auto write = [&] { done = it.sequence(word.data(), &old, armed.slot, change.operand); };
    if (has_come(deadline) || !try_abortable_write(word, write)) return std::nullopt;
  }
  return old;
}

#else

bool has_restartable_writes() noexcept {
  return false;
}

std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) noexcept {
  std::size_t done = 0;
  while (done < from.size() && !has_come(deadline)) {
    const std::size_t step = std::min(from.size() - done, kStepBytes);
    if (!try_access({to + done, step}, [&] { std::copy_n(&from[done], step, to + done); })) break;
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
  if (has_come(deadline) || !try_access(word, [&] { old = update(word, change); }))
    return std::nullopt;
  return old;
}

#endif

}  // namespace stile::os
