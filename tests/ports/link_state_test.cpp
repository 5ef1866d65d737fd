// Ports that come late, lose their cable, or are made anew while a node runs.
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <future>

#include "lanes/ports/host.hpp"
#include "stile/metrics.hpp"
#include "stile/shared_region.hpp"
#include "support/pair.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

constexpr auto kLanesOfA = "10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000";
constexpr auto kLanesOfB = "10.0.0.2:7000,10.0.1.2:7000,10.0.2.2:7000,+192.168.0.2:7000";
constexpr auto kByInterface = "%eth0:7000,%eth1:7000,%eth2:7000,+%mgmt:7000";

class Ports : public TwoMachines {
 protected:
  void SetUp() override {
    TwoMachines::SetUp();
    if (IsSkipped()) return;
    wire_rails(*a, 3);
    wire_rails(*b, 3);
  }

  void await_announcement(const std::string& address) const {
    await("the announcement of " + address, [&] {
      std::string line;
      std::getline(std::ifstream(directory / "announcement"), line);
      return line.starts_with("address=" + address + "@");
    });
  }
};

TEST_F(Ports, AnAddressIsAnnouncedEvenIfItsCardHasNoCarrier) {
  b->ip("address flush dev eth1");
  network->pull_cable(*b, "eth1");
  await("the carrier has gone",
        [&] { return b->ip("link show eth1").find("NO-CARRIER") != std::string::npos; });
  start_target(kByInterface);
  b->ip("address add 10.0.1.2/24 dev eth1");
  await_announcement(kLanesOfB);
}

TEST_F(Ports, AnAnnouncementThatCouldNotBeWrittenIsTriedAgain) {
  b->ip("address flush dev eth1");
  start_target(kByInterface);
  std::filesystem::path aside = directory.path();
  aside += "-aside";
  std::filesystem::rename(directory.path(), aside);
  b->ip("address add 10.0.1.2/24 dev eth1");
  await_target_log("cannot write");
  std::filesystem::rename(aside, directory.path());
  await_announcement(kLanesOfB);
}

TEST_F(Ports, AnAddressThatIsNotThereYetIsWarnedOfAndThenTakenUp) {
  a->ip("address flush dev eth1");
  b->ip("address flush dev eth1");
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  await_target_log("[warning] lane 1: port_down (this machine has no address 10.0.1.2)");
  await_origin_log("[warning] lane 1: port_down (this machine has no address 10.0.1.1)");
  await_puts_by({"eth0", "eth2"});

  a->ip("address add 10.0.1.1/24 dev eth1");
  b->ip("address add 10.0.1.2/24 dev eth1");
  await_puts_by({"eth1"});
  await_target_log("lane 1: port_up (10.0.1.2:7000 on eth1)");
}

TEST_F(Ports, ANodeWithNoAddressAtAllSaysSo) {
  const auto start = [&](const char* lanes) {
    return a->inside([&] { return Node::start(config_of(lanes)); });
  };
  EXPECT_THAT(start(kLanesOfB), FailsWith(Errc::system, "no other lane has an address either"));
  EXPECT_THAT(start("%eht0:7000"), FailsWith(Errc::system, "there is no interface eht0"));
}

TEST_F(Ports, ALoopbackAddressThatIsMissingIsNotWaitedFor) {
  a->set("ipv6/conf/lo/disable_ipv6", 1);
  EXPECT_THAT(a->inside([] { return Node::start(config_of("[::1]:0")); }),
              FailsWith(Errc::system, "Cannot assign"));
}

TEST_F(Ports, AnInterfaceThatComesLateJoinsTheAddressEverywhere) {
  b->ip("link delete dev eth1");
  start_target(kByInterface);
  start_origin(kByInterface);
  EXPECT_EQ(lanes_of(target->address), "10.0.0.2:7000,10.0.2.2:7000,+192.168.0.2:7000");
  await_target_log("[warning] lane 1: port_down (there is no interface eth1)");
  await_puts_by({"eth0", "eth2"});

  network->plug(*b, "eth1", 1, "10.0.1.2/24");
  await_announcement(kLanesOfB);
  // An endpoint from before hears of it with its next connection.
  must(origin->inject({.action = FaultAction::kill, .lane = 0, .duration = 0us}));
  await_puts_by({"eth0", "eth1", "eth2"});
  const Address found = must(origin->resolve("10.0.0.2:7000"));
  EXPECT_EQ(lanes_of(found), kLanesOfB);
  endpoint = origin->connect(found);
  await_puts_by({"eth0", "eth1", "eth2"});
}

