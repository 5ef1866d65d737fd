// One peer's trouble is not another's.
#include <algorithm>
#include <atomic>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Isolation : public PairTest {
 protected:
  PeerProcess bystander_;
  CompletionQueue completions_;
  Endpoint to_bystander_ = origin.connect(bystander_.address(), completions_);
  Handoffs handoffs_{to_bystander_, completions_, bystander_, {.block_bytes = 4 * kPieceBytes}};

  [[nodiscard]] EndpointSnapshot state_of(const PeerProcess& peer) const {
    for (const auto& each : origin.snapshot().endpoints) {
      if (each.peer == peer.address()) return each;
    }
    throw std::runtime_error("the snapshot lacks an endpoint");
  }
};

TEST_F(Isolation, AStallOnOnePeersLaneLeavesTheSameLaneToAnotherPeerWorking) {
  must(origin.inject({.action = FaultAction::stall, .peer = target.address(), .lane = 1}));
  const ConstBytes data = block(kBlockBytes, 1);
  hand_off(data, kSlot, Tag{});

  await("the other peer's lane 1 delivers", [&] {
    handoffs_.send(4);
    EXPECT_EQ(handoffs_.finish(), 0U);
    const LaneSnapshot shared_port = state_of(bystander_).lanes[1];
    return shared_port.state == LaneState::up && shared_port.sent_bytes > 0;
  });
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
  EXPECT_NE(state_of(target).lanes[1].state, LaneState::up);
}

// All of the lanes stall, so that no reissue can end the wait early.
TEST_F(Isolation, SixtyThousandOperationsStuckBehindFencesDoNotDelayAnotherPeer) {
  const ConstBytes data = block(kBlockBytes, 1);
  hand_off(data, kSlot);
  ASSERT_EQ(flush(), Errc::ok);
  must(origin.inject({.action = FaultAction::stall, .peer = target.address()}));
  hand_off(data, kSlot);
  for (std::size_t i = 0; i < 60'000; ++i) {
    must(endpoint.add(target.at(kOtherCounter), 1));
    if (i % 1000 == 0) endpoint.fence();
  }

  handoffs_.send(8);
  EXPECT_EQ(handoffs_.finish(), 0U);

  const EndpointSnapshot stuck = state_of(target);
  EXPECT_GE(stuck.queued_operations + stuck.unacknowledged_operations, 60'000U);
  origin.clear_faults();
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 2U);
  EXPECT_EQ(target.counter(kOtherCounter), 60'000U);
}

TEST_F(Isolation, AStoppedPeerWithFullSocketsDoesNotDelayAnother) {
  const ConstBytes data = block(32 * kMiB, 1);
  must(endpoint.put(data, target.at(kSlot)));
  ASSERT_EQ(flush(), Errc::ok);
  target.stop();
  must(endpoint.put(data, target.at(kSlot), Tag{}));

  handoffs_.send(8);
  EXPECT_EQ(handoffs_.finish(), 0U);

  EXPECT_TRUE(nothing_completed());
  target.resume();
  EXPECT_EQ(next().code, Errc::ok);
}

using TargetIsolation = PairTest;

TEST_F(TargetIsolation, AnOriginStuckInMidFrameDoesNotDelayAnotherOrigin) {
  use_lanes();
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  must(endpoint.put(block(kPieceBytes, 1), target.at(32 * kMiB), Tag{}));
  await_half_written(target.bytes(32 * kMiB, kPieceBytes));

  Node other = must(Node::start({}));
  Endpoint from_other = other.connect(target.address());
  Handoffs handoffs(from_other, other.completions(), target, {.block_bytes = 4 * kPieceBytes});
  handoffs.send(8);
  EXPECT_EQ(handoffs.finish(), 0U);

  EXPECT_TRUE(nothing_completed());
  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::ok);
}

TEST(IsolationTimed, ALoneAddDoesNotWaitItsTurnAmongEndpointsThatSendBatchesOfSmallPuts) {
  constexpr std::size_t kCrowd = 64;
  const PeerProcess busy;
  const PeerProcess quiet;
  const std::vector<std::byte> bytes = pattern(16, 1);
  const auto batch = [&](std::size_t of) {
    return std::vector<Put>(2048, Put{bytes, busy.at(kSlot + of * bytes.size())});
  };
  Node origin = must(Node::start({.io_threads = 1}));
  const CompletionQueue batches;
  std::vector<Endpoint> crowd;
  for (std::size_t at = 0; at < kCrowd; ++at) {
    crowd.push_back(origin.connect(busy.address(), batches));
    for (int depth = 0; depth < 2; ++depth) must(crowd.back().put(batch(at), Tag{at}));
  }
  std::atomic<std::size_t> done = 0;
  const std::jthread feeder([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++done) {
      const std::uint64_t at = next_completion(batches).tag;
      EXPECT_TRUE(crowd.at(at).put(batch(at), Tag{at}));
    }
  });

  Endpoint light = origin.connect(quiet.address());
  std::vector<std::size_t> overtaken_by;
  while (overtaken_by.size() < 21) {
    const std::size_t seen = std::max(done.load(), 4 * kCrowd);
    await("the crowd goes on", [&] { return done > seen + kCrowd / 4; });
    const std::size_t before = done;
    must(light.add(quiet.at(kCounter), 1, Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
    overtaken_by.push_back(done - before);
  }
  std::ranges::sort(overtaken_by);
  EXPECT_LT(overtaken_by[overtaken_by.size() / 2], kCrowd / 4);
}

}  // namespace
}  // namespace stile::test
