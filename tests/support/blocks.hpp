// Test data in which every misplaced or missing word shows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace stile::test {

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kPieceBytes = 64 * kKiB;
inline constexpr std::size_t kBlockBytes = 2 * kMiB;

using Bytes = std::span<std::byte>;
using ConstBytes = std::span<const std::byte>;

/// Every byte depends on the seed and on its position, and none is zero.
void fill_pattern(Bytes bytes, std::uint64_t seed);
[[nodiscard]] std::vector<std::byte> pattern(std::size_t size_bytes, std::uint64_t seed);

[[nodiscard]] bool same(ConstBytes a, ConstBytes b);
/// Whether no byte of any pattern has arrived.
[[nodiscard]] bool untouched(ConstBytes bytes);

}  // namespace stile::test
