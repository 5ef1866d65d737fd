// Work leaves a broken lane, and comes back when the lane does.
#include <gtest/gtest-spi.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "node/inbound/origin_watch.hpp"
#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Failover : public PairTestWith<FaultAction> {
 protected:
  void break_the_fabric() {
    for (unsigned index = 0; index < kFabricLanes; ++index) {
      must(origin.inject({.action = GetParam(), .lane = index}));
    }
  }

  Handoffs handoffs_{endpoint, origin.completions(), target, {}};
};

TEST_P(Failover, HandoffsGoOnWithoutABrokenLaneAndItCarriesDataAgainAfterwards) {
  use_lanes();
  handoffs_.send(2);
  must(origin.inject({.action = GetParam(), .lane = 1}));
  handoffs_.send(8);
  EXPECT_EQ(handoffs_.finish(), 0U);
  await("the lane is seen to be broken", [&] {
    handoffs_.send();
    return lane(1).state != LaneState::up;
  });
  EXPECT_EQ(handoffs_.finish(), 0U);

  origin.clear_faults();
  use_lanes(1);
  EXPECT_EQ(counters().errors, 0U);
}

TEST_P(Failover, WithAllFabricLanesDownHandoffsUseTheFallbackAndThenMoveBack) {
  use_lanes();
  break_the_fabric();
  const std::uint64_t before_bytes = lane(kFallbackLane).sent_bytes;
  handoffs_.send(8);
  EXPECT_EQ(handoffs_.finish(), 0U);
  EXPECT_GE(lane(kFallbackLane).sent_bytes - before_bytes, 8 * kBlockBytes);

  origin.clear_faults();
  use_lanes();
  await("handoffs leave the fallback", [&] {
    const std::uint64_t fallback_bytes = lane(kFallbackLane).sent_bytes;
    handoffs_.send(8);
    EXPECT_EQ(handoffs_.finish(), 0U);
    return lane(kFallbackLane).sent_bytes == fallback_bytes;
  });
}

TEST_P(Failover, ABusyEndpointHangsUpTheFallbackThatItNoLongerNeeds) {
  break_the_fabric();
  use_lanes(kFallbackLane);
  origin.clear_faults();
  use_lanes();
  await("only the fabric is connected", [&] {
    must(endpoint.add(target.at(kOtherCounter), 1));
    EXPECT_EQ(flush(), Errc::ok);
    return target.origins().connections == kFabricLanes &&
           lane(kFallbackLane).state == LaneState::idle;
  });

  break_the_fabric();
  use_lanes(kFallbackLane);
}

TEST_P(Failover, AnIdleEndpointDropsItsDialsAndKeepsTheFallbackOnlyIfNothingElseWorks) {
  break_the_fabric();
  use_lanes(kFallbackLane);
  await("the fabric's dials are given up", [&] {
    return std::ranges::none_of(state().lanes, [](const LaneSnapshot& each) {
      return each.state == LaneState::connecting;
    });
  });
  EXPECT_EQ(lane(kFallbackLane).state, LaneState::up);

  origin.clear_faults();
  use_lanes();
  await("only the fabric is connected", [&] {
    return target.origins().connections == kFabricLanes &&
           lane(kFallbackLane).state == LaneState::idle;
  });
}

// Makes our connections to the port close without a packet, as if it had been lost.
bool mute_hang_ups(std::uint16_t port) {
  bool muted = false;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    const int on = 1;
    muted |= getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
             peer.sin_family == AF_INET && ntohs(peer.sin_port) == port &&
             setsockopt(fd, IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) == 0;
  }
  return muted;
}

using LostHangUp = PairTest;

TEST_F(LostHangUp, DoesNotLeaveTheTargetHoldingAFallback) {
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    must(origin.inject({.action = FaultAction::drop, .lane = index}));
  }
  use_lanes(kFallbackLane);
  // Until then a packet of the target's may be unacknowledged, and would draw a reset.
  await("the endpoint is at rest", [&] { return lane(0).state != LaneState::connecting; });
  if (!mute_hang_ups(target.address().lanes[kFallbackLane].socket.port)) {
    GTEST_SKIP() << "TCP_REPAIR needs CAP_NET_ADMIN";
  }
  endpoint.close();
  await("the target lets go", [&] { return target.origins().connections == 0; });
}

// Expected to fail: an idle endpoint is not watched. Its memory stays for 40 s or more after its
// last connection, so to be freed within a minute it must have lost that within 20 s.
TEST_F(LostHangUp, KnownIssueLeavesTheTargetHoldingAFabricLane) {
  use_lanes();
  // A packet that is still to be sent would draw a reset. And a target that has caught a put half
  // way sends keepalives for a term, and until its next look.
  std::this_thread::sleep_for(node::OriginWatch::kTerm + node::OriginWatch::kLongestSilence + 2s);
  bool muted = false;
  for (unsigned index = 0; index < kFabricLanes; ++index)
    muted |= mute_hang_ups(target.address().lanes[index].socket.port);
  if (!muted) GTEST_SKIP() << "TCP_REPAIR needs CAP_NET_ADMIN";
  endpoint.close();
  const auto until = Clock::now() + 20s;
  while (target.origins().connections > 0 && Clock::now() < until)
    std::this_thread::sleep_for(100ms);
  const auto connections = target.origins().connections;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(connections, 0U), "connections");
}

