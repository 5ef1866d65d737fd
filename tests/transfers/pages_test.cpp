// Indices and strides, multiplied out with no network.
#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "handoff/page_map.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using handoff::Direction;
using handoff::PageMap;

constexpr RemoteAddress kStart{RegionKey{7}, 0, 5};

auto is_refused(std::string_view words) {
  return FailsWith(Errc::invalid_argument, words);
}

std::vector<Put> puts_of(const Pages& from, const Pages& to, std::uint64_t weight = kMiB) {
  const PageMap map = must(PageMap::make(Direction::push, from, to));
  std::vector<Put> all;
  std::vector<Put> batch;
  for (std::uint64_t position = 0; position < map.size_bytes();) {
    position += map.expand(position, weight, map.owner(), batch).bytes;
    all.insert(all.end(), batch.begin(), batch.end());
  }
  return all;
}

template <typename Index>
void check_indices() {
  constexpr std::uint64_t kStride = std::uint64_t{1} << 33U;
  std::array<std::byte, 8> page{};
  const PagePool pool = must(PagePool::remote(kStart, 120 * kStride, {page.size(), kStride}));
  const auto puts = puts_of(Pages(page), must(pool.pages(std::vector<Index>{119})));
  EXPECT_EQ(puts.at(0).to.offset, 119 * kStride);
  EXPECT_EQ(puts.at(0).to.owner, kStart.owner);
  EXPECT_THAT(pool.pages(std::vector<Index>{0, 120}), is_refused("index 120, at position 1"));
  EXPECT_THAT(pool.pages(std::vector{static_cast<Index>(-1)}), is_refused("of 120 pages"));
}

TEST(PageIndices, OfEveryTypeAreCheckedAndMultipliedIn64Bits) {
  check_indices<std::int8_t>();
  check_indices<std::uint8_t>();
  check_indices<std::int16_t>();
  check_indices<std::uint16_t>();
  check_indices<std::int32_t>();
  check_indices<std::uint32_t>();
  check_indices<std::int64_t>();
  check_indices<std::uint64_t>();
}

/// Some slices of some pages, and the offset of each of their bytes.
Pages draw_pages(std::mt19937& random, const PagePool& pool, PageLayout layout,
                 std::size_t size_bytes, std::vector<std::uint64_t>& offsets) {
  Pages pages;
  while (offsets.size() < size_bytes) {
    const std::size_t left = size_bytes - offsets.size();
    Slices slices{.offset_bytes = random() % 2 * 3, .size_bytes = 1 + random() % 8};
    slices.stride_bytes = slices.size_bytes + random() % 3;
    slices.count = 1 + random() % 4;
    if (random() % 4 == 0) slices = {0, layout.page_bytes, layout.page_bytes, 1};
    if (slices.size_bytes * slices.count > left) slices = {0, 1, 1, 1};
    std::vector<std::size_t> indices(
        std::min<std::size_t>(random() % 5, left / slices.size_bytes / slices.count));
    for (std::size_t& index : indices) {
      index = random() % pool.size();
      for (std::size_t byte = 0; byte < slices.size_bytes * slices.count; ++byte) {
        offsets.push_back(index * layout.stride_bytes + slices.offset_bytes +
                          byte / slices.size_bytes * slices.stride_bytes +
                          byte % slices.size_bytes);
      }
    }
    pages.append(must(must(pool.sliced(slices)).pages(indices)));
  }
  return pages;
}

TEST(PageMap, PairsEveryByteWhateverTheTwoLayoutsAndWhereverBatchesEnd) {
  std::mt19937 random(1);
  std::vector<std::byte> memory(200);
  for (int round = 0; round < 500; ++round) {
    const PageLayout here{48, 48 + random() % 2};
    const PageLayout there{45, 45 + random() % 2};
    std::vector<std::uint64_t> local;
    std::vector<std::uint64_t> remote;
    const Pages from = draw_pages(random, must(PagePool::local(memory, here)), here, 600, local);
    const Pages to =
        draw_pages(random, must(PagePool::remote(kStart, 200, there)), there, 600, remote);
    std::vector<std::uint64_t> read;
    std::vector<std::uint64_t> written;
    for (const Put& put : puts_of(from, to, 1 + random() % (round % 2 == 0 ? 40 : 9000))) {
      for (std::size_t byte = 0; byte < put.from.size(); ++byte) {
        read.push_back(static_cast<std::uint64_t>(&put.from[byte] - memory.data()));
        written.push_back(put.to.offset + byte);
      }
    }
    ASSERT_EQ(read, local);
    ASSERT_EQ(written, remote);
  }
}

