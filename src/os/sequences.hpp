// Copies and atomics as restartable sequences, in assembly for each processor. A sequence begins by
// checking that the thread's slot still names it. If the thread is interrupted, the slot is
// emptied, and a thread that was inside goes on at the abort label (restart.hpp).
#pragma once

#if !defined(__x86_64__) && !defined(__aarch64__)
#error "Stile needs x86-64 or arm64: elsewhere a paused process could finish a write after a reset"
#endif

#include <cstddef>
#include <cstdint>

#include "stile/endpoint.hpp"

// A sanitizer sees no access that is made in assembly.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define STILE_SANITIZED
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define STILE_SANITIZED
#endif
#endif

#ifndef STILE_SANITIZED
#define STILE_HAS_SEQUENCES

namespace stile::os {

/// The kernel's `struct rseq_cs`.
struct alignas(32) Section {
  std::uint32_t version;
  std::uint32_t flags;
  std::uint64_t start;
  std::uint64_t length;  ///< Up to the end of the instruction that commits.
  std::uint64_t abort;
};

using Slot = const Section* volatile;

/// It stands before each abort label. These are glibc's, whose registration of a thread we may use.
#ifdef __x86_64__
inline constexpr std::uint32_t kAbortSignature = 0x53053053;
#else
inline constexpr std::uint32_t kAbortSignature = 0xd428bc00;
#endif

/// Returns how many bytes are left. One that is aborted between a store and its count repeats it.
using CopyCode = std::size_t(std::byte* to, const std::byte* from, Slot*, std::size_t size);
/// False if it was aborted. Otherwise `expected` has what the word held.
using AtomicCode = bool(std::byte* word, std::uint64_t* expected, Slot*, std::uint64_t operand);

template <typename Code>
struct Sequence {
  Section section;
  Code* run;
};

// In the assembly. The second goes past the caches, and takes whole cache lines.
extern "C" const Sequence<CopyCode> stile_copy, stile_stream;

[[nodiscard]] const Sequence<AtomicCode>& atomic_sequence(AtomicOp op, bool is_wide) noexcept;

/// In a signal handler's context.
[[nodiscard]] std::uint64_t instruction_pointer(const void* context) noexcept;
void set_instruction_pointer(void* context, std::uint64_t address) noexcept;

}  // namespace stile::os

#endif
