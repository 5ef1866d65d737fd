#include "lanes/prefetch.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace stile::lanes {
namespace {

TEST(AColdPage, IsCopiedExactlyWhateverItsSizeAndThatOfTheNext) {
  std::vector<std::byte> memory(10'000);
  for (std::size_t at = 0; at < memory.size(); ++at)
    memory[at] = static_cast<std::byte>(1 + at % 251);
  for (const std::size_t size : {0, 1, 511, 512, 513, 4096, 4097, 9999}) {
    for (const std::size_t later : {0, 1, 10'000}) {
      const Bytes page = Bytes(memory).last(size);
      std::vector<std::byte> wanted(page.begin(), page.end());
      wanted.emplace_back();
      std::vector<std::byte> copy(size + 1);
      copy_cold_page(page, copy.data(), Bytes(memory).last(later));
      EXPECT_EQ(copy, wanted) << size;
    }
  }
}

}  // namespace
}  // namespace stile::lanes
