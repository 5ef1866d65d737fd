// Puts, gets and batches.
#include <algorithm>

#include "support/pair.hpp"

namespace stile::test {
namespace {

class Sizes : public PairTestWith<std::size_t> {
 protected:
  static constexpr std::size_t kOddOffset = 4099;
  Sizes() : PairTestWith({.size_bytes = GetParam() + 2 * kOddOffset}) {}
};

TEST_P(Sizes, APutWritesExactlyItsBytesAndAGetReadsThemBack) {
  const std::size_t size = GetParam();
  const Bytes data = block(size + 2, 1);
  const Bytes payload = data.subspan(1, size);
  must(endpoint.put(payload, target.at(kOddOffset), Tag{7}));
  const Completion put = next();
  ASSERT_EQ(put.code, Errc::ok);
  EXPECT_EQ(put.tag, 7U);
  EXPECT_TRUE(target.holds(kOddOffset, payload));
  EXPECT_TRUE(untouched(target.memory().first(kOddOffset)));
  EXPECT_TRUE(untouched(target.memory().last(kOddOffset)));

  std::fill(payload.begin(), payload.end(), std::byte{});
  must(endpoint.get(payload, target.at(kOddOffset), Tag{8}));
  const Completion get = next();
  ASSERT_EQ(get.code, Errc::ok);
  EXPECT_EQ(get.tag, 8U);
  EXPECT_TRUE(target.holds(kOddOffset, payload));
  EXPECT_FALSE(untouched(data.first(1)) || untouched(data.last(1)));
}

INSTANTIATE_TEST_SUITE_P(Bytes, Sizes,
                         testing::Values(0, 1, 7, 8, 255, 4096, kPieceBytes - 1, kPieceBytes,
                                         kPieceBytes + 1, kBlockBytes, 5 * kMiB + 3,
                                         300 * kMiB + 1),
                         testing::PrintToStringParamName());

TEST(Offsets, BeyondFourGibibytesAreNotTruncated) {
  constexpr std::size_t kFar = 5 * kKiB * kMiB;  // Sparse: registering touches no page.
  Pair pair({.size_bytes = kFar + kMiB});
  const ConstBytes data = pair.block(3 * kPieceBytes, 1);
  must(pair.endpoint.put(data, pair.target.at(kFar + 8)));
  must(pair.endpoint.add(pair.target.at(kFar), 9));
  ASSERT_EQ(pair.flush(), Errc::ok);
  EXPECT_TRUE(pair.target.holds(kFar + 8, data));
  EXPECT_EQ(pair.target.counter(kFar), 9U);
}

using Transfer = PairTest;

TEST_F(Transfer, TheFirstAndLastBytesOfARegionAreInBounds) {
  const RegionHandle region = target.register_region(kSlot + 1, 1000);
  const ConstBytes data = block(1000, 1);
  must(endpoint.put(data.first(1), region.at(0)));
  must(endpoint.put(data.subspan(1), region.at(1)));
  must(endpoint.put(data.first(0), region.at(1000)));
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot + 1, data));
}

TEST_F(Transfer, ASourceMayChangeAsSoonAsItsPutHasCompleted) {
  const Bytes source = buffer(3 * kPieceBytes);
  for (std::uint64_t round = 0; round < 100; ++round) {
    fill_pattern(source, round);
    must(endpoint.put(source, target.at(kSlot + round * source.size()), Tag{}));
    ASSERT_EQ(next().code, Errc::ok);
  }
  for (std::uint64_t round = 0; round < 100; ++round) {
    EXPECT_TRUE(target.holds(kSlot + round * source.size(), pattern(source.size(), round)));
  }
}

TEST_F(Transfer, FencedPutsAndGetsOnOneSlotAlternateExactly) {
  std::vector<std::pair<ConstBytes, ConstBytes>> written_and_read;
  for (std::uint64_t round = 0; round < 40; ++round) {
    const ConstBytes written = block(3 * kPieceBytes + round, round);
    const Bytes read = buffer(written.size());
    must(endpoint.put(written, target.at(kSlot)));
    endpoint.fence();
    must(endpoint.get(read, target.at(kSlot)));
    endpoint.fence();
    written_and_read.emplace_back(written, read);
  }
  ASSERT_EQ(flush(), Errc::ok);
  for (const auto& [written, read] : written_and_read) EXPECT_TRUE(same(written, read));
}

