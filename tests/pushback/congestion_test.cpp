// More is offered than a link carries, and nothing is wrong. How much is sent twice is judged in
// tests/protocol/pushback_test.cpp: a busy machine changes that.
#include "crowded_link.hpp"

namespace stile::test {
namespace {

using SideAndBuffer = std::tuple<Crowded, std::chrono::milliseconds>;

class Congestion : public CrowdedLink, public testing::WithParamInterface<SideAndBuffer> {
 protected:
  static constexpr std::uint64_t kBlocks = 16;

  std::vector<Route> lay_routes(std::size_t count) {
    const auto [side, buffer] = GetParam();
    return CrowdedLink::lay_routes(count, side, {.mbit_per_s = 300, .buffer = buffer});
  }

  void run_trains(std::size_t count, std::uint64_t lead_blocks) {
    std::vector<const Train*> trains;
    for (const Route& route : lay_routes(count)) {
      trains.push_back(&start_next(route, kBlocks, lead_blocks));
    }
    for (const Train* train : trains) train->finish();
    EXPECT_EQ(counters().payload_bytes, count * kBlocks * kBlockBytes);
    EXPECT_EQ(counters().peer_failures, 0U);
  }
};

TEST_P(Congestion, FailsNoneOfEightTrainsThatBeginAlmostTogether) {
  run_trains(8, 1);
}

TEST_P(Congestion, FailsNoneOfSixteenThatKeepComing) {
  run_trains(16, 3);
}

TEST_P(Congestion, ByTrainsThatNeverEndStarvesNobody) {
  const std::vector<Route> routes = lay_routes(5);
  std::vector<const Train*> endless;
  for (const Route& route : std::span(routes).first(4)) {
    endless.push_back(&start_next(route, Train::kEndless));
  }
  const Train& latecomer = start_next(routes.back(), kBlocks);
  const std::uint64_t began_at = odometer;
  // An even share would take it 80 blocks.
  EXPECT_LT(latecomer.finish() - began_at, 320U);
  for (const Train* train : endless) train->await_more(2);
  EXPECT_EQ(counters().peer_failures, 0U);
}

INSTANTIATE_TEST_SUITE_P(, Congestion,
                         testing::Combine(testing::Values(Crowded::target, Crowded::origin),
                                          testing::Values(5ms, 50ms)),
                         [](const auto& each) {
                           return name_of_side(std::get<0>(each.param)) + "With" +
                                  std::to_string(std::get<1>(each.param).count()) + "msOfBuffer";
                         });

}  // namespace
}  // namespace stile::test
