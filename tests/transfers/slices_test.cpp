// Slices of pages, which travel as strides.
#include <algorithm>
#include <numeric>
#include <random>

#include "transfers/sender.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kPageBytes = 256 * kKiB;

struct Side {
  Slices slices;
  std::vector<std::size_t> indices;

  [[nodiscard]] Pages in(const Result<PagePool>& pool) const {
    return must(must(must(pool).sliced(slices)).pages(indices));
  }
  [[nodiscard]] std::vector<ByteRange> ranges() const {
    std::vector<ByteRange> all;
    for (const std::size_t index : indices) {
      for (std::size_t slice = 0; slice < slices.count; ++slice) {
        const std::size_t in_page = slices.offset_bytes + slice * slices.stride_bytes;
        all.push_back({index * kPageBytes + in_page, slices.size_bytes});
      }
    }
    return all;
  }
};

/// What a transfer is to do, a slice at a time.
void copy(ConstBytes from, const Side& source, Bytes to, const Side& target) {
  std::vector<std::byte> bytes;
  for (const auto [offset, size] : source.ranges()) {
    std::ranges::copy(from.subspan(offset, size), std::back_inserter(bytes));
  }
  ConstBytes rest = bytes;
  for (const auto [offset, size] : target.ranges()) {
    std::ranges::copy(rest.first(size), &to[offset]);
    rest = rest.subspan(size);
  }
}

struct SlicesOfPages : SenderAndReceiver {
  static constexpr std::size_t kPoolBytes = 8 * kPageBytes;

  [[nodiscard]] static Pages there(const Side& side, const RegionHandle& handle) {
    return side.in(PagePool::remote(handle.at(0), kPoolBytes, {kPageBytes}));
  }
  [[nodiscard]] Errc push(const Side& from, const Side& to, const RegionHandle& handle) {
    const Pages here = from.in(PagePool::local(source, {kPageBytes}));
    return outcome_of(must(transfers.push(receiver.address(), here, there(to, handle), kPatient)));
  }
  [[nodiscard]] Errc pull(const Side& from, const Side& to, const RegionHandle& handle) {
    const Pages here = to.in(PagePool::local(back, {kPageBytes}));
    return outcome_of(
        must(transfers.pull(receiver.address(), there(from, handle), here, kPatient)));
  }

  static constexpr TransferOptions kPatient{.deadline = 1h};
  std::vector<std::byte> back = std::vector<std::byte>(kPoolBytes);
  std::vector<std::byte> expected = back;
  std::vector<std::byte> expected_back = back;
};

TEST_F(SlicesOfPages, TakeOneOperationForEachPageAndLeaveTheGapsAlone) {
  const Side ours{{0, 256, 512, 128}, {0, 3, 1}};
  const Side theirs{{768, 256, 2048, 128}, {5, 2, 7}};
  ASSERT_EQ(push(ours, theirs, region.handle()), Errc::ok);
  ASSERT_EQ(pull(theirs, ours, region.handle()), Errc::ok);
  EXPECT_EQ(sender.snapshot().counters.operations, 6);
  copy(source, ours, expected, theirs);
  copy(source, ours, expected_back, ours);
  EXPECT_TRUE(same(Bytes(memory).first(kPoolBytes), expected));
  EXPECT_TRUE(same(back, expected_back));
}

TEST_F(SlicesOfPages, ArriveWhateverTheTwoLayoutsWhileLanesFail) {
  constexpr std::size_t kTotalBytes = 32 * 9 * 5 * 7 * 11;
  std::mt19937 random(1);
  const auto draw = [&] {
    constexpr std::array kSizes{21, 32, 33, 35, 40, 96, 280, 1155, 9240, 36960};
    for (;;) {
      const std::size_t size = kSizes.at(random() % kSizes.size());
      const std::size_t pages = 1 + random() % 7;
      if (kTotalBytes % (size * pages) != 0) continue;
      Side side{{random() % 64, size, size + random() % 3 * (size / 2), kTotalBytes / size / pages},
                std::vector<std::size_t>(8)};
      std::iota(side.indices.begin(), side.indices.end(), 0);
      std::ranges::shuffle(side.indices, random);
      side.indices.resize(pages);
      return side;
    }
  };
  for (int round = 0; round < 30; ++round) {
    const std::array sides{draw(), draw(), draw()};
    must(sender.inject({.action = static_cast<FaultAction>(random() % 3),
                        .lane = random() % kFabricLanes,
                        .duration = 5ms,
                        .after_bytes = random() % (40 * kKiB)}));
    ASSERT_EQ(push(sides[0], sides[1], region.handle()), Errc::ok);
    copy(source, sides[0], expected, sides[1]);
    ASSERT_TRUE(same(Bytes(memory).first(kPoolBytes), expected)) << round;
    // Under a key of its own, so that no twin of a get is still reading in the next round.
    const Grant grant = must(region.grant({{{0, kPoolBytes}}}));
    ASSERT_EQ(pull(sides[1], sides[2], grant.handle()), Errc::ok);
    copy(expected, sides[1], expected_back, sides[2]);
    ASSERT_TRUE(same(back, expected_back)) << round;
  }
}

TEST_F(SlicesOfPages, NeedAGrantOfEverySliceButOfNoGap) {
  const Side side{{256, 256, 1024, 16}, {2}};
  std::vector<ByteRange> ranges = side.ranges();
  const Grant whole = must(region.grant(ranges));
  --ranges[9].size_bytes;
  const Grant lacking = must(region.grant(ranges));
  EXPECT_EQ(push(side, side, lacking.handle()), Errc::out_of_bounds);
  EXPECT_TRUE(untouched(Bytes(memory).first(kPoolBytes)));
  EXPECT_EQ(push(side, side, whole.handle()), Errc::ok);
  EXPECT_EQ(pull(side, side, lacking.handle()), Errc::out_of_bounds);
  EXPECT_TRUE(untouched(back));
}

TEST_F(SlicesOfPages, ThatMakeNoSenseOrLeaveTheirRegionAreRefusedByAnEndpoint) {
  Endpoint endpoint = sender.connect(receiver.address());
  const auto put = [&](std::uint64_t offset, std::uint64_t size_bytes, Stride stride) {
    return endpoint.put_strided({{{source.data(), at(offset), size_bytes, {}, stride}}}, Tag{});
  };
  for (const Stride stride : {Stride{16, 64}, Stride{64, 63}, Stride{48, 64}}) {
    EXPECT_THAT(put(0, 128, stride), FailsWith(Errc::invalid_argument, "entry 0 has a stride"));
  }
  EXPECT_EQ(code_of(put(0, 0, {64, 64})), Errc::invalid_argument);
  EXPECT_EQ(code_of(put(0, Stride::kMostBytes + 64, {64, 64})), Errc::invalid_argument);
  must(put(kBytes - 1064, 128, {64, 1000}));
  EXPECT_EQ(next_completion(sender.completions()).code, Errc::ok);
  EXPECT_EQ(memory.back(), source[127]);
  must(put(kBytes - 1063, 128, {64, 1000}));
  EXPECT_EQ(next_completion(sender.completions()).code, Errc::out_of_bounds);
}

}  // namespace
}  // namespace stile::test
