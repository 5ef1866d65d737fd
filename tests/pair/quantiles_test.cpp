#include "bench/quantiles.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace stile::bench {
namespace {

TEST(Quantiles, AreByNearestRankAndUnfinishedWorkCounts) {
  std::vector<double> samples = {kInfinitelyLate};
  for (int i = 99; i > 0; --i) samples.push_back(i);
  EXPECT_EQ(nlohmann::json(Quantiles::of(samples)).dump(),
            R"({"max":null,"n":100,"p50":50.0,"p99":99.0,"p999":null})");
}

TEST(Quantiles, OfNothingAreNull) {
  EXPECT_EQ(nlohmann::json(Quantiles::of({})).dump(),
            R"({"max":null,"n":0,"p50":null,"p99":null,"p999":null})");
}

TEST(Histogram, IsNeverLowAndAtMostFourInAThousandHigh) {
  for (std::uint64_t sample = 0; sample < 1ULL << 50; sample += sample / 7 + 1) {
    Histogram histogram;
    histogram.add(sample, 99);
    histogram.add(UINT64_MAX);
    histogram.add_infinitely_late();
    const Quantiles quantiles = histogram.quantiles();
    EXPECT_GE(quantiles.p50, static_cast<double>(sample));
    EXPECT_LE(quantiles.p50, static_cast<double>(sample) * 1.004);
    EXPECT_EQ(quantiles.p99, static_cast<double>(UINT64_MAX));
    EXPECT_EQ(quantiles.max, kInfinitelyLate);
  }
}

}  // namespace
}  // namespace stile::bench
