// What a watch hears of a lane that the protocol calls slow.
#include "node/outbound/outbound_health.hpp"

#include <gmock/gmock.h>

namespace stile::node {
namespace {

using testing::ElementsAre;

class ASlowLane : public testing::Test {
 protected:
  using State = protocol::OriginChannel::State;

  void SetUp() override {
    channel_.state = State::up;
    read();
    channel_.slow = true;
    ASSERT_THAT(read(), ElementsAre(LaneEvent::slow));
  }

  std::vector<LaneEvent> read() {
    health_.observe(channel_, {});
    return heard();
  }

  std::vector<LaneEvent> heard() {
    std::vector<LaneEvent> events;
    for (const LaneChange& change : watch_->take({}).changes) events.push_back(change.event);
    return events;
  }

  LaneNews news_;
  std::shared_ptr<LaneSubscription> watch_ = news_.subscribe(true);
  PeerLanes peer_{*Address::parse("127.0.0.1:1")};
  Partners partners_;
  OutboundHealth health_{news_, peer_, partners_, 1};
  protocol::OriginChannel channel_;
};

TEST_F(ASlowLane, IsToldOnceAndThenThatItRecovered) {
  EXPECT_THAT(read(), ElementsAre());
  channel_.slow = false;
  EXPECT_THAT(read(), ElementsAre(LaneEvent::recovered));
}

// It loses its work at most of its trials.
TEST_F(ASlowLane, IsNoNewsWhenItFallsSilentOrBreaksItsSilence) {
  channel_.suspicion.confirm();
  EXPECT_THAT(read(), ElementsAre());
  channel_.suspicion.note_answer();
  EXPECT_THAT(read(), ElementsAre());
}

TEST_F(ASlowLane, HasNotRecoveredWhenItHasStoppedAltogether) {
  channel_.suspicion.confirm();
  channel_.slow = false;
  EXPECT_THAT(read(), ElementsAre(LaneEvent::silent));
}

TEST_F(ASlowLane, IsClosedLikeAnyOtherThatWorks) {
  channel_.state = State::closed;
  health_.note_closing(channel_, "", Instant());
  EXPECT_THAT(heard(), ElementsAre(LaneEvent::closed));
}

TEST_F(ASlowLane, IsNotShownSoForEverWithoutWorkNorIsADeadOne) {
  const Instant worked_at = Instant() + std::chrono::hours(1);
  health_.note_work(worked_at);
  const auto shown = [&](std::chrono::minutes later, EndpointSnapshot snapshot = {}) {
    snapshot.lanes = {{.state = LaneState::slow}, {.state = LaneState::down}};
    health_.describe(snapshot, worked_at + later);
    return std::array{snapshot.lanes[0].state, snapshot.lanes[1].state};
  };
  using namespace std::chrono_literals;
  const auto in_trouble = ElementsAre(LaneState::slow, LaneState::down);
  EXPECT_THAT(shown(2min), in_trouble);
  EXPECT_THAT(shown(3min), ElementsAre(LaneState::up, LaneState::idle));
  EXPECT_THAT(shown(3min, {.unacknowledged_operations = 1}), in_trouble);
  health_.note_failure(Errc::peer_failed);
  EXPECT_THAT(shown(3min, {.error = Error(Errc::peer_failed)}), in_trouble);
}

}  // namespace
}  // namespace stile::node
