// Which of our ports dials each of a peer's lanes.
#include "lanes/ports/pairing.hpp"

#include <gtest/gtest.h>

#include <sstream>

namespace stile::ports {
namespace {

/// Ours are as in "10.0.0.1/24 +192.168.0.1/24", with "!" before one that is down, and "?" for
/// one that has never had an address. Theirs are hosts. It gives our numbers, or "-" for none.
/// "~" is before a fabric port that the rank does not prefer, and "*" before one that it does.
/// Routes are as in "10.1.0.0/16=1", which is by our port 1.
std::string paired(const std::string& ours, const std::string& theirs,
                   const std::string& routing = "") {
  const auto take = [](std::string& word, char mark) {
    return word.starts_with(mark) && (word.erase(0, 1), true);
  };
  std::vector<Port> ports;
  std::istringstream our_words(ours);
  for (std::string word; our_words >> word;) {
    Port& port = ports.emplace_back(Port{.fallback = take(word, '+')});
    port.interface = std::to_string(ports.size() - 1);
    port.may_have_own_table = !take(word, '=');
    port.either_kind = take(word, '*');
    if (take(word, '~')) port.either_kind = port.fallback = true;
    if (take(word, '!') || word == "?") port.fault = "down";
    if (word == "?") continue;
    const PortName name = PortName::parse({word + ":7000", "10.9.9.9:1"}).value();
    port.subnet = name.subnet;
    port.address = name.subnet ? name.subnet->member : name.address;
  }
  Address peer;
  std::istringstream their_words(theirs);
  for (std::string word; their_words >> word;) {
    const bool fallback = take(word, '+');
    peer.lanes.push_back({SocketAddress::parse(word + ":7000").value(), fallback});
  }
  std::vector<Route> routes;
  std::istringstream route_words(routing);
  for (std::string word; route_words >> word;) {
    const std::size_t slash = word.find('/');
    routes.push_back({{SocketAddress::parse(word.substr(0, slash) + ":0").value(),
                       static_cast<unsigned>(std::stoul(word.substr(slash + 1)))},
                      word.substr(word.find('=') + 1)});
  }
  std::string partners;
  for (const Partner partner : pair_lanes(ports, peer, routes)) {
    partners += partner ? std::to_string(*partner) : "-";
  }
  return partners;
}

constexpr auto kThreeRails = "10.0.0.1/24 10.0.1.1/24 10.0.2.1/24 +192.168.0.1/24";
constexpr auto kTwoRails = "10.0.0.1/24 10.0.1.1/24 +192.168.0.1/24";
constexpr auto kOneSubnet = "10.0.0.1/24 10.0.0.2/24 10.0.0.3/24 +192.168.0.1/24";
constexpr auto kLoopback = "127.0.0.1/8 127.0.0.2/8 127.0.0.3/8 +127.0.0.4/8";

TEST(Pairing, AFallbackGoesWithAFallbackWhateverTheNumbers) {
  EXPECT_EQ(paired(kThreeRails, "10.0.0.2 10.0.1.2 +192.168.0.2"), "013");
  EXPECT_EQ(paired(kTwoRails, "10.0.0.2 10.0.1.2 10.0.2.2 +192.168.0.2"), "01-2");
  EXPECT_EQ(paired(kTwoRails, "10.0.0.2 +192.168.0.2 +192.168.0.3"), "022");
}

TEST(Pairing, KindComesBeforeSubnet) {
  EXPECT_EQ(paired(kTwoRails, "192.168.0.2 +10.0.0.2"), "02");
  EXPECT_EQ(paired("10.1.0.1/24 +10.0.0.1/8", "10.2.0.1 +10.0.0.2"), "01");
}

TEST(Pairing, SubnetComesBeforeOrder) {
  EXPECT_EQ(paired(kThreeRails, "+192.168.0.2 10.0.2.2 10.0.0.2 10.0.1.2"), "3201");
  EXPECT_EQ(paired(kThreeRails, "10.7.0.2 10.0.0.2 10.8.0.2"), "102");
  EXPECT_EQ(paired("[fd00:1::1]/64 [fd00:2::1]/64", "[fd00:2::2] [fd00:1::2]"), "10");
}

TEST(Pairing, TheNarrowestSubnetWinsAndItsBitsNeedNotBeWholeBytes) {
  EXPECT_EQ(paired("10.0.0.1/16 10.0.1.1/24", "10.0.1.2 10.0.0.2"), "10");
  EXPECT_EQ(paired("10.0.0.1/25 10.0.0.129/25", "10.0.0.128 10.0.0.127"), "10");
}

TEST(Pairing, InOneSubnetOrderDecidesAndExtraLanesShare) {
  EXPECT_EQ(paired(kOneSubnet, "10.0.0.9 10.0.0.8 10.0.0.7 +192.168.0.2"), "0123");
  EXPECT_EQ(paired(kOneSubnet, "10.0.0.9 10.0.0.8 10.0.0.7 10.0.0.6 10.0.0.5"), "01201");
  EXPECT_EQ(paired(kLoopback, "127.0.0.1 127.0.0.2 127.0.0.3 +127.0.0.4"), "0123");
  EXPECT_EQ(paired(kLoopback, "127.0.0.3 127.0.0.2 +127.0.0.1"), "013");
}

TEST(Pairing, WhereAllIsRoutedOrderDecidesAndExtraLanesShare) {
  EXPECT_EQ(paired(kThreeRails, "+172.16.0.2 10.1.0.2 10.1.1.2"), "301");
  EXPECT_EQ(paired(kTwoRails, "10.1.0.2 10.1.1.2 10.1.2.2 +172.16.0.2"), "0102");
}

TEST(Pairing, WithoutAFallbackOfOurOwnThePeersIsLeftToRoutingUnlessItIsNextDoor) {
  EXPECT_EQ(paired("10.0.0.1/24 10.0.1.1/24 10.0.2.1/24", "10.0.0.2 +192.168.0.2"), "03");
  EXPECT_EQ(paired("10.0.0.1/24 10.0.0.2/24", "10.0.0.8 +10.0.0.9"), "01");
}

TEST(Pairing, OurFallbackIsNotLentToAPeersFabric) {
  EXPECT_EQ(paired(kTwoRails, "10.1.0.2 10.1.1.2 10.1.2.2"), "010");
}

TEST(Pairing, ALaneGivenAloneMayBeAFallback) {
  EXPECT_EQ(paired(kThreeRails, "192.168.0.2"), "3");
  EXPECT_EQ(paired(kThreeRails, "10.0.2.2"), "2");
  EXPECT_EQ(paired("+127.0.0.1/8 127.0.0.2/8", "127.0.0.4"), "1");
}

TEST(Pairing, AFamilyGoesWithItsOwnWhereItCan) {
  EXPECT_EQ(paired("10.0.0.1/24 [fd00::1]/64", "[fd01::2] 10.1.0.2"), "10");
  EXPECT_EQ(paired(kLoopback, "[::1] [::1] +[::1]"), "013");
}

TEST(Pairing, WildcardsAndLoopbackRuleNoLaneOut) {
  EXPECT_EQ(paired("0.0.0.0 0.0.0.0 +0.0.0.0", "10.0.0.2 10.0.1.2 10.0.2.2 +10.0.3.2"), "0102");
  EXPECT_EQ(paired("10.0.0.1/24 0.0.0.0", "10.0.1.2 10.0.2.2 10.0.0.2"), "110");
  EXPECT_EQ(paired(kLoopback, "127.0.0.1 127.0.0.2 127.0.0.3 10.0.0.2"), "0120");
}

TEST(Pairing, APortThatIsDownMovesNobodyElse) {
  EXPECT_EQ(paired("!10.0.0.1/24 10.0.0.2/24", "10.0.0.8 10.0.0.9"), "01");
  EXPECT_EQ(paired("10.0.0.1/24 ? 10.0.2.1/24", "10.0.0.2 10.0.1.2 10.0.2.2"), "012");
  EXPECT_EQ(paired("? 10.0.1.1/24 10.0.2.1/24", "10.1.0.2 10.1.1.2 10.1.2.2"), "012");
}

TEST(Pairing, ASparePortStandsInForOneThatIsDownIfItIsAsWellPlaced) {
  EXPECT_EQ(paired("!10.0.0.1/24 10.0.0.2/24 10.0.0.3/24", "10.0.0.8 10.0.0.9"), "21");
  EXPECT_EQ(paired("!10.0.0.1/24 10.0.1.1/24", "10.1.0.2"), "1");
  EXPECT_EQ(paired("!10.0.0.1/24 10.0.1.1/24", "10.0.0.2"), "0");
}

TEST(Pairing, SoDoesACardThatTheRankDoesNotPrefer) {
  EXPECT_EQ(paired("*!10.0.0.1/24 ~10.0.0.2/24", "10.0.0.8 10.0.0.9"), "10");
}

// `=` marks a card that no rule can give a table of its own.
TEST(Pairing, ACardThatSurelyHasNoRouteLeavesTheLaneToOneThatHas) {
  for (const auto* route : {"0.0.0.0/0=1", "10.0.0.0/8=1"}) {
    EXPECT_EQ(paired("=10.0.1.1/24 =10.1.1.1/24", "10.1.2.1", route), "1");
    EXPECT_EQ(paired("10.0.1.1/24 10.1.1.1/24", "10.1.2.1", route), "0");
  }
}

constexpr auto kRouted = "10.0.1.1/24 10.1.1.1/24 +192.168.0.1/24";
constexpr auto kRailRoutes = "10.0.0.0/16=0 10.1.0.0/16=1 0.0.0.0/0=2";

TEST(Pairing, RoutesComeBeforeOrder) {
  EXPECT_EQ(paired(kRouted, "10.1.2.1 +172.16.0.2", kRailRoutes), "12");
  EXPECT_EQ(paired(kRouted, "10.1.2.1 10.0.2.1", kRailRoutes), "10");
  EXPECT_EQ(paired(kRouted, "10.1.2.1 10.1.3.1 10.0.2.1 10.0.3.1", kRailRoutes), "1100");
  EXPECT_EQ(paired(kRouted, "10.1.2.1 10.0.2.1", "10.0.2.0/24=0 10.1.2.0/24=1"), "10");
  EXPECT_EQ(paired(kRouted, "10.1.2.1 10.0.2.1", "0.0.0.0/0=0 10.1.0.0/16=1"), "10");
  EXPECT_EQ(
      paired("[fd00:0:1::1]/64 [fd00:1:1::1]/64", "[fd00:1:2::1]", "[fd00::]/32=0 [fd00:1::]/32=1"),
      "1");
}

TEST(Pairing, AndBeforeTheKindThatARankHasGivenItsCards) {
  constexpr auto kRank = "~10.0.1.1/24 *10.1.1.1/24 +192.168.0.1/24";
  EXPECT_EQ(paired(kRank, "10.0.2.1 +10.1.2.1 +172.16.0.2", kRailRoutes), "012");
  EXPECT_EQ(paired(kRank, "10.0.2.1 +10.1.2.1", "0.0.0.0/0=0 10.1.0.0/16=1"), "01");
  EXPECT_EQ(paired(kRouted, "10.0.2.1 +10.1.2.1 +172.16.0.2", kRailRoutes), "012");
}

TEST(Pairing, RoutesThatSendEveryLaneOneWayTellNothing) {
  for (const char* routes :
       {"0.0.0.0/0=1", "10.0.0.0/8=1", "0.0.0.0/0=2", "0.0.0.0/0=1 0.0.0.0/0=2",
        "10.0.2.1/32=1 10.1.2.1/32=1", "0.0.0.0/0=1 0.0.0.0/0=0"})
    EXPECT_EQ(paired(kRouted, "10.0.2.1 10.1.2.1 +172.16.0.2", routes), "012") << routes;
}

TEST(Pairing, NoRouteThatOurFallbackMayShareTakesThePeersFromIt) {
  constexpr auto kRank = "*10.0.0.1/24 ~10.0.1.1/24 +192.168.0.1/24";
  for (const char* routes : {"0.0.0.0/0=0 0.0.0.0/0=1 0.0.0.0/0=2", "0.0.0.0/0=0 0.0.0.0/0=1",
                             "172.16.0.0/12=1 172.16.0.0/12=2"}) {
    EXPECT_EQ(paired(kRank, "10.0.0.2 +10.0.1.2 +172.16.0.2", routes), "012") << routes;
    EXPECT_EQ(paired(kTwoRails, "10.0.0.2 +172.16.0.2", routes), "02") << routes;
  }
}

TEST(Pairing, ASpareNeedsNoRouteInTheMainTableButOneThatHasItComesFirst) {
  for (const char* routes : {"0.0.0.0/0=0", "10.0.0.0/8=0", "10.0.0.0/16=0 10.1.0.0/16=1"})
    EXPECT_EQ(paired("!10.0.1.1/24 10.1.1.1/24", "10.0.2.1", routes), "1") << routes;
  EXPECT_EQ(paired("!10.0.1.1/24 10.1.1.1/24 10.0.3.1/24", "10.0.2.1",
                   "10.0.0.0/16=0 10.1.0.0/16=1 10.0.0.0/16=2"),
            "2");
}

TEST(Pairing, ADefaultRouteServesALaneThatOurFallbackHasLeft) {
  EXPECT_EQ(paired(kRouted, "10.0.2.1 +10.1.2.1 +192.168.0.2",
                   "0.0.0.0/0=0 0.0.0.0/0=1 192.168.0.0/24=2"),
            "012");
}

TEST(Pairing, CardsThatThePeerDoesNotPreferAreDialledFromTheirRails) {
  EXPECT_EQ(paired(kThreeRails, "10.0.0.2 +10.0.1.2 +10.0.2.2 +192.168.0.2"), "0123");
  EXPECT_EQ(paired(kThreeRails, "10.0.0.2 +10.0.1.2 +10.0.2.2 +172.16.0.2"), "0123");
  EXPECT_EQ(paired(kTwoRails, "10.0.0.2 +10.0.0.3 +192.168.0.2"), "002");
}

TEST(Pairing, ALaneThatIsLearntLaterMovesNobodyOnARail) {
  EXPECT_EQ(paired(kThreeRails, "10.0.0.2 10.0.2.2 +192.168.0.2"), "023");
  EXPECT_EQ(paired(kThreeRails, "10.0.0.2 10.0.1.2 10.0.2.2 +192.168.0.2"), "0123");
}

}  // namespace
}  // namespace stile::ports
