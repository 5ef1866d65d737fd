// Members that claim the oldest and longest trains there can be, and send none of them.
#include <deque>

#include "hostile/victim.hpp"
#include "protocol/tuning.hpp"

namespace stile::test {
namespace {

using namespace protocol;

class QueueJumping : public Victim {
 protected:
  void SetUp() override {
    ByteQueue claim;
    wire::append_frame(
        claim, wire::FrameType::train,
        wire::Backlog{.serial = 1, .unsent_bytes = UINT64_MAX, .age_ms = UINT32_MAX});
    while (liars.size() < 16 * Tuning().fewest_trains) liars.push_back(insider());
    for (RawPeer& liar : liars) liar.send(claim.bytes());
  }

  /// Every liar probes. Returns how often each has been told to hold or to go.
  std::vector<std::uint32_t> ask_for_orders() {
    ByteQueue probe;
    wire::append_frame(probe, wire::FrameType::probe, wire::Probe{Sequence::first});
    std::vector<std::uint32_t> orders;
    for (RawPeer& liar : liars) {
      liar.send(probe.bytes());
      wire::Ack ack;
      do ack = liar.receive_ack().value();
      while (ack.answers_probe == 0);
      orders.push_back(ack.orders);
    }
    return orders;
  }

  std::deque<RawPeer> liars;
};

TEST_F(QueueJumping, TheirTurnsLapseThoughTheyKeepProbingAndAllBehindThemAreLetGo) {
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(ask_for_orders(), wire::is_hold); }));
  EXPECT_THAT(ask_for_orders(), testing::Contains(testing::Gt(0U)));
  expect_a_newcomer_is_served();
}

TEST_F(QueueJumping, NoneKeepsItsPlaceWhenItHasHungUp) {
  ask_for_orders();
  liars.clear();
  EXPECT_TRUE(eventually([&] {
    return std::ranges::all_of(victim.snapshot().origins, [](const OriginSnapshot& origin) {
      return origin.connections == 0 && !origin.held;
    });
  }));
  expect_a_newcomer_is_served();
}

}  // namespace
}  // namespace stile::test
