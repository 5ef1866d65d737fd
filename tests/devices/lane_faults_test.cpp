// Handoffs and gets on a device, while lanes stall and die and endpoints are reset.
#include <random>

#include "scene.hpp"

namespace stile::test {
namespace {

class AnyDriverLaneFaults : public Scene {
 protected:
  static constexpr std::size_t kSlots = 3;
  static constexpr std::size_t kBytes = kMiB;
  static constexpr std::uint64_t kRounds = 25;

  [[nodiscard]] static Bytes slot(Bytes ring, std::size_t index) {
    return ring.subspan(index * kBytes, kBytes);
  }

  void fill_and_hand_off(std::uint64_t round) {
    for (std::size_t at = 0; at < kSlots; ++at)
      write(slot(from, at), pattern(kBytes, round * kSlots + at));
    constexpr std::array kActions{FaultAction::stall, FaultAction::drop, FaultAction::kill};
    Node& node = random() % 2 == 0 ? origin : target;
    const FaultAction action = kActions.at(random() % kActions.size());
    const auto lane = static_cast<unsigned>(random() % kFabricLanes);
    const std::chrono::microseconds duration(1000 + random() % 30'000);
    must(node.inject({.action = action,
                      .lane = lane,
                      .duration = duration,
                      .after_bytes = action == FaultAction::kill ? 0 : random() % (kBytes / 2)}));
    for (std::size_t at = 0; at < kSlots; ++at) hand_off(slot(from, at), to_at + at * kBytes);
  }

  /// Those faults are brief, so on a slow machine each may miss. This one lasts until it has
  /// struck.
  void hand_off_into_a_stall(std::uint64_t round) {
    const auto reissued = [&] { return origin.snapshot().counters.reissued_operations; };
    const std::uint64_t before = reissued();
    must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
    fill_and_hand_off(round);
    await("a piece to be sent again", [&] { return reissued() > before; });
    origin.clear_faults();
  }

  std::mt19937_64 random{1};
  const Bytes from = allocate(kSlots * kBytes);
  const Bytes to = allocate(kSlots * kBytes);
  const Bytes back = allocate(kSlots * kBytes);
  const RemoteAddress to_at = start_of(to);
};

// Stalls outlast their rounds, so old copies arrive when the slots hold newer blocks.
TEST_F(AnyDriverLaneFaults, ACounterAnnouncesOnlyWholeBlocksAndNoneIsWrittenLate) {
  for (std::uint64_t round = 0; round <= kRounds; ++round) {
    round < kRounds ? fill_and_hand_off(round) : hand_off_into_a_stall(round);
    peer.fence();
    must(peer.get(back, to_at, Tag{}));
    for (std::size_t at = 0; at < kSlots; ++at) {
      ASSERT_TRUE(must(regions.front().wait_until(0, round * kSlots + at + 1, kPatience)));
      ASSERT_TRUE(holds(slot(to, at), round * kSlots + at)) << round;
    }
    for (std::size_t at = 0; at <= 2 * kSlots; ++at) ASSERT_EQ(next(), Errc::ok);
    ASSERT_TRUE(same(read(back), read(from))) << round;
    ASSERT_EQ(count(), (round + 1) * kSlots);
  }
}

TEST_F(AnyDriverLaneFaults, NothingLandsAtEitherEndOnceAResetHasCompleted) {
  const Contents zeros(to.size());
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    const std::uint64_t before = count();
    must(peer.get(back, to_at, Tag{}));
    fill_and_hand_off(round);
    std::ignore = regions.front().wait_until(0, before + 1, 100us * (random() % 40));
    must(peer.reset(Tag{}));
    for (std::size_t at = 0; at <= 2 * kSlots; ++at) std::ignore = next();
    ASSERT_EQ(next(), Errc::ok);

    const std::uint64_t announced = count() - before;
    for (std::size_t at = 0; at < announced; ++at)
      ASSERT_TRUE(holds(slot(to, at), round * kSlots + at)) << round;
    write(to, zeros);
    write(back, pattern(back.size(), round));
    origin.clear_faults();
    target.clear_faults();
    ASSERT_EQ(finish(peer.ping({})), Errc::ok);
    ASSERT_TRUE(untouched(read(to)) && holds(back, round)) << round;
    ASSERT_EQ(count(), before + announced);
  }
}

}  // namespace
}  // namespace stile::test
