// Atomics with release ordering, when nothing goes wrong in the network.
#include "support/handoffs.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Release : public PairTest {
 protected:
  [[nodiscard]] Atomic signal() const {
    return {.at = target.at(kCounter), .operand = 1, .release = true};
  }
};

TEST_F(Release, AnnouncesOnlyWholeBlocksAndUsesNoFence) {
  Handoffs handoffs(endpoint, origin.completions(), target, {.fenced = false, .release = true});
  handoffs.send(100);
  EXPECT_EQ(handoffs.finish(), 0U);
  EXPECT_EQ(counters().fences, 0U);
}

TEST_F(Release, AFetchSeesTheLastWordOfThePutBeforeIt) {
  constexpr std::size_t kLastWord = kSlot + kBlockBytes - sizeof(std::uint64_t);
  use_lanes();
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    must(endpoint.put(block(kBlockBytes, seed), target.at(kSlot)));
    must(endpoint.atomic({.at = target.at(kLastWord), .fetch = true, .release = true}, Tag{}));
    const std::uint64_t fetched = next().value;
    EXPECT_EQ(fetched, target.counter(kLastWord));
  }
}

TEST_F(Release, IsNotAppliedIfAnEarlierPutIsRejected) {
  must(origin.inject(kStallEverything));  // So that the second call cannot yet see the error.
  must(endpoint.put(block(kPieceBytes, 1), target.at(target.memory().size()), Tag{}));
  must(endpoint.atomic(signal(), Tag{}));
  origin.clear_faults();
  EXPECT_EQ(next().code, Errc::out_of_bounds);
  EXPECT_EQ(next().code, Errc::cancelled);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

}  // namespace
}  // namespace stile::test
