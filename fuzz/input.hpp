// What every fuzz target is given, and how it draws decisions from it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "values/check.hpp"

namespace stile::fuzz {

/// Once it runs out, every draw is zero.
class Input {
 public:
  explicit Input(std::span<const std::byte> bytes) : rest_(bytes) {}

  [[nodiscard]] bool empty() const { return rest_.empty(); }
  [[nodiscard]] std::span<const std::byte> rest() const { return rest_; }
  [[nodiscard]] std::string_view text() const {
    return {reinterpret_cast<const char*>(rest_.data()), rest_.size()};
  }

  std::span<const std::byte> take(std::size_t count) {
    const auto taken = rest_.first(std::min(count, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  template <typename T>
  T any() {
    T value{};
    std::ranges::copy(take(sizeof value), reinterpret_cast<std::byte*>(&value));
    return value;
  }

  /// From 0 up to, but not including, `bound`, which is at most 65,536.
  std::size_t below(std::size_t bound) {
    return (bound <= 256 ? any<std::uint8_t>() : any<std::uint16_t>()) % bound;
  }

  /// True one time in `odds`, and never once the input has run out.
  bool one_in(std::size_t odds) { return below(odds) == odds - 1; }

  /// Mostly `usual` or a little more; now and then just below, near an edge, or anything.
  /// Wholly random fields would seldom get past the first check.
  std::uint64_t near(std::uint64_t usual) {
    const std::size_t draw = below(256);
    if (draw < 160) return usual;
    if (draw < 224) return usual + draw % 8;
    if (draw < 240) return usual - draw % 4 - 1;
    if (draw < 248) return (std::uint64_t{1} << below(64)) - draw % 2;
    return draw < 252 ? UINT64_MAX - draw % 4 : any<std::uint64_t>();
  }

 private:
  std::span<const std::byte> rest_;
};

/// Each target defines this, and fails a STILE_CHECK if something is wrong.
void run(Input input);

}  // namespace stile::fuzz
