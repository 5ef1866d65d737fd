// Key files as people save them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/cluster_key.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

const std::string kFirst(64, 'a');
const std::string kSecond(64, 'B');

Result<std::vector<ClusterKey>> parse(std::string_view form) {
  return config::parse_keys(fmt::format(fmt::runtime(form), kFirst, kSecond));
}

TEST(KeyFile, MeansTheSameHoweverItWasSaved) {
  for (const char* form :
       {"{}\n{}\n", "{}\n{}", "{}\r\n{}\r\n", "{}\r{}\r", "\n\n \t{} \n\n {}\t\n \n",
        "\xEF\xBB\xBF{}\r\n\xEF\xBB\xBF{}\r\n", "# In use\n{}\n{}  # The next\n"}) {
    const auto keys = parse(form).value();
    ASSERT_EQ(keys.size(), 2U) << form;
    EXPECT_THAT(keys[0].bytes, testing::Each(0xaa));
    EXPECT_THAT(keys[1].bytes, testing::Each(0xbb));
  }
}

TEST(KeyFile, ThatIsWrongGetsAMessageThatNamesTheCauseAndShowsNoKey) {
  using namespace std::string_view_literals;
  const std::vector<std::pair<std::string_view, std::string>> cases = {
      {" \n# {}\n", "it has none"},
      {"{}{}\n", "line 1 has 128"},
      {"{}\r\naaaa\r\n", "line 2 has 4"},
      {"{} {}", "line 1 has a space at byte 65"},
      {" \"{}\"", "a quotation mark at byte 2"},
      {"0x{}", "some other character at byte 2"},
      {"{}\xC2\xA0", "an invisible or non-ASCII character at byte 65"},
      {"\xFF\xFE"
       "a\0a\0"sv,
       "UTF-16"},
      {"{0}\n{0}\n{0}\n{0}\n{0}\n{0}\n{0}\n{0}\n{0}", "more than 8"}};
  for (const auto& [form, cause] : cases) {
    EXPECT_THAT(parse(form), FailsWith(Errc::invalid_argument, cause));
    EXPECT_THAT(parse(form), testing::Not(FailsWith(Errc::invalid_argument, "aaaa")));
  }
}

TEST(KeyFile, AKeyInPlaceOfItsNameIsNotPrinted) {
  const std::string digits(kFirst);
  for (const auto& name : {digits, '"' + digits + '"', digits + " # made 2027/01/04\n"}) {
    const auto key = ClusterKey::load(name);
    EXPECT_THAT(key, FailsWith(Errc::invalid_argument, "not the key itself"));
    EXPECT_THAT(key, testing::Not(FailsWith(Errc::invalid_argument, "aaaa")));
  }
}

}  // namespace
}  // namespace stile::test
