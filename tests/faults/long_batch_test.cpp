// 200,000 scattered pages in one call, with the default settings, while things go wrong.
#include <algorithm>
#include <numeric>
#include <random>

#include "support/heap.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kPages = 200'000;
constexpr std::size_t kPageBytes = 72;
constexpr std::size_t kBytes = kPages * kPageBytes;

constexpr std::size_t kPassedBytes = 300 * kKiB + 1;

enum class Way : std::uint8_t { put, get };

/// Whichever way they go, the pages start as a pattern at one end and as zeros at the other.
class Pages : public Pair {
 protected:
  explicit Pages(Way way) : way_(way) {
    fill_pattern(way == Way::put ? here_ : there_, 1);
    std::iota(order_.begin(), order_.end(), 0);
    std::shuffle(order_.begin(), order_.end(), std::mt19937(1));
  }

  /// The page at `stray` in the batch, if any, lies outside the region.
  Status issue(OptionalTag tag, std::size_t stray = kPages) {
    std::vector<Put> puts;
    std::vector<Get> gets;
    for (std::size_t at = 0; at < kPages; ++at) {
      const std::size_t offset = order_[at] * kPageBytes;
      const Bytes page = here_.subspan(offset, kPageBytes);
      const RemoteAddress remote = target.at(at == stray ? target.memory().size() : kSlot + offset);
      way_ == Way::put ? puts.push_back({page, remote}) : gets.push_back({page, remote});
    }
    return way_ == Way::put ? endpoint.put(puts, tag) : endpoint.get(gets, tag);
  }

  [[nodiscard]] bool arrived() const { return same(here_, there_); }
  [[nodiscard]] Bytes destination() const { return way_ == Way::put ? there_ : here_; }

  /// Every lane stops in mid-frame, with some pages delivered and most not.
  void issue_and_stop_half_way(OptionalTag tag) {
    must(origin.inject({.action = FaultAction::stall, .after_bytes = kPassedBytes}));
    must(issue(tag));
    await("some pages are done", [&] { return counters().operations > 0; });
    // Until then, all that has been sent may have been acknowledged.
    await("a lane has been given more than it can pass", [&] {
      return std::ranges::any_of(
          state().lanes, [](const LaneSnapshot& lane) { return lane.sent_bytes > kPassedBytes; });
    });
  }

  const Way way_;
  const Bytes here_ = buffer(kBytes);
  const Bytes there_ = target.bytes(kSlot, kBytes);
  std::vector<std::size_t> order_ = std::vector<std::size_t>(kPages);
};

class LongBatch : public testing::TestWithParam<Way>, public Pages {
 protected:
  LongBatch() : Pages(GetParam()) {}
};

TEST_P(LongBatch, IsWholeWhenTheAddBehindItIsSeenThoughEveryLaneIsResetInMidFrame) {
  issue_and_stop_half_way(Tag{1});
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1, Tag{2}));
  EXPECT_TRUE(nothing_completed());
  must(origin.inject(kResetEveryLane));
  origin.clear_faults();

  ASSERT_TRUE(target.doorbell().wait_until(target.word(kCounter), 1, kPatience));
  // A get's pages have been read by now, but need not have come back. This must not reach them.
  EXPECT_TRUE(way_ == Way::get || arrived());
  std::ranges::fill(there_, std::byte{0});
  for (const std::uint64_t tag : {1U, 2U}) {
    const Completion completion = next();
    EXPECT_EQ(completion.code, Errc::ok);
    EXPECT_EQ(completion.tag, tag);
  }
  EXPECT_TRUE(same(here_, pattern(kBytes, 1)));
  EXPECT_TRUE(untouched(there_));
  EXPECT_EQ(counters().operations, kPages + 1);
  EXPECT_GT(counters().reissued_operations, 0U);
}

TEST_P(LongBatch, ArrivesWithOneLaneStalledAndAnotherLosingEverything) {
  use_lanes();
  must(origin.inject({.action = FaultAction::stall, .lane = 0, .after_bytes = 10 * kKiB + 1}));
  must(origin.inject({.action = FaultAction::drop, .lane = 1, .after_bytes = 20 * kKiB + 1}));
  must(issue(Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(arrived());
  EXPECT_EQ(flush(), Errc::ok);
}

// The rejection of the first page can be back before the last has left the submission queue.
TEST_P(LongBatch, FailsBecauseOfItsOneBadPageWhereverThatIs) {
  for (const std::size_t stray : {std::size_t{0}, kPages / 2, kPages - 1}) {
    use_lanes();
    must(issue(Tag{}, stray));
    endpoint.fence();
    (void)endpoint.add(target.at(kCounter), 1);  // Refused, if the error has stuck already.
    // Only if it is the first can the others all be stopped, as a rejection would say that they
    // were.
    const Errc outcome = next().code;
    EXPECT_TRUE(outcome == Errc::cancelled ||
                (stray == 0 && outcome == Errc::out_of_bounds && untouched(destination())))
        << stray;
    EXPECT_EQ(endpoint.error().value().code(), Errc::out_of_bounds) << stray;
    must(endpoint.reset());
    ASSERT_EQ(flush(), Errc::ok);
    EXPECT_EQ(target.counter(kCounter), 0U);
  }
}

TEST_P(LongBatch, IsRejectedIfNoPageOfItCouldBeApplied) {
  target.revoke(target.at(kSlot).key);
  must(issue(Tag{}));
  EXPECT_EQ(next().code, Errc::bad_key);
  EXPECT_TRUE(untouched(destination()));
}

TEST_P(LongBatch, HasOneErrorIfTheTargetDiesHalfWay) {
  issue_and_stop_half_way(Tag{});
  target.kill();
  EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(counters().operations, kPages);
  EXPECT_EQ(flush(), Errc::peer_failed);
}

TEST_P(LongBatch, ThatIsResetHalfWayLandsNoMoreAndMakesWayForTheNext) {
  issue_and_stop_half_way(Tag{});
  must(endpoint.reset());
  EXPECT_EQ(next().code, Errc::cancelled);
  origin.clear_faults();
  ASSERT_EQ(flush(), Errc::ok);
  std::ranges::fill(destination(), std::byte{0});
  use_lanes();
  EXPECT_TRUE(untouched(destination()));

  must(issue(Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(arrived());
}

TEST_P(LongBatch, ToAStalledPeerTakesBoundedMemoryHoweverOftenItIsOffered) {
  must(origin.inject(kStallEverything));
  const std::int64_t before = heap_bytes();
  must(issue({}));
  for (int again = 0; again < 3; ++again) EXPECT_NE(code_of(issue({})), Errc::ok);
  EXPECT_LT(heap_bytes() - before, std::int64_t{256 * kPages});
}

INSTANTIATE_TEST_SUITE_P(Of, LongBatch, testing::Values(Way::put, Way::get),
                         [](const auto& each) { return each.param == Way::put ? "Puts" : "Gets"; });

}  // namespace
}  // namespace stile::test
