// Who goes first on a contested link. Shares are counted in blocks, not in time. And credits may be
// given up for a while on a busy machine, so each test waits for a run of blocks that TCP's own
// sharing would not give.
#include "crowded_link.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

/// Such nodes can be too slow to keep the link full on credits, and then rightly give them up. So
/// the work is done and checked, but not its order.
constexpr bool kIsSanitized = STILE_SANITIZED;
constexpr Link kLink{.mbit_per_s = kIsSanitized ? 100 : 200, .buffer = 20ms};

class CreditsRateTimed : public CrowdedLink {
 protected:
  template <typename Trial>
  static void await_a_run_of(int count, std::string_view what, Trial trial) {
    int run = 0;
    await(what, [&] { return (run = trial() || kIsSanitized ? run + 1 : 0) == count; });
  }
  /// The control: where credits do not apply, most of the same trials must fail.
  template <typename Trial>
  static void expect_no_precedence(int count, Trial trial) {
    int passed = 0;
    for (int each = 0; each < count; ++each) passed += trial() ? 1 : 0;
    EXPECT_LT(passed, count / 2);
  }

  void start_endless(std::span<const Route> routes) {
    for (const Route& route : routes) trains.push_back(&start_next(route, Train::kEndless, 0));
  }

  /// Each call is a trial. An even share would let each other train have a block for each of these.
  auto short_train_goes_first(const Route& route) {
    return [this, &origin = route.origin, endpoint = route.origin.connect(route.target.address()),
            to = route.target.at(take_room())]() mutable {
      const std::uint64_t before = odometer;
      must(endpoint.put(block, to, Tag{}));
      EXPECT_TRUE(next_completion(origin.completions()).ok());
      return odometer - before <= 2;
    };
  }
  void await_precedence(const Route& route) {
    await_a_run_of(8, "short trains to go first", short_train_goes_first(route));
  }

  bool second_train_goes_first() {
    const std::uint64_t before = trains[1]->arrived();
    trains[0]->await_more(1);
    return trains[1]->arrived() - before >= 3;
  }

  const std::vector<std::byte> block = pattern(kBlockBytes, 1);
  std::vector<Train*> trains;
};

TEST_F(CreditsRateTimed, LetABlockPassLongTrainsWhichAllGoOn) {
  const std::vector<Route> routes = lay_routes(11, Crowded::target, kLink);
  start_endless(std::span(routes).first(10));
  await_precedence(routes.back());
  for (const Train* train : trains) train->await_more(1);
  EXPECT_EQ(counters().peer_failures, 0U);
}

TEST_F(CreditsRateTimed, GiveAnUrgentTrainMostOfTheLinkAndABulkOneTheRest) {
  start_endless(lay_routes(2, Crowded::target, kLink));
  must(trains[0]->endpoint().set_priority(Priority::bulk));
  must(trains[1]->endpoint().set_priority(Priority::urgent));
  await_a_run_of(3, "the urgent train to go first", [&] { return second_train_goes_first(); });
}

TEST_F(CreditsRateTimed, DoTheSameForGets) {
  constexpr std::size_t kAhead = 8;
  const std::vector<Route> routes = lay_routes(2, Crowded::origin, kLink);
  Node& origin = routes[0].origin;
  std::vector<std::byte> into(2 * kAhead * kBlockBytes);
  std::vector<Endpoint> endpoints;
  const auto pull = [&](std::uint64_t slot) {
    must(endpoints[slot % 2].get(Bytes(into).subspan(slot * kBlockBytes, kBlockBytes),
                                 routes[slot % 2].target.at(0), Tag{slot}));
  };
  for (const Priority each : {Priority::bulk, Priority::urgent}) {
    endpoints.push_back(origin.connect(routes[endpoints.size()].target.address()));
    must(endpoints.back().set_priority(each));
  }
  for (std::size_t slot = 0; slot < 2 * kAhead; ++slot) pull(slot);
  await_a_run_of(3, "the urgent gets to go first", [&] {
    for (int urgent = 0;; ++urgent) {
      const Completion done = next_completion(origin.completions());
      EXPECT_TRUE(done.ok());
      pull(done.tag);
      if (done.tag % 2 == 0) return urgent >= 3;
    }
  });
}

TEST_F(CreditsRateTimed, LoseNoBlockAndFailNobodyWhileLanesStallDropAndAreKilled) {
  const std::vector<Route> routes = lay_routes(11, Crowded::target, kLink);
  start_endless(std::span(routes).first(10));
  await_precedence(routes.back());
  unsigned lane = 0;
  for (const FaultAction action : {FaultAction::stall, FaultAction::drop, FaultAction::kill}) {
    for (const Route& route : routes) must(route.origin.inject({.action = action, .lane = lane}));
    for (const Train* train : trains) train->await_more(1);
    for (const Route& route : routes) route.origin.clear_faults();
    ++lane;
  }
  EXPECT_EQ(counters().peer_failures, 0U);
}

#if !STILE_SANITIZED
TEST_F(CreditsRateTimed, LetNoBlockPassAmongTooFewSendersForAContest) {
  const std::vector<Route> routes = lay_routes(7, Crowded::target, kLink);
  start_endless(std::span(routes).first(6));
  for (const Train* train : trains) train->await_more(1);
  expect_no_precedence(12, short_train_goes_first(routes.back()));
}

TEST_F(CreditsRateTimed, LetNeitherOfTwoTrainsOfOneClassGoFirst) {
  start_endless(lay_routes(2, Crowded::target, kLink));
  expect_no_precedence(48, [&] { return second_train_goes_first(); });
}
#endif

}  // namespace
}  // namespace stile::test
