// Lanes that change while the endpoint works.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

class LearntLanes : public testing::Test, public OriginRig {};

TEST_F(LearntLanes, TheOnlyLaneTakesTheFirstWorkAtOnceThoughItTurnsOutToBeAFallback) {
  origin.handle_lanes({false}, now);
  add(1);
  send();
  origin.handle_lanes({true, false, false}, now);
  tell(0, forge::welcome());
  EXPECT_THAT(take_sent(), ElementsAre(1));
  ASSERT_EQ(dials(1), 1U);

  lane(1).take();
  tell(1, forge::welcome());
  put_block(0, 'a');
  send();
  EXPECT_THAT(lane(1).take().bundles, testing::Not(IsEmpty()));
  EXPECT_THAT(lane(0).take().bundles, IsEmpty());
}

TEST_F(LearntLanes, OneThatIsGoneGivesUpItsWorkAndIsNotDialledUntilItReturns) {
  connect();
  put_block(0, 'a');
  send();
  const Range carried = lane(2).take().bundles.at(0).range;
  std::ignore = take_sent();
  origin.handle_lanes({false, false}, now);
  run();
  EXPECT_THAT(take_sent(), ElementsAre(raw(carried.begin)));
  advance(50ms);
  EXPECT_EQ(dials(2), 1U);
  EXPECT_THAT(state().lanes, SizeIs(2));

  origin.handle_lanes({false, false, false}, now);
  answer_datagrams(1U << 2U);
  for (int step = 0; step < 500 && dials(2) == 1; ++step) advance(1ms);
  ASSERT_FALSE(lane(2).is_closed());
  EXPECT_EQ(lane(2).channel->generation, Generation{2}) << "or the target would refuse it";
}

}  // namespace
}  // namespace stile::protocol
