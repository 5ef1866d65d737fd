// What goes into a block, and how a receiver knows that it is all there.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace stile::bench {

enum class Check : std::uint8_t {
  full,    ///< Every byte.
  stamps,  ///< The first and last word of each piece; the bytes between are left alone.
};

/// Different in every call, so that no run can pass on the data of an earlier one.
[[nodiscard]] std::uint64_t random_seed();

/// A seed for part `index` of what `seed` stands for: a pair of a run, a block of a pair.
[[nodiscard]] std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t index);

/// Each word depends on the block's seed and on its own position, so stale,
/// misplaced and missing bytes all show. Blocks may have any length and alignment.
struct Pattern {
  Check check = Check::full;
  std::size_t piece_bytes = 64 << 10;  ///< Where the stamps go. At least 1.

  void fill(std::span<std::byte> block, std::uint64_t seed) const;
  [[nodiscard]] bool matches(std::span<const std::byte> block, std::uint64_t seed) const;
};

}  // namespace stile::bench
