// Lists of pages, to and from a region on a device.
#include "devices/scene.hpp"

namespace stile::test {
namespace {

using AnyDriverPageLists = Scene;

TEST_F(AnyDriverPageLists, GoThereAndBackAndLeaveOtherPagesAlone) {
  constexpr std::size_t kPages = 1000;
  constexpr std::size_t kPageBytes = 1152;
  const Bytes ours = block(kPages * kPageBytes, 1, Where::host);
  const Bytes back = allocate(ours.size(), Where::host);
  const Bytes pool = allocate(2 * ours.size());
  const RemoteAddress start = start_of(pool);
  Contents there(pool.size());
  std::vector<Put> puts;
  std::vector<Get> gets;
  for (std::size_t page = 0; page < kPages; ++page) {
    const std::size_t offset = page * 7 % (2 * kPages) * kPageBytes;
    puts.push_back({ours.subspan(page * kPageBytes, kPageBytes), start + offset});
    gets.push_back({back.subspan(page * kPageBytes, kPageBytes), start + offset});
    std::ranges::copy(puts.back().from, &there[offset]);
  }
  ASSERT_EQ(finish(peer.ping(Tag{})), Errc::ok);
  EXPECT_EQ(finish(peer.put(puts, Tag{})), Errc::ok);
  EXPECT_TRUE(same(read(pool), there));
  EXPECT_EQ(finish(peer.get(gets, Tag{})), Errc::ok);
  EXPECT_TRUE(same(back, ours));
  EXPECT_LT(target.snapshot().counters.applied_operations, kPages / 8);
}

}  // namespace
}  // namespace stile::test
