// Which cards the bytes really take, by the kernel's count, for each way of wiring two machines.
#include <fmt/core.h>
#include <poll.h>
#include <sys/resource.h>

#include <csignal>

#include "lanes/socket.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class Rails : public TwoMachines {
 protected:
  /// The fabric goes first, so that nothing can be said to have come of an earlier connection.
  void expect_the_fallback_to_outlive_the_fabric() {
    for (unsigned rail = 0; rail < 3; ++rail) network->break_switch(rail);
    await_puts_by({"mgmt"});
  }
};

TEST_F(Rails, ThreeAgainstTwoUseTheTwoAndKeepTheirFallback) {
  wire_rails(*a, 3);
  wire_rails(*b, 2);
  start_target("10.0.0.2:7000,10.0.1.2:7000,+192.168.0.2:7000");
  start_origin("10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000");
  await_puts_by({"eth0", "eth1"});
  expect_the_fallback_to_outlive_the_fabric();
}

TEST_F(Rails, TwoAgainstThreeLeaveTheThirdAloneThoughTheDefaultRouteWouldReachIt) {
  wire_rails(*a, 2);
  wire_rails(*b, 3);
  a->ip("route add default via 192.168.0.2");
  start_target("10.0.0.2:7000,10.0.1.2:7000,10.0.2.2:7000,+192.168.0.2:7000");
  start_origin("10.0.0.1:7000,10.0.1.1:7000,+192.168.0.1:7000");
  await_puts_by({"eth0", "eth1"});
  const LaneSnapshot third = origin->snapshot().endpoints.at(0).lanes.at(2);
  EXPECT_EQ(third.sent_bytes, 0U);
  EXPECT_EQ(third.state, LaneState::idle);
  EXPECT_THAT(origin_log(), Not(HasSubstr("warning")));
  expect_the_fallback_to_outlive_the_fabric();
}

TEST_F(Rails, MayBeListedInAnyOrderAndAreCountedAndFaultedInOurOwn) {
  wire_rails(*a, 3);
  wire_rails(*b, 3);
  b->set("ipv4/conf/all/rp_filter", 1);  // So that it hears nobody from another rail.
  start_target("+192.168.0.2:7000,10.0.2.2:7000,10.0.0.2:7000,10.0.1.2:7000");
  start_origin("10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000");
  must(origin->inject({.action = FaultAction::kill, .lane = 1}));
  await_puts_by({"eth0", "eth2"});
  EXPECT_LT(a->sent_bytes("eth1"), kRealTrafficBytes);
  EXPECT_EQ(origin->snapshot().lanes.at(1).sent_bytes, 0U);
  EXPECT_GT(origin->snapshot().lanes.at(0).sent_bytes, 0U);
  await_origin_log("[warning] lane 1 to 192.168.0.2:7000: down");

  origin->clear_faults();
  await_puts_by({"eth1"});
  expect_the_fallback_to_outlive_the_fabric();
}

// The kernel asks for an unknown neighbour only once a second, which is too late in an outage.
TEST_F(Rails, TheFallbacksNeighbourIsKnownBeforeItIsEverDialled) {
  wire_rails(*a, 1);
  wire_rails(*b, 1);
  // So that no slow moment can make it known by a dial.
  a->ip("rule add ipproto tcp to 192.168.0.2 prohibit");
  start_target("10.0.0.2:7000,+192.168.0.2:7000");
  start_origin("10.0.0.1:7000,+192.168.0.1:7000");
  ASSERT_EQ(put(), Errc::ok);
  await("the neighbour",
        [&] { return a->ip("neighbour show to 192.168.0.2").find("lladdr") != std::string::npos; });
}

TEST_F(Rails, ANodeWithoutAFallbackStillReachesItsPeers) {
  wire_rails(*a, 3);
  wire_rails(*b, 2);
  start_target("10.0.0.2:7000,10.0.1.2:7000,+192.168.0.2:7000");
  start_origin("10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000");
  expect_the_fallback_to_outlive_the_fabric();
}

TEST_F(Rails, APeerIsFoundByItsFallbackAloneWhileTheFabricIsGone) {
  wire_rails(*a, 3);
  wire_rails(*b, 3);
  start_target("%eth0:7000,%eth1:7000,%eth2:7000,+%mgmt:7000");
  start_origin("%eth0:7000,%eth1:7000,%eth2:7000,+%mgmt:7000");
  for (unsigned rail = 0; rail < 3; ++rail) network->break_switch(rail);
  EXPECT_EQ(must(origin->resolve("192.168.0.2:7000")), target->address);
  endpoint = origin->connect(must(Address::parse("192.168.0.2:7000")));
  await_puts_by({"mgmt"});
}