TEST_F(Ports, ALateLaneIsTakenUpByEndpointsWhoseConnectionsAreAllWell) {
  b->ip("address flush dev eth1");
  start_target(kByInterface);
  start_origin(kByInterface);
  // Or a slow moment would have them dial their fallback, and hear of it so.
  must(origin->inject({.action = FaultAction::kill, .lane = 3}));
  await_puts_by({"eth0", "eth2"});
  std::optional<Endpoint> given_one_lane = origin->connect(must(Address::parse("10.0.2.2:7000")));
  std::swap(endpoint, given_one_lane);
  await_puts_by({"eth0", "eth2"});

  b->ip("address add 10.0.1.2/24 dev eth1");
  await_announcement(kLanesOfB);
  await_puts_by({"eth0", "eth1", "eth2"});
  std::swap(endpoint, given_one_lane);
  await_puts_by({"eth0", "eth1", "eth2"});
}

TEST_F(Ports, AnAddressThatWasWholeBeforeALaneCameLeadsToThatLaneToo) {
  b->ip("address flush dev eth1");
  start_target(kByInterface);
  const Address early = target->address;
  b->ip("address add 10.0.1.2/24 dev eth1");
  await_announcement(kLanesOfB);
  start_origin(kByInterface);

  endpoint = origin->connect(must(Address::parse("10.0.0.2:7000,10.0.2.2:7000")));
  await_puts_by({"eth0", "eth2"});
  EXPECT_LT(a->sent_bytes("eth1"), kRealTrafficBytes) << "a choice of lanes is kept to";
  endpoint = origin->connect(early);
  await_puts_by({"eth0", "eth1", "eth2"});
}

TEST_F(Ports, OurOwnLanesKeepTheirNumbersAndTheNodeItsNameWhenTheFirstComesLate) {
  a->ip("address flush dev eth0");
  start_target(kByInterface);
  start_origin(kByInterface);
  const Address& early = origin->address();
  must(origin->inject({.action = FaultAction::kill, .lane = 3}));
  await_puts_by({"eth1", "eth2"});
  EXPECT_EQ(origin->snapshot().lanes.at(0).sent_bytes, 0U);

  a->ip("address add 10.0.0.1/24 dev eth0");
  await_puts_by({"eth0"});
  EXPECT_EQ(lanes_of(origin->address()),
            "10.0.1.1:7000,10.0.0.1:7000,10.0.2.1:7000,+192.168.0.1:7000");
  EXPECT_EQ(lanes_of(early), "10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000");
}

TEST_F(Ports, ANodeThatRestartsWithOnlyItsFallbackAnswersToItsWholeAddress) {
  for (const char* card : {"eth0", "eth1", "eth2"}) b->ip(fmt::format("address flush {}", card));
  start_target(kByInterface);
  start_origin(kByInterface);
  await_puts_by({"mgmt"});
  endpoint = origin->connect(must(Address::parse(kLanesOfB)));
  await_puts_by({"mgmt"});
}

TEST_F(Ports, AnInterfaceThatIsDeletedAndMadeAnewIsTakenUpAgain) {
  keep_arp_to_each_card(*a);
  keep_arp_to_each_card(*b);
  start_target(kByInterface);
  start_origin(kByInterface);
  EXPECT_THAT(ask_target({"status"}), ContainsRegex("10.0.1.2:7000 +eth1 +yes +up"));
  await_puts_by({"eth1"});
  for (const auto& [machine, address] : {std::pair{&*a, "10.0.1.1/24"}, {&*b, "10.0.1.2/24"}}) {
    machine->ip("link delete dev eth1");
    EXPECT_EQ(put(), Errc::ok);
    network->plug(*machine, "eth1", 1, address);
  }
  await_puts_by({"eth1"});
  await_gets_by({"eth1"});
}

TEST_F(Ports, AnInterfaceThatIsRenumberedListensOnItsNewAddress) {
  start_target(kByInterface);
  start_origin(kByInterface);
  b->ip("address flush dev eth2");
  b->ip("address add 10.0.2.9/24 dev eth2");
  await_announcement("10.0.0.2:7000,10.0.1.2:7000,10.0.2.9:7000,+192.168.0.2:7000");
  endpoint = origin->connect(must(origin->resolve("10.0.2.9:7000")));
  await_puts_by({"eth2"});
}

