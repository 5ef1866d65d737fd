// A stream is the handoffs from one sender to one ring:
//
//     counter | blocks checked | slot 0 | slot 1 | ...
//
// The sender adds to the first word, and fetches the second to learn of free slots.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "bench/pattern.hpp"

namespace stile::bench::star {

struct Shape {
  static constexpr std::size_t kCacheLineBytes = 64;
  static constexpr std::size_t kCheckedOffset = kCacheLineBytes;

  std::string_view name;  ///< Under which the receiver publishes its rings.
  std::size_t block_bytes = 0;
  std::size_t pieces = 1;  ///< The puts of a block, which they must divide.
  std::uint64_t slots = 0;
  bool fetch = true;  ///< Whether the add fetches.
  Check check = Check::full;

  [[nodiscard]] std::size_t piece_bytes() const { return block_bytes / pieces; }
  [[nodiscard]] bool is_one_word() const { return block_bytes == sizeof(std::uint64_t); }
  [[nodiscard]] std::size_t offset_of(std::uint64_t block) const {
    return 2 * kCacheLineBytes + block % slots * block_bytes;
  }
  [[nodiscard]] std::size_t ring_bytes() const {
    return (3 + slots * block_bytes / kCacheLineBytes) * kCacheLineBytes;
  }
};

/// A slot has a block as it was sent, and then the stamps of the receiver that has used it.
enum class Stage : std::uint8_t { sent, used };

/// One ring's memory, at either end, and what belongs in it.
struct Ring {
  Shape shape;
  std::byte* memory = nullptr;
  std::uint64_t seed = 0;

  [[nodiscard]] std::span<std::byte> slot_of(std::uint64_t block) const {
    return {memory + shape.offset_of(block), shape.block_bytes};
  }

  void write(std::uint64_t block, Stage stage) const {
    const std::uint64_t word = word_of(block, stage);
    if (shape.is_one_word()) return (void)std::memcpy(slot_of(block).data(), &word, sizeof word);
    pattern_of(stage).fill(slot_of(block), derive_seed(seed, word));
  }
  [[nodiscard]] bool holds(std::uint64_t block, Stage stage) const {
    const std::uint64_t word = word_of(block, stage);
    if (shape.is_one_word()) return std::memcmp(slot_of(block).data(), &word, sizeof word) == 0;
    return pattern_of(stage).matches(slot_of(block), derive_seed(seed, word));
  }

  [[nodiscard]] Pattern pattern_of(Stage stage) const {
    constexpr std::size_t kMostBetweenStamps = 64 << 10;
    return {stage == Stage::sent ? shape.check : Check::stamps,
            std::min(shape.piece_bytes(), kMostBetweenStamps)};
  }

  // Pattern would cost a one-word block more than sending it does.
  [[nodiscard]] std::uint64_t word_of(std::uint64_t block, Stage stage) const {
    return (seed + 2 * block + (stage == Stage::used ? 1 : 0)) * 0x9e3779b97f4a7c15;
  }
};

}  // namespace stile::bench::star
