#include "bench/pattern.hpp"

#include <algorithm>
#include <cstring>
#include <random>

// Clones are chosen by the loader, before a sanitizer's runtime is ready for their resolver.
#if defined(__x86_64__) && !defined(STILE_SANITIZED)
#define STILE_VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define STILE_VECTORISED
#endif

namespace stile::bench {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
using Words = std::uint64_t __attribute__((vector_size(32)));

// A bijection in which every input bit reaches every output bit.
std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  return x ^ (x >> 32);
}

// The word at byte `offset` is first + offset * step. That costs one addition a
// vector, and with an odd step no word of a block repeats.
struct Progression {
  explicit Progression(std::uint64_t seed) : first(mix(seed + 1)), step(mix(~seed - 1) | 1) {}
  [[nodiscard]] std::uint64_t at(std::size_t offset) const { return first + offset * step; }

  std::uint64_t first;
  std::uint64_t step;
};

void fill_word(std::byte* block, std::size_t offset, std::size_t bytes, Progression words) {
  const std::uint64_t word = words.at(offset);
  if (bytes >= kWordBytes) {
    std::memcpy(block + offset, &word, kWordBytes);
  } else {
    std::memcpy(block + offset, &word, bytes);
  }
}

bool word_matches(const std::byte* block, std::size_t offset, std::size_t bytes,
                  Progression words) {
  const std::uint64_t word = words.at(offset);
  if (bytes >= kWordBytes) return std::memcmp(block + offset, &word, kWordBytes) == 0;
  return std::memcmp(block + offset, &word, bytes) == 0;
}

STILE_VECTORISED void fill_all(std::byte* block, std::size_t bytes, Progression words) {
  Words next = {words.at(0), words.at(8), words.at(16), words.at(24)};
  std::size_t offset = 0;
  for (; offset + sizeof next <= bytes; offset += sizeof next) {
    const Words stored = next;
    std::memcpy(block + offset, &stored, sizeof stored);
    next += sizeof next * words.step;
  }
  for (; offset < bytes; offset += kWordBytes) fill_word(block, offset, bytes - offset, words);
}

STILE_VECTORISED bool all_match(const std::byte* block, std::size_t bytes, Progression words) {
  Words next = {words.at(0), words.at(8), words.at(16), words.at(24)};
  Words differences = {};
  std::size_t offset = 0;
  for (; offset + sizeof next <= bytes; offset += sizeof next) {
    Words found;
    std::memcpy(&found, block + offset, sizeof found);
    differences |= found ^ next;
    next += sizeof next * words.step;
  }
  bool same = (differences[0] | differences[1] | differences[2] | differences[3]) == 0;
  for (; offset < bytes; offset += kWordBytes) {
    same &= word_matches(block, offset, bytes - offset, words);
  }
  return same;
}

// Calls visit(offset, bytes) for each stamp. In a short piece the last stamp
// shrinks or vanishes, so that it never overlaps the first.
template <typename Visit>
void for_each_stamp(std::size_t block_bytes, std::size_t piece_bytes, Visit visit) {
  for (std::size_t start = 0; start < block_bytes; start += piece_bytes) {
    const std::size_t bytes = std::min(piece_bytes, block_bytes - start);
    visit(start, std::min(bytes, kWordBytes));
    if (bytes <= kWordBytes) continue;
    const std::size_t last_bytes = std::min(bytes - kWordBytes, kWordBytes);
    visit(start + bytes - last_bytes, last_bytes);
  }
}

}  // namespace

std::uint64_t random_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t index) {
  return mix(mix(seed) + index + 1);
}

void Pattern::fill(std::span<std::byte> block, std::uint64_t seed) const {
  const Progression words(seed);
  if (check == Check::full) return fill_all(block.data(), block.size(), words);
  for_each_stamp(block.size(), piece_bytes, [&](std::size_t offset, std::size_t bytes) {
    fill_word(block.data(), offset, bytes, words);
  });
}

bool Pattern::matches(std::span<const std::byte> block, std::uint64_t seed) const {
  const Progression words(seed);
  if (check == Check::full) return all_match(block.data(), block.size(), words);
  bool same = true;
  for_each_stamp(block.size(), piece_bytes, [&](std::size_t offset, std::size_t bytes) {
    same &= word_matches(block.data(), offset, bytes, words);
  });
  return same;
}

}  // namespace stile::bench
