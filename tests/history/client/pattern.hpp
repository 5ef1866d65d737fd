// Bytes that say who wrote them. Every word of a painted buffer encodes its
// position and a stamp, so a stale, foreign or misplaced word can be named.
// All buffers start on an 8-byte boundary.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace history {

using Stamp = std::uint64_t;

/// What a target paints over memory that nobody may write now.
inline constexpr Stamp kBlank = 0;
/// What an origin paints over a buffer the moment that it is its own again.
inline constexpr Stamp kScribble = 1;
/// What an origin puts into a slot, behind fences, before the block that belongs there.
inline constexpr Stamp kDecoy = 2;

/// The stamp of a window's n-th block or version.
[[nodiscard]] constexpr Stamp stamp_of(std::uint32_t window, std::uint64_t number) {
  return std::uint64_t{window} << 32U | number;
}

void paint(std::span<std::byte> bytes, Stamp stamp);

/// `expected` if every byte is as painted with it, else the stamp of a word that is not.
[[nodiscard]] Stamp inspect(std::span<const std::byte> bytes, Stamp expected);

struct Versions {
  std::uint32_t lowest = UINT32_MAX;
  std::uint32_t highest = 0;
};

/// The numbers in `window`'s stamps, at one word every `stride_bytes` and the last. It may race
/// with a writer: a half-written word decodes to another window's stamp, and is passed over.
[[nodiscard]] Versions sample(std::span<const std::byte> bytes, std::uint32_t window,
                              std::size_t stride_bytes);

[[nodiscard]] std::uint64_t digest(std::span<const std::byte> bytes);

/// Writes a word every `stride_bytes`, of bytes that each have an even number of ones.
void paint_evenly(std::span<std::byte> bytes, std::uint64_t seed, std::size_t stride_bytes);

/// How many bytes have an odd number of ones. It may race with a writer.
[[nodiscard]] std::uint64_t odd_bytes(std::span<const std::byte> bytes);

/// Here the node's own threads race with each other, because the origin asked them to.
void allow_races(std::span<const std::byte> bytes);

}  // namespace history
