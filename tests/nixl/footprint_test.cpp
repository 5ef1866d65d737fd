#include "nixl/footprint.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace stile::nixl {
namespace {

/// Some layers, each like the last but for a few changes, as an engine's are.
struct Drawn {
  explicit Drawn(std::mt19937& random) {
    std::uint64_t page_bytes = 2;
    std::vector<std::uint64_t> indices;
    for (std::uint64_t layer = 0; layer < 4; ++layer) {
      if (random() % 8 == 0) page_bytes = 1 + random() % 3;
      if (indices.empty() || random() % 8 == 0) {
        indices.resize(1 + random() % 5);
        for (std::uint64_t& index : indices) index = random() % 40;
      }
      const std::uint64_t address = random() % 8 == 0 ? random() % 400 : 128 * layer;
      footprint.add(address, page_bytes, indices);
      for (const std::uint64_t index : indices) {
        for (std::uint64_t at = 0; at < page_bytes; ++at) {
          bytes.set(address + index * page_bytes + at);
        }
      }
    }
  }

  Footprint footprint;
  std::bitset<520> bytes;
};

TEST(Footprint, OverlapsAnotherJustIfTheyShareAByte) {
  std::mt19937 random(1);
  int overlaps = 0;
  for (int round = 0; round < 10'000; ++round) {
    Drawn a(random);
    Drawn b(random);
    const bool share = (a.bytes & b.bytes).any();
    ASSERT_EQ(a.footprint.overlaps(b.footprint), share) << round;
    ASSERT_EQ(b.footprint.overlaps(a.footprint), share) << round;
    ASSERT_TRUE(!share || a.footprint.bounds().meets(b.footprint.bounds())) << round;
    overlaps += share ? 1 : 0;
  }
  EXPECT_NEAR(overlaps, 5000, 3000);
}

}  // namespace
}  // namespace stile::nixl
