// Strided puts and gets with a device at either end.
#include "devices/scene.hpp"

namespace stile::test {
namespace {

using AnyDriverSlices = Scene;

TEST_F(AnyDriverSlices, GoThereAndBackAndLeaveTheGapsAlone) {
  constexpr std::size_t kPages = 40;
  constexpr std::size_t kPageBytes = 16 * kKiB;
  constexpr Stride kOurs{256, 1024};
  constexpr Stride kTheirs{512, 2048};
  const Contents all = pattern(kPages * kPageBytes, 1);
  Contents there(all.size());
  Contents back(all.size());
  for (std::size_t byte = 0; byte < all.size() / 4; ++byte) {
    const std::size_t from = byte / 256 * 1024 + byte % 256;
    there[byte / 512 * 2048 + byte % 512] = back[from] = all[from];
  }
  for (const auto& [ours, theirs] :
       {std::pair(Where::device, Where::device), std::pair(Where::host, Where::device),
        std::pair(Where::device, Where::host)}) {
    const Bytes pool = allocate(all.size(), theirs);
    const RemoteAddress start = start_of(pool);
    const auto pages_of = [&](Bytes local) {
      std::vector<StridedCopy> pages;
      for (std::size_t at = 0; at < all.size(); at += kPageBytes) {
        pages.push_back({&local[at], start + at, kPageBytes / 4, kOurs, kTheirs});
      }
      return pages;
    };
    EXPECT_EQ(finish(peer.put_strided(pages_of(block(all.size(), 1, ours)), Tag{})), Errc::ok);
    EXPECT_TRUE(same(read(pool), there));
    const Bytes into = allocate(all.size(), ours);
    EXPECT_EQ(finish(peer.get_strided(pages_of(into), Tag{})), Errc::ok);
    EXPECT_TRUE(same(read(into), back));
  }
}

using DriverRanges = Scene;

TEST_F(DriverRanges, OneHeadOfEightIsOneForEachPage) {
  constexpr std::size_t kPages = 32;
  constexpr std::size_t kPageBytes = 64 * kKiB;
  constexpr Stride kHead{256, 2048};
  const Bytes from = block(kPages * kPageBytes, 1);
  const RemoteAddress to = start_of(allocate(from.size()));
  std::vector<StridedCopy> pages;
  for (std::size_t page = 0; page < kPages; ++page) {
    const std::size_t at = page * 7 % kPages * kPageBytes;
    pages.push_back({&from[at], to + at, kPageBytes / 8, kHead, kHead});
  }
  const std::size_t before = usage().ranges_issued;
  EXPECT_EQ(finish(peer.put_strided(pages, Tag{})), Errc::ok);
  EXPECT_EQ(usage().ranges_issued - before, 2 * kPages);
}

TEST_F(DriverRanges, NeighbouringPagesAreOneForEachBuffer) {
  const Bytes from = block(2 * kMiB, 1);
  const Bytes to = allocate(from.size(), Where::host);
  const RemoteAddress start = start_of(to);
  std::vector<Put> pages;
  for (std::size_t at = 0; at < from.size(); at += 32 * kKiB)
    pages.push_back({from.subspan(at, 32 * kKiB), start + at});
  const std::size_t before = usage().ranges_issued;
  EXPECT_EQ(finish(peer.put(pages, Tag{})), Errc::ok);
  EXPECT_LE(usage().ranges_issued - before, 4);
  EXPECT_TRUE(holds(to, 1));
}

// The stand-in refuses a range that spans two allocations.
TEST_F(DriverRanges, NeighboursInTwoAllocationsStayApart) {
  constexpr std::size_t kHalf = 16 * kKiB;
  const Bytes from(std::bit_cast<std::byte*>(stand_in::allocate_neighbours(gpu.device(), kHalf)),
                   2 * kHalf);
  write(from.first(kHalf), pattern(kHalf, 1));
  write(from.last(kHalf), pattern(kHalf, 2));
  const Bytes to = allocate(from.size());
  const RemoteAddress start = start_of(to);
  const std::array pages{Put{from.first(kHalf), start}, Put{from.last(kHalf), start + kHalf}};
  EXPECT_EQ(finish(peer.put(pages, Tag{})), Errc::ok);
  EXPECT_TRUE(holds(to.first(kHalf), 1) && holds(to.last(kHalf), 2));
}

}  // namespace
}  // namespace stile::test
