// Checkups of a machine that is only described.
#include <gmock/gmock.h>

#include "lanes/ports/port_name.hpp"
#include "operations/machine.hpp"

namespace stile::operations {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;

class ACheckup : public testing::Test {
 protected:
  ACheckup() {
    config.lanes.clear();
    for (unsigned rail = 1; rail <= 3; ++rail) {
      const std::string card = "eth" + std::to_string(rail);
      const std::string address = "10.0." + std::to_string(rail) + ".1/24:0";
      const ports::Subnet subnet = ports::PortName::parse({address}).value().subnet.value();
      machine.host.interfaces.push_back({.name = card, .index = rail, .addresses = {subnet}});
      machine.host.routes.push_back({subnet, card});
      machine.mtu[card] = 9000;
      config.lanes.push_back({"%" + card + ":0"});
    }
  }

  [[nodiscard]] std::vector<std::string> troubles(ClusterSize cluster = {}) const {
    std::vector<std::string> lines;
    for (const Finding& each : examine(machine, config, cluster)) {
      if (each.level == Finding::Level::fine) continue;
      lines.push_back((each.level == Finding::Level::fault ? "fault " : "advice ") + each.subject +
                      ": " + each.text + "; " + each.remedy);
    }
    return lines;
  }

  Machine machine{
      .most_descriptors = 1 << 20,
      .sysctls = {{"net.core.somaxconn", 4096}, {"net.ipv4.ip_local_port_range", 32768}},
      .neighbours = {{.limit = 1024}}};
  Config config{.key = ClusterKey::generate()};
};

TEST_F(ACheckup, FindsNothingWrongWithASoundMachine) {
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(ACheckup, NamesACardThatIsDownOrHasNoRouteOrASmallMtu) {
  machine.host.interfaces[0].carrier = false;
  machine.host.routes.erase(machine.host.routes.begin() + 1);
  machine.mtu["eth3"] = 1500;
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("^fault lane 0.*ip link set eth1 up"),
                                      ContainsRegex("^advice lane 1.*ip route add .* dev eth2"),
                                      ContainsRegex("^advice MTU: 1500.*eth3 mtu 9000")));
}

TEST_F(ACheckup, SizesLimitsAndTheNeighbourTableByTheCluster) {
  machine.most_descriptors = 8192;
  machine.sysctls["net.core.somaxconn"] = 1024;
  EXPECT_THAT(troubles(), IsEmpty());
  EXPECT_THAT(troubles({.hosts = 512}),
              ElementsAre(ContainsRegex("ulimit -Hn 32768"), ContainsRegex("somaxconn=4096"),
                          ContainsRegex("^fault neighbours.*need 1536.*gc_thresh3=8192")));
}

TEST_F(ACheckup, FindsAMissingKeyAndAGpuWithNoDriver) {
  config.key.reset();
  machine.driver_error = Error(Errc::system, "no libcuda");
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("^fault key.*stile keygen")));
  machine.has_gpu = true;
  EXPECT_THAT(troubles().back(), ContainsRegex("^fault GPU: no libcuda"));
}

TEST_F(ACheckup, LooksAtEveryRanksGroupOfCards) {
  config.cards = "eth1; eth2, eth3";
  EXPECT_THAT(troubles(), IsEmpty());
  config.cards = "eth1; eth2; eth4, eth5";
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("^advice cards: .eth4,eth5. has no fabric")));
}

TEST_F(ACheckup, FindsPortsThatRanksCannotShare) {
  config.ports = "7000-7003";
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("8 ranks may need 24, and there are 4")));
  config.ports = "40000-40063";
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("ip_local_reserved_ports=40000-40063")));
  config.lanes[0].listen = "%eth1:7000";
  EXPECT_THAT(troubles(), ElementsAre(ContainsRegex("only one process")));
}

}  // namespace
}  // namespace stile::operations