TEST_F(Rails, ThatAreRoutedArePairedInOrderAndEachLeavesByItsOwnCard) {
  network->set("ipv4/ip_forward", 1);
  for (unsigned rail = 0; rail < 3; ++rail) {
    for (const auto& [machine, side] : {std::pair{&*a, 1U}, {&*b, 2U}}) {
      const unsigned to_switch = rail + 4 * (side - 1);
      const std::string card = fmt::format("eth{}", rail);
      network->plug(*machine, card, to_switch, fmt::format("10.{}.{}.1/24", side, rail));
      network->ip(fmt::format("address add 10.{}.{}.254/24 dev net{}", side, rail, to_switch));
      machine->ip(fmt::format("route add default via 10.{}.{}.254 metric {}", side, rail, rail));
    }
  }
  start_target("10.2.0.1:7000,10.2.1.1:7000,10.2.2.1:7000");
  start_origin("10.1.0.1:7000,10.1.1.1:7000,10.1.2.1:7000");
  await_puts_by({"eth0", "eth1", "eth2"});
}

// Any card answers ARP for any address, so packets come in by cards that they are not for.
TEST_F(Rails, OnOneSwitchWorkWhicheverCardTheirPacketsComeInBy) {
  for (const auto& [machine, host] : {std::pair{&*a, 1}, {&*b, 2}}) {
    network->plug(*machine, "eth0", 0, fmt::format("10.0.0.{}/24", host));
    network->plug(*machine, "eth1", 0, fmt::format("10.0.1.{}/24", host));
    machine->ip(fmt::format("link set dev eth0 address 02:00:00:00:00:0{}", host));
  }
  a->ip("neighbour replace 10.0.1.2 lladdr 02:00:00:00:00:02 dev eth1");
  b->ip("neighbour replace 10.0.1.1 lladdr 02:00:00:00:00:01 dev eth1");
  start_target("%eth0:7000,%eth1:7000");
  start_origin("%eth0:7000,%eth1:7000");
  await_puts_by({"eth0", "eth1"});
}

TEST_F(Rails, AnAddressOnLoopbackThatIsRoutedWorksAsBefore) {
  wire_rails(*a, 1);
  wire_rails(*b, 1);
  a->ip("address add 172.16.0.1/32 dev lo");
  b->ip("address add 172.16.0.2/32 dev lo");
  a->ip("route add 172.16.0.2 via 10.0.0.2");
  b->ip("route add 172.16.0.1 via 10.0.0.1");
  start_target("172.16.0.2:7000,172.16.0.2:7001");
  start_origin("172.16.0.1:7000,172.16.0.1:7001");
  await_puts_by({"eth0"});
  EXPECT_THAT(origin_log(), Not(HasSubstr("warning")));
}

class OneSubnet : public TwoMachines {
 protected:
  static constexpr auto kLanesOfA =
      "10.0.0.10:7000,10.0.0.11:7000,10.0.0.12:7000,+192.168.0.1:7000";
  static constexpr auto kLanesOfB =
      "10.0.0.20:7000,10.0.0.21:7000,10.0.0.22:7000,+192.168.0.2:7000";

  void wire(bool strict_arp) {
    for (const Machine* machine : {&*a, &*b}) {
      if (strict_arp) keep_arp_to_each_card(*machine);
      wire_one_subnet(*machine);
    }
  }
  void expect_every_card_to_be_used_both_ways() {
    await_puts_by({"eth0", "eth1", "eth2"});
    await_gets_by({"eth0", "eth1", "eth2"});
    EXPECT_THAT(origin_log(), Not(HasSubstr("port_shared")));
  }
  [[nodiscard]] std::string ping(Arguments arguments) const {
    arguments.insert(arguments.begin(), {"ping", "10.0.0.20:7000"});
    return a->inside([&] { return run_stile(arguments).out; });
  }
  [[nodiscard]] std::string file_for_every_host() const {
    const std::string lane = "[[lane]]\nlisten = \"10.0.0.0/24:7000\"\n";
    return directory.write("agent.toml",
                           "insecure = true\n" + lane + lane + lane +
                               "[[lane]]\nlisten = \"%mgmt:7000\"\nfallback = true\n");
  }
};

TEST_F(OneSubnet, LanesGivenByAddressEachUseTheirOwnCard) {
  wire(true);
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  expect_every_card_to_be_used_both_ways();
}

TEST_F(OneSubnet, AnEndpointThatIsGivenTheLastLaneAloneUsesEveryCard) {
  wire(true);
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  endpoint = origin->connect(must(Address::parse("10.0.0.22:7000")));
  expect_every_card_to_be_used_both_ways();
  EXPECT_THAT(origin_log(), Not(HasSubstr("warning")));
}

