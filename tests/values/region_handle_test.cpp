#include "stile/region.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

TEST(RegionHandle, PrintsItsKeyInSixteenDigits) {
  const RegionHandle handle{RegionKey{0xbeef}, 2097152, Rights::write | Rights::atomic};
  EXPECT_EQ(handle.to_string(), "000000000000beef:2097152:wa");
}

TEST(RegionHandle, SurvivesTextWithEveryCombinationOfRights) {
  for (std::uint8_t rights = 0; rights < 8; ++rights) {
    const RegionHandle handle{RegionKey{UINT64_MAX}, UINT64_MAX, Rights{rights}};
    EXPECT_EQ(RegionHandle::parse(handle.to_string()).value(), handle);
  }
}

TEST(RegionHandle, SaysWhichPartIsWrong) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "KEY:SIZE:RIGHTS"},
      {"9f3c2a7be01d4c55:8", "KEY:SIZE:RIGHTS"},
      {"9f3c2a7be01d4c5:8:r", "key"},
      {"0x3c2a7be01d4c55:8:r", "key"},
      {"9f3c2a7be01d4c55::r", "size"},
      {"9f3c2a7be01d4c55:-8:r", "size"},
      {"9f3c2a7be01d4c55:8:8:r", "size"},
      {"9f3c2a7be01d4c55:18446744073709551616:r", "size"},
      {"9f3c2a7be01d4c55:8:", "rights"},
      {"9f3c2a7be01d4c55:8:wr", "rights"},
      {"9f3c2a7be01d4c55:8:rwa\n", "rights"}};
  for (const auto& [text, words] : cases) {
    EXPECT_THAT(RegionHandle::parse(text), FailsWith(Errc::invalid_argument, words)) << text;
  }
}

}  // namespace
}  // namespace stile::test
