// Several nodes on one host, with one configuration.
#include "lanes/ports/ranks.hpp"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "stile/metrics.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Ranks, ThatStartAtOnceFillARangeOfPortsAndOneMoreIsToldSo) {
  Config config = must(Config::on_host(ports::host_of(private_lanes(1).lanes[0].socket)));
  config.ports = "21000-21031";
  std::vector<std::future<Node>> starting(8);
  for (auto& each : starting)
    each = std::async(std::launch::async, [&] { return must(Node::start(config)); });
  std::vector<Node> ranks;
  std::set<std::uint16_t> taken;
  for (auto& each : starting) {
    const Address address = ranks.emplace_back(each.get()).address();
    for (const LaneAddress& lane : address.lanes) taken.insert(lane.socket.port);
  }
  EXPECT_EQ(taken.size(), 32U);
  EXPECT_EQ(*taken.begin(), 21000);
  EXPECT_EQ(*taken.rbegin(), 21031);
  EXPECT_THAT(Node::start(config), FailsWith(Errc::system, "every port of 21000-21031 is in use"));
}

TEST(Ranks, ARangeThatMakesNoSenseIsRefused) {
  for (const char* text : {"7000", "0-9", "9-8", "1-65536", "a-b", "1-2-3"})
    EXPECT_THAT(Node::start({.ports = text}), FailsWith(Errc::invalid_argument, "7000-7063"))
        << text;
}

using RanksOnRails = TwoMachines;

TEST_F(RanksOnRails, UseTheirOwnCardAndTheOthersOnlyWhenItFails) {
  wire_rails(*a, 3);
  wire_rails(*b, 3);
  const std::string lanes = "%eth0:0,%eth1:0,%eth2:0";
  start_target("+%eth0:0,%eth1:0,+%eth2:0");
  Config config = config_of(lanes);
  config.cards = "eth1";
  start_origin(config);
  EXPECT_EQ(std::ranges::count(origin->address().lanes, true, &LaneAddress::fallback), 2);
  await_puts_by({"eth1"});
  network->pull_cable(*a, "eth1");
  EXPECT_EQ(put(), Errc::ok);
}

TEST_F(RanksOnRails, ReachARankThatPrefersARailToWhichTheirsIsNotRouted) {
  wire_rails(*a, 3);
  wire_rails(*b, 3);
  b->run("sh -c 'echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter'");
  start_target("%eth0:0,+%eth1:0");
  Config config = config_of("%eth0:0,%eth1:0");
  config.cards = "eth1";
  start_origin(config);
  EXPECT_EQ(put(), Errc::ok);
}

TEST_F(RanksOnRails, CountBytesAsTheFallbacksByTheKindOfThePeersLane) {
  wire_rails(*a, 2);
  wire_rails(*b, 2);
  Config config = config_of("%eth0:0,%eth1:0");
  config.cards = "eth1";
  const auto fallback_bytes = [&] {
    const std::string series = "\nstile_fallback_sent_bytes_total ";
    const std::string text = MetricsServer::text(*origin);
    return std::stod(text.substr(text.find(series)).substr(series.size()));
  };
  start_target("%eth0:0,+%eth1:0");
  start_origin(config);
  ASSERT_EQ(put(), Errc::ok);
  network->pull_cable(*a, "eth0");
  ASSERT_EQ(put(), Errc::ok);
  const double while_open = fallback_bytes();
  EXPECT_GE(while_open, 8 * kMiB);
  endpoint->close();
  EXPECT_GE(fallback_bytes(), while_open);
  EXPECT_EQ(fallback_bytes(), origin->snapshot().lanes[1].sent_bytes);
}

// NOLINTBEGIN(concurrency-mt-unsafe): it starts no thread.
TEST(Ranks, TakeTheirGroupOfCardsAndKnowAnRdmaDeviceByItsInterface) {
  const ScratchDirectory directory;
  std::filesystem::create_directories(directory / "mlx5_1/device/net/ib1");
  const auto own = [&](const char* cards, std::optional<std::size_t> gpu = {}) {
    return ports::own_cards(cards, gpu, directory / ".");
  };
  ::setenv("LOCAL_RANK", "3", 1);
  EXPECT_THAT(own("eth1; eth2, eth3"), ElementsAre("eth2", "eth3"));
  EXPECT_THAT(own("eth1; eth2, eth3", 2), ElementsAre("eth2", "eth3"));
  ::unsetenv("LOCAL_RANK");
  EXPECT_THAT(own("eth1; eth2, eth3", 2), ElementsAre("eth1"));
  EXPECT_THAT(own("eth1; eth2, eth3"), IsEmpty());
  EXPECT_THAT(own("mlx5_1"), ElementsAre("mlx5_1", "ib1"));
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace stile::test
