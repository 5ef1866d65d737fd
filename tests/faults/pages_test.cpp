// Batches of small scattered pages, whose bytes move with no lock held, while things go wrong.
#include <algorithm>
#include <numeric>
#include <random>

#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kPages = 20'000;
constexpr std::size_t kPageBytes = 1152;
constexpr std::size_t kBytes = kPages * kPageBytes;

class SmallPages : public PairTest {
 protected:
  SmallPages() {
    std::iota(order_.begin(), order_.end(), 0);
    std::shuffle(order_.begin(), order_.end(), std::mt19937(1));
  }

  /// The pages take the regions in turn. Each of those is all of `there_`.
  template <typename Transfer>
  [[nodiscard]] std::vector<Transfer> batch(std::size_t regions = 1) {
    while (regions_.size() < regions) regions_.push_back(target.register_region(kSlot, kBytes));
    std::vector<Transfer> pages;
    for (const std::size_t page : order_) {
      const std::size_t offset = page * kPageBytes;
      pages.push_back(
          {here_.subspan(offset, kPageBytes), regions_[pages.size() % regions].at(offset)});
    }
    return pages;
  }

  /// Two lanes stop in mid-page, and then all three are reset.
  void complete_through_faults(const auto& issue) {
    use_lanes();
    must(origin.inject({.action = FaultAction::stall, .lane = 0, .after_bytes = 10 * kKiB + 1}));
    must(origin.inject({.action = FaultAction::drop, .lane = 1, .after_bytes = 100 * kKiB + 1}));
    const std::uint64_t before = counters().operations;
    must(issue());
    await("some pages are done", [&] { return counters().operations > before; });
    must(origin.inject(kResetEveryLane));
    EXPECT_EQ(next().code, Errc::ok);
    EXPECT_TRUE(same(here_, there_));
  }

  const Bytes here_ = buffer(kBytes);
  const Bytes there_ = target.bytes(kSlot, kBytes);
  std::vector<std::size_t> order_ = std::vector<std::size_t>(kPages);
  std::vector<RegionHandle> regions_;
};

TEST_F(SmallPages, ArePushedToManyRegionsThroughFaults) {
  fill_pattern(here_, 1);
  const auto puts = batch<Put>(7);
  complete_through_faults([&] { return endpoint.put(puts, Tag{}); });
}

TEST_F(SmallPages, ArePulledFromManyRegionsThroughFaults) {
  fill_pattern(there_, 1);
  const auto gets = batch<Get>(7);
  complete_through_faults([&] { return endpoint.get(gets, Tag{}); });
}

TEST_F(SmallPages, ThatAreCancelledAsTheyArriveAreLeftAloneAfterwards) {
  fill_pattern(there_, 1);
  const auto gets = batch<Get>();
  for (int round = 0; round < 10; ++round) {
    const std::uint64_t before = counters().operations;
    must(endpoint.get(gets, Tag{}));
    await("some pages are done", [&] { return counters().operations > before; });
    must(endpoint.reset());
    std::ignore = next();
    std::ranges::fill(here_, std::byte{0});
    ASSERT_EQ(flush(), Errc::ok);
    ASSERT_TRUE(untouched(here_));
  }
}

TEST_F(SmallPages, AreNotReadOnceTheirRegionIsRevokedInMidTransfer) {
  const auto gets = batch<Get>();
  must(endpoint.get(gets, Tag{}));
  await("the target answers", [&] { return target.counters().applied_operations > 0; });
  target.revoke(regions_.front().key);
  fill_pattern(there_, 1);
  const Errc outcome = next().code;
  const Errc cause = outcome == Errc::cancelled ? endpoint.error().value().code() : outcome;
  EXPECT_TRUE(cause == Errc::bad_key || cause == Errc::ok) << cause;
  EXPECT_TRUE(untouched(here_));
}

}  // namespace
}  // namespace stile::test
