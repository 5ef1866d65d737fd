// The log's rate limit, under a clock that the test moves.
#include "operations/lane_lines.hpp"

#include <gmock/gmock.h>

namespace stile::operations {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class RateLimit : public testing::Test {
 protected:
  std::vector<std::string> take(std::size_t times, LaneEvent event = {}, unsigned lane = 1) {
    const LaneChange change{.event = event,
                            .lane = lane,
                            .peer = SocketAddress::parse("10.0.0.2:7000").value(),
                            .generation = 3};
    std::vector<std::string> texts;
    for (const Line& line : lines.take({std::vector(times, change)}, now))
      texts.push_back(line.text);
    return texts;
  }

  LaneLines lines{LogLevel::info, 5, 10s};
  Instant now = Instant() + 1h;
};

TEST_F(RateLimit, SaysHowManyLinesItSuppressedWhenThePeriodEnds) {
  EXPECT_THAT(take(511, LaneEvent::down), SizeIs(5));
  EXPECT_EQ(lines.deadline(), now + 10s);
  now += 10s - 1ns;
  EXPECT_THAT(take(1, LaneEvent::down), IsEmpty());
  now += 1ns;
  EXPECT_THAT(take(1, LaneEvent::down),
              ElementsAre("lane 1: down, 507 more times (lines suppressed)",
                          "lane 1 to 10.0.0.2:7000: down, generation 3"));
}

TEST_F(RateLimit, AddsNothingIfNothingWasSuppressed) {
  EXPECT_THAT(take(5, LaneEvent::down), SizeIs(5));
  now += 10s;
  EXPECT_THAT(take(0), IsEmpty());
  EXPECT_EQ(lines.deadline(), kNever);
}

TEST_F(RateLimit, LetsNoFloodHideAnotherLaneOrAnotherEvent) {
  take(511, LaneEvent::down, 1);
  EXPECT_THAT(take(1, LaneEvent::down, 2), SizeIs(1));
  EXPECT_THAT(take(1, LaneEvent::recovered, 1), SizeIs(1));
}

TEST_F(RateLimit, NeitherPrintsNorCountsWhatIsBelowTheLevel) {
  EXPECT_THAT(take(511, LaneEvent::connected), IsEmpty());
  now += 10s;
  EXPECT_THAT(take(0), IsEmpty());
}

TEST(LaneLines, WarnOfASlowLaneAndNameItsPeer) {
  const LaneChange change{
      .event = LaneEvent::slow, .lane = 2, .peer = SocketAddress::parse("10.0.0.2:7000").value()};
  const auto lines = LaneLines(LogLevel::warning, 5, 10s).take({{change}}, Instant());
  ASSERT_THAT(lines, SizeIs(1));
  EXPECT_EQ(lines[0].text, "lane 2 to 10.0.0.2:7000: slow");
}

}  // namespace
}  // namespace stile::operations
