// Where named lanes land on a machine that is only described, and when they are bound to a card.
#include "lanes/ports/survey.hpp"

#include <gmock/gmock.h>

#include "lanes/ports/ranks.hpp"
#include "support/result_matchers.hpp"

namespace stile::ports {
namespace {

using test::FailsWith;
using testing::HasSubstr;

Subnet subnet(const std::string& text) {
  return PortName::parse({text + ":0"}).value().subnet.value();
}

class Survey : public testing::Test {
 protected:
  Interface& add_card(const std::string& name, const std::string& address) {
    host.routes.push_back({subnet(address), name});
    const auto index = static_cast<unsigned>(host.interfaces.size() + 1);
    return host.interfaces.emplace_back(Interface{
        .name = name, .index = index, .answers_for_others = false, .addresses = {subnet(address)}});
  }

  /// Each call goes on from the last. It gives where the lanes are, or why they are down.
  std::vector<std::string> look(const std::vector<std::string>& lanes) {
    std::vector<PortName> names;
    for (const std::string& lane : lanes) names.push_back(PortName::parse({lane}).value());
    ports = survey(names, host, ports, [](const SocketAddress&) { return false; });
    std::vector<std::string> found;
    for (const Port& port : ports)
      found.push_back(port.is_up() ? host_of(*port.address) : port.fault);
    return found;
  }

  [[nodiscard]] std::string device_toward(unsigned lane, const std::string& peer) const {
    return depart(ports.at(lane), ports, host, SocketAddress::parse(peer + ":1").value()).device;
  }

