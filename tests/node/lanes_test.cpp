// How many lanes there are, where they listen and how work is spread over them.
#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

// Hands blocks from a new node to the target, and says how many were torn.
std::uint64_t torn_blocks(const Config& config, const PeerProcess& target) {
  Node origin = must(Node::start(config));
  Endpoint endpoint = origin.connect(target.address());
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  handoffs.send(8);
  return handoffs.finish();
}

class LaneCount : public PairTestWith<unsigned> {
 protected:
  LaneCount() : PairTestWith({.lanes = GetParam()}) {}
};

TEST_P(LaneCount, EveryFabricLaneCarriesDataAndHandoffsStayWhole) {
  ASSERT_EQ(state().lanes.size(), GetParam());
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  handoffs.send(8);
  must(origin.inject(kResetEveryLane));
  handoffs.send(8);
  EXPECT_EQ(handoffs.finish(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, LaneCount, testing::Values(1, 2, 3, 4, 5, 6, 7, 8, kMaxLanes),
                         testing::PrintToStringParamName());

TEST(Lanes, ByDefaultThereAreThreeFabricLanesAndAFallbackOnLoopback) {
  const Node node = must(Node::start({}));
  const auto& lanes = node.address().lanes;
  ASSERT_EQ(lanes.size(), 4U);
  for (unsigned i = 0; i < lanes.size(); ++i) {
    EXPECT_TRUE(lanes[i].socket.is_loopback());
    EXPECT_NE(lanes[i].socket.port, 0);
    EXPECT_EQ(lanes[i].fallback, i == kFallbackLane);
  }
}

TEST(Lanes, NodesWithDifferentNumbersOfThemCanTalk) {
  EXPECT_EQ(torn_blocks(config_for(private_lanes(2)), PeerProcess({.listen = private_lanes(6)})),
            0U);
  EXPECT_EQ(torn_blocks(config_for(private_lanes(6)), PeerProcess({.listen = private_lanes(2)})),
            0U);
}

TEST(Lanes, AnyNumberOfThreadsCanDriveThemSleepingOrPolling) {
  for (const unsigned threads : {1, 2, 5}) {
    EXPECT_EQ(torn_blocks({.io_threads = threads}, PeerProcess()), 0U);
  }
  EXPECT_EQ(torn_blocks({.io_threads = 1, .busy_poll = 200us}, PeerProcess()), 0U);
}

TEST(Lanes, WorkOverIpv6) {
  const int probe = socket(AF_INET6, SOCK_STREAM, 0);
  const sockaddr_in6 loopback{.sin6_family = AF_INET6, .sin6_addr = in6addr_loopback};
  const bool available =
      bind(probe, reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback) == 0;
  close(probe);
  if (!available) GTEST_SKIP() << "this machine has no ::1";

  const LaneAddress lane{must(SocketAddress::parse("[::1]:0"))};
  const Address lanes{{lane, lane, {lane.socket, true}}};
  EXPECT_EQ(torn_blocks(config_for(lanes), PeerProcess({.listen = lanes})), 0U);
  EXPECT_EQ(torn_blocks({}, PeerProcess({.listen = lanes})), 0U) << "from a node on IPv4";
}

using Striping = PairTest;

TEST_F(Striping, NoLaneConnectsUntilThereIsWork) {
  endpoint.fence();
  ASSERT_EQ(flush(), Errc::ok);
  for (const auto& each : state().lanes) EXPECT_EQ(each.state, LaneState::idle);
  EXPECT_EQ(target.origins().connections, 0U);
}

// A lane whose thread waits for a core rightly leaves its share to the others, so here all have
// one.
TEST_F(Striping, OneLargePutIsSpreadOverTheFabricLanes) {
  Config config = config_for(private_lanes(4));
  config.io_threads = 1;
  origin = must(Node::start(config));
  endpoint = origin.connect(target.address());
  use_lanes();
  const ConstBytes data = block(32 * kMiB, 1);
  const auto before = state().lanes;
  must(endpoint.put(data, target.at(kSlot)));
  ASSERT_EQ(flush(), Errc::ok);
  for (unsigned i = 0; i < kFabricLanes; ++i)
    EXPECT_GT(lane(i).sent_bytes, before[i].sent_bytes) << i;
}

// Taking turns would give it a third.
TEST_F(Striping, ALaneThatDeliversNothingIsGivenLittle) {
  use_lanes();
  const ConstBytes data = block(48 * kMiB, 1);
  const std::uint64_t before_bytes = lane(0).sent_bytes;
  target.inject({.action = FaultAction::stall, .lane = 0});
  for (int i = 0; i < 2; ++i) must(endpoint.put(data, target.at(kSlot)));
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_LT(lane(0).sent_bytes - before_bytes, 2 * data.size() / 8);
}

TEST(Mesh, EveryNodeHandsBlocksToEveryOtherAtOnce) {
  constexpr std::size_t kNodes = 6;
  constexpr std::size_t kBytes = 5 * kPieceBytes;
  const std::vector<std::byte> data = pattern(kNodes * kBytes, 1);
  std::vector memories(kNodes, std::vector<std::byte>(8 + data.size()));
  std::vector<Node> nodes;
  std::vector<Region> regions;
  std::vector<Endpoint> endpoints;
  for (auto& memory : memories) {
    nodes.push_back(must(Node::start({})));
    regions.push_back(must(nodes.back().register_region(memory)));
  }
  for (std::size_t from = 0; from < kNodes; ++from) {
    for (std::size_t to = 0; to < kNodes; ++to) {
      Endpoint& endpoint = endpoints.emplace_back(nodes[from].connect(nodes[to].address()));
      const RegionHandle handle = regions[to].handle();
      must(endpoint.put(std::span(data).subspan(from * kBytes, kBytes),
                        handle.at(8 + from * kBytes)));
      endpoint.fence();
      must(endpoint.add(handle.at(0), 1));
    }
  }
  for (const Region& region : regions) {
    ASSERT_TRUE(must(region.wait_until(0, kNodes, kPatience)));
    EXPECT_TRUE(same(region.memory().subspan(8), data));
  }
}

}  // namespace
}  // namespace stile::test
