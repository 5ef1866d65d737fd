// Nodes that are not alike, on rails that each have routes of their own.
#include <fmt/core.h>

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
