// How a slow lane looks to an operator, from a snapshot that is made by hand.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "control/messages.hpp"
#include "operations/metric_families.hpp"
#include "top_frame.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::EndsWith;

class Pushback : public testing::Test {
 protected:
  Pushback() {
    snapshot_.counters.hedges = 7;
    snapshot_.lanes.resize(1);
    snapshot_.ports.resize(1);
    add_endpoint({.state = LaneState::slow,
                  .last_error = "long ago",
                  .bytes_per_second = 12'500'000,
                  .round_trip = 20ms});
    add_endpoint({.state = LaneState::up, .bytes_per_second = 30'000'000});
    add_endpoint({.state = LaneState::up, .bytes_per_second = 900'000'000});
    add_endpoint({});
  }

  void add_endpoint(LaneSnapshot lane) {
    lane.own_lane = 0;
    snapshot_.endpoints.push_back(
        {.id = snapshot_.endpoints.size(), .peer = address_, .lanes = {std::move(lane)}});
  }

  [[nodiscard]] std::vector<std::string> top(std::size_t columns) const {
    const auto sample = tools::parse_sample(control::encode_status(address_, snapshot_).text());
    return tools::draw_frame(sample.value(), 1s, {.rows = 24, .columns = columns});
  }

  /// The values of a family's series, or of those whose last label has that value.
  [[nodiscard]] std::vector<double> gauges(std::string_view name,
                                           std::string_view label = {}) const {
    std::vector<double> values;
    for (const auto& family : operations::metric_families(snapshot_)) {
      if (family.name != name) continue;
      for (const auto& each : family.metric) {
        if (label.empty() || each.label.back().value == label) values.push_back(each.gauge.value);
      }
    }
    return values;
  }

  Address address_ = Address::parse("10.0.0.7:7000").value();
  Snapshot snapshot_;
};

TEST_F(Pushback, TopReadsANodeThatLacksANewerCounter) {
  auto status = nlohmann::json::parse(control::encode_status(address_, snapshot_).text());
  ASSERT_EQ(status["counters"].erase("referenced_bytes"), 1U);
  EXPECT_TRUE(tools::parse_sample(status.dump()));
}

TEST_F(Pushback, TopCountsASlowLaneAndPutsItsPeerFirst) {
  const auto frame = top(120);
  EXPECT_THAT(frame.at(3), EndsWith("hedges/s 7"));
  EXPECT_THAT(frame.at(5), ContainsRegex("UP +SLOW +SILENT"));
  EXPECT_THAT(frame.at(6), ContainsRegex("fabric +0 +0 +2 +1 +0 "));
  EXPECT_THAT(frame.at(9), EndsWith("lane 0: slow, 12.5 MB/s, round trip 20.0 ms"));
  EXPECT_THAT(top(30).at(9), EndsWith("~")) << "an initial would look like silent";
}

TEST_F(Pushback, MetricsCountSlowLanesAndGiveTheMedianOfTheEstimatesThatAreKnown) {
  EXPECT_THAT(gauges("stile_lanes", "slow"), ElementsAre(1));
  EXPECT_THAT(gauges("stile_lane_bytes_per_second"), ElementsAre(30e6));
  EXPECT_THAT(gauges("stile_lane_round_trip_seconds"), ElementsAre(0.02));
}

TEST_F(Pushback, MetricsCountAPeerOnceHoweverManyEndpointsLeadToIt) {
  for (int more = 0; more < 5; ++more) {
    add_endpoint({.state = LaneState::slow, .bytes_per_second = 12'500'000});
  }
  for (const char* other : {"10.0.0.8:7000", "10.0.0.9:7000"}) {
    address_ = Address::parse(other).value();
    add_endpoint({.state = LaneState::up, .bytes_per_second = 900'000'000});
    const OriginSnapshot origin{.peer = address_.lanes[0].socket, .lanes = {{LaneState::up}}};
    snapshot_.origins.insert(snapshot_.origins.end(), 3, origin);
  }
  EXPECT_THAT(gauges("stile_lanes", "slow"), ElementsAre(1));
  EXPECT_THAT(gauges("stile_lanes", "up"), ElementsAre(3, 2));
  EXPECT_THAT(gauges("stile_lane_bytes_per_second"), ElementsAre(900e6));
}

TEST_F(Pushback, MetricsLeaveOutRefusedHedgesOfWhichThereAreNone) {
  EXPECT_THAT(gauges("stile_hedges_total"), ElementsAre(7));
  EXPECT_THAT(gauges("stile_hedges_refused_total"), testing::IsEmpty());
}

}  // namespace
}  // namespace stile::test
