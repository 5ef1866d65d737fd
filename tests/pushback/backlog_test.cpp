// A train whose link is full of others, so that most of it has yet to leave.
#include "crowded_link.hpp"

namespace stile::test {
namespace {

constexpr auto kPeerDeadline = 2s;
constexpr std::size_t kOlderTrains = 10;
/// So many blocks may be about to arrive at any moment.
constexpr std::uint64_t kNoTimeAtAll = 4;
/// So slow that the train lasts far longer than the deadline.
constexpr Link kNarrow{.mbit_per_s = 100};

class ABacklog : public CrowdedLink, public testing::WithParamInterface<Crowded> {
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
    await("the train to set out", [&] { return train->state().unacknowledged_operations > 0; });
  }

  [[nodiscard]] Errc outcome(std::chrono::nanoseconds timeout = kPatience) const {
    return train->completions().wait(timeout).value().code;
  }

  std::vector<Train*> older;
  std::optional<Route> route;
  Train* train = nullptr;
};

TEST_P(ABacklog, OutlastsTheDeadlineAndGoesOnWhenTheOthersLeave) {
  const auto until = Clock::now() + 2 * kPeerDeadline;
  await("twice the deadline", [&] { return Clock::now() > until || train->endpoint().error(); });
  for (Train* each : older) each->endpoint().close();
  train->finish();
  EXPECT_EQ(counters().peer_failures, 0U);
}

TEST_P(ABacklog, LetsSmallOperationsPassBetweenTheSameNodes) {
  const RemoteAddress counter = route->target.at(take_room());
  Endpoint other = route->origin.connect(route->target.address());
  for (std::uint64_t count = 0; count < 5; ++count) {
    must(other.fetch_add(counter, 1, Tag{}));
    const Completion done = route->origin.completions().wait(kPatience).value();
    EXPECT_EQ(done.code, Errc::ok);
    EXPECT_EQ(done.value, count);
  }
  EXPECT_LT(train->arrived(), Train::kSlots / 2) << "they waited for the train";
}

TEST_P(ABacklog, EndsAtOnceWhenClosed) {
  const std::uint64_t before = odometer;
  train->endpoint().close();
  EXPECT_EQ(outcome(0s), Errc::cancelled);
  EXPECT_LE(odometer - before, kNoTimeAtAll) << "it waited for the link";
}

TEST_P(ABacklog, EndsAtOnceWhenReset) {
  const std::uint64_t before = odometer;
  must(train->endpoint().reset());
  EXPECT_EQ(outcome(), Errc::cancelled);
  EXPECT_LE(odometer - before, kNoTimeAtAll) << "it waited for the link";

  must(train->endpoint().add(route->target.at(take_room()), 1, Tag{}));
  EXPECT_EQ(outcome(), Errc::ok);
}

class ABacklogTimed : public ABacklog {
 protected:
  void expect_failure_at_the_deadline() const {
    const auto died_at = Clock::now();
    EXPECT_EQ(outcome(), Errc::peer_failed);
    const std::chrono::duration<double> took = Clock::now() - died_at;
    EXPECT_LT(took, kPeerDeadline + 1s) << took.count() << " s";
  }
};

TEST_P(ABacklogTimed, FailsAtItsDeadlineWhenItsTargetIsKilled) {
  route->target.kill();
  expect_failure_at_the_deadline();
}

// Its connections stay open, so only asking can tell this from a link that stays full.
TEST_P(ABacklogTimed, FailsAtItsDeadlineWhenItsTargetIsStopped) {
  route->target.stop();
  expect_failure_at_the_deadline();
}

const auto kSides = testing::Values(Crowded::target, Crowded::origin);
const auto kNameOfSide = [](const auto& each) { return name_of_side(each.param); };
INSTANTIATE_TEST_SUITE_P(, ABacklog, kSides, kNameOfSide);
INSTANTIATE_TEST_SUITE_P(, ABacklogTimed, kSides, kNameOfSide);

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
    await("the train to set out", [&] { return train.state().unacknowledged_operations > 0; });

    for (PeerProcess* sender : senders) (sender->*mishap)();
    const auto lost_at = Clock::now();
    train.await_more(1);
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
