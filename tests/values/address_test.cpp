#include "stile/address.hpp"

#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using namespace std::string_view_literals;

SocketAddress parsed(std::string_view text) {
  return SocketAddress::parse(text).value();
}

std::string lanes(std::size_t count) {
  std::string text = "10.0.0.1:1";
  for (std::size_t lane = 2; lane <= count; ++lane) text += ",10.0.0.1:" + std::to_string(lane);
  return text;
}

TEST(SocketAddress, PrintsAsItWasWritten) {
  for (const auto* text : {"10.0.0.1:7000", "0.0.0.0:0", "[fd00::1]:65535", "[::]:1"}) {
    EXPECT_EQ(parsed(text).to_string(), text);
  }
}

TEST(SocketAddress, KeepsIpv4MappedIntoIpv6) {
  const SocketAddress expected{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 1, 2, 3}, 7000};
  EXPECT_EQ(parsed("10.1.2.3:7000"), expected);
  EXPECT_EQ(parsed("[::ffff:10.1.2.3]:7000"), expected);
  EXPECT_TRUE(expected.is_ipv4());
  EXPECT_FALSE(parsed("[::10.1.2.3]:7000").is_ipv4());
}

TEST(SocketAddress, KnowsLoopbackAndWildcardsInBothFamilies) {
  for (const auto* text : {"127.0.0.1:1", "127.255.0.9:1", "[::1]:1"}) {
    EXPECT_TRUE(parsed(text).is_loopback()) << text;
    EXPECT_FALSE(parsed(text).is_wildcard()) << text;
  }
  for (const auto* text : {"0.0.0.0:1", "[::]:1"}) {
    EXPECT_FALSE(parsed(text).is_loopback()) << text;
    EXPECT_TRUE(parsed(text).is_wildcard()) << text;
  }
  for (const auto* text : {"128.0.0.1:1", "1.0.0.127:1", "[fd00::7f00:1]:1"}) {
    EXPECT_FALSE(parsed(text).is_loopback()) << text;
  }
}

TEST(SocketAddress, SaysWhatIsWrongWithBadText) {
  const std::pair<std::string_view, const char*> cases[] = {
      {"", "HOST:PORT"},           {"10.0.0.1", "HOST:PORT"},  {":7000", "HOST:PORT"},
      {"[::1]", "HOST:PORT"},      {"10.0.0.1:", "port"},      {"10.0.0.1:65536", "port"},
      {"10.0.0.1:-1", "port"},     {"10.0.0.1:+1", "port"},    {"10.0.0.1:7x", "port"},
      {"fd00::1:70", "brackets"},  {"10.0.1:7000", "numeric"}, {"10.0.0.256:1", "numeric"},
      {"[10.0.0.1]:1", "numeric"}, {" 10.0.0.1:1", "space"},   {"10.0.0.1\0x:1"sv, "unprintable"}};
  for (const auto& [text, words] : cases) {
    EXPECT_THAT(SocketAddress::parse(text), FailsWith(Errc::invalid_argument, words)) << text;
    EXPECT_THAT(SocketAddress::resolve(text), FailsWith(Errc::invalid_argument, words)) << text;
  }
}

TEST(SocketAddress, AnIpv6AddressNeedsNoBracketsBeforeAPortThatCannotBeAGroup) {
  EXPECT_EQ(parsed("fd00::2:42469"), parsed("[fd00::2]:42469"));
  EXPECT_EQ(parsed("fd00:0:0:0:0:0:0:2:70"), parsed("[fd00::2]:70"));
  for (const auto* text : {"fe80::1%eth0:12345", "[fe80::1%eth0]:70"}) {
    EXPECT_THAT(SocketAddress::resolve(text), FailsWith(Errc::invalid_argument, "zone")) << text;
  }
}

TEST(SocketAddress, ErrorsEscapeAndShortenWhatTheyQuote) {
  const auto result = SocketAddress::parse("\x1b[2J" + std::string(10'000, 'x'));
  ASSERT_THAT(result, FailsWith(Errc::invalid_argument, "\\x1b[2J"));
  EXPECT_LT(result.error().message().size(), 200U);
}

TEST(SocketAddress, OnlyResolveTakesNames) {
  EXPECT_THAT(SocketAddress::parse("localhost:70"), FailsWith(Errc::invalid_argument, "numeric"));
  EXPECT_EQ(SocketAddress::resolve("localhost:70").value(), parsed("127.0.0.1:70"));
  EXPECT_EQ(SocketAddress::resolve("[::1]:70").value(), parsed("[::1]:70"));
}

TEST(Address, KeepsItsLanesInOrderAndMarksTheFallback) {
  const std::string text = "10.0.0.1:7000,[fd00::1]:7001,+192.168.0.1:7002";
  const Address expected{
      {{parsed("10.0.0.1:7000")}, {parsed("[fd00::1]:7001")}, {parsed("192.168.0.1:7002"), true}}};
  EXPECT_EQ(Address::parse(text).value(), expected);
  EXPECT_EQ(expected.to_string(), text);
}

TEST(Address, HasAtMostSixteenLanes) {
  EXPECT_THAT(Address::parse(lanes(16)), Succeeds());
  EXPECT_THAT(Address::parse(lanes(17)), FailsWith(Errc::invalid_argument, "1 to 16 lanes"));
  EXPECT_THAT(Address{}.validate(), FailsWith(Errc::invalid_argument, "1 to 16 lanes"));
}

TEST(Address, MustBeOneThatCanBeDialled) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "HOST:PORT"},           {"10.0.0.1:1,", "HOST:PORT"}, {",10.0.0.1:1", "HOST:PORT"},
      {"+10.0.0.1:1", "fallback"}, {"10.0.0.1:0", "port 0"},     {"10.0.0.1:1,[::]:1", "wildcard"}};
  for (const auto& [text, words] : cases) {
    EXPECT_THAT(Address::parse(text), FailsWith(Errc::invalid_argument, words)) << text;
  }
}

TEST(Address, NamesAProcessInItsTextButIsComparedByItsLanes) {
  const std::string text = "10.0.0.1:7000,+[fd00::1]:7001@00000000000000a7";
  const Address address = Address::parse(text).value();
  EXPECT_EQ(address.incarnation, 0xa7U);
  EXPECT_EQ(address.to_string(), text);
  EXPECT_EQ(address, Address::parse("10.0.0.1:7000,+[fd00::1]:7001").value());
}

TEST(Address, RefusesAnIncarnationThatIsCutShortOrZero) {
  for (const std::string end : {"@", "@a7", "@0000000000000000", "@00000000000000a7,10.0.0.2:1"}) {
    EXPECT_THAT(Address::parse("10.0.0.1:7000" + end),
                FailsWith(Errc::invalid_argument, "incarnation"));
  }
}

}  // namespace
}  // namespace stile::test
