// How a slow lane and held work look to an operator, from a snapshot that is made by hand.
#include <gmock/gmock.h>

#include "control/messages.hpp"
#include "operations/metric_families.hpp"
#include "top_frame.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::EndsWith;

class Pushback : public testing::Test {
 protected:
  Pushback() {
    snapshot_.counters.hedges = 7;
    snapshot_.counters.hedges_refused = 2;
    snapshot_.lanes.resize(1);
    snapshot_.ports.resize(1);
    add_endpoint({.state = LaneState::slow,
                  .last_error = "long ago",
                  .bytes_per_second = 12'500'000,
                  .round_trip = 20ms});
    add_endpoint({.state = LaneState::up, .bytes_per_second = 30'000'000}, Held::by_target, 1500ms);
    add_endpoint({.state = LaneState::up, .bytes_per_second = 900'000'000}, Held::by_target, 100ms);
    add_endpoint({}, Held::by_own_node, 200ms);
    add_endpoint({});
    snapshot_.origins = {{.id = 1, .held = true}, {.id = 2}};
  }

  void add_endpoint(LaneSnapshot lane, Held held = Held::no, std::chrono::milliseconds time = {}) {
    lane.own_lane = 0;
    snapshot_.endpoints.push_back({.id = snapshot_.endpoints.size(),
                                   .peer = address_,
                                   .lanes = {std::move(lane)},
                                   .held = held,
                                   .held_for = time});
  }

  [[nodiscard]] std::vector<std::string> top(std::size_t columns) const {
    const auto sample = tools::parse_sample(control::encode_status(address_, snapshot_).dump());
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

TEST_F(Pushback, TopCountsASlowLaneAndPutsItsPeerFirst) {
  const auto frame = top(120);
  EXPECT_THAT(frame.at(3), EndsWith("hedges/s 7 (2 refused)"));
  EXPECT_THAT(frame.at(5), ContainsRegex("UP +SLOW +SILENT"));
  EXPECT_THAT(frame.at(6), ContainsRegex("fabric +0 +0 +2 +1 +0 "));
  EXPECT_THAT(frame.at(9), EndsWith("lane 0: slow, 12.5 MB/s, round trip 20.0 ms"));
  EXPECT_THAT(top(30).at(9), EndsWith("~")) << "an initial would look like silent";
}

TEST_F(Pushback, TopSaysWhoIsHeldAndByWhom) {
  const auto frame = top(120);
  EXPECT_THAT(frame.at(0), EndsWith("endpoints 5 (3 held)  origins 2 (1 held)"));
  EXPECT_THAT(frame, Contains(ContainsRegex("^to .*held there 1.5s$")));
  EXPECT_THAT(frame, Contains(ContainsRegex("^to .*held here 0.2s$")));
  EXPECT_THAT(frame, Contains(ContainsRegex("^from .*held here$")));
}

TEST_F(Pushback, MetricsCountSlowLanesAndGiveTheMedianOfTheEstimatesThatAreKnown) {
  EXPECT_THAT(gauges("stile_lanes", "slow"), ElementsAre(1));
  EXPECT_THAT(gauges("stile_lane_bytes_per_second"), ElementsAre(30e6));
  EXPECT_THAT(gauges("stile_lane_round_trip_seconds"), ElementsAre(0.02));
}

TEST_F(Pushback, MetricsCountThoseWhoAreHeld) {
  EXPECT_THAT(gauges("stile_held_endpoints", "by_target"), ElementsAre(2));
  EXPECT_THAT(gauges("stile_held_endpoints", "by_own_node"), ElementsAre(1));
  EXPECT_THAT(gauges("stile_longest_hold_seconds"), ElementsAre(1.5));
  EXPECT_THAT(gauges("stile_held_origins"), ElementsAre(1));
}

}  // namespace
}  // namespace stile::test
