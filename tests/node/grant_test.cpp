// Grants. The target is in the test's own process, where a sanitizer can tell whether its memory
// is touched after a revocation.
#include <algorithm>
#include <future>
#include <random>

#include "node/grants/granted_ranges.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kPage = 4096;

bool is_zero(ConstBytes bytes) {
  return std::ranges::all_of(bytes, [](std::byte each) { return each == std::byte{}; });
}

class Grants : public testing::Test {
 protected:
  Grant grant(const std::vector<ByteRange>& ranges, std::optional<Rights> rights = {}) {
    return must(region_.grant(ranges, rights));
  }
  Errc next() { return next_completion(origin_.completions()).code; }
  /// Leaves the endpoint fit for more.
  Errc outcome(const Status& issued) {
    must(issued);
    const Errc code = next();
    if (code != Errc::ok) must(endpoint_.reset());
    return code;
  }
  Errc put(const RegionHandle& handle, std::uint64_t offset, std::size_t size_bytes) {
    return outcome(endpoint_.put(data(size_bytes), handle.at(offset), Tag{}));
  }
  ConstBytes data(std::size_t size_bytes) const { return std::span(data_).first(size_bytes); }
  Bytes memory(std::size_t offset, std::size_t size_bytes) {
    return std::span(memory_).subspan(offset, size_bytes);
  }

  std::vector<std::byte> data_ = pattern(kBlockBytes, 1);
  std::vector<std::byte> memory_ = std::vector<std::byte>(4 * kBlockBytes);
  std::vector<std::byte> read_ = std::vector<std::byte>(kBlockBytes);
  Node target_ = must(Node::start({}));
  Node origin_ = must(Node::start({}));
  Region region_ = must(target_.register_region(memory_));
  Endpoint endpoint_ = origin_.connect(target_.address());
};

TEST_F(Grants, ARefusedPutIsNoProgressAndHidesNone) {
  const Grant pages = grant({{0, 2 * kPage}});
  EXPECT_EQ(put(pages.handle(), 8 * kPage, kPage), Errc::out_of_bounds);
  const auto refused_at = pages.advanced_at();
  EXPECT_EQ(refused_at.time_since_epoch().count(), 0);
  EXPECT_EQ(put(pages.handle(), 0, kPage), Errc::ok);
  EXPECT_GT(pages.advanced_at(), refused_at);
}

TEST_F(Grants, NorIsACheck) {
  const Grant pages = grant({{0, 2 * kPage}});
  EXPECT_EQ(outcome(endpoint_.check(Rights::write, pages.handle().at(0), 2 * kPage, Tag{})),
            Errc::ok);
  const auto checked_at = pages.advanced_at();
  EXPECT_EQ(checked_at.time_since_epoch().count(), 0);
  EXPECT_EQ(put(pages.handle(), 0, kPage), Errc::ok);
  EXPECT_GT(pages.advanced_at(), checked_at);
}

TEST_F(Grants, ACheckCoversAllOfItsRangeAndMovesNothing) {
  const Grant pages = grant({{0, kPage}, {2 * kPage, kPage}});
  for (const Rights right : {Rights::read, Rights::write}) {
    const auto check = [&](std::uint64_t offset, std::uint64_t size_bytes) {
      must(endpoint_.check(right, pages.handle().at(0), kPage));  // So that it opens no bundle.
      return outcome(endpoint_.check(right, pages.handle().at(offset), size_bytes, Tag{}));
    };
    EXPECT_EQ(check(2 * kPage, kPage), Errc::ok);
    EXPECT_EQ(check(0, 3 * kPage), Errc::out_of_bounds);
    EXPECT_EQ(check(kPage, UINT64_MAX), Errc::out_of_bounds);
  }
  const Grant read_only = grant({{0, kPage}}, Rights::read);
  EXPECT_EQ(outcome(endpoint_.check(Rights::write, read_only.handle().at(0), 8, Tag{})),
            Errc::access_denied);
  EXPECT_EQ(target_.snapshot().counters.applied_bytes, 0U);
}

