// The memory that a node's blocks are sent from.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// Shared by a node's pairs, of which few are busy at once. It grows instead of
/// running out, so a stuck pair takes nothing from the others.
class SourcePool {
 public:
  explicit SourcePool(std::size_t prefaulted_bytes, bool on_device = false);

  /// At least `bytes` long.
  [[nodiscard]] std::span<std::byte> take(std::size_t bytes);
  void give_back(std::span<std::byte> buffer);

 private:
  bool on_device_;
  std::vector<Buffer> arenas_;
  std::span<std::byte> untaken_;
  std::array<std::vector<std::byte*>, 64> free_;  ///< By the logarithm of their size.
};

/// How many batches a pair fills ahead of what it has issued.
inline constexpr std::size_t kBatchesAhead = 4;

/// A generous guess at the most that a node will have taken from its pool at once.
[[nodiscard]] std::size_t source_bytes_to_prefault(const Role& role);

}  // namespace stile::bench::replay
