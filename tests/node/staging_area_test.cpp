#include "node/inbound/staging_area.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstring>
#include <deque>
#include <set>

namespace stile::node {
namespace {

constexpr std::size_t kSlotBytes = protocol::wire::kMaxPieceBytes;

// No scheduler adopts it, so the tests say when it runs.
class Staging : public testing::Test {
 protected:
  std::byte* take_and_fill(int value) {
    return static_cast<std::byte*>(std::memset(area.take_slot(), value, kSlotBytes));
  }

  static bool is_resident(std::byte* slot) {
    unsigned char resident = 0;
    return ::mincore(slot, 1, &resident) == 0 && (resident & 1U) != 0;
  }

  StagingArea area;
};

TEST_F(Staging, NoSlotIsGivenOutTwiceAndTheyRunOut) {
  std::set<std::byte*> slots;
  while (std::byte* slot = area.take_slot()) ASSERT_TRUE(slots.insert(slot).second);
  EXPECT_EQ(slots.size() * kSlotBytes, 256U << 20);
  std::byte* const middle = *std::next(slots.begin(), 1000);
  area.return_slot(middle);
  EXPECT_EQ(area.take_slot(), middle);
}

TEST_F(Staging, APeerTakesNoMoreThanItLeavesHoweverManyEndpointsItHas) {
  const auto take_all = [](StagingArea::Share& share) {
    std::size_t mebibytes = 0;
    while (share.borrow(1 << 20)) ++mebibytes;
    return mebibytes;
  };
  StagingArea::Share hog(area, {.port = 1});
  StagingArea::Share same_hog(area, {.port = 1});
  StagingArea::Share other(area, {.port = 2});
  EXPECT_EQ(take_all(hog), 128U);
  EXPECT_EQ(take_all(same_hog), 0U);
  EXPECT_EQ(take_all(other), 64U);

  hog.repay(128 << 20);
  EXPECT_EQ(take_all(same_hog), 96U);
}

TEST_F(Staging, AHostLeavesAQuarterToOthersHoweverManyNamesItClaims) {
  std::deque<StagingArea::Share> names;
  std::size_t mebibytes = 0;
  for (std::uint16_t port = 1; port <= 100; ++port) {
    names.emplace_back(area, SocketAddress{.port = port}, StagingArea::Host{1});
    while (names.back().borrow(1 << 20)) ++mebibytes;
  }
  EXPECT_EQ(mebibytes, 192U);
  EXPECT_TRUE(StagingArea::Share(area, {}, {2}).borrow(32 << 20));
}

TEST_F(Staging, PagesGoBackOnceUnusedButNeverFromUnderASlot) {
  std::vector<std::byte*> slots;
  for (int at = 0; at < 100; ++at) slots.push_back(take_and_fill(at));
  for (int at = 0; at < 100; ++at) {
    if (at != 40) area.return_slot(slots[at]);
  }
  EXPECT_NE(area.run(0).at, kNever);
  EXPECT_TRUE(is_resident(slots[99]));

  EXPECT_NE(area.run(0).at, kNever);
  EXPECT_FALSE(is_resident(slots[99]));
  EXPECT_EQ(slots[40][kSlotBytes - 1], std::byte{40});

  area.return_slot(slots[40]);
  area.run(0);
  EXPECT_EQ(area.run(0).at, kNever);
  EXPECT_FALSE(is_resident(slots[0]));
}

TEST_F(Staging, ASlotInUseDoesNotKeepThePagesBelowIt) {
  std::vector<std::byte*> slots;
  for (int at = 0; at < 100; ++at) slots.push_back(take_and_fill(at));
  for (int at = 0; at < 99; ++at) area.return_slot(slots[at]);
  area.run(0);
  area.run(0);
  EXPECT_FALSE(is_resident(slots[0]));
  EXPECT_FALSE(is_resident(slots[95]));
  EXPECT_EQ(slots[99][0], std::byte{99});
}

}  // namespace
}  // namespace stile::node
