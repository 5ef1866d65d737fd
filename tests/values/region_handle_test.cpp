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

TEST(RegionHandle, KeepsItsOwnerThroughTextAndArithmetic) {
  const RegionHandle handle{RegionKey{0xbeef}, 64, Rights::read, 0xfeed};
  EXPECT_EQ(handle.to_string(), "000000000000beef:64:r@000000000000feed");
  EXPECT_EQ(RegionHandle::parse(handle.to_string()).value(), handle);
  EXPECT_EQ((handle.at(8) + 8).owner, handle.owner);
}

TEST(RegionHandle, AnErrorNeverRepeatsTheKey) {
  for (const std::string rest : {"", ":8", ":x:r", ":8:x", ":8:r@", ":8:r@feed"}) {
    const auto parsed = RegionHandle::parse("0123456789abcdef" + rest);
    ASSERT_FALSE(parsed) << rest;
    EXPECT_EQ(parsed.error().message().find("01234567"), std::string_view::npos) << rest;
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
