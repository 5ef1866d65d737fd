// What the sender and the watcher agree on: a counter, then one slot for each block.
#pragma once

#include <cstddef>
#include <cstdint>

namespace stile::test {

inline constexpr std::uint64_t kBlocks = 24;
inline constexpr std::uint64_t kBlockBytes = 1U << 20U;
inline constexpr std::uint64_t kCounterOffset = 0;

constexpr std::uint64_t slot_offset(std::uint64_t block) {
  return 4096 + block * kBlockBytes;
}

/// Never zero, so that memory which was not written cannot pass.
constexpr std::byte block_byte(std::uint64_t block, std::uint64_t offset) {
  return static_cast<std::byte>(1 + (block + offset) % 251);
}

}  // namespace stile::test
