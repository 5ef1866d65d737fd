#include "pattern.hpp"

#include <algorithm>
#include <bit>

// These functions race with the transport on purpose, or are ordered with it by
// way of another process, which ThreadSanitizer cannot see. They touch only this
// client's own memory, word by word, so other checks would merely take the cores. So would
// calls: what is checked is not otherwise inlined into what is not.
#define RACES __attribute__((no_sanitize("thread", "address", "undefined"), flatten))

// Null unless ThreadSanitizer is linked in.
extern "C" [[gnu::weak]] void AnnotateBenignRaceSized(const char* file, int line,
                                                      const volatile void* start, std::size_t bytes,
                                                      const char* why);

namespace history {
namespace {

using Word [[gnu::may_alias]] = std::uint64_t;

constexpr std::uint64_t kSpread = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kGather = 0xf1de83e19937733d;
constexpr std::uint64_t kStride = 0xd1342543de82ef95;
static_assert(kSpread * kGather == 1);

constexpr std::uint64_t encode(Stamp stamp, std::size_t index) {
  return stamp * kSpread + index * kStride;
}
constexpr Stamp decode(std::uint64_t word, std::size_t index) {
  return (word - index * kStride) * kGather;
}
constexpr std::byte byte_at(Stamp stamp, std::size_t offset) {
  return static_cast<std::byte>(encode(stamp, offset / 8) >> (offset % 8 * 8));
}

/// The parity of each byte, in its lowest bit.
constexpr std::uint64_t parities(std::uint64_t word) {
  word ^= word >> 4U;
  word ^= word >> 2U;
  word ^= word >> 1U;
  return word & 0x0101'0101'0101'0101;
}

}  // namespace

RACES void paint(std::span<std::byte> bytes, Stamp stamp) {
  auto* words = reinterpret_cast<Word*>(bytes.data());
  const std::size_t count = bytes.size() / 8;
  for (std::size_t i = 0; i < count; ++i) words[i] = encode(stamp, i);
  for (std::size_t at = count * 8; at < bytes.size(); ++at) bytes[at] = byte_at(stamp, at);
}

RACES Stamp inspect(std::span<const std::byte> bytes, Stamp expected) {
  const auto* words = reinterpret_cast<const Word*>(bytes.data());
  const std::size_t count = bytes.size() / 8;
  // A quick pass first, to catch a piece that is only microseconds late.
  for (const std::size_t stride : {std::size_t{4096}, std::size_t{1}}) {
    for (std::size_t left = count; left > 0; left -= std::min(left, stride)) {
      const std::uint64_t word = words[left - 1];
      if (word != encode(expected, left - 1)) return decode(word, left - 1);
    }
  }
  for (std::size_t at = count * 8; at < bytes.size(); ++at) {
    if (bytes[at] != byte_at(expected, at)) return ~expected;
  }
  return expected;
}

RACES Versions sample(std::span<const std::byte> bytes, std::uint32_t window,
                      std::size_t stride_bytes) {
  const auto* words = reinterpret_cast<const volatile Word*>(bytes.data());
  Versions versions;
  for (std::size_t left = bytes.size() / 8; left > 0; left -= std::min(left, stride_bytes / 8)) {
    const Stamp stamp = decode(words[left - 1], left - 1);
    if (stamp >> 32U != window) continue;
    versions.lowest = std::min(versions.lowest, static_cast<std::uint32_t>(stamp));
    versions.highest = std::max(versions.highest, static_cast<std::uint32_t>(stamp));
  }
  return versions;
}

RACES std::uint64_t digest(std::span<const std::byte> bytes) {
  const auto* words = reinterpret_cast<const Word*>(bytes.data());
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < bytes.size() / 8; ++i) sum = (sum ^ words[i]) * kSpread + i;
  return sum;
}

RACES void paint_evenly(std::span<std::byte> bytes, std::uint64_t seed, std::size_t stride_bytes) {
  auto* words = reinterpret_cast<Word*>(bytes.data());
  for (std::size_t i = 0; i < bytes.size() / 8; i += stride_bytes / 8) {
    words[i] = encode(seed, i) ^ parities(encode(seed, i));
  }
}

RACES std::uint64_t odd_bytes(std::span<const std::byte> bytes) {
  const auto* words = reinterpret_cast<const Word*>(bytes.data());
  std::uint64_t count = 0;
  for (std::size_t i = 0; i < bytes.size() / 8; ++i) {
    if (const std::uint64_t odd = parities(words[i])) count += std::popcount(odd);
  }
  return count;
}

void allow_races(std::span<const std::byte> bytes) {
  if (AnnotateBenignRaceSized == nullptr) return;
  AnnotateBenignRaceSized(__FILE__, __LINE__, bytes.data(), bytes.size(), "unfenced");
}

}  // namespace history
