#include "lanes/ports/neighbours.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.hpp"

namespace stile::ports {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

TEST(TheNeighbourTable, HasTheLimitThatIpShows) {
  const test::Outcome shown = test::Program("/bin/sh", {"-c", "ip -4 ntable show"}).finish();
  const NeighbourTable table = NeighbourTable::read(true).value_or(NeighbourTable());
  EXPECT_THAT(shown.out, HasSubstr("thresh3 " + std::to_string(table.limit) + " "));
}

TEST(TheNeighbourTable, IsWarnedOfOnceAsItFills) {
  const NeighbourTable roomy{.entries = 900, .limit = 1024, .overflows = 7};
  const NeighbourTable tight{.entries = 1000, .limit = 1024, .overflows = 7};
  EXPECT_EQ(neighbour_warning({}, roomy), "");
  EXPECT_THAT(neighbour_warning(roomy, tight), ContainsRegex("1000 of its 1024.*ipv4.*3=8192"));
  EXPECT_EQ(neighbour_warning({}, tight), neighbour_warning(roomy, tight));
  EXPECT_EQ(neighbour_warning(tight, tight), "");
}

TEST(TheNeighbourTable, IsWarnedOfIfItOverflowedBetweenTwoLooks) {
  const NeighbourTable was{.ipv4 = false, .entries = 600, .limit = 1024, .overflows = 7};
  const NeighbourTable is{.ipv4 = false, .entries = 600, .limit = 1024, .overflows = 10};
  EXPECT_THAT(neighbour_warning(was, is), ContainsRegex("refused 3.*ipv6"));
}

}  // namespace
}  // namespace stile::ports