TEST_F(Ports, TwoCardsThatExchangeTheirAddressesBothComeBack) {
  for (const Machine* machine : {&*a, &*b}) keep_arp_to_each_card(*machine);
  start_target("%eth0:7000,%eth1:7000");
  for (const Machine* machine : {&*a, &*b}) {
    for (const char* card : {"eth0", "eth1"}) machine->ip(fmt::format("address flush {}", card));
  }
  a->ip("address add 10.0.1.1/24 dev eth0");
  a->ip("address add 10.0.0.1/24 dev eth1");
  // So that it finds both changes at one look.
  target->program.stop();
  b->ip("address add 10.0.1.2/24 dev eth0");
  b->ip("address add 10.0.0.2/24 dev eth1");
  target->program.signal(SIGCONT);

  await_announcement("10.0.1.2:7000,10.0.0.2:7000");
  start_origin("%eth0:7000,%eth1:7000");
  await_puts_by({"eth0", "eth1"});
  await_gets_by({"eth0", "eth1"});
  EXPECT_THAT(target->program.err(), testing::Not(HasSubstr("cannot listen")));
}

TEST_F(Ports, SoDoTheCardsOfTwoNodesOnOneMachine) {
  const auto start_on = [&](const char* lane) {
    return b->inside([&] { return must(Node::start(config_of(lane))); });
  };
  const Node first = start_on("%eth0:7000");
  const Node second = start_on("%eth1:7000");
  for (const char* card : {"eth0", "eth1"}) b->ip(fmt::format("address flush {}", card));
  b->ip("address add 10.0.1.2/24 dev eth0");
  b->ip("address add 10.0.0.2/24 dev eth1");
  await("each node to listen where its card now is", [&] {
    return lanes_of(first.address()) == "10.0.1.2:7000" &&
           lanes_of(second.address()) == "10.0.0.2:7000";
  });
}

TEST_F(Ports, AnAddressThatMovesToAnotherNodesCardIsAnnouncedByThatOneAlone) {
  const auto start_on = [&](const char* lanes) {
    return b->inside([&] { return must(Node::start(config_of(lanes))); });
  };
  const Node first = start_on("%eth0:7000,%eth1:7000");
  const Node second = start_on("%eth2:7000");
  for (const char* card : {"eth0", "eth2"}) b->ip(fmt::format("address flush {}", card));
  b->ip("address add 10.0.0.2/24 dev eth2");
  await("the second to listen there",
        [&] { return lanes_of(second.address()) == "10.0.0.2:7000"; });
  await("the first to drop it", [&] { return lanes_of(first.address()) == "10.0.1.2:7000"; });
}

TEST_F(Ports, EvenIfItWasTheLastOfANodeWhosePortIsTakenAtItsNewOne) {
  const auto start_on = [&](const char* lanes) {
    return b->inside([&] { return must(Node::start(config_of(lanes))); });
  };
  const Node first = start_on("%eth0:7000");
  const Node second = start_on("%eth1:7000");
  std::optional third = start_on("%eth2:7000");
  for (const char* card : {"eth0", "eth1", "eth2"}) b->ip(fmt::format("address flush {}", card));
  b->ip("address add 10.0.0.2/24 dev eth1");
  b->ip("address add 10.0.2.2/24 dev eth0");
  await("the second to listen there",
        [&] { return lanes_of(second.address()) == "10.0.0.2:7000"; });
  await("the first to drop it", [&] { return lanes_of(first.address()).starts_with("10.0.2.2:"); });
  EXPECT_NE(first.address(), third->address());
  third.reset();
  await("the first to have its port", [&] { return lanes_of(first.address()) == "10.0.2.2:7000"; });
}

TEST_F(Ports, AnAddressThatMovesToAnotherLanesCardIsThatLanesUntilItMovesBack) {
  start_target("%eth0:7000,%eth1:7000,%eth2:7000");
  const auto move = [&](const char* from, const char* to) {
    for (const auto& [machine, address] : {std::pair{&*a, "10.0.0.1/24"}, {&*b, "10.0.0.2/24"}}) {
      for (const char* card : {from, to}) machine->ip(fmt::format("address flush {}", card));
      machine->ip(fmt::format("address add {} dev {}", address, to));
    }
  };
  move("eth0", "eth2");
  await_announcement("10.0.0.2:7000,10.0.1.2:7000");
  await_target_log("lane 2: port_up (10.0.0.2:7000 on eth2)");
  EXPECT_THAT(ask_target({"status"}), HasSubstr("eth0 has no address"));
  start_origin("10.0.0.1:7000,10.0.1.1:7000");
  await_puts_by({"eth1", "eth2"});

  move("eth2", "eth0");
  await_puts_by({"eth0", "eth1"});
}