TEST_F(OneSubnet, OneListOfNamesServesBothMachines) {
  wire(true);
  const std::string lanes = "10.0.0.0/24:7000,10.0.0.0/24:7000,10.0.0.0/24:7000,+%mgmt:7000";
  start_target(lanes);
  start_origin(lanes);
  EXPECT_EQ(lanes_of(target->address), kLanesOfB);
  expect_every_card_to_be_used_both_ways();
  EXPECT_THAT(ping({"-c", file_for_every_host()}),
              AllOf(Not(HasSubstr("failed")), Not(HasSubstr("warning")), HasSubstr("lane 3")));
}

TEST_F(OneSubnet, InIpv6NeedsNoSettings) {
  for (const auto& [machine, host] : {std::pair{&*a, 1}, {&*b, 2}}) {
    for (unsigned card = 0; card < 3; ++card) {
      network->plug(*machine, fmt::format("eth{}", card), 0,
                    fmt::format("fd00::{}{}/64", host, card));
    }
  }
  start_target("[fd00::20]:7000,[fd00::21]:7000,[fd00::22]:7000");
  start_origin("[fd00::]/64:7000,%eth1:7000,[fd00::]/64%eth2:7000");
  expect_every_card_to_be_used_both_ways();

  EXPECT_EQ(must(origin->resolve("[fd00::12]:7000")), origin->address());
}

// The kernel's route to the subnet is still by the first card, which leads nowhere.
TEST_F(OneSubnet, TheOtherCardsCanBeDialledWhileTheFirstHasNoCable) {
  wire(true);
  network->pull_cable(*a, "eth0");
  network->pull_cable(*b, "eth0");
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  await_puts_by({"eth1", "eth2"});
}

TEST_F(OneSubnet, ACardThatIsMadeAnewIsBoundToAnew) {
  wire(true);
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  await_puts_by({"eth1"});
  for (const auto& [machine, address] : {std::pair{&*a, "10.0.0.11/24"}, {&*b, "10.0.0.21/24"}}) {
    // The target sees nothing of it but that the card has another index.
    target->program.stop();
    machine->ip("link delete dev eth1");
    network->plug(*machine, "eth1", 0, address);
    target->program.signal(SIGCONT);
  }
  a->ip("neighbour flush all");
  b->ip("neighbour flush all");
  expect_every_card_to_be_used_both_ways();
}

TEST_F(OneSubnet, WithArpAsItComesStillWorksAndEveryoneIsWarned) {
  wire(false);
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  EXPECT_EQ(put(), Errc::ok);
  EXPECT_EQ(get(), Errc::ok);

  const std::string why =
      "eth1 is in one subnet with eth0, eth2, and ARP lets them share one card: "
      "set net.ipv4.conf.all.arp_ignore=1";
  await_origin_log("[warning] lane 1: port_shared (" + why);
  await_target_log("[warning] lane 1: port_shared (" + why);
  EXPECT_THAT(ask_target({"status"}), HasSubstr(why));
  EXPECT_THAT(ping({"-c", file_for_every_host()}), HasSubstr(why));
}

class OneSubnetWithArpAsItComes : public OneSubnet {
 protected:
  /// What the target's kernel believes, whatever it hears from now on.
  void send_answers_for(unsigned address, unsigned to_card) {
    a->ip(fmt::format("link set dev eth{0} address 02:00:00:00:00:0{0}", to_card));
    b->ip(fmt::format("neighbour replace 10.0.0.1{} lladdr 02:00:00:00:00:0{} dev eth0", address,
                      to_card));
  }
  /// On a busy machine a bound dial may be so slow that the next, which is not bound, wins the
  /// lane. So those of lanes 1 and 2 are lost until the lanes are up.
  void connect_by_every_card() {
    a->run(
        "nft 'add table ip unbound; add chain ip unbound out { type filter hook output priority 0; "
        "}; "
        "add rule ip unbound out oifname eth0 ip saddr { 10.0.0.11, 10.0.0.12 } drop'");
    start_origin(kLanesOfA);
    await_puts_by({"eth0", "eth1", "eth2"});
    a->run("nft delete table ip unbound");
  }

  void await_every_fabric_lane_to_deliver() {
    const auto sent = [&](unsigned lane) { return origin->snapshot().lanes.at(lane).sent_bytes; };
    const std::array before = {sent(0), sent(1), sent(2)};
    await("every fabric lane to deliver", [&] {
      EXPECT_EQ(put(), Errc::ok);
      // More than a deaf connection could take into its socket.
      return std::ranges::all_of(std::array{0U, 1U, 2U}, [&](unsigned lane) {
        return sent(lane) - before[lane] > 32 * kMiB;
      });
    });
  }
};

TEST_F(OneSubnetWithArpAsItComes, PutsLeaveByEveryCard) {
  wire(false);
  start_target(kLanesOfB);
  connect_by_every_card();
}

