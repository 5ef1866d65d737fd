// A member that sends what can never be applied, since operation 1 never comes.
#include <gtest/gtest-spi.h>

#include <deque>

#include "hostile/victim.hpp"

namespace stile::test {
namespace {

using namespace protocol;

class Hoarding : public Victim {
 protected:
  /// Bundles of 16, numbered from 2.
  static ByteQueue early(const wire::Descriptor& operation, std::size_t count) {
    const std::vector operations(16, operation);
    ByteQueue frames;
    for (std::size_t done = 0; done < count; done += operations.size()) {
      append_bundle(frames, {Sequence{2 + done}, Sequence::first}, operations, false);
    }
    return frames;
  }

  /// Returns once the victim has dealt with all that was sent before, and says what it rejected.
  static Sequence settle(RawPeer& peer) {
    ByteQueue probe;
    wire::append_frame(probe, wire::FrameType::probe, wire::Probe{Sequence::first});
    peer.send(probe.bytes());
    for (;;) {
      const wire::Ack ack = peer.receive_ack().value();
      if (ack.answers_probe != 0) return ack.rejected;
    }
  }

  [[nodiscard]] std::uint64_t held() const {
    std::uint64_t count = 0;
    for (const OriginSnapshot& origin : victim.snapshot().origins) count += origin.held_operations;
    return count;
  }
};

TEST_F(Hoarding, CopiesAreNotHeldAndAStormOfRejectionsStopsNobody) {
  constexpr std::size_t kNumbers = 1024;
  RawPeer peer = insider();
  const ByteQueue copies = early(put(0), kNumbers);
  for (int round = 0; round < 300; ++round) peer.send(copies.bytes());
  settle(peer);
  ASSERT_EQ(held(), kNumbers);

  ByteQueue storm;
  for (std::uint16_t distance = 60'000; distance >= 50'000; --distance) {
    const wire::Descriptor keyless{.barrier_distance = distance};
    append_bundle(storm, {Sequence::first + distance, Sequence::first}, std::array{keyless}, false);
  }
  peer.send(storm.bytes());
  expect_a_newcomer_is_served();
  EXPECT_EQ(changed_bytes(), 0U);
  EXPECT_EQ(settle(peer), Sequence::first + 50'000);
  EXPECT_EQ(held(), kNumbers);
}

TEST_F(Hoarding, AMemberThatHasLeftHoldsNothing) {
  {
    RawPeer peer = insider();
    peer.send(early(put(64 << 10), 64).bytes());
    settle(peer);
    ASSERT_EQ(held(), 64U);
  }
  ASSERT_TRUE(eventually([&] { return victim.snapshot().origins.at(0).connections == 0; }));
  EXPECT_EQ(held(), 0U);
}

TEST_F(Hoarding, AMemberWithManyEndpointsLeavesHalfOfTheRoomToOthers) {
  // Each endpoint asks for 40 MiB, and all of them for more than the node has.
  constexpr std::size_t kPieces = 640;
  const ByteQueue hoard = early(put(64 << 10), kPieces);
  std::deque<RawPeer> endpoints;
  while (endpoints.size() < 7) endpoints.emplace_back(insider()).send_until_stuck(hoard.bytes());
  EXPECT_TRUE(eventually([&] { return held() >= kPieces; }));
  EXPECT_LE(held() * (64 << 10), 128U << 20);

  // A stalled lane makes the honest node's next blocks come early.
  auto endpoint = honest.connect(victim.address());
  const std::uint64_t staged_for_hog = victim.snapshot().counters.staged_bytes;
  EXPECT_TRUE(eventually([&] {
    expect_handoffs_work(endpoint);
    EXPECT_THAT(honest.inject({.action = FaultAction::stall, .lane = 1}), Succeeds());
    expect_handoffs_work(endpoint);
    honest.clear_faults();
    return victim.snapshot().counters.staged_bytes > staged_for_hog;
  }));
}

// Expected to fail, for as long as members share one key and can claim any name.
TEST_F(Hoarding, KnownIssueAMemberWithManyNamesTakesMoreThanHalfOfTheRoom) {
  constexpr std::size_t kPiecesInHalf = (128 << 20) / (64 << 10);
  std::deque<RawPeer> endpoints;
  for (SocketAddress name = port(); endpoints.size() < 4;) {
    name.port = static_cast<std::uint16_t>(endpoints.size() + 1);
    RawPeer& peer = endpoints.emplace_back(port());
    ASSERT_TRUE(peer.shake_hands(key, {{{name}}}) && peer.say_hello());
  }
  // Each round adds 1 MiB, and moves the floor, so that a slow machine has nobody hung up on.
  const std::vector pieces(16, put(64 << 10));
  for (std::uint64_t round = 0; round < 40; ++round) {
    ByteQueue frames;
    append_bundle(frames, {Sequence::first + round, Sequence::first}, std::array{put(0)}, false);
    append_bundle(frames, {Sequence{100 + 16 * round}, Sequence::first}, pieces, false);
    for (RawPeer& peer : endpoints) {
      peer.send(frames.bytes());
      settle(peer);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held(), kPiecesInHalf), "held");
}

}  // namespace
}  // namespace stile::test