TEST_F(Ports, ALinkLocalAddressIsTakenOnlyByALaneThatAsksForIt) {
  a->ip("address add 169.254.7.9/16 scope link dev eth1");
  const Node node = a->inside([] {
    return must(
        Node::start(config_of("%eth1:1,0.0.0.0/0%eth1:2,169.254.7.9:3,169.254.0.0/16%eth1:4")));
  });
  EXPECT_EQ(lanes_of(node.address()), "10.0.1.1:1,10.0.1.1:2,169.254.7.9:3,169.254.7.9:4");
}

TEST_F(Ports, AnIpv6AddressThatAnotherMachineHasIsNotOurs) {
  a->ip("address flush dev eth1");
  a->ip("address add fd00:1::1/64 dev eth1 nodad");
  b->ip("address add fd00:1::2/64 dev eth1 nodad");
  a->set("ipv6/conf/eth1/dad_transmits", 100);  // One question might be lost.
  a->ip("address add fd00:1::2/64 dev eth1");
  await("the kernel to find the duplicate",
        [&] { return a->ip("address show dev eth1").find("dadfailed") != std::string::npos; });
  const Node node =
      a->inside([] { return must(Node::start(config_of("%eth1:7000,[fd00:1::2]:7001"))); });
  EXPECT_EQ(node.address().lanes.at(0).socket.to_string(), "[fd00:1::1]:7000");
  EXPECT_FALSE(node.snapshot().ports.at(1).up);
}

TEST_F(Ports, AnIpv6AddressIsDownUntilTheKernelHasCheckedIt) {
  b->ip("address flush dev eth1");
  b->ip("address add fd00:1::2/64 dev eth1 nodad");
  await("the first address to be usable",
        [&] { return b->ip("address show dev eth1 scope global tentative").empty(); });
  b->set("ipv6/conf/eth1/dad_transmits", 200);  // A second each.
  b->ip("address add fd00:1::3/64 dev eth1");
  start_target("%eth1:7000,[fd00:1::3]:7001");
  EXPECT_EQ(lanes_of(target->address), "[fd00:1::2]:7000,[fd00:1::3]:7001");
  await_target_log("lane 1: port_down ([fd00:1::3] is still tentative on eth1)");

  b->ip("address delete fd00:1::3/64 dev eth1");
  b->ip("address delete fd00:1::2/64 dev eth1");
  b->set("ipv6/conf/eth1/dad_transmits", 1);
  b->ip("address add fd00:1::3/64 dev eth1");
  await_target_log("lane 1: port_up ([fd00:1::3]:7001 on eth1)");
}

TEST_F(Ports, ALostAddressIsNoticedWhereAnyAddressMayBeBound) {
  b->set("ipv4/ip_nonlocal_bind", 1);
  b->set("ipv6/ip_nonlocal_bind", 1);
  b->ip("address add fd00:2::2/64 dev eth2 nodad");
  b->ip("-6 route add default dev eth0");
  b->ip("route add default dev eth0");
  b->ip("address add fd00::2/64 dev eth0 nodad");
  b->ip("route add local 10.9.0.0/24 dev lo");
  start_target("10.0.1.2:7000,[fd00:2::2]:7000,10.9.0.7:7000");
  b->ip("address flush dev eth1");
  b->ip("address flush dev eth2");
  await_target_log("lane 0: port_down (this machine has no address 10.0.1.2)");
  await_target_log("lane 1: port_down (this machine has no address [fd00:2::2])");
  EXPECT_THAT(target->program.err(), testing::Not(HasSubstr("lane 2: port_down")))
      << "a local route makes it ours";
}

TEST_F(Ports, AnIpv6AddressIsOursByALocalRouteButNotByThatOfATransparentProxy) {
  b->set("ipv6/ip_nonlocal_bind", 1);
  b->ip("-6 route add local fd00:9::/64 dev lo");
  b->ip("-6 route add local default dev lo table 100");
  start_target("10.0.1.2:7000,[fd00:9::5]:7000,[fd00:8::5]:7000");
  await_target_log("lane 2: port_down (this machine has no address [fd00:8::5])");
  EXPECT_THAT(target->program.err(), testing::Not(HasSubstr("lane 1: port_down")));
}

