// Two nodes on the guest's three rails, with a TCP fallback on loopback.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <future>

#include "change.hpp"
#include "lanes/rdma/port.hpp"
#include "lanes/rdma/verbs.hpp"
#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

constexpr unsigned kRails = 3;
constexpr std::size_t kBytes = 512 * kKiB;

Config config_of(int side, const char* rdma = "auto") {
  static const ClusterKey key = ClusterKey::generate();
  Config config{.key = key};
  for (unsigned rail = 0; rail < kRails; ++rail)
    config.lanes[rail] = {.listen = fmt::format("198.18.{}.{}:0", rail, side), .rdma = rdma};
  return config;
}

RdmaSnapshot rdma_of(const Node& node, unsigned rail) {
  return node.snapshot().ports.at(rail).rdma.value();
}

Change pull_cable(unsigned rail) {
  return {fmt::format("ip link set to_a{} down", rail), fmt::format("ip link set to_a{} up", rail)};
}

Change hold_packets(unsigned rail) {
  return {fmt::format("tc qdisc add dev a{} root netem delay 4s limit 100000", rail),
          fmt::format("tc qdisc del dev a{} root", rail)};
}

struct Nodes {
  explicit Nodes(const Config& of_origin = config_of(1), const Config& of_target = config_of(2))
      : origin(must(Node::start(of_origin))), target(must(Node::start(of_target))) {}

  /// Always into the same slot.
  void begin_handoff() {
    fill_pattern(block, ++handoffs);
    must(endpoint.put(block, region.handle().at(8)));
    endpoint.fence();
    must(endpoint.fetch_add(region.handle().at(0), 1, Tag{}));
  }

  void end_handoff() {
    const Completion done = origin.completions().wait(kPatience).value();
    if (!done.ok()) give_up(endpoint.error()->message(), __FILE__, __LINE__);
    EXPECT_EQ(done.value, handoffs - 1);
    EXPECT_TRUE(must(region.wait_until(0, handoffs, {})));
    EXPECT_TRUE(same(ConstBytes(memory).subspan(8), block));
  }

  template <typename Condition>
  void hand_off_until(std::string_view what, Condition condition) {
    await(what, [&] {
      begin_handoff();
      end_handoff();
      return condition();
    });
  }

  void hand_off(int count) {
    hand_off_until("the handoffs", [&] { return --count == 0; });
  }

  void hand_off_until_rdma_carries_payload() {
    for (unsigned rail = 0; rail < kRails; ++rail) {
      const std::uint64_t before = rdma_of(target, rail).received_bytes;
      hand_off_until(fmt::format("payload on rail {}", rail),
                     [&] { return rdma_of(target, rail).received_bytes > before + kPieceBytes; });
    }
  }

  std::vector<std::byte> memory = std::vector<std::byte>(8 + kBytes);
  std::vector<std::byte> block = std::vector<std::byte>(kBytes);
  std::uint64_t handoffs = 0;
  Node origin;
  Node target;
  Region region = must(target.register_region(memory));
  Endpoint endpoint = origin.connect(target.address());
};

TEST(RdmaLanes, CarryPutsAtomicsAndGetsAndGiveBackTheirQueuePairs) {
  Nodes nodes;
  nodes.hand_off_until_rdma_carries_payload();
  std::vector<std::byte> back(kBytes);
  must(nodes.endpoint.get(back, nodes.region.handle().at(8), Tag{}));
  ASSERT_TRUE(nodes.origin.completions().wait(kPatience).value().ok());
  EXPECT_TRUE(same(back, nodes.block));

  nodes.endpoint.close();
  for (unsigned rail = 0; rail < kRails; ++rail) {
    await("no queue pairs", [&] {
      return rdma_of(nodes.origin, rail).connections + rdma_of(nodes.target, rail).connections == 0;
    });
  }
}

TEST(RdmaLanes, CarryTransfersNotificationsAndBlocksWhileEncryptedAndLosingACable) {
  Config encrypting = config_of(2);
  encrypting.encrypt = true;
  Nodes nodes(config_of(1), encrypting);
  const Address peer = nodes.target.address();
  Transfers transfers(nodes.origin);
  const Inbox inbox = must(Inbox::open(nodes.target, {.slots = 2, .block_bytes = kBytes}));
  Outbox outbox = must(Outbox::open(nodes.origin, peer));
  const Pages there(nodes.region.handle().at(8), kBytes);
  std::vector<std::byte> back(kBytes);
  for (unsigned round = 0; round < 12; ++round) {
    fill_pattern(nodes.block, round);
    const ConstBytes note = ConstBytes(nodes.block).first(100);
    const Transfer push = must(transfers.push(peer, Pages(nodes.block), there, {.notify = note}));
    const Delivery delivery = must(outbox.send(nodes.block, round));
    const Change fault = round == 6 ? pull_cable(0) : Change("true", "true");
    EXPECT_TRUE(same(must(nodes.target.notifications().receive(kPatience)).data, note));
    EXPECT_TRUE(same(ConstBytes(nodes.memory).subspan(8), nodes.block));
    const Block block = must(inbox.receive(kPatience));
    EXPECT_EQ(block.id(), round);
    EXPECT_TRUE(same(must(block.data()), nodes.block));
    must(push.wait(kPatience));
    must(delivery.wait(kPatience));
    must(must(transfers.pull(peer, there, Pages(back))).wait(kPatience));
    EXPECT_TRUE(same(back, nodes.block));
  }
  for (const Node* node : {&nodes.origin, &nodes.target})
    EXPECT_GT(rdma_of(*node, 1).received_bytes + rdma_of(*node, 2).received_bytes, kBytes);
}

