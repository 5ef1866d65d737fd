// The one source of chance in a run. It uses integers alone, so that a seed means
// the same with every compiler, as long as no expression draws twice.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>

#include "values/check.hpp"
#include "values/time.hpp"

namespace stile::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) { state_ = bits(); }

  /// SplitMix64.
  std::uint64_t bits() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15U;
    mixed = (mixed ^ (mixed >> 30U)) * 0xbf58476d1ce4e5b9U;
    mixed = (mixed ^ (mixed >> 27U)) * 0x94d049bb133111ebU;
    return mixed ^ (mixed >> 31U);
  }

  std::uint64_t below(std::uint64_t bound) {
    STILE_CHECK(bound != 0);
    return bits() % bound;
  }
  /// Both ends included.
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    return low + below(high - low + 1);
  }
  /// Never, if `odds` is zero.
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }

  /// Both ends included, and every order of magnitude as likely as any other.
  std::uint64_t spread(std::uint64_t low, std::uint64_t high) {
    const std::uint64_t width = between(std::bit_width(low), std::bit_width(high));
    const std::uint64_t ceiling = std::uint64_t{1} << width;
    return between(std::max(low, ceiling / 2), std::min(high, ceiling - 1));
  }
  Duration spread(Duration low, Duration high) {
    return Duration(spread(low.count(), high.count()));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::uint64_t state_;
};

}  // namespace stile::sim
