// The unit of filling and checking: many small blocks, or one large one.
#pragma once

#include <cstddef>
#include <cstdint>

#include "bench/replay/plan.hpp"

namespace stile::bench::replay {

/// Consecutive blocks of one train. A very large block comes in parts, which
/// different threads may work on.
class Batch {
 public:
  static constexpr std::uint64_t kMaxBlocks = 64;

  /// As many of the blocks in [first, end) as make one batch. `sender_seed` is
  /// new in every sending process.
  Batch(const Pair& pair, std::uint64_t first, std::uint64_t end, Check check,
        std::uint64_t sender_seed);

  [[nodiscard]] const PairRow& row() const { return *row_; }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::size_t block_bytes() const { return row_->train.block_bytes; }
  [[nodiscard]] std::size_t bytes() const { return (end_ - first_) * block_bytes(); }
  [[nodiscard]] std::size_t parts() const;

  /// `memory` is where the whole of that block lies.
  void fill(std::uint64_t block, std::size_t part, std::byte* memory) const;
  [[nodiscard]] bool matches(std::uint64_t block, std::size_t part, const std::byte* memory) const;

 private:
  [[nodiscard]] std::size_t bytes_of(std::size_t part) const;
  [[nodiscard]] std::uint64_t seed_of(std::uint64_t block, std::size_t part) const;

  const PairRow* row_;
  std::uint64_t first_;
  std::uint64_t end_;
  Pattern pattern_;
  std::size_t part_bytes_;
  std::uint64_t seed_;
};

}  // namespace stile::bench::replay
