#include "support/blocks.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace stile::test {

// Only the test touches a buffer while it is being filled, and instrumenting
// this loop would take most of a sanitized run's time.
__attribute__((no_sanitize("thread"))) void fill_pattern(Bytes bytes, std::uint64_t seed) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  constexpr std::uint64_t kNoZeroByte = 0x0101010101010101;
  auto word_at = [&](std::size_t at) {
    const std::uint64_t mixed = ((seed << 32U) + at + 1) * kOdd;
    return (mixed ^ (mixed >> 31U)) | kNoZeroByte;
  };
  std::size_t at = 0;
  for (; at + sizeof(std::uint64_t) <= bytes.size(); at += sizeof(std::uint64_t)) {
    const std::uint64_t word = word_at(at);
    std::memcpy(&bytes[at], &word, sizeof word);
  }
  for (; at < bytes.size(); ++at) bytes[at] = static_cast<std::byte>(word_at(at));
}

std::vector<std::byte> pattern(std::size_t size_bytes, std::uint64_t seed) {
  std::vector<std::byte> bytes(size_bytes);
  fill_pattern(bytes, seed);
  return bytes;
}

bool same(ConstBytes a, ConstBytes b) {
  return a.size() == b.size() && (a.empty() || std::memcmp(a.data(), b.data(), a.size()) == 0);
}

bool untouched(ConstBytes bytes) {
  static constexpr std::array<std::byte, 4 * kKiB> kZeros{};
  for (std::size_t at = 0; at < bytes.size(); at += kZeros.size()) {
    const std::size_t size = std::min(kZeros.size(), bytes.size() - at);
    if (std::memcmp(&bytes[at], kZeros.data(), size) != 0) return false;
  }
  return true;
}

}  // namespace stile::test
