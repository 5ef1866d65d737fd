// Memory runs out at a seed of weights.
#include "stile/weights.hpp"

#include <gtest/gtest.h>

#include "starvation/shortage.hpp"
#include "stile/node.hpp"
#include "support/checks.hpp"
#include "weights/member.hpp"

namespace stile::test {
namespace {

template <typename Call>
bool runs_short(std::int64_t successes, Call call) {
  const Shortage shortage({}, successes, 1);
  try {
    Shortage::exposed(call);
  } catch (const std::bad_alloc&) {
    return true;
  }
  return false;
}

TEST(ASeedOfWeights, AnswersTheNextAskWhicheverAllocationFailed) {
  const Address first{{{}}, 2};
  const Address second{{{}}, 3};
  const weights::Message ask{.header = {.offer = {1}}, .name = "policy", .members = {}};
  for (std::int64_t successes = 0;; ++successes) {
    weights::Member seed({.self = 1, .total_bytes = 1, .offer = {1}, .have_bytes = 1});
    const bool ran_short = runs_short(successes, [&] { seed.handle(first, ask, {}); });
    seed.handle(second, ask, {});
    EXPECT_EQ(seed.take_letters().back().to.incarnation, second.incarnation);
    if (!ran_short) break;
  }
}

TEST(ASeedOfWeights, KeepsItsLastOfferIfMemoryRunsOutInTheNext) {
  const std::vector<std::byte> memory(100);
  const std::vector<OfferedTensor> tensors{{"w", memory}};
  Node node = must(Node::start({}));
  Weights weights = must(Weights::open(node));
  const Offer last = must(weights.offer("policy", tensors, 1));
  const auto offer_next = [&] { must(weights.offer("policy", tensors, 2)); };
  for (std::int64_t successes = 0; runs_short(successes, offer_next); ++successes)
    ASSERT_FALSE(last.is_closed()) << "after " << successes << " allocations";
  EXPECT_TRUE(last.is_closed());
}

}  // namespace
}  // namespace stile::test