TEST(PageMap, JoinsPagesThatAreNeighboursOnBothSides) {
  std::vector<std::byte> memory(40);
  const Pages from = must(must(PagePool::local(memory, {10})).pages(std::array{0, 1, 2, 3}));
  const Pages to = must(must(PagePool::remote(kStart, 90, {10})).pages(std::array{5, 6, 7, 1}));
  const auto puts = puts_of(from, to);
  ASSERT_EQ(puts.size(), 2);
  EXPECT_EQ(puts[0].from.size(), 30);
}

TEST(PageMap, MultipliesOutOnlyTheSlicesOfOneBatch) {
  std::vector<std::byte> memory(2 * kMiB);
  const Slices every_other{.size_bytes = 1, .stride_bytes = 2, .count = kMiB};
  const PagePool pool = must(must(PagePool::local(memory, {memory.size()})).sliced(every_other));
  const Pages from = must(pool.pages(std::vector<int>(100'000)));
  const PageMap map = must(PageMap::make(Direction::push, from, {kStart, 100'000 * kMiB}));
  std::vector<Put> puts;
  EXPECT_EQ(map.expand(99'999 * kMiB + 5, kMiB, 0, puts).bytes, kMiB / handoff::kLeastWeight);
  EXPECT_EQ(puts.at(0).from.data(), &memory[10]);
}

TEST(PagePool, RefusesLayoutsThatDoNotFit) {
  std::vector<std::byte> memory(100);
  EXPECT_EQ(must(PagePool::local(memory, {10, 30})).size(), 4);
  for (const PageLayout layout : {PageLayout{0}, PageLayout{101}, PageLayout{10, 9}}) {
    EXPECT_THAT(PagePool::local(memory, layout), is_refused("cannot be divided"));
  }
  EXPECT_THAT(PagePool::remote(kStart + 2, UINT64_MAX - 1, {1}), is_refused("64 bits"));

  const PagePool pool = must(PagePool::local(memory, {10}));
  for (const Slices& slices :
       {Slices{0, 0}, Slices{0, 11}, Slices{9, 2}, Slices{UINT64_MAX, 2}, Slices{0, 2, 1, 2},
        Slices{1, 2, 4, 3}, Slices{0, 1, 1, 0}, Slices{0, 1, std::uint64_t{1} << 63U, 3}}) {
    EXPECT_THAT(pool.sliced(slices), is_refused("a page of 10 bytes"));
  }
  EXPECT_THAT(must(pool.sliced({0, 2, 4, 3})).sliced({0, 1}), is_refused("already"));
}

TEST(PageMap, RefusesSidesThatDoNotGoTogether) {
  std::array<std::byte, 8> page{};
  const auto push = [](const Pages& from, const Pages& to) {
    return PageMap::make(Direction::push, from, to);
  };
  EXPECT_THAT(push(Pages(page), {kStart, 9}), is_refused("8 bytes, and the remote ones 9"));
  EXPECT_THAT(push({kStart, 8}, Pages(page)), is_refused("must all be here"));
  EXPECT_THAT(push(Pages(page), {kStart + (UINT64_MAX - 3), 8}), is_refused("64 bits"));
  EXPECT_THAT(PageMap::make(Direction::pull, {kStart, 8}, Pages::read_only(page)),
              is_refused("read-only"));
  Pages of_two(kStart, 4);
  of_two.append({RegionKey{8}, 0, 6}, 4);
  EXPECT_THAT(push(Pages(page), of_two), is_refused("one process"));
}

}  // namespace
}  // namespace stile::test