TEST_F(Grants, AHandleIsItsRegionsButForTheKey) {
  const Grant pages = grant({{3 * kPage, kPage}});
  RegionHandle handle = must(RegionHandle::parse(pages.handle().to_string()));
  EXPECT_EQ(put(handle, 3 * kPage, kPage), Errc::ok);
  EXPECT_TRUE(same(memory(3 * kPage, kPage), data(kPage)));
  const Bytes into = std::span(read_).first(kPage);
  EXPECT_EQ(outcome(endpoint_.get(into, handle.at(3 * kPage), Tag{})), Errc::ok);
  EXPECT_TRUE(same(into, data(kPage)));
  EXPECT_NE(std::exchange(handle.key, region_.handle().key), region_.handle().key);
  EXPECT_EQ(handle, region_.handle());
}

TEST_F(Grants, AnOperationWithOneByteOutsideIsRejectedWhole) {
  const Grant pages = grant({{kPage, kMiB}, {kPage + kMiB + 1, kMiB}});
  const auto outside = std::to_array<ByteRange>({{0, 1},
                                                 {kPage - 1, 2},
                                                 {kPage - 1, kMiB},
                                                 {kPage + 1, kMiB},
                                                 {kPage + kMiB, 1},
                                                 {kPage, 2 * kMiB},
                                                 {3 * kMiB, kPage}});
  for (const auto [offset, size_bytes] : outside) {
    EXPECT_EQ(put(pages.handle(), offset, size_bytes), Errc::out_of_bounds) << offset;
  }
  EXPECT_EQ(outcome(endpoint_.add(pages.handle().at(kPage + kMiB), 1, Tag{})), Errc::out_of_bounds);
  EXPECT_TRUE(is_zero(memory_));

  std::ranges::fill(memory_, std::byte{7});
  for (const auto [offset, size_bytes] : outside) {
    const Bytes into = std::span(read_).first(size_bytes);
    EXPECT_EQ(outcome(endpoint_.get(into, pages.handle().at(offset), Tag{})), Errc::out_of_bounds);
  }
  EXPECT_TRUE(is_zero(read_));
}

TEST_F(Grants, TheErrorForAPageOutsideSpeaksOfTheGrant) {
  const Grant nothing = grant({});
  must(endpoint_.put(data(kPage), nothing.handle().at(0), Tag{}));
  ASSERT_EQ(next(), Errc::out_of_bounds);
  EXPECT_NE(endpoint_.error()->message().find("grant"), std::string_view::npos);
}

TEST_F(Grants, RangesMayComeInAnyOrderAndTouchOrOverlap) {
  const Grant pages = grant({{300, 100}, {100, 100}, {500, 0}, {120, 10}, {200, 150}, {100, 1}});
  EXPECT_EQ(put(pages.handle(), 100, 300), Errc::ok);
  EXPECT_EQ(put(pages.handle(), 100, 301), Errc::out_of_bounds);
  EXPECT_EQ(put(pages.handle(), 500, 1), Errc::out_of_bounds);
}

TEST_F(Grants, RangesGoByTheOffsetsThatPeersUseAndMustBeInsideTheRegion) {
  constexpr std::uint64_t kFirst = 1'000'000;
  region_ = must(target_.register_region(memory(0, kPage), Rights::all, nullptr, kFirst));
  for (const ByteRange bad :
       {ByteRange{0, 1}, {kFirst - 1, 2}, {kFirst + 1, kPage}, {kFirst + 1, UINT64_MAX}}) {
    EXPECT_EQ(region_.grant({&bad, 1}).error().code(), Errc::out_of_bounds);
  }
  const Grant tail = grant({{kFirst + 8, kPage - 8}});
  EXPECT_EQ(put(tail.handle(), kFirst, 16), Errc::out_of_bounds);
  EXPECT_EQ(put(tail.handle(), kFirst + 8, 16), Errc::ok);
  EXPECT_TRUE(is_zero(memory(0, 8)) && same(memory(8, 16), data(16)));
}

TEST_F(Grants, RightsMayBeFewerThanTheRegionsButNotMore) {
  const Grant readable = grant({{0, kPage}}, Rights::read);
  EXPECT_EQ(readable.handle().rights, Rights::read);
  EXPECT_EQ(put(readable.handle(), 0, 8), Errc::access_denied);
  region_ = must(target_.register_region(memory_, Rights::read));
  EXPECT_EQ(region_.grant({}, Rights::write).error().code(), Errc::invalid_argument);
  EXPECT_EQ(put(grant({{0, kPage}}).handle(), 0, 8), Errc::access_denied);
  EXPECT_TRUE(is_zero(memory_));
}

