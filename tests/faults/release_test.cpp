// Atomics with release ordering, while lanes stall and die.
#include <algorithm>

#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using ReleaseUnder = PairTestWith<FaultAction>;

TEST_P(ReleaseUnder, AFaultOnEachLaneInTurnTearsNoBlock) {
  use_lanes();
  Handoffs handoffs(endpoint, origin.completions(), target, {.fenced = false, .release = true});
  for (unsigned round = 0; round < 12; ++round) {
    must(origin.inject({.action = GetParam(), .lane = round % kFabricLanes, .duration = 20ms}));
    handoffs.send(4);
    ASSERT_EQ(handoffs.finish(), 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(EveryFault, ReleaseUnder, every_fault_action(), action_name);

using Release = PairTest;

// One release is watched for at the target: its completion would prove nothing, since
// completions come in order anyway. Another reads a word that a later put writes, so its
// value shows which came first. Reissue may beat the later put in any one round. Behind a
// fence, none could show it.
TEST_F(Release, WaitsForAStalledPutWhileALaterOneLands) {
  constexpr std::size_t kLaterSlot = 32 * kMiB;
  const ConstBytes earlier = block(kBlockBytes, 1);
  const ConstBytes later = block(kBlockBytes, 2);
  bool overtaken = false;
  for (unsigned round = 0; round < 300 && (!overtaken || round < 10 * kFabricLanes); ++round) {
    use_lanes();
    std::ranges::fill(target.bytes(kSlot, kBlockBytes), std::byte{});
    target.word(kLaterSlot) = 0;
    must(origin.inject({.action = FaultAction::stall, .lane = round % kFabricLanes}));
    must(endpoint.put(earlier, target.at(kSlot)));
    must(endpoint.atomic({.at = target.at(kCounter), .operand = 1, .release = true}));
    must(endpoint.atomic({.at = target.at(kLaterSlot), .fetch = true, .release = true}, Tag{}));
    must(endpoint.put(later, target.at(kLaterSlot)));
    await("the release", [&] { return target.counter(kCounter) == round + 1; });
    ASSERT_TRUE(target.holds(kSlot, earlier));
    const Completion fetched = next();
    ASSERT_EQ(fetched.code, Errc::ok);
    overtaken |= fetched.value != 0;
    origin.clear_faults();
    ASSERT_EQ(flush(), Errc::ok);
  }
  EXPECT_TRUE(overtaken);
}

}  // namespace
}  // namespace stile::test