TEST_F(Transfer, LargePutsAndGetsAtOnceDoNotBlockEachOther) {
  const ConstBytes outgoing = block(24 * kMiB, 1);
  const Bytes incoming = buffer(24 * kMiB);
  fill_pattern(target.bytes(32 * kMiB, incoming.size()), 2);
  for (std::size_t at = 0; at < outgoing.size(); at += kMiB) {
    must(endpoint.get(incoming.subspan(at, kMiB), target.at(32 * kMiB + at)));
    must(endpoint.put(outgoing.subspan(at, kMiB), target.at(at)));
  }
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(0, outgoing));
  EXPECT_TRUE(target.holds(32 * kMiB, incoming));
}

TEST_F(Transfer, TheCountersAddUpOnBothSides) {
  hand_off(block(kBlockBytes, 1), kSlot);
  ASSERT_EQ(flush(), Errc::ok);

  const Counters sent = counters();
  EXPECT_EQ(sent.operations, 33U);
  EXPECT_EQ(sent.errors, 0U);
  EXPECT_EQ(sent.fences, 1U);
  EXPECT_EQ(sent.payload_bytes, kBlockBytes);
  const Counters applied = target.counters();
  EXPECT_EQ(applied.applied_operations, 33U);
  EXPECT_EQ(applied.applied_bytes, kBlockBytes);
}

using Batch = PairTest;

TEST_F(Batch, ScattersOverSeveralRegionsWithOneCompletion) {
  const RegionHandle second = target.register_region(32 * kMiB, 16 * kMiB);
  std::vector<Put> puts;
  std::vector<std::pair<std::size_t, ConstBytes>> expected;
  for (std::size_t i = 0; i < 100; ++i) {
    const ConstBytes data = block(i * 1301, i);
    const std::size_t offset = i * 2 * kPieceBytes;
    puts.push_back({data, i % 2 == 0 ? target.at(offset) : second.at(offset)});
    expected.emplace_back(i % 2 == 0 ? offset : 32 * kMiB + offset, data);
  }
  must(endpoint.put(puts, Tag{5}));
  std::fill(puts.begin(), puts.end(), Put{});  // The array is ours again.

  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.tag, 5U);
  for (const auto& [offset, data] : expected) EXPECT_TRUE(target.holds(offset, data)) << offset;
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(Batch, AnEmptyOneCompletes) {
  must(endpoint.put(std::span<const Put>{}, Tag{5}));
  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.tag, 5U);
}

TEST_F(Batch, FailsBecauseOfTheOnePutThatWasRejected) {
  const ConstBytes data = block(64, 1);
  const std::array puts{Put{data, target.at(kSlot)}, Put{data, target.at(target.memory().size())},
                        Put{data, target.at(kSlot + 64)}};
  must(endpoint.put(puts, Tag{}));
  EXPECT_EQ(next().code, Errc::cancelled) << "its first entry was applied";
  EXPECT_EQ(endpoint.error().value().code(), Errc::out_of_bounds);
}

TEST_F(Batch, OfGetsGathersFromSeveralRegionsWithOneCompletion) {
  fill_pattern(target.memory(), 1);
  const RegionHandle second = target.register_region(32 * kMiB, 16 * kMiB);
  std::vector<Get> gets;
  std::vector<std::pair<std::size_t, ConstBytes>> expected;
  for (std::size_t i = 0; i < 100; ++i) {
    const Bytes into = buffer(i * 1301);
    const std::size_t offset = i * 2 * kPieceBytes;
    gets.push_back({into, i % 2 == 0 ? target.at(offset) : second.at(offset)});
    expected.emplace_back(i % 2 == 0 ? offset : 32 * kMiB + offset, into);
  }
  must(endpoint.get(gets, Tag{5}));
  std::fill(gets.begin(), gets.end(), Get{});

  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.tag, 5U);
  for (const auto& [offset, into] : expected) EXPECT_TRUE(target.holds(offset, into)) << offset;
  EXPECT_EQ(flush(), Errc::ok);
}

TEST_F(Batch, OfNoGetsCompletes) {
  must(endpoint.get(std::span<const Get>{}, Tag{5}));
  const Completion completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
  EXPECT_EQ(completion.tag, 5U);
}

TEST_F(Batch, FailsBecauseOfTheOneGetThatWasRejected) {
  const std::array gets{Get{buffer(64), target.at(kSlot)},
                        Get{buffer(64), target.at(target.memory().size())},
                        Get{buffer(64), target.at(kSlot)}};
  must(endpoint.get(gets, Tag{}));
  EXPECT_EQ(next().code, Errc::cancelled) << "its first entry was applied";
  EXPECT_EQ(endpoint.error().value().code(), Errc::out_of_bounds);
}

}  // namespace
}  // namespace stile::test
