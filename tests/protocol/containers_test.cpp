// SequenceSet, Ring and ByteQueue.
#include <algorithm>
#include <bitset>
#include <random>
#include <string_view>

#include "rigs.hpp"

namespace stile::protocol {
namespace {

SequenceSet set_of(std::initializer_list<Range> ranges) {
  SequenceSet set;
  for (const Range range : ranges) set.insert(range);
  return set;
}

std::vector<Range> ranges_of(const SequenceSet& set) {
  return {set.ranges().begin(), set.ranges().end()};
}

TEST(SequenceSet, JoinsRangesThatTouchOrOverlapAndNoOthers) {
  const SequenceSet set = set_of({{9_s, 10_s}, {1_s, 3_s}, {5_s, 7_s}, {3_s, 6_s}, {8_s, 8_s}});
  EXPECT_THAT(ranges_of(set), ElementsAre(Range{1_s, 7_s}, Range{9_s, 10_s}));
}

TEST(SequenceSet, TheFloorJumpsWhenTheGapAtItIsFilled) {
  SequenceSet set = SequenceSet::below(3_s);
  set.insert({4_s, 9_s});
  EXPECT_EQ(set.floor(), 3_s);
  set.insert(3_s);
  EXPECT_EQ(set.floor(), 9_s);
}

TEST(SequenceSet, ErasingCutsTheRangeThatStraddlesTheBound) {
  SequenceSet set = set_of({{1_s, 3_s}, {5_s, 9_s}});
  set.erase_below(6_s);
  EXPECT_THAT(ranges_of(set), ElementsAre(Range{6_s, 9_s}));
  set.erase_below(9_s);
  EXPECT_TRUE(set.empty());
}

TEST(SequenceSet, AgreesWithABitmap) {
  constexpr std::size_t kNumbers = 48;
  std::minstd_rand random(1);
  SequenceSet set;
  std::bitset<kNumbers> bits;
  for (int step = 0; step < 5000; ++step) {
    const std::size_t begin = random() % (kNumbers - 4);
    const std::size_t size = random() % 5;
    if (step % 8 == 0) {
      set.erase_below(Sequence{begin});
      bits = bits >> begin << begin;
    } else {
      size == 1 ? set.insert(Sequence{begin})
                : set.insert({Sequence{begin}, Sequence{begin + size}});
      for (std::size_t at = begin; at < begin + size; ++at) bits.set(at);
    }

    ASSERT_EQ(set.ranges().size(), (bits & ~(bits << 1)).count());
    for (std::size_t at = 0; at + 1 < kNumbers; ++at) {
      ASSERT_EQ(set.contains(Sequence{at}), bits[at]);
      ASSERT_EQ(set.contains({Sequence{at}, Sequence{at + 2}}), bits[at] && bits[at + 1]);
    }
  }
}

TEST(SequenceSet, FillingAndMakingGapsMovesNoOtherRange) {
  SequenceSet set;
  for (std::uint64_t at = 0; at < wire::kWindowOperations; at += 4) set.insert(Sequence{at});
  const auto* const last = &*set.ranges().rbegin();
  set.insert(2_s);
  EXPECT_EQ(&*set.ranges().rbegin(), last);
  set.insert({1_s, 100_s});
  EXPECT_EQ(&*set.ranges().rbegin(), last);
  set.erase_below(200_s);
  EXPECT_EQ(&*set.ranges().rbegin(), last);
}

TEST(Ring, ItemsKeepTheirNumbersWhileItWrapsAndGrows) {
  Ring<std::uint64_t> ring(5);
  for (int step = 0; step < 300; ++step) {
    ring.push(ring.tail() * 3);
    if (step % 3 == 2) ring.pop();
    for (auto at = ring.head(); at != ring.tail(); ++at) ASSERT_EQ(ring[at], at * 3);
  }
  EXPECT_EQ(ring.size(), 200U);
  EXPECT_EQ(ring.front(), 105U * 3);
  EXPECT_EQ(ring.back(), 304U * 3);
}

TEST(Ring, NumberingGoesOnAfterClearingAndTrimming) {
  Ring<char> ring;
  ring.push('a');
  ring.clear();
  ring.trim();
  ring.push('b');
  ring.trim();
  EXPECT_EQ(ring.head(), 1U);
  EXPECT_EQ(ring[1], 'b');
}

Bytes text(std::string_view characters) {
  return std::as_bytes(std::span(characters));
}

std::string_view contents(const ByteQueue& queue) {
  return {reinterpret_cast<const char*>(queue.bytes().data()), queue.size()};
}

TEST(ByteQueue, KeepsItsBytesInOnePieceWhileItSlidesAndGrows) {
  ByteQueue queue;
  std::string expected;
  for (std::size_t step = 0; step < 500; ++step) {
    const std::string more(step % 97, static_cast<char>('a' + step % 26));
    queue.append(text(more));
    expected += more;
    const std::size_t taken = std::min(expected.size(), step % 89);
    queue.consume(taken);
    expected.erase(0, taken);
    ASSERT_EQ(contents(queue), expected);
  }
}

TEST(ByteQueue, RoomCountsOnlyAsFarAsItIsCommitted) {
  ByteQueue queue;
  queue.append(text("ab"));
  std::ranges::copy(text("cdef"), queue.room(1000).begin());
  queue.commit(1);
  EXPECT_EQ(contents(queue), "abc");
}

TEST(ByteQueue, OverwritesFromItsPresentFrontAndTrimmingLosesNothing) {
  ByteQueue queue;
  queue.append(text("abcd"));
  queue.consume(1);
  queue.overwrite(1, 'X');
  queue.trim();
  EXPECT_EQ(contents(queue), "bXd");
}

}  // namespace
}  // namespace stile::protocol
