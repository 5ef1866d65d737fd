// Nodes that are not alike, on rails that each have routes of their own.
#include <fmt/core.h>

#include "lanes/ports/pairing.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

/// Rail R is 10.R.0.0/16, with a /24 for each machine. Neither hears a packet from another rail.
class RoutedRails : public TwoMachines {
 protected:
  void wire() {
    network->set("ipv4/ip_forward", 1);
    for (const auto& [machine, side] : {std::pair{&*a, 1U}, {&*b, 2U}}) {
      machine->set("ipv4/conf/all/rp_filter", 1);
      for (unsigned rail = 0; rail < 2; ++rail) {
        const unsigned to_switch = rail + 4 * (side - 1);
        network->plug(*machine, fmt::format("eth{}", rail), to_switch,
                      fmt::format("10.{}.{}.1/24", rail, side));
        network->ip(fmt::format("address add 10.{}.{}.254/24 dev net{}", rail, side, to_switch));
        machine->ip(fmt::format("route add 10.{0}.0.0/16 via 10.{0}.{1}.254", rail, side));
      }
    }
  }
};

TEST_F(RoutedRails, RanksThatPreferDifferentCardsOutliveOneCable) {
  wire();
  start_target("%eth0:7000,+%eth1:7000");
  Config config = config_of("%eth0:7000,%eth1:7000");
  config.cards = "eth1";
  start_origin(config);
  await_puts_by({"eth0"});
  network->pull_cable(*b, "eth0");
  await_puts_by({"eth1"});
}

TEST_F(RoutedRails, APeerWhoseFirstCardHasNoAddressIsReachedByItsSecond) {
  wire();
  b->ip("address flush dev eth0");
  start_target("%eth0:7000,%eth1:7000");
  start_origin("%eth0:7000,%eth1:7000");
  await_puts_by({"eth1"});
}

TEST_F(RoutedRails, APeersOnlyLaneIsDialledFromTheCardThatHasARoute) {
  wire();
  a->ip("route del 10.0.0.0/16");
  a->ip("route del 10.1.0.0/16");
  a->ip("route add default via 10.1.1.254");
  const std::array names{must(ports::PortName::parse({"%eth0:0"})),
                         must(ports::PortName::parse({"%eth1:0"}))};
  const auto own_lane = [&] {
    const ports::Host host = must(a->inside([] { return ports::Host::read(); }));
    const auto ours = ports::survey(names, host, {}, [](const SocketAddress&) { return false; });
    return ports::pair_lanes(ours, must(Address::parse("10.1.2.1:7000")), host.routes).at(0);
  };
  EXPECT_EQ(own_lane(), 1U);
  for (const char* change :
       {"rule add fwmark 2 table 2004", "route add default via 10.1.1.254 table 2004",
        "route add local 10.9.0.0/16 dev lo table 2004", "-6 route add default dev eth0 table 9",
        "rule add from 10.0.1.1 table 9", "route add 10.0.1.0/24 dev eth0 table 9"}) {
    a->ip(change);
    EXPECT_EQ(own_lane(), 1U) << change;
  }
  for (const char* way : {"via 10.0.1.254", "nexthop via 10.1.1.254 nexthop via 10.0.1.254"}) {
    a->ip(fmt::format("route replace default table 9 {}", way));
    EXPECT_EQ(own_lane(), 0U) << way;
  }
}

TEST_F(RoutedRails, ASenderThatPrefersNoCardUsesThoseThatItsPeerDoesNotPrefer) {
  wire();
  wire_rails(*a, 0);
  wire_rails(*b, 0);
  start_target("%eth0:7000,+%eth1:7000,+%mgmt:7000");
  start_origin("%eth0:7000,%eth1:7000,+%mgmt:7000");
  await_puts_by({"eth0"});
  network->pull_cable(*b, "eth0");
  network->pull_cable(*b, "mgmt");
  await_puts_by({"eth1"});
}

}  // namespace
}  // namespace stile::test
