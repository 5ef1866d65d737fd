#include "bench/pattern.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace stile::bench {
namespace {

TEST(Pattern, AFullCheckNoticesAnyOneByteAtAnyLengthAndAlignment) {
  const Pattern pattern{Check::full};
  for (std::size_t bytes = 1; bytes <= 100; ++bytes) {
    std::vector<std::byte> memory(bytes + 1);
    const auto block = std::span(memory).subspan(1);
    pattern.fill(block, bytes);
    ASSERT_TRUE(pattern.matches(block, bytes));
    EXPECT_EQ(memory[0], std::byte{0});
    for (std::byte& byte : block) {
      byte ^= std::byte{0x80};
      EXPECT_FALSE(pattern.matches(block, bytes)) << bytes;
      byte ^= std::byte{0x80};
    }
  }
}

TEST(Pattern, StampsCoverTheFirstAndLastWordOfEachPieceAndNothingElse) {
  for (const std::size_t piece_bytes : {1, 7, 8, 12, 16, 40}) {
    const Pattern pattern{Check::stamps, piece_bytes};
    std::vector<std::byte> block(91);
    pattern.fill(block, 5);
    for (std::size_t at = 0; at < block.size(); ++at) {
      const std::size_t start = at - at % piece_bytes;
      const std::size_t end = std::min(start + piece_bytes, block.size());
      const bool stamped = at < start + 8 || at + 8 >= end;
      block[at] ^= std::byte{1};
      EXPECT_EQ(pattern.matches(block, 5), !stamped) << piece_bytes << " " << at;
      block[at] ^= std::byte{1};
    }
  }
}

TEST(Pattern, StaleAndMisplacedPiecesAreNoticed) {
  for (const Check check : {Check::full, Check::stamps}) {
    const Pattern pattern{check, 256};
    std::vector<std::byte> block(1024);
    pattern.fill(block, derive_seed(1, 0));
    EXPECT_FALSE(pattern.matches(block, derive_seed(1, 1)));
    EXPECT_FALSE(pattern.matches(block, derive_seed(2, 0)));
    std::swap_ranges(&block[0], &block[256], &block[512]);
    EXPECT_FALSE(pattern.matches(block, derive_seed(1, 0)));
  }
}

}  // namespace
}  // namespace stile::bench
