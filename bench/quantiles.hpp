// Percentiles by nearest rank, where work that never finished counts too.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>
#include <vector>

namespace stile::bench {

/// The sample for work that failed or never finished.
inline constexpr double kInfinitelyLate = std::numeric_limits<double>::infinity();

/// In the samples' own unit. Without samples every figure is kInfinitelyLate.
struct Quantiles {
  std::uint64_t n = 0;
  double p50 = kInfinitelyLate;
  double p99 = kInfinitelyLate;
  double p999 = kInfinitelyLate;
  double max = kInfinitelyLate;

  [[nodiscard]] static Quantiles of(std::vector<double> samples);

  /// The same in another unit: scaled(1e-3) turns nanoseconds into microseconds.
  [[nodiscard]] Quantiles scaled(double factor) const;
};

/// {"n", "p50", "p99", "p999", "max"}, with null for what is not finite.
void to_json(nlohmann::json& json, const Quantiles& quantiles);
void to_json(nlohmann::ordered_json& json, const Quantiles& quantiles);

/// One figure for a table: "8.25", "8412", or "never".
[[nodiscard]] std::string format_sample(double sample);

/// For more samples than are worth keeping: adding takes a few instructions and
/// memory is fixed. Percentiles are at most 0.4% high; the maximum is exact.
/// All zeros is an empty one, so it can live in memory that processes share.
class Histogram {
 public:
  void add(std::uint64_t sample, std::uint64_t times = 1) {
    counts_[bucket_of(sample)] += times;
    if (sample > max_) max_ = sample;
  }
  void add_infinitely_late(std::uint64_t times = 1) { infinitely_late_ += times; }
  Histogram& operator+=(const Histogram& other);

  [[nodiscard]] Quantiles quantiles() const;

  /// Pairs of a sample and its count, from which add() rebuilds the finite samples.
  [[nodiscard]] std::vector<std::pair<std::uint64_t, std::uint64_t>> buckets() const;

 private:
  // A bucket is a sample's magnitude, and the kPrecision bits after its leading one.
  static constexpr unsigned kPrecision = 8;
  static std::size_t bucket_of(std::uint64_t sample) {
    const unsigned shift = 63 - kPrecision - __builtin_clzll(sample | 1U << kPrecision);
    return (std::size_t{shift} << kPrecision) + (sample >> shift);
  }
  [[nodiscard]] std::uint64_t highest_in(std::size_t bucket) const;
  [[nodiscard]] double at_rank(std::uint64_t rank) const;

  std::array<std::uint64_t, (65 - kPrecision) << kPrecision> counts_{};
  std::uint64_t infinitely_late_ = 0;
  std::uint64_t max_ = 0;
};

}  // namespace stile::bench