TEST_F(Ports, AnIdleReceiverWhoseCableIsPulledShowsItAndSaysSo) {
  start_target(kLanesOfB);
  start_origin(kLanesOfA);
  await_puts_by({"eth0", "eth1", "eth2"});
  network->pull_cable(*b, "eth1");

  await_target_log("[warning] lane 1: port_down (eth1 has no carrier)");
  await_target_log("[warning] lane 1 from 10.0.0.1:7000: down");
  EXPECT_THAT(ask_target({"status"}), ContainsRegex("eth1 +no +down +eth1 has no carrier"));
  const std::string top = ask_target({"top", "-n", "1", "-i", "10ms"});
  EXPECT_THAT(top, HasSubstr("lane 1  port down: eth1 has no carrier"));
  EXPECT_THAT(top, ContainsRegex("from 10.0.0.1:7000[^\n]+ down/"));

  network->restore_cable(*b, "eth1");
  await_puts_by({"eth1"});
}

TEST_F(Ports, ASenderWhoseCableIsPulledDialsNobodyOnItUntilItIsBack) {
  start_target("10.0.1.2:7000,+192.168.0.2:7000");
  start_origin(kLanesOfA);
  await_puts_by({"eth1"});
  network->pull_cable(*a, "eth1");
  await("the idle connection to end",
        [&] { return origin->snapshot().endpoints.at(0).lanes.at(0).state == LaneState::down; });
  const std::string metrics = MetricsServer::text(*origin);
  EXPECT_THAT(metrics, HasSubstr(R"(stile_port_up{lane="1",kind="fabric"} 0)"));
  EXPECT_THAT(metrics, HasSubstr(R"(stile_port_up{lane="0",kind="fabric"} 1)"));

  await_puts_by({"mgmt"});
  endpoint = origin->connect(target->address);
  await_puts_by({"mgmt"});
  // With nothing else to dial, the kernel's count is of this lane alone.
  endpoint = origin->connect(must(Address::parse("10.0.1.2:7000")));
  const std::uint64_t dialled = a->connections_dialled();
  EXPECT_EQ(put(), Errc::peer_failed);
  EXPECT_THAT(endpoint->error()->message(), HasSubstr("our own port is down"));
  EXPECT_EQ(a->connections_dialled(), dialled);

  endpoint = origin->connect(target->address);
  EXPECT_EQ(put(), Errc::ok);
  network->restore_cable(*a, "eth1");
  await_puts_by({"eth1"});
}

TEST_F(Ports, AddsBehindFencesCountOnceWhileCablesArePulledUnderThem) {
  start_target(kByInterface);
  start_origin(kByInterface);
  auto flapping = std::async(std::launch::async, [&] {
    for (unsigned flap = 0; flap < 24; ++flap) {
      const Machine& machine = flap % 2 == 0 ? *a : *b;
      network->pull_cable(machine, fmt::format("eth{}", flap % 3));
      network->restore_cable(machine, fmt::format("eth{}", flap % 3));
    }
  });
  const auto region = must(SharedRegion::open(directory / "region"));
  constexpr std::size_t kSlot = 16 * kMiB;
  for (std::uint64_t sent = 1; flapping.wait_for(0s) != std::future_status::ready; ++sent) {
    const std::vector<std::byte> block = pattern(2 * kMiB, sent);
    must(endpoint->put(block, target->handle.at(kSlot)));
    endpoint->fence();
    must(endpoint->add(target->handle.at(0), 1, Tag{}));
    EXPECT_TRUE(must(region.wait_until(0, sent, kPatience)));
    EXPECT_TRUE(same(region.memory().subspan(kSlot, block.size()), block));
    ASSERT_EQ(origin->completions().wait(kForever).value().code, Errc::ok);
    ASSERT_FALSE(must(region.wait_until(0, sent + 1, 0s)));
  }
  flapping.get();
  await_puts_by({"eth0", "eth1", "eth2"});
}

TEST_F(Ports, AChangeIsNoticedThoughNetlinkHadNoRoomForItsMessage) {
  start_target(kLanesOfB);
  std::string script;
  for (unsigned at = 0; at < 2000; ++at) {
    script += fmt::format("route add 172.16.{}.{} dev mgmt\n", at / 256, at % 256);
  }
  target->program.stop();
  b->ip("-batch " + directory.write("script", script).string());
  network->pull_cable(*b, "eth2");
  target->program.signal(SIGCONT);
  await_target_log("lane 2: port_down");
  network->restore_cable(*b, "eth2");
  await_target_log("lane 2: port_up");
}