TEST_P(Failover, TheFallbackAloneKeepsAPeerAliveBeyondTheDeadline) {
  break_the_fabric();
  for (const auto began = Clock::now(); Clock::now() < began + 2500ms;) {
    handoffs_.send();
    ASSERT_EQ(handoffs_.finish(), 0U);
    std::this_thread::sleep_for(20ms);  // Spares the machine; nothing depends on it.
  }
  EXPECT_EQ(counters().peer_failures, 0U);
}

TEST_P(Failover, AFaultWithADurationEndsByItself) {
  use_lanes();
  const auto began = Clock::now();
  target.inject({.action = GetParam(), .duration = 300ms});
  handoffs_.send();
  EXPECT_EQ(handoffs_.finish(), 0U);
  EXPECT_GE(Clock::now() - began, 300ms);
}

TEST_P(Failover, AFaultOnAPortTakesThatLaneFromEveryPeer) {
  const PeerProcess second;
  Endpoint to_second = origin.connect(second.address());
  must(origin.inject({.action = GetParam(), .lane = 2}));
  const ConstBytes data = block(8 * kBlockBytes, 1);
  must(endpoint.put(data, target.at(16 * kMiB), Tag{}));
  must(to_second.put(data, second.at(16 * kMiB), Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  ASSERT_EQ(next().code, Errc::ok);

  for (const auto& each : origin.snapshot().endpoints)
    EXPECT_NE(each.lanes[2].state, LaneState::up);
  EXPECT_TRUE(target.holds(16 * kMiB, data));
  EXPECT_TRUE(second.holds(16 * kMiB, data));
}

INSTANTIATE_TEST_SUITE_P(, Failover, every_fault_action(), action_name);

using FullSockets = PairTest;

// One lane has the first piece, and the train behind it fills the sockets of all three
// before any is probed. After 2 s the fallback would join in whatever their state, so
// it is stopped in that piece, where nothing more changes, to see what let it begin.
TEST_F(FullSockets, ThatDeliverNothingAreFoundSilentBeforeTheFallbackTakesOver) {
  const ConstBytes first = block(kPieceBytes, 1);
  const ConstBytes train = block(8 * kBlockBytes, 2);
  use_lanes();
  const std::uint64_t before_bytes = lane(kFallbackLane).sent_bytes;
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    must(origin.inject({.action = FaultAction::drop, .lane = index}));
  }
  Fault in_mid_piece = stall_in_mid_piece(FaultDirection::sent);
  in_mid_piece.lane = kFallbackLane;
  must(origin.inject(in_mid_piece));

  must(endpoint.put(first, target.at(kSlot)));
  endpoint.fence();
  must(endpoint.put(train, target.at(kSlot + first.size())));
  await("the fallback takes over", [&] { return lane(kFallbackLane).sent_bytes > before_bytes; });
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    EXPECT_NE(lane(index).state, LaneState::up) << "lane " << index;
  }

  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, first));
  EXPECT_TRUE(target.holds(kSlot + first.size(), train));
}

using Flapping = PairTestWith<unsigned>;

TEST_P(Flapping, LanesThatBreakAtRandomFromEitherEndTearNoBlockAndFailNothing) {
  std::mt19937 random(GetParam());
  auto below = [&](unsigned bound) { return static_cast<unsigned>(random() % bound); };
  Handoffs handoffs(endpoint, origin.completions(), target, {.block_bytes = 8 * kPieceBytes + 24});
  for (int round = 0; round < 60; ++round) {
    const Fault fault{.action = static_cast<FaultAction>(below(3)),
                      .lane = below(4),
                      .duration = std::chrono::milliseconds(1 + below(30)),
                      .direction = static_cast<FaultDirection>(below(3)),
                      .after_bytes = below(2 * kPieceBytes)};
    if (below(2) == 0) {
      must(origin.inject(fault));
    } else {
      target.inject(fault);
    }
    handoffs.send(5);
  }
  EXPECT_EQ(handoffs.finish(), 0U);
  EXPECT_GT(counters().lanes_replaced, 0U);
  EXPECT_EQ(counters().errors, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seed, Flapping, testing::Range(0U, 4U));

using Injection = PairTest;

TEST_F(Injection, ALaneThatTheNodeLacksIsRefused) {
  EXPECT_EQ(code_of(origin.inject({.lane = kMaxLanes})), Errc::invalid_argument);
}

TEST_F(Injection, ATargetCanSingleOutOneOfItsOrigins) {
  Node other = must(Node::start({}));
  Endpoint from_other = other.connect(target.address());
  use_lanes();
  target.inject({.action = FaultAction::stall, .peer = origin.address()});

  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  must(from_other.add(target.at(kOtherCounter), 1, Tag{}));
  EXPECT_EQ(next_completion(other.completions()).code, Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 0U);

  target.clear_faults();
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 1U);
}

}  // namespace
}  // namespace stile::test
