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

}  // namespace
}  // namespace stile::test