TEST_F(Grants, AnAtomicByAGrantWakesWhoeverWaitsOnTheRegion) {
  const Grant counter = grant({{64, 8}});
  for (std::uint64_t value = 1; value < 50; ++value) {
    auto reached =
        std::async(std::launch::async, [&] { return region_.wait_until(64, value, 1h); });
    must(endpoint_.add(counter.handle().at(64), 1));
    EXPECT_TRUE(must(reached.get()));
  }
}

TEST_F(Grants, RevokingOneLeavesTheRegionAndOthersOfTheSamePages) {
  Grant first = grant({{0, kPage}});
  Grant second = grant({{0, kPage}});
  EXPECT_EQ(put(first.handle(), 0, 8), Errc::ok);
  first.revoke();
  first.revoke();
  EXPECT_EQ(put(first.handle(), 8, 8), Errc::bad_key);
  EXPECT_EQ(put(second.handle(), 16, 8), Errc::ok);
  EXPECT_EQ(put(region_.handle(), 24, 8), Errc::ok);
  const RegionHandle replaced = second.handle();
  second = grant({});
  EXPECT_EQ(put(replaced, 8, 8), Errc::bad_key);
  const RegionHandle destroyed = grant({{0, kPage}}).handle();
  EXPECT_EQ(put(destroyed, 8, 8), Errc::bad_key);
  EXPECT_TRUE(is_zero(memory(8, 8)));
}

TEST_F(Grants, OneEndsWithItsRegionAndMayOutliveItsNode) {
  Grant pages = grant({{0, kPage}});
  EXPECT_EQ(put(pages.handle(), 0, 8), Errc::ok);
  region_.revoke();
  EXPECT_EQ(put(pages.handle(), 8, 8), Errc::bad_key);
  EXPECT_TRUE(is_zero(memory(8, 8)));
  EXPECT_EQ(region_.grant({}).error().code(), Errc::closed);
  target_ = must(Node::start({}));
  region_ = must(target_.register_region(memory_));
  EXPECT_TRUE(pages.try_revoke());
}

TEST_F(Grants, APutThatIsHalfReceivedGoesNoFurtherAfterARevocation) {
  Grant pages = grant({{0, kPieceBytes}});
  must(origin_.inject(stall_in_mid_piece(FaultDirection::sent)));
  must(endpoint_.put(data(kPieceBytes), pages.handle().at(0), Tag{}));
  await_half_written(memory(0, kPieceBytes));
  pages.revoke();
  std::ranges::fill(memory(0, kPieceBytes), std::byte{});
  origin_.clear_faults();
  EXPECT_EQ(next(), Errc::cancelled);
  EXPECT_EQ(endpoint_.error()->code(), Errc::bad_key);
  EXPECT_TRUE(is_zero(memory_));
}

TEST_F(Grants, TenThousandAreLiveAtOnceAndEachOpensItsOwnPage) {
  constexpr std::size_t kCount = 10'000;
  constexpr std::size_t kBytes = 128;
  std::vector<Grant> grants;
  std::vector<Put> puts;
  for (std::size_t at = 0; at < kCount * kBytes; at += kBytes) {
    grants.push_back(grant({{at, kBytes}}));
    puts.push_back({std::span(data_).subspan(at, kBytes), grants.back().handle().at(at)});
  }
  EXPECT_EQ(outcome(endpoint_.put(puts, Tag{})), Errc::ok);
  EXPECT_EQ(put(grants[1].handle(), 2 * kBytes, kBytes), Errc::out_of_bounds);
  EXPECT_TRUE(same(memory(0, kCount * kBytes), data(kCount * kBytes)));
}