/// For this thread and those that it starts, as systemd's RestrictAddressFamilies does.
void bar_netlink() {
  std::array<sock_filter, 6> rules = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_NETLINK, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(Ports, WithoutNetlinkLanesGivenByAddressWorkAndALateOneIsStillTakenUp) {
  a->ip("address flush dev eth1");
  start_target(kLanesOfB);
  std::async(std::launch::async, [&] {
    bar_netlink();
    start_origin(kLanesOfA);
  }).get();
  await_origin_log("[warning] lane 1: port_down");
  await_puts_by({"eth0", "eth2"});
  a->ip("address add 10.0.1.1/24 dev eth1");
  await_puts_by({"eth1"});
}

TEST_F(Ports, ANodeOnWildcardsOwnsTheAddressesThatComeAfterItsStart) {
  for (const char* card : {"eth0", "eth1"}) b->ip(fmt::format("address flush dev {}", card));
  Config config = config_of("0.0.0.0:7000,0.0.0.0:7001");
  config.lanes.at(0).advertise = "172.16.0.2:7000";
  config.lanes.at(1).advertise = "172.16.0.2:7001";
  const Node peer = b->inside([&] { return must(Node::start(config)); });
  b->ip("address add 10.0.0.2/24 dev eth0");
  b->ip("address add 10.0.1.2/24 dev eth1");
  network->break_switch(0);
  Node neighbour = a->inside([&] { return must(Node::start(config_of(kLanesOfA))); });
  Endpoint to_peer = a->inside(
      [&] { return neighbour.connect(must(Address::parse("10.0.0.2:7000,10.0.1.2:7001"))); });
  must(to_peer.ping(Tag{}));
  EXPECT_EQ(next_completion(neighbour.completions()).code, Errc::ok);
}

TEST_F(Ports, ANodeOnWildcardsStillAnswersToAnAddressWhoseFirstLaneItHasLost) {
  Config config = config_of("0.0.0.0:7000,0.0.0.0:7001,%eth2:7002");
  config.lanes.at(0).advertise = "172.16.0.2:7000";
  config.lanes.at(1).advertise = "172.16.0.2:7001";
  const Node peer = b->inside([&] { return must(Node::start(config)); });
  for (const char* card : {"eth0", "eth2"}) b->ip(fmt::format("address flush dev {}", card));
  await("it has noticed", [&] { return !peer.snapshot().ports.at(2).up; });
  Node neighbour = a->inside([&] { return must(Node::start(config_of(kLanesOfA))); });
  Endpoint to_peer = a->inside(
      [&] { return neighbour.connect(must(Address::parse("10.0.0.2:7000,10.0.1.2:7001"))); });
  must(to_peer.ping(Tag{}));
  EXPECT_EQ(next_completion(neighbour.completions()).code, Errc::ok);
}

TEST(AHost, RemembersOnlyAddressesThatItHadAtOnce) {
  const auto at = [](int host) {
    return must(SocketAddress::parse(fmt::format("10.0.0.{}:0", host)));
  };
  ports::Host host;
  const auto change_to = [&](int one, int other) {
    ports::Host next{.interfaces = {{.addresses = {{at(one), 24}, {at(other), 24}}}}};
    next.remember(host);
    host = std::move(next);
  };
  for (int other = 2; other < 100; ++other) change_to(1, other);
  EXPECT_TRUE(host.had_both(at(1), at(2)));
  EXPECT_TRUE(host.had_both(at(1), at(98)));
  EXPECT_FALSE(host.had_both(at(97), at(98)));
  EXPECT_LE(host.earlier.size(), 16U);
}

TEST_F(Ports, ANodeOnLoopbackFollowsNothing) {
  const auto listeners_to_netlink = [&] {
    std::ifstream table("/proc/thread-self/net/netlink");
    unsigned count = 0;
    for (std::string line; std::getline(table, line);) {
      std::array<std::string, 4> words;  // The last is the groups that it has joined.
      std::istringstream(line) >> words[0] >> words[1] >> words[2] >> words[3];
      count += words[1] == "0" && words[3] != "00000000" ? 1 : 0;
    }
    return count;
  };
  a->inside([&] {
    const Node on_loopback = must(Node::start({}));
    EXPECT_EQ(listeners_to_netlink(), 0U);
    const Node on_cards = must(Node::start(config_of(kLanesOfA)));
    EXPECT_EQ(listeners_to_netlink(), 1U);
  });
}

}  // namespace
}  // namespace stile::test
