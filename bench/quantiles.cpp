#include "bench/quantiles.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

namespace stile::bench {
namespace {

// `at_rank` gives the k-th smallest of n samples, counting from 1. Ranks are
// worked out in integers, as 0.99 * 100 is not 99 in floating point.
template <typename AtRank>
Quantiles by_nearest_rank(std::uint64_t n, AtRank at_rank) {
  if (n == 0) return {};
  const auto per_mille = [&](std::uint64_t share) { return at_rank((n * share + 999) / 1000); };
  return {n, per_mille(500), per_mille(990), per_mille(999), at_rank(n)};
}

template <typename Json>
Json as_json(const Quantiles& q) {
  const auto figure = [](double value) { return std::isfinite(value) ? Json(value) : Json(); };
  return {{"n", q.n},
          {"p50", figure(q.p50)},
          {"p99", figure(q.p99)},
          {"p999", figure(q.p999)},
          {"max", figure(q.max)}};
}

}  // namespace

Quantiles Quantiles::of(std::vector<double> samples) {
  std::sort(samples.begin(), samples.end());
  return by_nearest_rank(samples.size(), [&](std::uint64_t rank) { return samples[rank - 1]; });
}

Quantiles Quantiles::scaled(double factor) const {
  return {n, p50 * factor, p99 * factor, p999 * factor, max * factor};
}

void to_json(nlohmann::json& json, const Quantiles& quantiles) {
  json = as_json<nlohmann::json>(quantiles);
}

void to_json(nlohmann::ordered_json& json, const Quantiles& quantiles) {
  json = as_json<nlohmann::ordered_json>(quantiles);
}

std::string format_sample(double sample) {
  if (!std::isfinite(sample)) return "never";
  return fmt::format("{:.{}f}", sample, sample < 10 ? 2 : sample < 100 ? 1 : 0);
}

Histogram& Histogram::operator+=(const Histogram& other) {
  for (std::size_t i = 0; i < counts_.size(); ++i) counts_[i] += other.counts_[i];
  infinitely_late_ += other.infinitely_late_;
  max_ = std::max(max_, other.max_);
  return *this;
}

Quantiles Histogram::quantiles() const {
  const std::uint64_t n = std::accumulate(counts_.begin(), counts_.end(), infinitely_late_);
  return by_nearest_rank(n, [&](std::uint64_t rank) { return at_rank(rank); });
}

std::vector<std::pair<std::uint64_t, std::uint64_t>> Histogram::buckets() const {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> used;
  for (std::size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    if (counts_[bucket] > 0) used.emplace_back(highest_in(bucket), counts_[bucket]);
  }
  return used;
}

std::uint64_t Histogram::highest_in(std::size_t bucket) const {
  const std::size_t shift = std::max<std::size_t>(bucket >> kPrecision, 1) - 1;
  return std::min<std::uint64_t>(((bucket - (shift << kPrecision) + 1) << shift) - 1, max_);
}

double Histogram::at_rank(std::uint64_t rank) const {
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen >= rank) return static_cast<double>(highest_in(bucket));
  }
  return kInfinitelyLate;
}

}  // namespace stile::bench
