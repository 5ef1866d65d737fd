// Pages that were lent to the kernel cannot be recalled, and the promises hold all the same.
#include "lanes/handshake.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Lending : public PairTest {
 protected:
  Lending() : PairTest({.zero_copy = ZeroCopy::always}) {}

  // Leaves a whole handoff in the sockets of a target that is not running.
  void hand_off_to_a_stopped_target(ConstBytes source) {
    use_lanes();
    target.stop();
    const std::uint64_t lent_before = counters().lent_bytes;
    hand_off(source, kSlot, Tag{});
    await("the block to be lent",
          [&] { return counters().lent_bytes - lent_before == source.size(); });
  }

  void expect_nothing_of(ConstBytes changed) {
    target.resume();
    await("the target to find the seal broken", [&] { return target.counters().seals_broken > 0; });
    for (std::size_t at = 0; at < changed.size(); at += 4096) {
      ASSERT_FALSE(target.holds(kSlot + at, changed.subspan(at, 64))) << "at " << at;
    }
    EXPECT_TRUE(untouched(target.bytes(kCounter, 8)));
    await("the connections to end", [&] { return target.origins().connections == 0; });
    EXPECT_EQ(target.damage_reports(), 0U) << "the origin had the right";
  }

  Bytes source_ = block(4 * kPieceBytes, 1);
};

// What was lent can be read after its completion, so it takes the caller's word.
TEST(Trains, AreNotLentUnlessTheCallerAsks) {
  Pair pair;
  const Bytes source = pair.block(kBlockBytes, 1);
  for (int block = 0; block < 64; ++block) pair.hand_off(source, kSlot);
  ASSERT_EQ(pair.flush(), Errc::ok);
  EXPECT_EQ(pair.counters().lent_bytes, 0U);
}

TEST_F(Lending, PutsOfAnySizeAndAlignmentArriveWhole) {
  const Bytes all = block(40 * kMiB, 1);
  std::size_t at = 0;
  for (std::size_t size = 1; at + size <= all.size(); at += size, size += size / 8 + 3) {
    must(endpoint.put(all.subspan(at, size), target.at(kSlot + 5 + at)));
    if (size % 3 == 0) endpoint.fence();
  }
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot + 5, all.first(at)));
  EXPECT_GT(counters().lent_bytes, at / 2);
  EXPECT_EQ(counters().lanes_replaced, 0U) << "a seal broke";
}

TEST_F(Lending, ScatteredPiecesArriveWhole) {
  constexpr std::size_t kPiece = 5000;
  const Bytes all = block(2000 * kPiece, 1);
  std::vector<Put> puts;
  for (std::size_t piece = 0; piece < 2000; ++piece) {
    const std::size_t at = piece * 7 % 2000 * kPiece;
    puts.push_back({all.subspan(at, kPiece), target.at(kSlot + at)});
  }
  must(endpoint.put(puts));
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, all));
  EXPECT_EQ(counters().lanes_replaced, 0U) << "a seal broke";
}

TEST_F(Lending, ABufferChangedAfterPeerFailedNeverReachesATargetThatWakes) {
  hand_off_to_a_stopped_target(source_);
  ASSERT_EQ(next().code, Errc::peer_failed);
  fill_pattern(source_, 2);
  expect_nothing_of(source_);
}

TEST_F(Lending, ABufferChangedAfterCloseNeverReachesATargetThatWakes) {
  hand_off_to_a_stopped_target(source_);
  endpoint.close();
  fill_pattern(source_, 2);
  expect_nothing_of(source_);
}

// As on a congested link: the origin dials again while it is still waiting, and its hello is so
// long on the way that it has given up, and its caller has changed the buffer, by then.
TEST(AHelloFromBeforeTheOriginGaveUp, DoesNotMakeDamageOfABufferChangedSince) {
  constexpr std::uint64_t kHandshakeBytes = sizeof(lanes::Handshake::Reply);
  const auto stall_behind_handshakes = [](FaultDirection direction) {
    return Fault{.direction = direction, .after_bytes = kHandshakeBytes};
  };
  std::vector<std::byte> source = pattern(kPieceBytes, 1);
  std::vector<std::byte> memory(source.size());
  Node target = must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}}));
  Node origin = must(Node::start({.zero_copy = ZeroCopy::always}));
  const Region region = must(target.register_region(memory));
  const auto told = [&](LaneEvent event) {
    return target.snapshot().lanes[0].changes[static_cast<std::size_t>(event)];
  };
  Endpoint peer = origin.connect(target.address());
  must(peer.ping(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);

  must(target.inject(stall_behind_handshakes(FaultDirection::received)));
  must(peer.put(source, region.handle().at(0), Tag{}));
  await("the pages to be lent, and go unanswered",
        [&] { return origin.snapshot().endpoints.at(0).lanes.at(0).state != LaneState::up; });
  must(origin.inject(stall_behind_handshakes(FaultDirection::sent)));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
  fill_pattern(source, 2);

  target.clear_faults();
  await("the seal to break", [&] { return told(LaneEvent::down) > 0; });
  origin.clear_faults();
  await("a hello to arrive", [&] { return told(LaneEvent::recovered) > 0; });
  EXPECT_EQ(target.snapshot().counters.seals_broken, 1U);
  EXPECT_EQ(told(LaneEvent::damaged), 0U);
  EXPECT_TRUE(untouched(memory));
}

}  // namespace
}  // namespace stile::test
