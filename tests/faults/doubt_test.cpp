// Promise 8: an error does not say that an operation was not applied.
#include "support/pair.hpp"

namespace stile::test {
namespace {

using LostAnswers = PairTestWith<FaultAction>;

TEST_P(LostAnswers, FailAPutAndTheAddBehindItThoughBothWereAppliedOnce) {
  // One piece, so that no part of the handoff waits for an answer to another.
  const ConstBytes data = block(kPieceBytes, 1);
  use_lanes();
  target.inject({.action = GetParam(), .direction = FaultDirection::sent});
  must(endpoint.put(data, target.at(kSlot), Tag{1}));
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1, Tag{2}));

  for (const std::uint64_t tag : {1, 2}) {
    const Completion completion = next();
    EXPECT_EQ(completion.tag, tag);
    EXPECT_EQ(completion.code, Errc::peer_failed);
  }
  await("the add is applied", [&] { return target.counter(kCounter) > 0; });
  EXPECT_TRUE(target.holds(kSlot, data));
  EXPECT_EQ(target.counter(kCounter), 1U);

  target.clear_faults();
  must(endpoint.reset(Tag{3}));
  EXPECT_EQ(next().code, Errc::ok);
  use_lanes();
  EXPECT_TRUE(target.holds(kSlot, data));
  EXPECT_EQ(target.counter(kCounter), 1U);
}

INSTANTIATE_TEST_SUITE_P(, LostAnswers, testing::Values(FaultAction::stall, FaultAction::drop),
                         action_name);

}  // namespace
}  // namespace stile::test
