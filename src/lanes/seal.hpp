// Sending the caller's pages without copying them, safely.
//
// Pages that have been lent to the kernel cannot be recalled. If the operation
// then fails, the caller gets its buffer back and may change it, while a target
// that was only paused can still wake and read it. So lent bytes travel under a
// checksum, and the receiving end passes on none that do not match.
//
// A sealed stream is a series of runs: a RunHeader, its Seals, padding, plain
// bytes, and then the chunks that the seals describe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "values/bytes.hpp"

namespace stile::lanes {

struct RunHeader {
  std::uint32_t plain_bytes = 0;
  std::uint16_t chunks = 0;
  /// Puts the first chunk where it is in its cache line at the sender. Some
  /// processors copy at half the speed otherwise.
  std::uint16_t padding_bytes = 0;
};

struct Seal {
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
};

static_assert(sizeof(RunHeader) == 8 && sizeof(Seal) == 16);

inline constexpr std::size_t kMaxChunkBytes = 64 << 10;
inline constexpr std::size_t kMaxChunks = 32;
inline constexpr std::size_t kCacheLineBytes = 64;

/// XXH3. It guards against accidents, not against enemies.
[[nodiscard]] std::uint64_t checksum(Bytes chunk);

}  // namespace stile::lanes
