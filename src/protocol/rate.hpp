// Bytes a second. All in integers, so that a simulation is the same on every processor.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "values/time.hpp"

namespace stile::protocol {

class Rate {
 public:
  /// Never zero, so that everything takes some finite time.
  constexpr explicit Rate(std::uint64_t bytes_per_second)
      : bytes_per_second_(std::clamp<std::uint64_t>(bytes_per_second, 1, kHighest)) {}

  [[nodiscard]] static constexpr Rate of(std::uint64_t bytes, Duration time) {
    return Rate(scale(bytes, kSecond, nanoseconds(time) + 1));
  }

  [[nodiscard]] constexpr std::uint64_t bytes_per_second() const { return bytes_per_second_; }
  [[nodiscard]] constexpr Duration time_for(std::uint64_t bytes) const {
    return Duration(scale(bytes, kSecond, bytes_per_second_));
  }
  [[nodiscard]] constexpr std::uint64_t bytes_in(Duration time) const {
    return scale(bytes_per_second_, nanoseconds(time), kSecond);
  }

  /// The mean of `memory` at this rate, and then `bytes` in `time`.
  [[nodiscard]] constexpr Rate followed_by(std::uint64_t bytes, Duration time,
                                           Duration memory) const {
    return of(bytes_in(memory) + bytes, memory + time);
  }

  friend constexpr Rate operator+(Rate a, Rate b) {
    return Rate(a.bytes_per_second_ + b.bytes_per_second_);
  }
  friend constexpr Rate operator*(Rate rate, unsigned factor) {
    return Rate(rate.bytes_per_second_ * factor);
  }
  friend constexpr Rate operator/(Rate rate, unsigned divisor) {
    return Rate(rate.bytes_per_second_ / divisor);
  }
  // NOLINTNEXTLINE(modernize-use-nullptr): it takes the comparison's zero for a pointer.
  friend constexpr auto operator<=>(Rate, Rate) = default;

 private:
  static constexpr std::uint64_t kSecond = 1'000'000'000;
  /// Results stop here too, since a peer supplies some of the figures. Sums and small
  /// multiples of them then cannot overflow.
  static constexpr std::uint64_t kHighest = std::uint64_t{1} << 50U;

  static constexpr std::uint64_t nanoseconds(Duration time) {
    return std::max<Duration::rep>(time.count(), 0);
  }
  static constexpr std::uint64_t scale(std::uint64_t value, std::uint64_t times,
                                       std::uint64_t over) {
    // A wide division is a call, and takes several times as long.
    std::uint64_t product = 0;
    if (!__builtin_mul_overflow(value, times, &product)) return std::min(product / over, kHighest);
    __extension__ using Wide = unsigned __int128;
    return static_cast<std::uint64_t>(std::min<Wide>(Wide{value} * times / over, kHighest));
  }

  std::uint64_t bytes_per_second_;
};

}  // namespace stile::protocol
