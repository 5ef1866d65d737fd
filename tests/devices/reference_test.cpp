// A device's memory by reference, with a stand-in for a card that reaches it.
#include <random>

#include "node/node_core.hpp"
#include "same_host/card.hpp"
#include "scene.hpp"

namespace stile::test {
namespace {

using stand_in::Health;

struct Cards {
  Card origins_card{stand_in::as_a_card_sees};
  Card targets_card{stand_in::as_a_card_sees};
};

class ByReference : public Cards, public Scene {
 protected:
  static constexpr std::size_t kBytes = 4 * kMiB;

  ByReference() {
    node::NodeCore::of(origin).context->movers.add(origins_card.kind());
    node::NodeCore::of(target).context->movers.add(targets_card.kind());
  }
  ~ByReference() override {
    set_health(Health::sound);
    origins_card.close_to(Card::Stage::closed);
  }

  /// Repeats it until the driver has no part in it, which takes every lane's mover.
  template <typename Issue>
  void until_nothing_is_staged(const Issue& issue) {
    await("nothing is staged", [&] {
      const std::size_t before = usage().bytes_issued;
      EXPECT_EQ(finish(issue()), Errc::ok);
      return usage().bytes_issued == before;
    });
  }
  void warm_up() {
    until_nothing_is_staged([&] { return peer.put(zeros, to_at, Tag{}); });
  }
  /// One that meets a new connection goes as bytes, and is issued again.
  void hold_a_put(Endpoint& endpoint) {
    targets_card.hold(true);
    while (!targets_card.has_held_a_read()) {
      must(endpoint.put(from, to_at, Tag{}));
      await("it is held, or completes",
            [&] { return targets_card.has_held_a_read() || origin.completions().wait(1ms); });
    }
  }

  /// Likewise, but it is enough that the origin has lent it. Nothing else has then filled `to`.
  void lend_a_put() {
    const auto lent_bytes = [&] { return origin.snapshot().counters.referenced_bytes; };
    targets_card.hold(true);
    for (const std::uint64_t before = lent_bytes(); lent_bytes() == before;) {
      std::ranges::fill_n(stand_in::as_a_card_sees(to.data()), kBytes, std::byte{0});
      must(peer.put(from, to_at, Tag{}));
      await("it is lent, or completes",
            [&] { return lent_bytes() > before || origin.completions().wait(1ms); });
    }
  }

