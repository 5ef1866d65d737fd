// Bytes to put. They are windows on one block of noise, so they cost nothing to
// make, and can be checked after the caller's copy has been scribbled on.
#pragma once

#include <cstring>
#include <vector>

#include "sim/random.hpp"
#include "values/bytes.hpp"
#include "values/check.hpp"

namespace stile::sim {

inline Bytes draw_contents(Random& random, std::size_t length) {
  static const std::vector<std::uint64_t> noise = [] {
    std::vector<std::uint64_t> words(1 << 19);
    Random source(0);
    for (std::uint64_t& word : words) word = source.bits();
    return words;
  }();
  constexpr std::size_t kStarts = 64 << 10;
  const Bytes all = std::as_bytes(std::span(noise));
  STILE_CHECK(kStarts + length <= all.size());
  return all.subspan(random.below(kStarts), length);
}

inline bool same(Bytes a, Bytes b) {
  return a.size() == b.size() && (a.empty() || std::memcmp(a.data(), b.data(), a.size()) == 0);
}

}  // namespace stile::sim
