// What an endpoint keeps for large puts and gets does not depend on how large they are.
#include <sys/mman.h>

#include "support/heap.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

struct Load {
  const char* name;
  bool gets;
  std::size_t requests;
  std::size_t bytes;
};

class LargeRequests : public PairTestWith<Load> {
 protected:
  ~LargeRequests() override {
    endpoint.close();
    ::munmap(untouched_, load.bytes);
  }

  /// The lanes are up, and fill their sockets with the first pieces.
  void SetUp() override {
    ASSERT_NE(untouched_, MAP_FAILED);
    use_lanes();
    target.stop();
    heap_before_ = heap_bytes();
    const Bytes buffer(static_cast<std::byte*>(untouched_), load.bytes);
    for (std::size_t tag = 0; tag < load.requests; ++tag) {
      must(load.gets ? endpoint.get(buffer, target.at(0), Tag{tag})
                     : endpoint.put(buffer, target.at(0), Tag{tag}));
    }
    await("the snapshot counts every piece", [&] {
      const EndpointSnapshot now = state();
      return now.queued_operations + now.unacknowledged_operations ==
             load.requests * load.bytes / kPieceBytes;
    });
    expect_little_is_kept();
  }

  void expect_little_is_kept() const { EXPECT_LT(heap_bytes() - heap_before_, 4 << 20); }

  void expect_each_is_cancelled_in_turn() const {
    for (std::size_t tag = 0; tag < load.requests; ++tag) {
      const Completion completion = next();
      ASSERT_EQ(completion.tag, tag);
      ASSERT_EQ(completion.code, Errc::cancelled);
    }
  }

  const Load load = GetParam();

 private:
  // A stopped target sends no reply, so not even a get writes to it.
  void* const untouched_ =
      ::mmap(nullptr, load.bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  std::int64_t heap_before_ = 0;
};

TEST_P(LargeRequests, CostLittleToQueueAndToClose) {
  endpoint.close();
  expect_little_is_kept();
  expect_each_is_cancelled_in_turn();
}

TEST_P(LargeRequests, CostLittleToResetAndTheEndpointThenWorks) {
  must(endpoint.reset());
  expect_each_is_cancelled_in_turn();
  expect_little_is_kept();

  target.resume();
  const ConstBytes data = block(kBlockBytes, 1);
  hand_off(data, 32 * kMiB);
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(32 * kMiB, data));
}

constexpr std::size_t kHugeBytes = std::size_t{64} << 30U;

INSTANTIATE_TEST_SUITE_P(, LargeRequests,
                         testing::Values(Load{"ManyPuts", false, 4096, 16 * kMiB},
                                         Load{"ManyGets", true, 4096, 16 * kMiB},
                                         Load{"OneHugePut", false, 1, kHugeBytes},
                                         Load{"OneHugeGet", true, 1, kHugeBytes}),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace stile::test
