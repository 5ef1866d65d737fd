// When a connection keeps its bursts short, and how short.
#include "node/outbound/short_bursts.hpp"

#include <gtest/gtest.h>

namespace stile::node {
namespace {

using protocol::Rate;

class Bursts : public testing::Test {
 protected:
  static constexpr Rate kSlow{10'000'000};
  static constexpr std::size_t kSegmentBytes = 1448;

  /// It is its own stream and socket.
  struct Link {
    [[nodiscard]] const Link& stream() const { return *this; }
    [[nodiscard]] const Link& socket() const { return *this; }
    [[nodiscard]] std::size_t segment_bytes() const { return segment; }
    [[nodiscard]] bool has_all_left() const { return !queues; }
    void limit_bursts(std::size_t bytes) { limit = bytes; }
    std::size_t write(std::span<const Bytes> slices, lanes::Handling /*handling*/) {
      limit_of_write = limit;
      return total_size(slices);
    }

    std::size_t segment = kSegmentBytes;
    bool queues = true;
    std::size_t limit = 0;
    std::size_t limit_of_write = 0;
  };

  /// Of one more write. Zero is none.
  std::size_t limit(Rate rate, unsigned trains, std::size_t bytes = 256 << 10) {
    const std::vector<std::byte> data(bytes);
    const Bytes slice(data);
    EXPECT_EQ(bursts.write(link, {&slice, 1}, {}, rate, trains), bytes);
    return link.limit_of_write;
  }

  Link link;
  ShortBursts bursts;
};

TEST_F(Bursts, AreOfSixPacketsWhereTrainsShareASlowLink) {
  EXPECT_EQ(limit(kSlow, 2), 6 * kSegmentBytes);
}

TEST_F(Bursts, GrowBySixPacketsWithWhatTheLinkCarriesForAllTheTrains) {
  EXPECT_EQ(limit(kSlow * 8, 2), 12 * kSegmentBytes);
  EXPECT_EQ(limit(kSlow * 8, 4), 24 * kSegmentBytes);
}

TEST_F(Bursts, AreLongAgainOnceATrainIsAlone) {
  ASSERT_GT(limit(kSlow, 2), 0U);
  EXPECT_EQ(limit(kSlow, 1), 0U);
}

TEST_F(Bursts, AreNotLimitedOnAFastLinkNorForAShortWrite) {
  EXPECT_EQ(limit(kSlow * 30, 2), 0U);
  EXPECT_EQ(limit(kSlow, 2, 4096), 0U);
}

TEST_F(Bursts, AreNotLimitedWithJumboFrames) {
  link.segment = 8948;
  EXPECT_EQ(limit(kSlow, 2), 0U);
}

TEST_F(Bursts, AreShortOnlyWhileWritesMeetAQueueInTheirOwnMachine) {
  link.queues = false;
  EXPECT_GT(limit(kSlow, 2), 0U);
  link.queues = true;
  EXPECT_EQ(limit(kSlow, 2), 0U);
  EXPECT_GT(limit(kSlow, 2), 0U);
}

}  // namespace
}  // namespace stile::node