  const Bytes zeros = allocate(kBytes);
  const Bytes from = block(kBytes, 1);
  const Bytes to = allocate(kBytes);
  const RemoteAddress to_at = start_of(to);
};

TEST_F(ByReference, APutGoesFromDeviceToDeviceWithNoCopyOfTheDrivers) {
  until_nothing_is_staged([&] {
    std::ranges::fill_n(stand_in::as_a_card_sees(to.data()), kBytes, std::byte{0});
    return peer.put(from, to_at, Tag{});
  });
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(ByReference, SoDoesAGet) {
  const RemoteAddress from_at = start_of(from);
  until_nothing_is_staged([&] {
    std::ranges::fill_n(stand_in::as_a_card_sees(to.data()), kBytes, std::byte{0});
    return peer.get(to, from_at, Tag{});
  });
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(ByReference, AGetThatIsAnsweredWithBytesLandsAllTheSame) {
  warm_up();
  targets_card.lend(false);
  EXPECT_EQ(finish(peer.get(to, start_of(from), Tag{})), Errc::ok);
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(ByReference, ShortPutsAndTailsAreStagedAmongTheRest) {
  warm_up();
  const std::size_t cut = kBytes - kPieceBytes - 100;
  must(peer.put(from.first(100), to_at));
  must(peer.put(from.subspan(100, cut - 100), to_at + 100));
  EXPECT_EQ(finish(peer.put(from.subspan(cut), to_at + cut, Tag{})), Errc::ok);
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(ByReference, APutWhoseReadStandsStillIsStagedAndSentAsBytes) {
  warm_up();
  hold_a_put(peer);
  origins_card.lend(false);
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(ByReference, ItDoesNotCompleteWhileItsOwnMoverIsStillCopyingIt) {
  warm_up();
  // From the start, since a held put is soon sent again, whether or not this thread has a core.
  origins_card.close_to(Card::Stage::closing);
  origins_card.read_in_vain(true);
  lend_a_put();
  origins_card.lend(false);
  await("its duplicate is applied", [&] { return holds(to, 1); });
  EXPECT_FALSE(origin.completions().wait(200ms));
  origins_card.read_in_vain(false);
  origins_card.close_to(Card::Stage::closed);
  EXPECT_EQ(next(), Errc::ok);
}

TEST_F(ByReference, OneThatCannotBeStagedThenFails) {
  Heap broken;
  const Bytes lost = broken.block(kBytes, 2);
  await("nothing is staged", [&] {
    const std::size_t before = broken.usage().bytes_issued;
    EXPECT_EQ(finish(peer.put(lost, to_at, Tag{})), Errc::ok);
    return broken.usage().bytes_issued == before;
  });
  broken.set_health(Health::failed);
  origins_card.lend(false);
  hand_off(lost, to_at);
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_NE(next(), Errc::ok);
  EXPECT_EQ(count(), 0);
}

TEST_F(ByReference, ATransferOutlastsAMoverThatIsStuckButIsNotDoneBeforeItCloses) {
  Transfers transfers{origin};
  const RemoteAddress from_at = start_of(from);
  origins_card.hold(true);
  origins_card.close_to(Card::Stage::stuck);
  std::optional<Transfer> pull;
  while (!origins_card.has_held_a_read()) {
    pull =
        must(transfers.pull(target.address(), {from_at, kBytes}, Pages(to), {.deadline = 10min}));
    await("it is held, or done", [&] { return origins_card.has_held_a_read() || pull->done(); });
  }
  targets_card.lend(false);
  await("it has landed, or is done",
        [&] { return pull->landed_bytes() == kBytes || pull->done(); });
  EXPECT_EQ(code_of(pull->wait(200ms)), Errc::try_again);

  origins_card.close_to(Card::Stage::closed);
  EXPECT_THAT(pull->wait(kPatience), Succeeds());
  EXPECT_TRUE(holds(to, 1));
}

// Otherwise the old copy would land over a put that had completed.
TEST_F(ByReference, NoMoverWritesToADeviceThatMayYetFinishAnOldCopy) {
  warm_up();
  Endpoint other = origin.connect(target.address());
  const Bytes short_one = block(100, 2, Where::host);
  set_health(Health::stalled);
  EXPECT_EQ(finish(other.put(short_one, to_at, Tag{})), Errc::device_failed);
  EXPECT_EQ(finish(peer.put(block(kBytes, 3, Where::host), to_at, Tag{})), Errc::device_failed);
}

// Each source is freed once it has completed, so to stage it any later would fail.
TEST_F(ByReference, BlocksAreWholeWhileMoversComeAndGoAndLanesDie) {
  std::mt19937_64 random{1};
  const Bytes back = allocate(kBytes);
  for (std::uint64_t round = 0; round < 40; ++round) {
    const Bytes source = block(kBytes, round);
    hand_off(source, to_at);
    peer.fence();
    must(peer.get(back, to_at, Tag{}));
    origins_card.lend(random() % 4 != 0);
    targets_card.lend(random() % 4 != 0);
    if (random() % 2 == 0) {
      const auto lane = static_cast<unsigned>(random() % kFabricLanes);
      must(origin.inject({.action = FaultAction::kill, .lane = lane, .duration = 1ms}));
    }
    ASSERT_EQ(next(), Errc::ok);
    gpu.free(address_of(source));
    ASSERT_EQ(next(), Errc::ok);
    ASSERT_EQ(next(), Errc::ok);
    ASSERT_TRUE(holds(to, round) && holds(back, round)) << round;
    origin.clear_faults();
  }
  EXPECT_GT(origin.snapshot().counters.referenced_bytes, 0);
}

}  // namespace
}  // namespace stile::test