TEST_F(Grants, OneMayHave120000ScatteredPages) {
  constexpr std::size_t kBytes = 16;
  std::vector<ByteRange> ranges;
  while (ranges.size() < 120'000) ranges.push_back({2 * kBytes * ranges.size(), kBytes});
  std::ranges::shuffle(ranges, std::mt19937(1));
  const Grant pages = grant(ranges);
  std::vector<Put> puts;
  std::vector<std::byte> expected(memory_.size());
  for (const ByteRange range : ranges) {
    puts.push_back(
        {std::span(data_).subspan(range.offset / 2, kBytes), pages.handle().at(range.offset)});
    std::ranges::copy(puts.back().from, &expected[range.offset]);
  }
  EXPECT_EQ(outcome(endpoint_.put(puts, Tag{})), Errc::ok);
  EXPECT_EQ(put(pages.handle(), ranges[0].offset + kBytes, 1), Errc::out_of_bounds);
  EXPECT_TRUE(same(memory_, expected));
}

class GrantsUnderFaults : public Grants, public testing::WithParamInterface<FaultAction> {};

TEST_P(GrantsUnderFaults, NothingLandsOrIsReadOnceTheyAreRevoked) {
  constexpr std::byte kSecret{0xFF};
  std::ranges::replace(data_, kSecret, std::byte{1});
  const std::vector secrets(kBlockBytes, kSecret);
  const Bytes slot = memory(0, kBlockBytes);
  for (unsigned round = 0; round < 18; ++round) {
    std::ranges::fill(slot, std::byte{});
    std::ranges::fill(memory(kBlockBytes, kBlockBytes), std::byte{});
    Grant doomed = grant({{0, kBlockBytes}});
    const Grant kept = grant({{kBlockBytes, kBlockBytes}});
    must(origin_.inject({.action = GetParam(),
                         .lane = round % kFabricLanes,
                         .after_bytes = round * kPieceBytes / 3}));
    must(endpoint_.put(data_, kept.handle().at(kBlockBytes), Tag{}));
    for (int repeat = 0; repeat < 4; ++repeat) {
      must(round % 2 == 0 ? endpoint_.put(data_, doomed.handle().at(0))
                          : endpoint_.get(read_, doomed.handle().at(0)));
      endpoint_.fence();
    }
    ASSERT_EQ(next(), Errc::ok);
    doomed.revoke();
    std::ranges::copy(secrets, slot.begin());
    origin_.clear_faults();
    std::ignore = outcome(endpoint_.flush(Tag{}));
    ASSERT_EQ(outcome(endpoint_.ping(Tag{})), Errc::ok);
    ASSERT_TRUE(same(slot, secrets)) << round;
    ASSERT_EQ(std::ranges::count(read_, kSecret), 0) << round;
    ASSERT_TRUE(same(memory(kBlockBytes, kBlockBytes), data_)) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, GrantsUnderFaults, every_fault_action(), action_name);

TEST(GrantRanges, ASetContainsJustTheRangesAllOfWhoseBytesWereGiven) {
  std::mt19937 dice(1);
  for (unsigned count = 0; count < 200; ++count) {
    const std::uint64_t base = count % 2 == 0 ? 0 : UINT64_MAX - 1100;
    std::vector<ByteRange> ranges(count);
    std::vector<char> given(1100);
    for (ByteRange& range : ranges) {
      const std::size_t at = dice() % 1000;
      range = {base + at, dice() % (dice() % 16 == 0 ? 80 : 6)};
      std::fill_n(&given[at], range.size_bytes, 1);
    }
    if (count % 4 == 1) ranges.push_back({0, 1});
    const node::RangeSet set(ranges);
    for (std::size_t at = 0; at < 1090; ++at) {
      const auto bytes = std::span(given).subspan(at, dice() % 10);
      ASSERT_EQ(set.contains({base + at, bytes.size()}), std::ranges::count(bytes, 0) == 0);
    }
  }
}

TEST(GrantPins, ARevocationIsOverOnlyWhenThatGrantsOwnCopiesAre) {
  std::array<std::byte, 8> memory{};
  const auto table = std::make_shared<node::RegionTable>();
  const auto registration =
      std::make_shared<node::Registration>(table, protocol::RegionView{.memory = memory}, nullptr);
  table->add(*registration);
  const Region region(registration);
  Grant busy = must(region.grant({}));
  Grant idle = must(region.grant({}));
  node::SessionRegions session(*table);

  protocol::RegionView* const copy = session.pin(busy.handle().key);
  ASSERT_NE(copy, nullptr);
  EXPECT_TRUE(idle.try_revoke());
  EXPECT_FALSE(busy.try_revoke());
  EXPECT_EQ(session.pin(busy.handle().key), nullptr);
  auto revoked = std::async(std::launch::async, [&] { busy.revoke(); });
  EXPECT_EQ(revoked.wait_for(20ms), std::future_status::timeout);
  session.unpin(*copy, false);
  revoked.get();
  EXPECT_TRUE(busy.try_revoke());
}

}  // namespace
}  // namespace stile::test
