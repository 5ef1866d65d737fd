// The plan of a train: handoffs into one region, and how it comes to an end.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "support/blocks.hpp"

namespace stile::test {

/// A block, and an add of 1 behind it. No two blocks of a train overlap, so each byte of the
/// region has only one right value, whatever became of the train.
struct Handoff {
  std::size_t offset = 0;
  std::size_t size_bytes = 0;
  std::uint64_t seed = 0;      ///< Of its pattern.
  std::size_t page_bytes = 0;  ///< It travels as a batch of these. 0: as one operation.
  bool fetch = false;          ///< The add returns the old count.
  bool release = false;        ///< In place of a fence before the add.
  bool read_back = false;      ///< A get of the block follows, behind a fence.
  bool fence_after = false;    ///< So the next block must not start to land before the add.
};

enum class Ending : std::uint8_t { arrives, reset, revoked, closed, closed_by_another_thread };
inline constexpr std::size_t kEndings = 5;

enum class Load : std::uint8_t {
  mixed,    ///< Blocks of every size, a few at a time.
  backlog,  ///< Large blocks all at once, more of them than an endpoint's window holds.
};

struct Train {
  // Before the blocks, the region has two words.
  static constexpr std::size_t kCounterOffset = 0;
  static constexpr std::size_t kSpareWordOffset = 8;
  static constexpr std::size_t kFirstBlockOffset = 16;

  static constexpr std::size_t kLeastBacklogBytes = 12 * kMiB;

  Train(Load load, Ending how, std::mt19937_64& random);

  std::vector<Handoff> handoffs;
  std::size_t size_bytes = kFirstBlockOffset;
  std::size_t most_outstanding = SIZE_MAX;  ///< Completions.
  Ending ending;
  std::size_t ends_after = 0;  ///< Handoffs that arrive first, at least. Never all of them.
};

}  // namespace stile::test
