// When a target may say that lent pages were damaged, and not changed by their owner.
#include "node/inbound/inbound_health.hpp"

#include <gmock/gmock.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;
using protocol::Era;
using protocol::successor;
using testing::ElementsAre;

class LentPagesThatBrokeTheirSeal : public testing::Test {
 protected:
  static constexpr unsigned kLane = 1;
  static constexpr Era kEra{1};
  static constexpr Instant kBrokenAt = Instant{} + 1s;

  LentPagesThatBrokeTheirSeal() {
    health_.note_opened(kLane, {.era = kEra}, Instant{});
    health_.suspect_damage(kLane, kBrokenAt);
  }

  /// The lanes that the hello shows to have done damage.
  std::vector<unsigned> greet(unsigned lane, protocol::wire::Hello hello, Instant accepted_at) {
    health_.note_opened(lane, hello, accepted_at);
    std::vector<unsigned> lanes;
    for (const LaneChange& change : watch_->take({}).changes) {
      if (change.event == LaneEvent::damaged) lanes.push_back(change.lane);
    }
    return lanes;
  }

  LaneNews news_;
  std::shared_ptr<LaneSubscription> watch_ = news_.subscribe(false);
  InboundHealth health_{news_, std::vector<ports::Port>(2), SocketAddress()};
};

TEST_F(LentPagesThatBrokeTheirSeal, AreToldOnceWhenTheOriginAnswersALaterChallenge) {
  EXPECT_THAT(greet(kLane, {.era = kEra}, kBrokenAt - 1ms), ElementsAre());
  EXPECT_THAT(greet(kLane, {.era = kEra}, kBrokenAt + 1ms), ElementsAre(kLane));
  EXPECT_THAT(greet(kLane, {.era = kEra}, kBrokenAt + 2ms), ElementsAre());
}

TEST_F(LentPagesThatBrokeTheirSeal, AreToldOfTheirOwnLaneWhicheverConnectionBringsTheProof) {
  EXPECT_THAT(greet(0, {.era = kEra, .stream = 1}, kBrokenAt + 1ms), ElementsAre(kLane));
}

TEST_F(LentPagesThatBrokeTheirSeal, AreNeverToldOnceTheOriginHasBegunAnotherEra) {
  EXPECT_THAT(greet(0, {.era = successor(kEra)}, kBrokenAt + 1ms), ElementsAre());
  EXPECT_THAT(greet(kLane, {.era = successor(kEra)}, kBrokenAt + 2ms), ElementsAre());
}

TEST(AnInboundLaneThatIsDown, IsNotShownSoForEverOnceItsOriginIsQuiet) {
  LaneNews news;
  InboundHealth health(news, std::vector<ports::Port>(2), SocketAddress());
  const Instant heard_at = Instant() + 1h;
  health.note_broken(1, "reset");
  health.note_received(0, 64, heard_at);
  const auto shown = [&](Duration later) {
    OriginSnapshot snapshot;
    health.describe(snapshot, heard_at + later);
    return snapshot.lanes[1].state;
  };
  EXPECT_EQ(shown(2min), LaneState::down);
  EXPECT_EQ(shown(3min), LaneState::idle);
}

}  // namespace
}  // namespace stile::node
