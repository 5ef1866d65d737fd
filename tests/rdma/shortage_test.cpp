// Memory runs out while payload goes by READ.
#include "direct_nodes.hpp"
#include "starvation/moving.hpp"

namespace stile::test {
namespace {

void sweep(Moving::End end, std::int64_t failures) {
  const auto one_rail = [](int side) {
    Config config = direct_config(side);
    config.lanes.resize(1);
    return config;
  };
  std::vector<std::byte> out(Moving::kBytes);
  std::vector<std::byte> back(Moving::kBytes);
  std::vector<std::byte> theirs(Moving::kBytes);
  Moving{one_rail(1), one_rail(2), {out}, {back}, {theirs}}.fail_each_allocation(end, failures);
}

TEST(RdmaShortMemory, AtTheOriginGivesNoWrongByteAndAResetMendsAll) {
  sweep(Moving::End::origin, 12);
}

TEST(RdmaShortMemory, AtTheTargetFailsNothing) {
  sweep(Moving::End::target, 3);
}

}  // namespace
}  // namespace stile::test