TEST_F(OneSubnetWithArpAsItComes, LanesWhoseAnswersMoveToAnotherCardGoOnUnbound) {
  wire(false);
  start_target(kLanesOfB);
  connect_by_every_card();
  for (unsigned address = 0; address < 3; ++address) send_answers_for(address, 0);
  await_every_fabric_lane_to_deliver();
  endpoint = origin->connect(target->address);
  await_every_fabric_lane_to_deliver();
}

TEST_F(OneSubnetWithArpAsItComes, AnEndpointNeverHasAllItsLanesOnTrial) {
  wire(false);
  start_target(kLanesOfB);
  start_origin("10.0.0.11:7000,10.0.0.12:7000,+192.168.0.1:7000");
  await_puts_by({"eth0"});
  EXPECT_LT(a->sent_bytes("eth1") + a->sent_bytes("eth2"), kRealTrafficBytes);
}

TEST_F(OneSubnet, ACardThatMayAskArpInAnothersNameIsWarnedOfThoughAllAreBound) {
  wire(true);
  b->set("ipv4/conf/all/arp_announce", 0);
  start_target(kLanesOfB);
  EXPECT_THAT(ask_target({"status"}),
              testing::ContainsRegex("eth1 +yes +up +[^\n]+net.ipv4.conf.all.arp_announce=2"));
}

TEST_F(OneSubnet, PingWithoutAFileSaysThatItTriedOneCard) {
  wire(true);
  start_target(kLanesOfB);
  EXPECT_THAT(ping({}), HasSubstr("warning: lanes 0, 1, 2 all left from 10.0.0.10, by one card"));
}

TEST_F(OneSubnet, LanesOnOneCardAreWarnedOf) {
  wire_rails(*b, 1);
  start_target("10.0.0.2:7000,+10.0.0.2:7001");
  await_target_log("[warning] lane 1: port_shared (lanes 0, 1 are all on eth0");
}

TEST_F(OneSubnet, NodesOnOneMachineTalkWhateverBecomesOfItsCables) {
  wire(true);
  start_target("10.0.0.12:8000,10.0.0.10:8000,10.0.0.11:8000", &*a);
  start_origin(kLanesOfA);
  for (const char* card : {"eth0", "eth1", "eth2", "mgmt"}) network->pull_cable(*a, card);
  await("every lane to deliver", [&] {
    EXPECT_EQ(put(), Errc::ok);
    const auto lanes = origin->snapshot().endpoints.at(0).lanes;
    return std::ranges::all_of(lanes, [](const auto& lane) { return lane.sent_bytes > 0; });
  });
  EXPECT_EQ(must(origin->resolve("10.0.0.11:7000")), origin->address());
}

TEST_F(OneSubnet, StrangersWhoReachALaneByTwoCardsShareItsPlaces) {
  constexpr std::ptrdiff_t kDescriptors = 256;
  wire(true);
  start_target(kLanesOfB);
  rlimit before{};
  ::getrlimit(RLIMIT_NOFILE, &before);
  const rlimit few{kDescriptors, before.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &few);
  start_origin("10.0.0.10:7000,10.0.0.11:7000");
  ::setrlimit(RLIMIT_NOFILE, &before);

  b->ip("route add 10.0.0.10 via 192.168.0.1 table 9");
  b->ip("rule add from 192.168.0.2 table 9");
  std::vector<lanes::Socket> strangers;
  const SocketAddress lane = origin->address().lanes[0].socket;
  for (std::ptrdiff_t count = 0; count < kDescriptors; ++count) {
    const auto from =
        must(SocketAddress::resolve(count % 2 == 0 ? "10.0.0.20:0" : "192.168.0.2:0"));
    strangers.push_back(b->inside([&] { return must(lanes::Socket::dial(from, lane)); }));
  }
  const auto count_with = [&](short event) {
    return std::ranges::count_if(strangers, [&](const lanes::Socket& stranger) {
      pollfd watched{.fd = stranger.fd(), .events = event, .revents = 0};
      return ::poll(&watched, 1, 0) == 1;
    });
  };
  await("all have been challenged", [&] {
    const std::ptrdiff_t challenged = count_with(POLLIN);
    // Each thread may be in the middle of closing one.
    EXPECT_LE(challenged - count_with(POLLRDHUP), kDescriptors / 2 / 2 + 2);
    return challenged == kDescriptors || HasFailure();
  });
}

TEST_F(OneSubnet, APortThatIsBoundToItsCardIsStillInUseToASecondNode) {
  wire(true);
  start_target(kLanesOfB);
  EXPECT_THAT(b->inside([] { return Node::start(config_of("10.0.0.21:7000")); }),
              FailsWith(Errc::system, "in use"));
}

}  // namespace
}  // namespace stile::test
