// Long batches, whose runs of equal pages travel as lists. Callers see no difference.
#include "node/outbound/page_lists.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "support/pair.hpp"

namespace stile::test {
namespace {

using protocol::Request;
using protocol::wire::Opcode;

std::vector<std::size_t> entries_of(const std::vector<Request>& batch) {
  const node::PageLists lists(batch.size(), [&](std::size_t at) { return batch[at]; });
  std::vector<std::size_t> entries;
  for (const Request& each : lists.requests()) entries.push_back(each.entries());
  return entries;
}

std::vector<Request> puts(std::size_t count, std::size_t length) {
  return {count, {.opcode = Opcode::put, .length = length}};
}

TEST(Listing, FillsAPieceOrTakesThirtyTwoPages) {
  EXPECT_THAT(entries_of(puts(33, 4 * kKiB)), testing::ElementsAre(16, 16, 1));
  EXPECT_THAT(entries_of(puts(40, 64)), testing::ElementsAre(32, 8));
  EXPECT_THAT(entries_of(puts(4, 32 * kKiB)), testing::ElementsAre(2, 2));
  EXPECT_THAT(entries_of(puts(2, 32 * kKiB + 1)), testing::ElementsAre(1, 1));
  EXPECT_THAT(entries_of(puts(2, 63)), testing::ElementsAre(1, 1));
  EXPECT_THAT(entries_of(puts(2, std::size_t{1} << 63U)), testing::ElementsAre(1, 1));
}

TEST(Listing, EndsAtAnotherSizeKeyOwnerDeviceOrStride) {
  const auto with_third = [](const auto& change) {
    std::vector<Request> batch = puts(5, kKiB);
    change(batch[2]);
    return entries_of(batch);
  };
  const auto apart = testing::ElementsAre(2, 1, 2);
  EXPECT_THAT(with_third([](Request& page) { ++page.length; }), apart);
  EXPECT_THAT(with_third([](Request& page) { page.at.key = RegionKey{9}; }), apart);
  EXPECT_THAT(with_third([](Request& page) { page.at.owner = 9; }), apart);
  EXPECT_THAT(with_third([](Request& page) { page.device = 1; }), apart);
  EXPECT_THAT(with_third([](Request& page) { page.set_strides({32, 64}, {}); }), apart);
}

class PageLists : public testing::Test {
 protected:
  static constexpr std::size_t kPages = 256;

  PageLists() { EXPECT_EQ(outcome(endpoint_.ping(Tag{})), Errc::ok); }

  /// Each end has its pages in an order of its own.
  template <typename Transfer>
  std::vector<Transfer> batch(Bytes here, std::size_t page_bytes, const RegionHandle& handle) {
    std::vector<std::size_t> order(kPages);
    std::iota(order.begin(), order.end(), 0);
    std::shuffle(order.begin(), order.end(), std::mt19937(1));
    std::vector<Transfer> pages;
    pages.reserve(kPages);
    for (const std::size_t page : order) {
      pages.push_back({here.subspan(page * page_bytes, page_bytes),
                       handle.at((kPages - 1 - page) * page_bytes)});
    }
    return pages;
  }
  Errc outcome(const Status& issued) {
    must(issued);
    return next_completion(origin_.completions()).code;
  }
  [[nodiscard]] std::uint64_t applied() const {
    return target_.snapshot().counters.applied_operations;
  }

