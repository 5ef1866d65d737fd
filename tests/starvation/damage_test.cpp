// Memory runs out just as a connection is being given up for damage.
#include <gtest/gtest.h>

#include <atomic>

#include "node/lane_news.hpp"
#include "starvation/shortage.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

// The link knows of the damage before it has found the memory to say so.
TEST(ADamagedPut, IsSentAgainAndReportedWhicheverAllocationFails) {
  constexpr std::size_t kBlockBytes = 60 * kKiB;
  constexpr std::uint64_t kFlipAt = kBlockBytes / 2;
  const std::vector<std::byte> block = pattern(kBlockBytes, 1);
  int reported = 0;
  for (std::int64_t successes = 0; !HasFailure(); ++successes) {
    SCOPED_TRACE(testing::Message() << "after " << successes << " allocations");
    std::vector<std::byte> memory(kBlockBytes);
    Threads threads;
    Node target = noting_threads(threads, [] { return must(Node::start({})); });
    Node origin = must(Node::start({}));
    const Region region = must(target.register_region(memory));
    const LaneWatch watch = target.watch_lanes();
    std::atomic<bool> flipped{false};
    const Forwarder relay(target.address().lanes[0].socket, [&](const Forwarder::Passage& passage) {
      const std::uint64_t at = kFlipAt - passage.offset;
      if (at < passage.bytes.size() && !flipped.exchange(true)) passage.bytes[at] ^= std::byte{1};
    });
    Endpoint peer = origin.connect({{{relay.front()}}});

    const Shortage shortage(threads, successes, 1);
    must(peer.put(block, region.handle().at(0), Tag{}));
    peer.fence();
    must(peer.ping(Tag{}));
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    Shortage::end();

    EXPECT_LE(target.snapshot().counters.damaged_connections, 1U);
    EXPECT_TRUE(same(memory, block));
    for (const LaneChange& change : watch.wait(0s).changes) {
      if (change.event != LaneEvent::damaged || change.reason == node::kOutOfMemory) continue;
      EXPECT_EQ(change.reason, "a checksum did not match; the work is sent again");
      ++reported;
    }
    if (Shortage::failures() == 0) break;
  }
  EXPECT_GT(reported, 1);
}

}  // namespace
}  // namespace stile::test