  Host host;
  std::vector<Port> ports;
};

TEST(PortName, ThatMakesNoSenseIsRefusedWithAnExample) {
  const auto refused = [](const char* text, const char* words) {
    EXPECT_THAT(PortName::parse({text}), FailsWith(Errc::invalid_argument, words)) << text;
  };
  refused("%eth0", "%eth1:7000");
  refused("%eth0:70000", "%eth1:7000");
  refused("%:7000", "no interface");
  refused("%a-name-that-is-too-long:7000", "no interface");
  refused("10.0.0/24:7000", "10.0.1.0/24");
  refused("fd00::/64:7000", "[fd00:1::]/64");
  refused("10.0.0.0/33:7000", "0 to 32");
  refused("10.0.0.0/:7000", "0 to 32");
}

class PreferredCards : public Survey {
 protected:
  /// Only eth0 and eth2 have their addresses. A plus sign is a fallback.
  std::string kinds(const std::vector<std::string>& cards, const std::string& second_lane) {
    add_card("eth0", "10.0.0.1/24");
    add_card("eth2", "10.0.2.1/24");
    const std::vector<std::string> lanes{"%eth0:1", second_lane, "%eth2:1", "%eth3:1"};
    look(lanes);
    std::vector<PortName> names;
    for (const std::string& lane : lanes) names.push_back(PortName::parse({lane}).value());
    std::ignore = prefer_cards(cards, ports, names);
    std::string found;
    for (const PortName& name : names) found += name.fallback ? '+' : '.';
    return found;
  }
};

TEST_F(PreferredCards, IncludeOneWhoseAddressIsLate) {
  EXPECT_EQ(kinds({"eth0", "eth1"}, "%eth1:1"), "..++");
}

// These two pass only if they see their bug: journal/bugs/late-preferred-card-stays-a-fallback.md.
TEST_F(PreferredCards, KnownIssueButNotIfItsLaneDoesNotNameIt) {
  EXPECT_EQ(kinds({"eth0", "eth1"}, "10.0.1.0/24:1"), ".+++");
}

TEST_F(PreferredCards, KnownIssueNoneIsPreferredIfAllAreLate) {
  EXPECT_EQ(kinds({"eth1"}, "%eth1:1"), "....");
}

TEST_F(Survey, LanesNamedByOneSubnetTakeACardEachAfterThoseNamedMoreExactly) {
  add_card("eth0", "10.0.0.1/24").addresses.push_back(subnet("10.0.0.9/24"));
  add_card("eth1", "10.0.0.2/24");
  add_card("eth2", "10.0.0.3/24");
  EXPECT_THAT(look({"10.0.0.0/24:1", "%eth1:1", "10.0.0.0/24:1", "10.0.0.0/24:1"}),
              testing::ElementsAre("10.0.0.1", "10.0.0.2", "10.0.0.3", HasSubstr("no other card")));
}

TEST_F(Survey, AnAddressThatTwoCardsListIsTakenFromTheOneThatWorks) {
  add_card("eth0", "10.0.0.1/24");
  EXPECT_THAT(look({"10.0.0.1:1", "%eth0:2"}), testing::ElementsAre("10.0.0.1", "10.0.0.1"));
  host.interfaces[0].enabled = false;
  add_card("eth1", "10.0.0.1/24");
  EXPECT_THAT(look({"10.0.0.1:1", "%eth0:2"}),
              testing::ElementsAre("10.0.0.1", "eth0 is set down"));
  host.interfaces[1].carrier = false;
  EXPECT_THAT(look({"10.0.0.1:1", "%eth0:2"}), testing::Each("eth0 is set down"));
}

TEST_F(Survey, ALaneKeepsItsCardWhenAnEarlierOneAppears) {
  add_card("eth0", "10.0.0.1/24").addresses.clear();
  add_card("eth1", "10.0.0.2/24");
  look({"10.0.0.0/24:1", "10.0.0.0/24:1"});
  host.interfaces[0].addresses = {subnet("10.0.0.1/24")};
  EXPECT_THAT(look({"10.0.0.0/24:1", "10.0.0.0/24:1"}),
              testing::ElementsAre("10.0.0.2", "10.0.0.1"));
}

TEST_F(Survey, ALaneNamedByASubnetDoesNotFollowItsAddressToALaneThatNamesTheCard) {
  add_card("eth0", "10.0.1.2/24");
  add_card("eth1", "10.0.2.2/24");
  look({"%eth0:1", "10.0.0.0/16:1"});
  std::swap(host.interfaces[0].addresses, host.interfaces[1].addresses);
  EXPECT_THAT(look({"%eth0:1", "10.0.0.0/16:1"}), testing::ElementsAre("10.0.2.2", "10.0.1.2"));
}

TEST_F(Survey, AnInterfaceKeepsItsAddressWhicheverCheckForDuplicatesEndsFirst) {
  Interface& card = add_card("eth0", "[fd00::1]/64");
  card.addresses.push_back(subnet("[fd99::1]/64"));
  EXPECT_EQ(look({"%eth0:1"})[0], "[fd00::1]");
  card.tentative = {card.addresses[0]};
  EXPECT_EQ(look({"%eth0:1"})[0], "[fd00::1] is still tentative on eth0");

  ports.clear();  // A node that starts now.
  EXPECT_EQ(look({"%eth0:1"})[0], "[fd99::1]");
  card.tentative.clear();
  EXPECT_EQ(look({"%eth0:1"})[0], "[fd99::1]");
}

TEST_F(Survey, AnInterfaceMovesToIpv4WhenThatComesAndNeverBack) {
  auto& addresses = add_card("eth0", "[fd00::1]/64").addresses;
  EXPECT_EQ(look({"%eth0:1"})[0], "[fd00::1]");
  addresses.push_back(subnet("10.0.0.1/24"));
  EXPECT_EQ(look({"%eth0:1"})[0], "10.0.0.1");
  addresses.pop_back();
  EXPECT_EQ(look({"%eth0:1"})[0], "eth0 has no address");
}

TEST_F(Survey, CardsInOneSubnetAreBoundOnlyIfTheirPacketsComeBackTheSameWay) {
  add_card("eth0", "10.0.0.1/24");
  add_card("eth1", "10.0.0.2/24");
  const auto warning_instead_of_binding = [&] {
    look({"10.0.0.2:1"});
    EXPECT_EQ(device_toward(0, "10.0.0.9"), ports[0].sharing.empty() ? "eth1" : "");
    return ports[0].sharing;
  };
  EXPECT_EQ(warning_instead_of_binding(), "");
  host.may_bind = false;
  EXPECT_THAT(warning_instead_of_binding(), HasSubstr("Linux 5.7"));
  host.interfaces[1].strict_reverse_path = true;
  EXPECT_THAT(warning_instead_of_binding(), HasSubstr("reverse path"));
  host.interfaces[0].answers_for_others = true;
  EXPECT_THAT(warning_instead_of_binding(), HasSubstr("ARP lets"));
}

TEST_F(Survey, WhereAnyCardAnswersArpDialsAreBoundOnTrialButForTheKernelsOwnChoice) {
  add_card("eth0", "10.0.0.1/24").answers_for_others = true;
  add_card("eth1", "10.0.0.2/24").answers_for_others = true;
  const SocketAddress peer = SocketAddress::parse("10.0.0.9:1").value();
  look({"%eth0:1", "%eth1:1"});
  EXPECT_EQ(depart(ports[0], ports, host, peer), Departure{ports[0].address});
  EXPECT_EQ(depart(ports[1], ports, host, peer), (Departure{ports[1].address, "eth1", true}));

  host.interfaces[1].strict_reverse_path = true;
  look({"%eth0:1", "%eth1:1"});
  EXPECT_EQ(depart(ports[1], ports, host, peer), Departure{ports[1].address});
}

TEST_F(Survey, ANetworkThatNoLaneNamesIsDialledFromItsOwnAddress) {
  add_card("eth0", "192.168.0.1/24");
  add_card("eth1", "10.0.0.1/24");
  const auto source_toward = [&](const char* peer) {
    return depart(ports[0], ports, host, SocketAddress::parse(peer).value()).from;
  };
  look({"%eth0:1"});
  EXPECT_EQ(source_toward("10.0.0.2:1"), std::nullopt);
  EXPECT_EQ(source_toward("192.168.0.2:1"), ports[0].address);
  EXPECT_EQ(source_toward("10.9.0.2:1"), ports[0].address);

  ports.clear();
  look({"%eth0:1", "%eth1:1"});
  EXPECT_EQ(source_toward("10.0.0.2:1"), ports[0].address);
}

TEST_F(Survey, ADialIsNotBoundToACardThatLacksTheBestRoute) {
  add_card("eth0", "10.0.0.1/24");
  add_card("docker0", "172.17.0.1/16");
  look({"%eth0:1"});
  EXPECT_EQ(device_toward(0, "10.9.0.1"), "");
  host.routes.push_back({subnet("0.0.0.0/0"), "eth0"});
  EXPECT_EQ(device_toward(0, "10.9.0.1"), "eth0");
  EXPECT_EQ(device_toward(0, "172.17.0.2"), "");
  EXPECT_EQ(device_toward(0, "10.0.0.1"), "") << "which is this machine";
}

}  // namespace
}  // namespace stile::ports
