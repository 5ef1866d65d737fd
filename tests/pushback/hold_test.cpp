// A train that waits behind older ones.
#include "crowded_link.hpp"
#include "stile/metrics.hpp"

namespace stile::test {
namespace {

using testing::ContainsRegex;

constexpr auto kPeerDeadline = 2s;
/// More than are served at a time, even while a node tries whether twice as many would carry more.
constexpr std::size_t kOlderTrains = 10;
/// So many blocks may be about to arrive at any moment. A turn is 16 for each train.
constexpr std::uint64_t kNoTimeAtAll = 4;
/// So slow that the older trains' turns last far longer than the deadline.
constexpr Link kNarrow{.mbit_per_s = 100};

class AHeldTrain : public CrowdedLink, public testing::WithParamInterface<Held> {
 protected:
  void SetUp() override {
    CrowdedLink::SetUp();
    if (IsSkipped()) return;
    const std::vector<Route> routes = lay_routes(kOlderTrains + 1, GetParam(), kNarrow);
    for (const Route& each : std::span(routes).first(kOlderTrains)) {
      older.push_back(&start_next(each, Train::kEndless));
    }
    route.emplace(routes.back());
    train = &start_next(*route, Train::kSlots);
    // What it sent before it was held has arrived, so nothing but the hold keeps it waiting.
    await("the train to be held", [&] {
      const EndpointSnapshot now = train->state();
      return now.held == GetParam() && now.unacknowledged_operations == 0;
    });
  }

  [[nodiscard]] Errc outcome(std::chrono::nanoseconds timeout = kPatience) const {
    return train->completions().wait(timeout).value().code;
  }

  std::vector<Train*> older;
  std::optional<Route> route;
  Train* train = nullptr;
};

TEST_P(AHeldTrain, IsSeenToBeHeld) {
  const EndpointSnapshot state = train->state();
  EXPECT_GT(state.held_for, 0ns);
  EXPECT_GT(state.queued_operations, 0U);
  EXPECT_GT(route->origin.snapshot().counters.holds, 0U);
  EXPECT_EQ(route->target.origins().held > 0, GetParam() == Held::by_target);
  EXPECT_THAT(
      MetricsServer::text(route->origin),
      ContainsRegex("stile_held_endpoints.held=." + std::string(name(GetParam())) + ".. [1-9]"));
}

TEST_P(AHeldTrain, OutlastsTheDeadlineAndGoesOnWhenTheOthersLeave) {
  await("a long hold",
        [&] { return train->state().held_for > 2 * kPeerDeadline || train->endpoint().error(); });
  for (Train* each : older) each->endpoint().close();
  train->finish();
  EXPECT_EQ(train->state().held, Held::no);
  EXPECT_EQ(train->state().held_for, 0ns);
  EXPECT_EQ(counters().peer_failures, 0U);
}

// A hold may lift for a moment, when those ahead lapse. So only tests/protocol, on its own clock,
// can show that they wait for no part of one.
TEST_P(AHeldTrain, LetsSmallOperationsPassBetweenTheSameNodes) {
  const RemoteAddress counter = route->target.at(take_room());
  Endpoint other = route->origin.connect(route->target.address());
  for (std::uint64_t count = 0; count < 5; ++count) {
    must(other.fetch_add(counter, 1, Tag{}));
    const Completion done = route->origin.completions().wait(kPatience).value();
    EXPECT_EQ(done.code, Errc::ok);
    EXPECT_EQ(done.value, count);
  }
  EXPECT_LT(train->arrived(), Train::kSlots / 2) << "they waited for the train to have its turn";
}

TEST_P(AHeldTrain, EndsAtOnceWhenClosed) {
  const std::uint64_t before = odometer;
  train->endpoint().close();
  EXPECT_EQ(outcome(0s), Errc::cancelled);
  EXPECT_LE(odometer - before, kNoTimeAtAll) << "it waited for its turn";
}

TEST_P(AHeldTrain, EndsAtOnceWhenResetAndLeavesNoHoldBehind) {
  const std::uint64_t before = odometer;
  must(train->endpoint().reset());
  EXPECT_EQ(outcome(), Errc::cancelled);
  EXPECT_LE(odometer - before, kNoTimeAtAll) << "it waited for its turn";

  must(train->endpoint().add(route->target.at(take_room()), 1, Tag{}));
  EXPECT_EQ(outcome(), Errc::ok);
  EXPECT_EQ(train->state().held, Held::no);
}

class AHeldTrainTimed : public AHeldTrain {
 protected:
  void expect_failure_at_the_deadline() const {
    const auto died_at = Clock::now();
    EXPECT_EQ(outcome(), Errc::peer_failed);
    const std::chrono::duration<double> took = Clock::now() - died_at;
    EXPECT_LT(took, kPeerDeadline + 1s) << took.count() << " s";
    EXPECT_EQ(train->state().held, Held::no);
  }
};

TEST_P(AHeldTrainTimed, FailsAtItsDeadlineWhenItsTargetIsKilled) {
  route->target.kill();
  expect_failure_at_the_deadline();
}

// Its connections stay open, so only asking can tell this from a hold that goes on.
TEST_P(AHeldTrainTimed, FailsAtItsDeadlineWhenItsTargetIsStopped) {
  route->target.stop();
  expect_failure_at_the_deadline();
}

const auto kSides = testing::Values(Held::by_target, Held::by_own_node);
const auto kNameOfSide = [](const auto& each) { return name_of_side(each.param); };
INSTANTIATE_TEST_SUITE_P(, AHeldTrain, kSides, kNameOfSide);
INSTANTIATE_TEST_SUITE_P(, AHeldTrainTimed, kSides, kNameOfSide);

/// The older trains come from processes of their own, and all of those are lost at once.
class SendersAheadTimed : public ShapedNetwork {
 protected:
  void expect_the_rest_to_go_on_after(void (PeerProcess::*mishap)()) {
    const PeerProcess& target = start_process(host_behind(kNarrow));
    Node& origin = start_node(host_behind(kNarrow));
    std::vector<PeerProcess*> senders;
    while (senders.size() < kOlderTrains) senders.push_back(&start_process(host_behind(kNarrow)));
    for (PeerProcess* sender : senders) {
      const std::size_t room_at = take_room();
      sender->hand_off(target.address(), Train::kSlots * kBlockBytes,
                       target.at(room_at + kBlockBytes), target.at(room_at));
    }
    await("the senders to be served", [&] {
      return std::ranges::all_of(senders,
                                 [](auto* each) { return each->counters().payload_bytes > 0; });
    });
    const Train& train = start_train(origin, target, Train::kSlots);
    await("the train to be held", [&] { return train.state().held == Held::by_target; });

    for (PeerProcess* sender : senders) (sender->*mishap)();
    const auto lost_at = Clock::now();
    await("the hold to end", [&] { return train.state().held == Held::no; });
    const std::chrono::duration<double> took = Clock::now() - lost_at;
    EXPECT_LT(took, kPeerDeadline) << took.count() << " s";
    train.finish();
  }
};

TEST_F(SendersAheadTimed, ThatAreStoppedHoldUpNobody) {
  expect_the_rest_to_go_on_after(&PeerProcess::stop);
}

TEST_F(SendersAheadTimed, ThatAreKilledHoldUpNobody) {
  expect_the_rest_to_go_on_after(&PeerProcess::kill);
}

}  // namespace
}  // namespace stile::test
