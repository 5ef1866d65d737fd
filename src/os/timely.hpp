// Writes that are made before a deadline by CLOCK_BOOTTIME, or not at all, even if the thread is
// stopped after reading the clock. Each is a restartable sequence (rseq), which the kernel aborts
// once the thread has left its core (journal/writes-that-cannot-be-late.md).
//
// One that comes short before its deadline has met memory that is not there (page_faults.hpp).
#pragma once

#include <cstdint>
#include <optional>

#include "stile/endpoint.hpp"
#include "values/bytes.hpp"
#include "values/time.hpp"

namespace stile::os {

/// If not, the clock is read before each word or 64 KiB, and a stopped thread finishes that one.
[[nodiscard]] bool has_restartable_writes() noexcept;

/// Returns how many bytes it copied: all, unless the deadline came.
[[nodiscard]] std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) noexcept;
/// The same for whole cache lines, past the caches where the CPU can. The caller fences the stores.
[[nodiscard]] std::size_t stream_before(Duration deadline, Bytes from, std::byte* to) noexcept;

/// What is done to a word. Of each value, only as many bytes count as the word has.
struct Update {
  AtomicOp op{};
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
};

/// A sequentially consistent read-modify-write of 4 or 8 bytes. Returns what the word held, or
/// nothing if the deadline came.
[[nodiscard]] std::optional<std::uint64_t> update_before(Duration deadline, MutableBytes word,
                                                         const Update& change) noexcept;
/// With no deadline, of a word that is there.
std::uint64_t update(MutableBytes word, const Update& change) noexcept;

}  // namespace stile::os
