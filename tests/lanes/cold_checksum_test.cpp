#include "lanes/cold_checksum.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "lanes/record.hpp"
#include "os/page_faults.hpp"
#include "os/pages.hpp"

namespace stile::lanes {
namespace {

/// Random bytes, and behind them pages that cannot be read.
class ColdChecksum : public testing::Test {
 protected:
  static constexpr std::size_t kBytes = 256 << 10;

  ColdChecksum() {
    os::catch_page_faults();
    std::mt19937 random(1);
    std::ranges::generate(pages.bytes(), [&] { return static_cast<std::byte>(random()); });
    EXPECT_EQ(::mprotect(&pages.bytes()[kBytes], kBytes, PROT_NONE), 0);
  }

  const MappedPages pages{2 * kBytes, false};
};

// Files and peers have the other's values.
TEST_F(ColdChecksum, IsThePlainOneAtAnyLength) {
  const Bytes readable = pages.bytes().first(kBytes);
  for (std::size_t size = 0; size <= kBytes; size += size < (20 << 10) ? 1 : 1024)
    ASSERT_EQ(cold_checksum(readable.last(size)), checksum(readable.last(size))) << size;
}

TEST_F(ColdChecksum, IsNothingIfAByteCannotBeRead) {
  for (const std::size_t size : {std::size_t{2}, kBytes})
    EXPECT_EQ(cold_checksum(pages.bytes().first(kBytes + 1).last(size)), std::nullopt);
}

}  // namespace
}  // namespace stile::lanes