TEST(RdmaLanes, GoOnAfterAForkWhoseChildDestroysItsCopiesOfTheNodes) {
  auto nodes = std::make_unique<Nodes>();
  nodes->hand_off_until_rdma_carries_payload();
  const pid_t child = ::fork();
  if (child == 0) {
    nodes.reset();
    std::_Exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  nodes->hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, ALaneWhoseRdmaComesBackAfterItsTcpIsDownUntilThenAndSaysWhy) {
  for (const char side : {'a', 'b'}) {
    std::optional<Change> no_device(
        std::in_place, fmt::format("rdma link delete rxe_{}1", side),
        fmt::format("rdma link add rxe_{0}1 type rxe netdev {0}1 && chmod a+rw /dev/infiniband/*",
                    side));
    std::optional<Change> no_cable(std::in_place, fmt::format("ip link set to_{}1 down", side),
                                   fmt::format("ip link set to_{}1 up", side));
    Nodes nodes;
    const LaneWatch watch = (side == 'a' ? nodes.origin : nodes.target).watch_lanes();
    no_cable.reset();
    nodes.hand_off_until("news of the missing device", [&] {
      return std::ranges::any_of(watch.wait(0s).changes, [](const LaneChange& change) {
        return change.event == LaneEvent::rdma_failed && change.lane == 1 &&
               change.reason.starts_with("no RDMA device");
      });
    });
    nodes.hand_off(3);
    EXPECT_EQ(nodes.target.snapshot().lanes[1].received_bytes, 0U);
    no_device.reset();
    nodes.hand_off_until_rdma_carries_payload();
  }
}

TEST(RdmaLanes, APortThatIsDownIsNamed) {
  const Change pulled = pull_cable(0);
  const auto port = must(lanes::rdma::Port::start("auto", {1}));
  await("the port to be down", [&] {
    must(port->try_out(must(SocketAddress::parse("198.18.0.1:0"))));
    return port->snapshot().fault == "the RDMA port rxe_a0:1 is down";
  });
}

TEST(RdmaLanes, WhereOnlyTcpPassesAndThereIsNoFallbackWorkFails) {
  std::array configs = {config_of(1), config_of(2)};
  for (Config& config : configs) config.lanes.pop_back();
  Nodes nodes(configs[0], configs[1]);
  nodes.hand_off_until_rdma_carries_payload();
  const Change blocked(
      "nft 'table ip roce { chain in { type filter hook input priority 0; udp dport 4791 drop; }; "
      "}'",
      "nft delete table ip roce");
  nodes.begin_handoff();
  EXPECT_FALSE(nodes.origin.completions().wait(10s).value().ok());
  EXPECT_EQ(nodes.endpoint.error().value().code(), Errc::peer_failed);
}

TEST(RdmaLanes, APeerWithoutThemGetsTcp) {
  for (const bool at_origin : {true, false}) {
    Nodes nodes(config_of(1, at_origin ? "auto" : ""), config_of(2, at_origin ? "" : "auto"));
    nodes.hand_off(3);
    EXPECT_EQ(rdma_of(at_origin ? nodes.origin : nodes.target, 0).received_bytes, 0U);
  }
}

TEST(RdmaLanes, InjectedFaultsCostNoBlock) {
  Nodes nodes;
  for (const FaultAction action : {FaultAction::stall, FaultAction::drop, FaultAction::kill}) {
    for (Node* node : {&nodes.origin, &nodes.target}) {
      nodes.hand_off_until_rdma_carries_payload();
      nodes.begin_handoff();
      must(node->inject({.action = action, .lane = nodes.handoffs % kRails}));
      nodes.end_handoff();
      nodes.hand_off(3);
      node->clear_faults();
    }
  }
}

TEST(RdmaLanes, WithEveryCablePulledHandoffsGoOnOverTcpAndThenComeBack) {
  Nodes nodes;
  nodes.hand_off_until_rdma_carries_payload();
  {
    nodes.begin_handoff();
    const Change first = pull_cable(0);
    nodes.end_handoff();
    nodes.hand_off(5);
    nodes.begin_handoff();
    const std::array others = {pull_cable(1), pull_cable(2)};
    nodes.end_handoff();
    nodes.hand_off(5);
  }
  nodes.hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, PacketsThatAreHeldUntilTheirSlotHasBeenReusedChangeNothing) {
  Nodes nodes;
  nodes.hand_off_until_rdma_carries_payload();
  {
    const std::array held = {hold_packets(0), hold_packets(1), hold_packets(2)};
    nodes.hand_off(2);
    const std::string some_are_held = "tc -s qdisc show | grep -A2 netem | grep -q 'backlog [1-9]'";
    run(some_are_held);
    run(fmt::format("while {}; do sleep 0.1; done", some_are_held));
    EXPECT_GT(nodes.origin.snapshot().counters.reissued_bytes, 0U);
    EXPECT_TRUE(same(ConstBytes(nodes.memory).subspan(8), nodes.block));
  }
  nodes.hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, ALaneWhoseGidHasBeenRenumberedFindsItAgain) {
  Nodes nodes;
  nodes.hand_off_until_rdma_carries_payload();
  const Change renumbered(
      "ip address del 198.18.1.1/24 dev a1 && ip address add 198.19.1.1/24 dev a1 && "
      "ip address add 198.18.1.1/24 dev a1 && ip route replace 198.18.1.2 dev a1 table 111",
      "ip address del 198.19.1.1/24 dev a1");
  must(nodes.origin.inject({.action = FaultAction::kill, .duration = 0us}));
  nodes.hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, AnEndThatHasNoQueuePairToSpareUsesTcpAndSaysWhy) {
  for (const bool at_origin : {true, false}) {
    std::array configs = {config_of(1), config_of(2)};
    configs.at(at_origin ? 0 : 1).max_queue_pairs = kRails;
    Nodes nodes(configs[0], configs[1]);
    const Node& limited = at_origin ? nodes.origin : nodes.target;
    nodes.hand_off_until_rdma_carries_payload();
    // Which connection has the one queue pair is then left to chance: a replacement overlaps the
    // old one.
    std::vector<Endpoint> earlier;
    await("payload by TCP on the first rail", [&] {
      earlier.push_back(
          std::exchange(nodes.endpoint, nodes.origin.connect(nodes.target.address())));
      nodes.hand_off(3);
      EXPECT_LE(rdma_of(limited, 0).connections, 1U);
      return nodes.target.snapshot().lanes[0].received_bytes >
                 rdma_of(nodes.target, 0).received_bytes &&
             testing::Value(rdma_of(limited, 0).fault, HasSubstr("max_queue_pairs"));
    });
    for (Endpoint& endpoint : earlier) endpoint.close();
    nodes.hand_off_until_rdma_carries_payload();
  }
}

TEST(RdmaLanes, AConnectionThatFoundNoMemoryGetsRdmaOnceThereIsSome) {
  static std::atomic<bool> is_short{false};
  Nodes nodes;
  auto& calls = const_cast<lanes::rdma::Verbs&>(lanes::rdma::verbs());
  static const auto real = calls.create_cq;
  calls.create_cq = [](ibv_context* context, int depth, void* listener, ibv_comp_channel* channel,
                       int vector) -> ibv_cq* {
    errno = ENOMEM;
    return is_short ? nullptr : real(context, depth, listener, channel, vector);
  };
  is_short = true;
  nodes.endpoint = nodes.origin.connect(nodes.target.address());
  nodes.hand_off_until("payload by TCP on every rail", [&] {
    const Snapshot snapshot = nodes.target.snapshot();
    return std::ranges::all_of(std::span(snapshot.lanes).first(kRails),
                               [](const auto& lane) { return lane.received_bytes > kBytes; });
  });
  is_short = false;
  nodes.hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, ADeviceCanBeRemovedAndAddedUnderLoad) {
  Nodes nodes;
  nodes.hand_off_until_rdma_carries_payload();
  auto removal = std::async(std::launch::async, [] {
    const Change removed("rdma link delete rxe_b1",
                         "rdma link add rxe_b1 type rxe netdev b1 && chmod a+rw /dev/infiniband/*");
  });
  nodes.hand_off_until("its removal",
                       [&] { return removal.wait_for(0s) == std::future_status::ready; });
  nodes.hand_off_until_rdma_carries_payload();
}

TEST(RdmaLanes, AWrongDeviceIsRefusedWithTheNamesOfThoseThatThereAre) {
  EXPECT_THAT(Node::start(config_of(1, "mlx5_9")), FailsWith(Errc::not_found, "there are rxe_"));
  EXPECT_THAT(Node::start(config_of(1, "rxe_a0")),
              FailsWith(Errc::not_found, "GID for 198.18.1.1"));
}

TEST(RdmaLanes, ALowLimitOnLockedMemoryIsNamed) {
  const pid_t child = ::fork();
  if (child == 0) {
    const rlimit little{64 * kKiB, 64 * kKiB};
    const bool limited = ::setrlimit(RLIMIT_MEMLOCK, &little) == 0 && ::setuid(65534) == 0;
    std::_Exit(limited && testing::Value(Node::start(config_of(1)),
                                         FailsWith(Errc::system, "raise `ulimit -l`"))
                   ? 0
                   : 1);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace stile::test