  std::vector<std::byte> data_ = pattern(kPages * 32 * kKiB, 1);
  std::vector<std::byte> memory_ = std::vector<std::byte>(data_.size());
  std::vector<std::byte> read_ = std::vector<std::byte>(data_.size());
  Node target_ = must(Node::start({}));
  Node origin_ = must(Node::start({.queue_depth = 2 * kPages}));
  Region region_ = must(target_.register_region(memory_));
  Endpoint endpoint_ = origin_.connect(target_.address());
};

TEST_F(PageLists, GoThereAndBackAsFewOperationsAndCountForEachPage) {
  for (const auto& [page_bytes, per_list] :
       {std::pair<std::size_t, std::size_t>(64, 32), {1153, 32}, {4 * kKiB, 16}, {32 * kKiB, 2}}) {
    const std::size_t size = kPages * page_bytes;
    const std::uint64_t applied_before = applied();
    const std::uint64_t issued_before = origin_.snapshot().counters.operations;
    fill_pattern(data_, page_bytes);
    must(endpoint_.put(batch<Put>(data_, page_bytes, region_.handle())));
    endpoint_.fence();
    ASSERT_EQ(outcome(endpoint_.get(batch<Get>(read_, page_bytes, region_.handle()), Tag{})),
              Errc::ok);
    EXPECT_TRUE(same(Bytes(read_).first(size), Bytes(data_).first(size)));
    EXPECT_TRUE(untouched(Bytes(read_).subspan(size)));
    EXPECT_EQ(applied() - applied_before, 2 * kPages / per_list);
    EXPECT_EQ(origin_.snapshot().counters.operations - issued_before, 2 * kPages);
    EXPECT_TRUE(same(Bytes(memory_).first(page_bytes),
                     Bytes(data_).subspan(size - page_bytes, page_bytes)));
    EXPECT_TRUE(untouched(Bytes(memory_).subspan(size)));
  }
}

TEST_F(PageLists, GoPageByPageToAProcessThatHasYetToAnswer) {
  must(target_.inject(kStallEverything));
  Endpoint cold = origin_.connect(target_.address());
  const std::uint64_t before = applied();
  must(cold.put(batch<Put>(data_, kKiB, region_.handle()), Tag{}));
  await("it is taken in and dials", [&] {
    return std::ranges::any_of(origin_.snapshot().endpoints, [](const EndpointSnapshot& each) {
      return each.queued_operations == kPages;
    });
  });
  target_.clear_faults();
  ASSERT_EQ(outcome({}), Errc::ok);
  EXPECT_EQ(applied() - before, kPages);
  EXPECT_TRUE(same(Bytes(memory_).first(kKiB), Bytes(data_).subspan((kPages - 1) * kKiB, kKiB)));
}

TEST_F(PageLists, TakeAPlaceInTheQueueForEachPage) {
  const auto pages = batch<Put>(data_, 64, region_.handle());
  const auto others = batch<Put>(data_, 64, region_.handle());
  must(origin_.inject(kStallEverything));
  must(endpoint_.put(pages));
  endpoint_.fence();
  must(endpoint_.put(others, Tag{}));
  EXPECT_EQ(code_of(endpoint_.put(std::span(pages).first(16))), Errc::try_again);
  origin_.clear_faults();
  ASSERT_EQ(outcome({}), Errc::ok);
  EXPECT_EQ(outcome(endpoint_.put(pages, Tag{})), Errc::ok);
}

TEST_F(PageLists, WithOnePageOutOfBoundsAreNotWrittenAtAll) {
  for (const std::uint64_t offset : {std::uint64_t{memory_.size() - 1}, UINT64_MAX - 7}) {
    auto pages = batch<Put>(data_, 4 * kKiB, region_.handle());
    pages.resize(16);
    pages[9].to.offset = offset;
    EXPECT_EQ(outcome(endpoint_.put(pages, Tag{})), Errc::out_of_bounds);
    EXPECT_THAT(std::string(endpoint_.error().value().message()),
                testing::HasSubstr("of 16 pages of 4096 bytes"));
    ASSERT_EQ(outcome(endpoint_.reset(Tag{})), Errc::ok);
    EXPECT_TRUE(untouched(memory_));
  }
}

TEST_F(PageLists, KeepToTheirGrantAndItsRights) {
  constexpr std::size_t kPage = 4 * kKiB;
  std::vector<ByteRange> ranges;
  auto pages = batch<Put>(data_, kPage, region_.handle());
  pages.resize(16);
  ranges.reserve(pages.size());
  for (const Put& page : pages) ranges.push_back({page.to.offset, kPage});
  const Grant all = must(region_.grant(ranges, Rights::write));
  --ranges[7].size_bytes;
  const Grant nearly = must(region_.grant(ranges));

  for (Put& page : pages) page.to = nearly.handle().at(page.to.offset);
  EXPECT_EQ(outcome(endpoint_.put(pages, Tag{})), Errc::out_of_bounds);
  ASSERT_EQ(outcome(endpoint_.reset(Tag{})), Errc::ok);
  EXPECT_TRUE(untouched(memory_));
  for (Put& page : pages) page.to = all.handle().at(page.to.offset);
  EXPECT_EQ(outcome(endpoint_.put(pages, Tag{})), Errc::ok);
  auto gets = batch<Get>(read_, kPage, all.handle());
  gets.resize(16);
  EXPECT_EQ(outcome(endpoint_.get(gets, Tag{})), Errc::access_denied);
  EXPECT_TRUE(untouched(read_));
}

}  // namespace
}  // namespace stile::test
