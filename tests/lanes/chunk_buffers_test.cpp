// How an Unsealer shares the buffers in which it checks chunks.
#include <gtest/gtest.h>

#include "lanes/sealed_pair.hpp"
#include "support/blocks.hpp"
#include "support/heap.hpp"
#include "support/sealed_runs.hpp"

namespace stile::lanes {
namespace {

using test::same;

constexpr std::size_t kPlainBytes = 2000;
constexpr std::size_t kChunkBytes = 8000;

class SharingBuffers : public testing::Test {
 protected:
  SharingBuffers() {
    const Bytes all(contents_);
    const Bytes chunks = all.subspan(kPlainBytes);
    test::SealedRun(all.first(kPlainBytes), {chunks.first(kChunkBytes), chunks.last(kChunkBytes)})
        .append_to(stream_);
  }

  /// Goes on from where the last read ended.
  std::size_t read(std::size_t most) {
    const MutableBytes into = MutableBytes(received_).subspan(count_, most);
    const Transfer got = pair_.unsealer.read(*pair_.receiving, {&into, 1});
    EXPECT_EQ(got.error, 0);
    count_ += got.bytes;
    return got.bytes;
  }

  void expect_the_rest() {
    read(contents_.size() - count_);
    EXPECT_TRUE(same(received_, contents_));
  }

  const Buffer contents_ = test::pattern(kPlainBytes + 2 * kChunkBytes, 1);
  Buffer stream_;
  Buffer received_ = Buffer(contents_.size());
  std::size_t count_ = 0;
  SealedPair pair_;
};

TEST_F(SharingBuffers, WhileThereArePlentyOneIsKeptUntilItsConnectionIsIdle) {
  pair_.deposit(stream_);
  expect_the_rest();
  EXPECT_EQ(pair_.buffers.out(), 1U);
  const std::int64_t heap_before = test::heap_bytes();
  pair_.unsealer.trim();
  EXPECT_EQ(pair_.buffers.out(), 0U);
  EXPECT_GE(heap_before - test::heap_bytes(), static_cast<std::int64_t>(kChunkBufferBytes));
}

TEST_F(SharingBuffers, AScarceOneIsKeptOnlyWhileItHoldsPartOfAChunk) {
  pair_.make_buffers_scarce(true);
  const std::size_t others = pair_.buffers.out();
  pair_.deposit(Bytes(stream_).first(stream_.size() - 1));
  EXPECT_EQ(read(contents_.size()), kPlainBytes + kChunkBytes);
  EXPECT_EQ(pair_.buffers.out(), others + 1);
  pair_.deposit(Bytes(stream_).last(1));
  expect_the_rest();
  EXPECT_EQ(pair_.buffers.out(), others);
}

// So a target reads a frame's table, before it leaves the payloads for after a fence.
TEST_F(SharingBuffers, LookingAheadIntoAChunkTakesNoScarceOne) {
  pair_.make_buffers_scarce(true);
  const std::size_t others = pair_.buffers.out();
  pair_.deposit(stream_);
  EXPECT_EQ(read(kPlainBytes + 500), kPlainBytes);
  EXPECT_TRUE(pair_.unsealer.stopped_at_chunk());
  EXPECT_EQ(pair_.buffers.out(), others);

  EXPECT_EQ(read(1), 1U) << "a caller that insists is served";
  EXPECT_FALSE(pair_.unsealer.stopped_at_chunk());
  expect_the_rest();
}

}  // namespace
}  // namespace stile::lanes
